#include "node/ups_watcher.h"

#include <spdlog/spdlog.h>

#include "power/power_summary.h"

namespace floe {
namespace {

constexpr Duration kControllerPollPeriod = 200ms;
/// The other nodes together send a server at most one query in this time.
constexpr Duration kPollPeriodPerNode = 10ms;

void log_change(const wire::UpsReportT& previous, const wire::UpsReportT& current) {
  if (current.is_silent && (!previous.is_silent || current.problem != previous.problem)) {
    spdlog::warn("{} is silent: {}", current.url, current.problem);
  } else if (!current.outage_cause.empty() && current.outage_cause != previous.outage_cause) {
    spdlog::warn("{}", describe_outage(current));
  } else if (!current.is_silent && (previous.is_silent || current.status != previous.status)) {
    spdlog::info("{} reports {:?}, with power for {:.0f} s", current.url, current.status, current.remaining_seconds);
  }
}

}  // namespace

UpsWatcher::UpsWatcher(wire::Router& router, Random& random, PowerSupply& power, const NodeOptions& options,
                       const Replica& replica)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      random_(random),
      power_(power),
      options_(options),
      replica_(replica) {
  for (const std::string& url : options.ups_urls) {
    trackers_.emplace_back(url, options.deadline);
  }
}

void UpsWatcher::start() {
  adopt_histories();
  for (size_t index = 0; index < trackers_.size(); ++index) {
    poll_server(index).detach();
  }
}

void UpsWatcher::add_reports(wire::PowerReportT& report) {
  adopt_histories();
  for (const UpsTracker& tracker : trackers_) {
    wire::UpsReportT& ups =
        *report.ups.emplace_back(std::make_unique<wire::UpsReportT>(tracker.get_report(clock_.now())));
    ups.server = power_.identify_ups_server(ups.url);
  }
}

void UpsWatcher::adopt_histories() {
  for (const auto& history : replica_.get_record().ups_histories) {
    if (const auto url = std::ranges::find(options_.ups_urls, history->url); url != options_.ups_urls.end()) {
      trackers_[url - options_.ups_urls.begin()].adopt_history(clock_.now(), *history);
    }
  }
}

Future<bool> UpsWatcher::poll_for_outage() {
  for (size_t index = 0; index < trackers_.size(); ++index) {
    const Result<UpsReading> reading = co_await power_.read_ups(options_.ups_urls[index]).as_result();
    trackers_[index].record_reading(clock_.now(), reading);
    if (trackers_[index].get_report(clock_.now()).is_on_battery) {
      co_return true;
    }
  }
  co_return false;
}

Future<> UpsWatcher::poll_server(size_t index) {
  wire::UpsReportT previous_report = trackers_[index].get_report(clock_.now());
  while (true) {
    const Result<UpsReading> reading = co_await power_.read_ups(options_.ups_urls[index]).as_result();
    trackers_[index].record_reading(clock_.now(), reading);
    adopt_histories();
    if (reading && replica_.get_record().generation != initial_generation_) {
      trackers_[index].apply_drained_fraction(clock_.now());  // After a power-on no node has seen the whole outage.
    }
    wire::UpsReportT report = trackers_[index].get_report(clock_.now());
    log_change(previous_report, report);
    const ClusterRecord& record = replica_.get_record();
    if (reading && report.is_on_battery && record.mode == wire::Mode::kRunning && !record.is_alarmed &&
        replica_.get_leader() != NodeId::kNone && !replica_.has_detached()) {
      messenger_.send(replica_.get_leader(), wire::PowerAlarmT{.remaining_seconds = report.remaining_seconds});
    }
    previous_report = std::move(report);
    co_await sleep_for(clock_, choose_poll_delay());
  }
}

// The delay is random, so that nodes that started together poll at different times.
Duration UpsWatcher::choose_poll_delay() {
  const ClusterRecord& record = replica_.get_record();
  const Duration period = contains_node(record.controllers, options_.id)
                              ? kControllerPollPeriod
                              : std::max<Duration>(kControllerPollPeriod, kPollPeriodPerNode * record.members.size());
  return period * 3 / 4 + Duration(random_() % (period / 2).count());
}

}  // namespace floe
