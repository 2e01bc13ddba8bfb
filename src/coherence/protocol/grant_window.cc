#include "coherence/protocol/grant_window.h"

#include "wire/coherence.fbs.h"

namespace floe {
namespace {

constexpr Duration kMaxGrantQueueTime = 200ms;
constexpr Duration kMaxPrefetchQueueTime = 500ms;
constexpr double kMinGrantWindowSize = 1 << 20;
/// Assumed until the link is measured, which precedes the first dirty page.
constexpr double kUnmeasuredLinkRate = 100e6;
/// A smaller grant is not worth a receipt, and counts with the next ones to its requester.
constexpr size_t kMinCountedGrantSize = 8 * kPageSize;
/// The grants to a silent requester take no bandwidth, so they stop counting.
constexpr Duration kGrantReceiptTimeout = 2s;

}  // namespace

GrantWindow::GrantWindow(wire::Router& router, Generation generation, const PageStore& store)
    : messenger_(router, generation), clock_(router.get_clock()), store_(store) {
  messenger_.serve<wire::GrantReceiptRequestT>([](NodeId /*owner*/, auto /*request*/) -> Future<> { return Ok{}; });
}

bool GrantWindow::is_full() const { return estimate_queued_size() >= get_capacity(kMaxGrantQueueTime); }

void GrantWindow::record_grant(NodeId requester, Lane lane, size_t payload_size) {
  size_t& uncounted_size = uncounted_size_by_requester_[requester];
  payload_size += std::exchange(uncounted_size, 0);
  if (payload_size < kMinCountedGrantSize) {
    uncounted_size = payload_size;
    return;
  }
  const double previous_size = estimate_queued_size();
  set_queued_size(previous_size + static_cast<double>(payload_size));
  if (unconfirmed_size_ == 0 && previous_size < get_capacity(kMaxGrantQueueTime) / 4) {
    return;
  }
  unconfirmed_size_ += payload_size;
  messenger_.call(requester, wire::GrantReceiptRequestT{}, kGrantReceiptTimeout, lane)
      .then(guard([this, payload_size](const Result<>& /*result*/) {
        unconfirmed_size_ -= payload_size;
        set_queued_size(std::min(estimate_queued_size(), static_cast<double>(unconfirmed_size_)));
      }));
}

bool GrantWindow::admits_prefetch(uint64_t requested_size) const {
  return static_cast<double>(requested_size) < get_capacity(kMaxPrefetchQueueTime);
}

double GrantWindow::get_capacity(Duration time) const {
  return std::max(kMinGrantWindowSize, store_.get_path_rate().value_or(kUnmeasuredLinkRate) * to_seconds(time));
}

double GrantWindow::estimate_queued_size() const {
  const double drain_rate = store_.get_path_rate().value_or(kUnmeasuredLinkRate) / 2;
  return std::max(0.0, queued_size_ - drain_rate * to_seconds(clock_.now() - update_time_));
}

void GrantWindow::set_queued_size(double size) {
  queued_size_ = size;
  update_time_ = clock_.now();
}

}  // namespace floe
