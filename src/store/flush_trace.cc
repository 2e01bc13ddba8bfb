#include "store/flush_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

namespace floe::store {
namespace {

constexpr size_t kMaxPeriodCount = 32;
constexpr size_t kReportedHolderCount = 3;

double to_megabytes(uint64_t byte_count) { return static_cast<double>(byte_count) / 1e6; }

double get_mean_milliseconds(Duration total, uint32_t count) { return 1e3 * to_seconds(total) / std::max(count, 1U); }

}  // namespace

void FlushTrace::add_attempt(NodeId last_holder, Duration latency, bool is_relayed, bool is_durable) {
  HolderDelay& delay = delay_by_last_holder_[last_holder];
  ++delay.attempt_count;
  delay.latency += latency;
  relayed_count_ += is_relayed ? 1 : 0;
  rewritten_count_ += is_durable ? 0 : 1;
}

void FlushTrace::add_stripe(TimePoint now, const WriteWindow::Completion& completion, uint64_t in_flight_bytes) {
  duration_ = now - start_;
  ++stripe_count_;
  total_.byte_count += completion.byte_count;
  total_.latency += completion.latency;
  total_.disk_latency += completion.disk_latency;
  in_flight_byte_sum_ += in_flight_bytes;
  for (; static_cast<size_t>(duration_ / period_) >= kMaxPeriodCount; period_ *= 2) {
    for (size_t index = 1; index < bytes_by_period_.size(); ++index) {
      bytes_by_period_[index / 2] += std::exchange(bytes_by_period_[index], 0);
    }
    bytes_by_period_.resize((bytes_by_period_.size() + 1) / 2);
  }
  bytes_by_period_.resize(static_cast<size_t>(duration_ / period_) + 1);
  bytes_by_period_.back() += completion.byte_count;
}

std::string FlushTrace::format_summary(Duration stall_time) const {
  std::string summary = fmt::format(
      "flushed {:.0f} MB as {:.0f} MB in {:.2f} s, with a full window for {:.2f} s; {} stripes, {} relayed, {} "
      "rewritten; mean {:.1f} MB in flight, {:.0f} ms to compress, {:.0f} to encode, {:.0f} to write, {:.0f} at the "
      "disks; last holders:",
      to_megabytes(page_bytes_), to_megabytes(total_.byte_count), to_seconds(duration_),
      to_seconds(stall_time - initial_stall_time_), stripe_count_, relayed_count_, rewritten_count_,
      to_megabytes(in_flight_byte_sum_) / std::max(stripe_count_, 1U),
      get_mean_milliseconds(compression_time_, stripe_count_), get_mean_milliseconds(encoding_time_, stripe_count_),
      get_mean_milliseconds(total_.latency, stripe_count_), get_mean_milliseconds(total_.disk_latency, stripe_count_));
  std::vector<std::pair<NodeId, HolderDelay>> delays(delay_by_last_holder_.begin(), delay_by_last_holder_.end());
  std::ranges::stable_sort(delays, std::greater(), [](const auto& entry) { return entry.second.latency; });
  for (const auto& [holder, delay] : std::span(delays).first(std::min(delays.size(), kReportedHolderCount))) {
    summary += fmt::format(" node {} ({} x {:.0f} ms)", holder, delay.attempt_count,
                           get_mean_milliseconds(delay.latency, delay.attempt_count));
  }
  summary += fmt::format("; MB in each {:.0f} s:", to_seconds(period_));
  for (const uint64_t byte_count : bytes_by_period_) {
    summary += fmt::format(" {:.0f}", to_megabytes(byte_count));
  }
  return summary;
}

}  // namespace floe::store
