#include "control/credit_account.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "control/timing.h"

namespace floe {
namespace {

/// Writers that have taken no credit for this long are assumed to have finished.
constexpr Duration kWriterIdleTime = 8ms;
/// The dirtying rate is a mean over a heartbeat period, so it lags behind a writer that has just started.
constexpr Duration kForecastTime = kFreezeLeadTime + get_heartbeat_period(1);
/// A stripe crosses the link of its writer, that of a relay, and the disks.
constexpr uint64_t kPipelineStageCount = 3;
constexpr Duration kStallWindow = 2s;

}  // namespace

CreditAccount::CreditAccount(Clock& clock, const NodeOptions& options, Space& space, const Store& store,
                             Function<Future<>()> request_credit)
    : clock_(clock), options_(options), space_(space), store_(store) {
  space_.get_writeback().set_credit_requester([this, request_credit = std::move(request_credit)]() mutable -> Future<> {
    if (space_.get_writeback().get_credit_count() >= get_max_count()) {
      return Ok{};
    }
    return request_credit();
  });
}

// It takes a pass over the page table, so it waits until a fixed fraction of the pages may have changed.
Future<> CreditAccount::update_manifest_size() {
  const uint64_t written_count = space_.get_writeback().get_written_count();
  const uint64_t owned_count = space_.get_owned_count();
  const auto [low_count, high_count] = std::minmax(owned_count, measured_owned_count_);
  if (written_count - measured_written_count_ + high_count - low_count <= owned_count / 16 ||
      std::exchange(is_measuring_manifest_, true)) {
    co_return Ok{};
  }
  const uint64_t extent_count = co_await space_.get_pages().count_owned_extents();
  // The directory has, on average over the nodes, no more extents than the owner table.
  manifest_size_ = extent_count * (sizeof(wire::OwnedExtent) + sizeof(wire::DirectoryExtent));
  measured_written_count_ = written_count;
  measured_owned_count_ = owned_count;
  is_measuring_manifest_ = false;
  co_return Ok{};
}

void CreditAccount::apply_grant(const wire::HeartbeatT& heartbeat, Duration flush_time, uint64_t job_bytes) {
  job_bytes_ = job_bytes;
  update_manifest_size().detach();
  has_flush_time_ = has_flush_time_ || flush_time > 0s;
  const double drain_rate = store_.get_drain_rate();
  if (max_credit_.update(get_max_credit(drain_rate, flush_time, manifest_size_ + job_bytes_),
                         space_.get_dirty_budget().has_waiters())) {
    spdlog::info("this node can flush {} dirty pages in time, at {:.2f} MB/s", max_credit_.get_value(),
                 drain_rate / 1e6);
  }
  const std::pair order(heartbeat.term, heartbeat.round);
  if (order <= grant_order_ || to_index(options_.id) >= heartbeat.credit_grants.size()) {
    return;
  }
  grant_order_ = order;
  freeze_credit_count_ =
      heartbeat.max_flush_seconds > 0
          ? get_max_credit(drain_rate, from_seconds(heartbeat.max_flush_seconds), manifest_size_ + job_bytes_)
          : UINT64_MAX;
  const uint64_t granted_count = heartbeat.credit_grants[to_index(options_.id)];
  // The leader computed the free space from the previous reports.
  const double space_factor = std::isnan(heartbeat.space_factor) ? 0 : std::clamp(heartbeat.space_factor, 0.0, 1e6);
  const auto space_count = static_cast<uint64_t>(static_cast<double>(granted_count) * space_factor);
  const uint64_t max_count = get_max_count();
  const uint64_t target_count = std::min(granted_count, max_count);
  Writeback& writeback = space_.get_writeback();
  writeback.set_limits({.target_count = target_count,
                        .max_count = heartbeat.is_overcommitted ? target_count : max_count,
                        .max_written_count = reported_written_count_ + space_count,
                        .images_take_credit = options_.is_battery,
                        .may_write_cold_pages = heartbeat.may_write_cold_pages});
  reported_written_count_ = writeback.get_written_count();
}

// Credit that is withheld for pacing does not count: it returns only as fast as the stripes in flight progress.
uint64_t CreditAccount::forecast_dirty_count(Duration boundary_wait, bool has_stalled) {
  const PageBudget& dirty = space_.get_dirty_budget();
  const uint64_t admitted_count = space_.get_writeback().get_written_count() + dirty.get_used();
  const double rate = dirtying_rate_.update(clock_.now(), admitted_count, kFreezeLeadTime);
  if (dirty.get_idle_time() > kWriterIdleTime + boundary_wait) {
    return dirty.get_used();
  }
  // The rate of a writer that has stalled was that of its credit, and not its own.
  if (has_stalled) {
    return dirty.get_used() + dirty.get_available();
  }
  const auto growth_count = static_cast<uint64_t>(rate * to_seconds(kForecastTime + boundary_wait));
  return dirty.get_used() + std::min(dirty.get_available(), growth_count);
}

// Writeback keeps the pipeline full while writers stall.
double CreditAccount::predict_flush_latency(const wire::NodeReportT& report) const {
  if (report.is_short_of_credit) {
    return 0;
  }
  const uint64_t pipeline_count =
      kPipelineStageCount * std::min<uint64_t>(store_.get_stripe_capacity(), report.dirty_forecast_count);
  return static_cast<double>(pipeline_count * kPageSize) / std::max(report.drain_rate, 1.0);
}

void CreditAccount::fill_report(wire::NodeReportT& report, Duration boundary_wait) {
  const PageBudget& dirty = space_.get_dirty_budget();
  Writeback& writeback = space_.get_writeback();
  peaks_.end_period(writeback.take_peak_count(), dirty.get_used(), writeback.get_credit_count());
  report.drain_rate = store_.get_drain_rate();
  report.shared_drain_rate = store_.get_shared_drain_rate();
  report.manifest_bytes = manifest_size_ + job_bytes_;
  report.dirty_count = dirty.get_used();
  report.dirty_peak_count = peaks_.get_peak_count();
  report.dirty_lifetime_peak_count = peaks_.get_lifetime_peak_count();
  report.dirty_overrun_count = peaks_.get_overrun_count();
  report.dirty_limit_count = writeback.get_credit_count();
  report.max_credit_count = get_max_count();
  const Duration stall_time = dirty.get_stall_time();
  report.is_short_of_credit = std::exchange(reported_stall_time_, stall_time) != stall_time;
  report.stall_seconds = to_seconds(space_.get_write_stalls().get_total_time());
  report.credit_stall_fraction =
      stall_rate_.update(clock_.now(), stall_time.count(), kStallWindow) * to_seconds(Duration(1));
  report.working_set_count = writeback.get_working_set_count();
  report.image_count = writeback.get_uncharged_image_count();
  report.is_credit_limited_by_memory = space_.get_max_dirty_count() < max_credit_.get_value();
  report.dirty_forecast_count = forecast_dirty_count(boundary_wait, report.is_short_of_credit);
  report.flush_latency_seconds = predict_flush_latency(report);
}

}  // namespace floe
