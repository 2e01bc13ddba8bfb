#include "control/participant.h"

#include <ranges>

#include "control/cut_cache_policy.h"
#include "control/node_survey.h"
#include "control/timing.h"
#include "jobs/record/output_log.h"
#include "store/placement.h"
#include "store/stripe_id.h"

namespace floe {
namespace {

/// Fills a 10 GbE link if a stripe takes 200 ms through a relay and a spinning disk.
constexpr uint64_t kMaxStoreBufferSize = uint64_t{256} << 20;
constexpr uint64_t kUsualStoreBufferSize = uint64_t{64} << 20;

/// The stripes in flight may take 4 times this, beyond `memory_limit`.
uint64_t get_store_buffer_size(uint64_t memory_limit) {
  return std::clamp(memory_limit / 32, std::min(kUsualStoreBufferSize, memory_limit / 4), kMaxStoreBufferSize);
}

/// A cut needs twice this again, beyond `memory_limit`.
uint64_t get_max_finished_output_size(uint64_t memory_limit) {
  return memory_limit == 0 ? UINT64_MAX : std::max<uint64_t>(memory_limit / 16, 2 * OutputLog::kMaxRetainedSize);
}

StopLevel get_stop_level(const wire::DirectiveT& directive) {
  return std::min(static_cast<StopLevel>(directive.stop_level), StopLevel::kAllStopped);
}

}  // namespace

Participant::Participant(const Environment& environment, const NodeOptions& options, wire::Router& router,
                         wire::ClientDispatcher& clients, FragmentStorage& storage, StripeCache& cache,
                         Replica& replica, Function<Future<>(const std::string& group)> request_checkpoint)
    : options_(options),
      clock_(router.get_clock()),
      task_files_(environment.task_files),
      mapping_(environment.mapping),
      network_(environment.network),
      storage_(storage),
      cache_(cache),
      replica_(replica),
      request_checkpoint_(std::move(request_checkpoint)),
      generation_(replica.get_record().generation),
      groups_(replica.get_record()),
      store_(router, environment.random, environment.compute, storage, generation_),
      space_(router, clients, mapping_, store_, generation_, options.memory_limit,
             [this] { return replica_.refresh(); }),
      jobs_(router, clients, environment.random, environment.launcher, *this, space_.get_predictor(), generation_),
      lease_(options, router, generation_, mapping_, replica, [this] { space_.get_access().retry_stopped_requests(); }),
      write_recorder_(router, generation_, replica, groups_, [this] { space_.get_access().retry_stopped_requests(); }),
      messenger_(router, generation_),
      credit_(router.get_clock(), options, space_, store_,
              [this] {
                return messenger_.call(replica_.get_record().leader, wire::CreditRequestT{}, kCreditRequestTimeout);
              }),
      directive_{.epoch = replica.get_record().epoch, .stop_level = static_cast<uint8_t>(StopLevel::kAllStopped)} {
  mapping_.reset(generation_);
  // A readmitted process must refuse the coherence messages that were meant for its predecessor.
  const bool is_readmitted = is_being_readmitted(replica.get_record(), options.id);
  space_
      .reset_directory(
          is_readmitted ? replica.find_own_member()->readmission_epoch : replica.get_record().directory_epoch, {})
      .detach();
  space_.get_access().set_write_gate(
      [this](ClientId client, PageIndex page) { return !is_halting_ && write_recorder_.may_write(client, page); });
  space_.get_access().set_access_check(
      [this](ClientId client, PageIndex page) { return groups_.check_access(client, page); });
  space_.get_streamer().set_write_gate(
      [this](uint64_t job_id, PageIndex page) { return !is_halting_ && write_recorder_.may_job_write(job_id, page); });
  store_.set_epoch(directive_.epoch);
  store_.set_compression_enabled(options.is_compression_enabled);
  if (options.is_cut_cache_enabled) {
    store_.set_cache(cache_, [this] {
      update_cache_capacity();
      return get_cache_admission(directive_);
    });
  }
  if (options.memory_limit != 0) {
    store_.set_buffer_limit(get_store_buffer_size(options.memory_limit));
  }
  messenger_.serve<wire::DirectiveRequestT>(
      [this](NodeId leader, auto request) { return accept_directive(leader, *request.directive); });
  messenger_.serve<wire::StopRequestT>([this](NodeId leader, auto request) {
    return stop(leader, *request.directive,
                request.page_count == 0 ? kWholeSpace : PageRun{request.first_page, request.page_count});
  });
  messenger_.serve<wire::FindOwnersRequestT>(
      [this](NodeId leader, auto request) { return find_owners(leader, *request.directive); });
  messenger_.serve<wire::HoldJobsRequestT>(
      [this](NodeId leader, auto request) { return hold_jobs(leader, std::move(request)); });
}

Participant::~Participant() {
  mapping_.reset(kAnyGeneration);
  storage_.reserve_free_space(0);
  storage_.reserve_from_migrations(0, 0);
}

void Participant::handle_record_change() {
  const ClusterRecord& record = replica_.get_record();
  store_.set_placement(*record.placement);
  if (homes_ != record.homes) {
    homes_ = record.homes;
    space_.set_homes(homes_);
  }
  RegionMap regions;
  for (const auto& region : record.regions) {
    regions.emplace(region->first_page, region->size);
  }
  groups_.handle_record_change(record);
  space_.set_regions(std::move(regions));
  space_.get_write_stalls().set_paused(record.mode == wire::Mode::kFrozen);
  forget_departed_nodes();
  space_.set_record_version(record.version);
  jobs_.handle_cluster_change();
  update_detach_priority();
}

// A detach has a deadline, so its work yields only to the flush of a cut, and to a detach with less time.
void Participant::update_detach_priority() {
  const bool is_saving_cut = directive_.must_flush_eagerly || directive_.capture_epoch != 0;
  const ClusterRecord& record = replica_.get_record();
  const bool has_leaving_holder = std::ranges::any_of(
      list_leaving_nodes(record), [&](NodeId node) { return depends_on_node(*record.placement, node); });
  store_.set_migration_urgent(!is_saving_cut && has_leaving_holder && directive_.yielding_nodes.empty());
  store_.set_writes_paused(!is_saving_cut && contains_node(directive_.yielding_nodes, options_.id) &&
                           contains_node(directive_.closed_nodes, options_.id));
}

void Participant::forget_departed_nodes() {
  const std::vector<NodeId> nodes =
      list_members(replica_.get_record(), [](const wire::MemberT& member) { return !is_participant(member); });
  // What is queued for a dropped node must not reach it after it has joined again. One that a restore has left out is
  // not yet detached, and needs its replies if that restore fails.
  const std::vector<NodeId> dropped_nodes = list_members(replica_.get_record(), [](const wire::MemberT& member) {
    return member.state == wire::MemberState::kDetached && is_dropped(member);
  });
  for (const NodeId node : dropped_nodes) {
    if (!std::ranges::binary_search(disconnected_nodes_, node)) {
      network_.disconnect(node);
    }
  }
  disconnected_nodes_ = dropped_nodes;
  if (nodes == departed_nodes_) {
    return;
  }
  departed_nodes_ = nodes;
  store_.set_departed_nodes(nodes);
  space_.set_departed_nodes(nodes);
}

Result<> Participant::attach_client(ClientId client, const wire::AttachRequestT& request) {
  const std::string group = jobs_.find_job_group(request.job_id).value_or(request.group);
  FLOE_RETURN_IF_ERROR(validate_group(group));
  FLOE_RETURN_IF_ERROR(groups_.check_client(client));
  if (!is_serving() || is_rolling_back(group)) {
    return make_error(ErrorCode::kUnavailable, "{} is restoring",
                      is_serving() ? "group " + format_group(group) : "the cluster");
  }
  if (groups_.find_client_group(client) == nullptr) {
    groups_.add_client(client, group);
  }
  write_recorder_.add_client(client, request.job_id);
  if (request.job_id != 0) {
    space_.get_working_sets().add_task_client(client, request.job_id, request.task_index);
  }
  if (request.job_id != 0 && options_.is_prediction_enabled) {
    space_.get_predictor().add_task_client(client, request.job_id);
  }
  return Ok{};
}

// A client's open accesses fail when they are retried, and the deletion of the pages removes its page table entries.
Result<bool> Participant::end_groups(uint64_t rollback_version) {
  const ClusterRecord& record = replica_.get_record();
  const std::vector<std::string> groups = list_rolling_back_groups(record);
  if (groups.empty() || get_group(record, groups.front()).rollback_version != rollback_version) {
    return make_error(ErrorCode::kConflict, "node {} takes no part in the rollback of version {}", options_.id,
                      rollback_version);
  }
  bool has_jobs = false;
  for (const std::string& group : groups) {
    if (rollback_version == groups_.get_rollback_version(group)) {
      continue;
    }
    const std::vector<ClientId> clients = groups_.apply_rollback(group, rollback_version);
    write_recorder_.forget_group(group);
    has_jobs |= jobs_.end_group(group);
    for (const ClientId client : clients) {
      write_recorder_.remove_client(client);
      space_.get_predictor().remove_client(client);
      space_.get_working_sets().remove_client(client);
      mapping_.disconnect_client(client, make_group_rollback_error(group));
    }
  }
  return has_jobs;
}

void Participant::handle_client_closed(ClientId client) {
  space_.handle_client_closed(client);
  jobs_.handle_client_closed(client);
  write_recorder_.remove_client(client);
  groups_.remove_client(client);
}

// During a restore or a rollback, the node does not own the pages that it is about to reload.
void Participant::update_cache_capacity() {
  if (get_stop_level(directive_) < StopLevel::kAllStopped) {
    const uint64_t frame_limit = space_.get_pages().frames.get_limit();
    DiscardableMemory::set_reuse_limit((frame_limit - std::min(frame_limit, space_.get_resident_count())) * kPageSize);
    cache_.set_capacity(get_cache_capacity(space_, options_));
  }
  const bool is_computing = jobs_.get_task_count() > 0 && get_stop_level(directive_) == StopLevel::kRunning &&
                            !directive_.is_freezing && directive_.capture_epoch == 0 && !space_.is_loading_pages();
  DiscardableMemory::set_prefault_target(
      is_computing ? get_prefault_size(space_.get_writeback().get_unbatched_count(), options_) : 0);
}

void Participant::update_output_limit(Duration deadline, double reserved_space_fraction) {
  constexpr double kDeadlineFraction = 0.1;
  constexpr double kDiskFraction = 1.0 / 16;
  // Every node may be writing as much, so each counts on one disk.
  const double amplification = get_write_amplification(*replica_.get_record().placement);
  const double rate = std::min(store_.get_shared_drain_rate(), storage_.get_write_rate() / amplification);
  const auto get_share = [&](uint64_t size) { return kDiskFraction * static_cast<double>(size) / amplification; };
  // If this node's file system is nearly full, the manifest uses the power-on reserve or the other holders.
  const double min_space_limit = std::min<double>(OutputLog::kMaxRetainedSize,
                                                  get_share(options_.disk_size != 0 ? options_.disk_size : UINT64_MAX));
  const double limit =
      std::min(std::max<double>(OutputLog::kMaxRetainedSize, kDeadlineFraction * to_seconds(deadline) * rate),
               std::max(min_space_limit, get_share(storage_.get_size_bytes())));
  max_record_bytes_ = std::max<uint64_t>(OutputLog::kMaxRetainedSize, static_cast<uint64_t>(limit));
  // The leader's fraction is above 1 while a freeze would not fit with the output that the nodes last reported.
  if (reserved_space_fraction > 1) {
    fitting_output_bytes_ =
        static_cast<double>(std::min(max_output_bytes_, jobs_.sum_output_bytes())) / reserved_space_fraction;
  } else {
    fitting_output_bytes_ = (fitting_output_bytes_ + kPageSize) / std::max(reserved_space_fraction, 1e-3);
  }
  const bool has_power_on_reserve = options_.disk_size == 0 || storage_.get_size_bytes() < options_.disk_size;
  max_output_bytes_ = static_cast<uint64_t>(
      std::min(limit, std::max(fitting_output_bytes_, has_power_on_reserve ? min_space_limit : 0)));
}

// Credit is time and space that a cut has for certain. Writers keep half of it, since they resume during a checkpoint.
uint64_t Participant::get_max_output_bytes() {
  const uint64_t spare_count =
      std::min(space_.get_dirty_budget().get_available(), space_.get_writeback().get_free_space_count());
  return max_output_bytes_ + spare_count / 2 * kPageSize;
}

void Participant::handle_heartbeat(const wire::HeartbeatT& heartbeat, Duration deadline, wire::NodeReportT& report) {
  const Duration boundary_delay = jobs_.get_boundary_delay();
  if (is_serving() && !has_measured_link_) {
    measure_link().detach();  // The leader's request may have been lost.
  }
  Duration flush_time = get_flush_time_budget(deadline);
  if (heartbeat.flush_seconds > 0) {
    // The leader's budget replaces the cluster's deadline, but not a shorter one of this node, such as its battery's.
    const bool has_own_deadline = deadline < from_seconds(heartbeat.deadline_seconds);
    flush_time = std::min(from_seconds(heartbeat.flush_seconds), has_own_deadline ? flush_time : kForever);
  }
  update_cache_capacity();
  jobs_.limit_finished_output(get_max_finished_output_size(options_.memory_limit));
  update_output_limit(deadline, heartbeat.reserved_space_fraction);
  credit_.apply_grant(heartbeat, has_measured_link_ ? flush_time : 0s,
                      jobs_.sum_record_bytes() + std::min(max_output_bytes_, jobs_.sum_output_bytes()));
  space_.get_writeback().set_step_time(boundary_delay);
  space_.get_streamer().set_deadline(deadline);
  storage_.reserve_free_space(heartbeat.reserved_space_fraction);
  storage_.reserve_from_migrations(heartbeat.flush_share_bytes, heartbeat.credit_share_bytes);
  const Duration boundary_wait = jobs_.predict_boundary_wait(kFreezeLeadTime);
  credit_.fill_report(report, boundary_wait);
  report.boundary_wait_seconds = to_seconds(boundary_wait);
  report.boundary_delay_seconds = to_seconds(boundary_delay);
  report.is_disk_rate_confirmed = storage_.is_write_rate_confirmed();
  report.network_rate_limit = network_.get_rate_limit();
  report.owned_count = space_.get_owned_count();
  report.resident_count = space_.get_resident_count();
  report.is_awaiting_peers = space_.is_awaiting_peers();
  report.page_wait_seconds = to_seconds(space_.get_longest_page_wait());
  report.is_loading_pages = space_.is_loading_pages();
  const MigrationProgress migration = store_.get_migration_progress();
  report.migration_stripe_count = migration.stripe_count;
  report.migrated_stripe_count = migration.done_count;
  report.task_count = jobs_.get_task_count();
  report.save_page_count = count_pages(jobs_.sum_save_bytes(false));
  report.reserved_page_count = count_pages(jobs_.sum_save_bytes(true));
  if (heartbeat.include_jobs) {
    for (wire::JobSummaryT& job : jobs_.list_jobs()) {
      report.jobs.push_back(std::make_unique<wire::JobSummaryT>(std::move(job)));
    }
  }
}

Future<> Participant::measure_link(bool is_simultaneous) {
  if (std::exchange(is_measuring_link_, true)) {
    co_return Ok{};
  }
  Future<> probe = has_measured_link_ ? store_.refine_drain_rate(is_simultaneous) : store_.probe_drain_rate();
  const Result<> result = co_await probe.as_result();
  is_measuring_link_ = false;
  has_measured_link_ = true;
  co_return result;
}

Future<> Participant::accept_directive(NodeId leader, wire::DirectiveT directive) {
  if (directive.epoch > store::kMaxEpoch) {
    co_return make_error(ErrorCode::kInvalidArgument, "epoch {} exceeds {}", directive.epoch, store::kMaxEpoch);
  }
  co_await replica_.record_leader_contact(leader, directive.term);
  co_await replica_.wait_for_version(leader, directive.term, directive.record_version);
  if (std::pair(directive.term, directive.sequence) > std::pair(directive_.term, directive_.sequence)) {
    apply_directive(std::move(directive));
  }
  co_return Ok{};
}

void Participant::apply_directive(wire::DirectiveT directive) {
  const wire::DirectiveT previous = std::exchange(directive_, std::move(directive));
  if (previous.sequence == 0) {
    lease_.run().detach();
    if (should_preload_pages(replica_.get_record(), space_, options_)) {
      space_.preload_pages([this] { return !directive_.is_freezing; }).detach();
    }
  }
  write_recorder_.set_cut_epoch(directive_.cut_epoch);
  space_.get_directory().set_suspected_nodes(directive_.suspected_nodes);
  if (directive_.epoch > previous.epoch) {
    store_.set_epoch(directive_.epoch);
    inherited_stripes_ = store_.get_open_stripes();
  }
  if (directive_.capture_epoch != previous.capture_epoch) {
    space_.get_writeback().abandon_capture();
  }
  if (is_freeze_pending()) {
    space_.get_writeback().record_freeze_start();
  } else if (!directive_.must_hold_jobs) {
    space_.get_writeback().forget_freeze_start();
  }
  // The ranks of an MPI job write each page of their save once.
  const bool is_deferred =
      directive_.do_hosts_defer_flush && jobs_.get_task_count() > 0 && jobs_.sum_save_bytes(false) == 0;
  space_.get_writeback().set_eager(directive_.must_flush_eagerly && !is_deferred,
                                   get_stop_level(directive_) < StopLevel::kWritesStopped);
  store_.set_reads_paused(directive_.must_pause_reads);
  update_detach_priority();
  storage_.set_reservation_open(is_flushing_cut(directive_));
  store_.set_checkpoint_active(is_flushing_cut(directive_) && !directive_.is_freezing && !is_freeze_pending());
  if (is_flushing_cut(previous)) {
    space_.get_pages().last_bulk_transfer_time = clock_.now();
  }

  const StopLevel level = get_stop_level(directive_);
  space_.get_predictor().set_epoch(directive_.epoch, level < StopLevel::kAllStopped);
  if (contains_node(directive_.departing_nodes, options_.id)) {
    space_.get_access().set_stop_level(StopLevel::kAllStopped);
  } else if (contains_node(directive_.closed_nodes, options_.id)) {
    space_.get_access().set_stop_level(std::max(level, StopLevel::kWritesStopped));
  } else {
    space_.get_access().set_stop_level(level, directive_.keeps_write_access);
  }
  space_.get_access().set_reads_paused(directive_.must_pause_reads);

  if (!directive_.must_hold_jobs && previous.must_hold_jobs) {
    jobs_.release_jobs();
  }
  if (directive_.hold_scope != previous.hold_scope || directive_.held_groups != previous.held_groups) {
    jobs_.set_hold_scope(directive_.hold_scope, directive_.held_groups);
  }
  if (directive_.must_hold_jobs && !previous.must_hold_jobs) {
    jobs_.hold_jobs(0s).detach();
  }
  const bool is_locked = level >= StopLevel::kWritesStopped;
  storage_.set_flush_urgent(is_locked);
  const bool are_tasks_held = is_locked && directive_.must_hold_jobs && jobs_.get_task_count() > 0;
  task_stall_ = are_tasks_held ? space_.get_write_stalls().begin_stall() : nullptr;
  if (is_locked != (get_stop_level(previous) >= StopLevel::kWritesStopped)) {
    is_locked ? jobs_.lock_jobs() : jobs_.unlock_jobs();
  }
}

void Participant::set_halting(bool is_halting) {
  if (std::exchange(is_halting_, is_halting) && !is_halting) {
    space_.get_access().retry_stopped_requests();
  }
}

void Participant::set_suspend_imminent(bool is_suspend_imminent) {
  if (std::exchange(is_suspend_imminent_, is_suspend_imminent) == is_suspend_imminent) {
    return;
  }
  CopyReleaser& releaser = space_.get_copy_releaser();
  is_suspend_imminent ? releaser.release_copies(list_participants(replica_.get_record())) : releaser.admit_copies();
  jobs_.handle_cluster_change();
}

Result<> Participant::check_stopped(Epoch epoch, StopLevel level) const {
  if (directive_.epoch != epoch || get_stop_level(directive_) < level) {
    return make_error(ErrorCode::kConflict, "node {} is no longer at the stop point of epoch {}", options_.id, epoch);
  }
  return Ok{};
}

bool Participant::is_stopped_for_cut() const {
  return get_stop_level(directive_) >= StopLevel::kWritesStopped && directive_.capture_epoch != 0 &&
         directive_.capture_epoch == directive_.cut_epoch;
}

bool Participant::may_move_jobs() const {
  return get_stop_level(directive_) < StopLevel::kAllStopped && !is_stopped_for_cut();
}

Future<> Participant::stop(NodeId leader, wire::DirectiveT directive, PageRun range) {
  co_await accept_directive(leader, directive);
  co_await check_stopped(directive.epoch, get_stop_level(directive));
  if (is_stopped_for_cut()) {
    co_await jobs_.wait_for_hand_overs();
  }
  const std::vector<PageRun> ranges = directive.saved_groups.empty()
                                          ? std::vector{range}
                                          : list_group_chunks(replica_.get_record(), directive.saved_groups);
  for (const PageRun stopped_range : ranges) {
    co_await space_.get_access().wait_until_stopped(stopped_range);
  }
  co_return check_stopped(directive.epoch, get_stop_level(directive));
}

Future<wire::HoldJobsReplyT> Participant::hold_jobs(NodeId leader, wire::HoldJobsRequestT request) {
  co_await accept_directive(leader, *request.directive);
  if (!directive_.must_hold_jobs) {
    co_return make_error(ErrorCode::kConflict, "node {} has already released its jobs", options_.id);
  }
  wire::HoldJobsReplyT reply;
  reply.unheld_jobs = co_await jobs_.hold_jobs(from_seconds(std::max(request.timeout_seconds, 0.0)), request.groups);
  reply.save_failures = jobs_.list_failed_saves(request.groups);
  for (const auto& [name, timing] : jobs_.list_step_timings(request.groups)) {
    reply.timings.push_back(std::make_unique<wire::JobTimingT>(wire::JobTimingT{
        .name = name, .step_seconds = to_seconds(timing.step_time), .wait_seconds = to_seconds(timing.wait_time)}));
  }
  co_return std::move(reply);
}

Future<wire::FindOwnersReplyT> Participant::find_owners(NodeId leader, wire::DirectiveT directive) {
  co_await accept_directive(leader, directive);
  if (directive_.suspected_nodes != directive.suspected_nodes) {
    co_return make_error(ErrorCode::kConflict, "node {} has a newer list of suspected nodes", options_.id);
  }
  wire::FindOwnersReplyT reply;
  reply.owners = co_await space_.get_directory().find_suspected_owners();
  co_return std::move(reply);
}

}  // namespace floe
