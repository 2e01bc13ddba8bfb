#include "coherence/prediction/barrier_predictor.h"

#include <ranges>

#include "base/page_set.h"
#include "base/probe.h"

namespace floe {
namespace {

/// 12 MiB of entries.
constexpr size_t kMaxExtraBlockCount = 8192;

Result<> validate_moves(const wire::WithPayload<wire::PredictedMovesT>& moves) {
  const auto is_valid = [](const auto& run) { return is_inside_chunk(get_run(run)); };
  size_t payload_size = 0;
  for (const wire::PushedRun& push : moves.message.pushes) {
    payload_size += get_run(push).get_byte_count();
  }
  if (!std::ranges::all_of(moves.message.releases, is_valid) || !std::ranges::all_of(moves.message.pushes, is_valid) ||
      payload_size != moves.payload.size()) {
    return make_error(ErrorCode::kInvalidArgument, "malformed predicted moves with {} bytes of pages",
                      moves.payload.size());
  }
  return Ok{};
}

}  // namespace

BarrierPredictor::BarrierPredictor(wire::Router& router, Generation generation, LocalPages& pages, FrameCache& cache,
                                   PageAccess& access)
    : router_(router), messenger_(router, generation), pages_(pages), cache_(cache), access_(access) {
  messenger_.receive<Moves>([this](NodeId sender, const Moves& moves) { receive_moves(sender, moves); });
}

void BarrierPredictor::add_task_client(ClientId client, uint64_t job_id) { job_by_client_.emplace(client, job_id); }

void BarrierPredictor::remove_client(ClientId client) {
  job_by_client_.erase(client);
  cancel_transfers(client);
}

void BarrierPredictor::set_epoch(Epoch epoch, bool can_send) {
  epoch_ = epoch;
  can_send_ = can_send;
}

void BarrierPredictor::set_phase_source(uint64_t job_id, const PhaseSource* source) {
  jobs_.erase(job_id);
  if (source != nullptr) {
    jobs_[job_id].phases = source;
  } else if (jobs_.empty()) {
    pages_.table.set_extra_block_count(extra_block_count_ = 0);
  }
}

BarrierPredictor::Job* BarrierPredictor::find_job(uint64_t job_id) {
  const auto found = jobs_.find(job_id);
  return found == jobs_.end() ? nullptr : &found->second;
}

BarrierPredictor::Job* BarrierPredictor::find_client_job(ClientId client) {
  const auto job_id = job_by_client_.find(client);
  return job_id == job_by_client_.end() ? nullptr : find_job(job_id->second);
}

void BarrierPredictor::record_transfer(ClientId client, PageRun run) {
  if (Job* const job = find_client_job(client)) {
    job->transfers.record_transfer(run, client, job->phases->get_client_phase(client));
  }
}

// The end of the previous phase would be too early: the last writer may still be in it.
void BarrierPredictor::request_due_transfers(ClientId client) {
  Job* const job = find_client_job(client);
  if (job == nullptr || !can_send_) {
    return;
  }
  const uint64_t phase = job->phases->get_client_phase(client);
  std::vector<PageRun> runs;
  for (const PageIndex page : job->transfers.take_due_pages(client, phase)) {
    if (const PageEntry& entry = pages_.table[page]; !entry.is_owned() && entry.is_idle()) {
      append_run(runs, {page, 1});
    }
  }
  if (!runs.empty()) {
    cancel_transfers(client);
  }
  for (const PageRun run : runs) {
    request_transfer(client, run, phase);
  }
}

void BarrierPredictor::request_transfer(ClientId client, PageRun run, uint64_t phase) {
  // A freeze cannot recall the grants that wait for a link, and a guess must not take the credit of a real write.
  if (run.count == 0 || access_.is_link_full() || pages_.dirty.get_available() < 4 * run.count) {
    return;
  }
  count_probe<"coherence.predicted_transfer">();
  const auto request =
      std::make_shared<AccessRequest>(AccessRequest{.window = run, .access = Access::kWrite, .client = client});
  request->on_ready = guard([this, client, run, phase](const Result<PageRun>& granted) {
    if (Job* const job = find_client_job(client); job != nullptr && granted) {
      job->transfers.record_transfer(*granted, client, phase);
      record_fault(client, *granted, Access::kWrite);
      pages_.mapping.map(client, *granted, Access::kWrite);
      request_transfer(client, {granted->end(), run.count - granted->count}, phase);
    }
  });
  transfer_requests_[client].push_back(request);
  access_.acquire(request);
}

void BarrierPredictor::cancel_transfers(ClientId client) {
  if (const auto requests = transfer_requests_.extract(client)) {
    for (const std::shared_ptr<AccessRequest>& request : requests.mapped()) {
      request->on_ready = nullptr;
    }
  }
}

void BarrierPredictor::record_fault(ClientId client, PageRun run, Access access) {
  Job* const job = find_client_job(client);
  if (job == nullptr) {
    return;
  }
  job->patterns.forget_stale_patterns(job->phases->get_min_phase());
  const uint64_t phase = job->phases->get_client_phase(client);
  if (access == Access::kWrite) {
    job->writes.record_fault(client, run, phase);
  }
  for (const PageIndex page : run.get_pages()) {
    if (access == Access::kWrite) {
      job->patterns.record_invalidation(page, phase, false);  // A copy also ends by becoming an owned page.
    } else if (pages_.table[page].role == Role::kReader) {
      job->patterns.record_fetch(page, client, phase);
    }
  }
}

void BarrierPredictor::record_invalidation(PageRun run) {
  for (auto& [job_id, job] : jobs_) {
    const PhaseSource::PeerPhase writer = job.phases->get_peer_phase(pages_.table[run.first].peer);
    for (const PageIndex page : run.get_pages()) {
      job.patterns.record_invalidation(page, writer.phase, writer.has_arrived);
    }
  }
}

std::vector<PageRun> BarrierPredictor::take_pushes(Job& job, NodeId reader, uint64_t phase) {
  auto& pushes_by_phase = job.requested_pushes[reader];
  auto due = pushes_by_phase.extract(phase);
  pushes_by_phase.erase(pushes_by_phase.begin(), pushes_by_phase.lower_bound(phase));
  if (!due) {
    return {};
  }
  // A page at the end of a halo may hold data of both nodes. Whichever wrote it last must push it, so the reader cannot
  // know whether to ask.
  PageSet pages;
  for (const PageRun run : due.mapped()) {
    const PageIndex first = run.first - (job.writes.has_faulted(run.first - 1, phase) ? 1 : 0);
    pages.insert({first, run.end() + (job.writes.has_faulted(run.end(), phase) ? 1 : 0) - first});
  }
  std::vector<PageRun> pushes;
  for (const PageRun run : pages.find_runs(kWholeSpace)) {
    for (PageIndex first = run.first; first < run.end(); first = pushes.back().end()) {
      pushes.push_back({first, std::min(run.end(), get_chunk_end(first)) - first});
    }
  }
  return pushes;
}

std::vector<NodeId> BarrierPredictor::plan_moves(uint64_t job_id, uint64_t round, uint64_t phase) {
  Job* const job = find_job(job_id);
  if (job == nullptr) {
    return {};
  }
  job->due_round = round;
  job->due_phase = phase;
  job->due_plans.clear();
  for (const NodeId reader : std::views::keys(job->requested_pushes)) {
    if (std::vector<PageRun> pushes = take_pushes(*job, reader, phase); !pushes.empty()) {
      job->due_plans[reader].pushes = std::move(pushes);
    }
  }
  for (const CopyPatterns::Release& release :
       job->patterns.take_releases(phase, [](PageIndex /*page*/) { return true; })) {
    if (const PageEntry& entry = pages_.table[release.page]; entry.role == Role::kReader) {
      job->due_plans[entry.peer].releases.push_back(release);
    }
  }
  std::erase_if(job->due_plans, [this](const auto& plan) { return !can_send_to(plan.first); });
  const auto targets = std::views::keys(job->due_plans);
  return {targets.begin(), targets.end()};
}

// Every planned node gets a message, even an empty one, since its next round waits for it.
void BarrierPredictor::send_moves(uint64_t job_id) {
  Job* const job = find_job(job_id);
  if (job == nullptr) {
    return;
  }
  std::map<NodeId, wire::PredictedMovesT> moves_by_node;
  std::vector<wire::PushedRun> pushes;
  for (const auto& [node, plan] : std::exchange(job->due_plans, {})) {
    if (can_send_to(node)) {
      wire::PredictedMovesT& moves = moves_by_node[node] = apply_plan(node, plan, job_id, job->due_phase);
      moves.round = job->due_round;
      pushes.insert(pushes.end(), moves.pushes.begin(), moves.pushes.end());
    }
  }
  protect_pushed_pages(std::move(pushes));
  for (auto& [node, moves] : moves_by_node) {
    send_in_parts(node, std::move(moves));
  }
}

Future<> BarrierPredictor::wait_for_moves(uint64_t job_id, uint64_t round, size_t sender_count) {
  Job* const job = find_job(job_id);
  return job == nullptr ? Ok{} : job->received_moves.wait_for_senders(round, sender_count);
}

bool BarrierPredictor::send_moves_with_signal(NodeId peer, const wire::NeighborSignalT& signal) {
  Job* const job = find_job(signal.job_id);
  if (job == nullptr) {
    return false;
  }
  const uint64_t phase = signal.phase - 1;
  const auto is_from_peer = [&](PageIndex page) {
    const PageEntry& entry = pages_.table[page];
    return entry.role != Role::kReader || entry.peer == peer;
  };
  const Plan plan{take_pushes(*job, peer, phase), job->patterns.take_releases(phase, is_from_peer)};
  if (!can_send_to(peer) || (plan.pushes.empty() && plan.releases.empty())) {
    return false;
  }
  wire::PredictedMovesT moves = apply_plan(peer, plan, signal.job_id, phase);
  moves.signal = std::make_unique<wire::NeighborSignalT>(signal);
  protect_pushed_pages(moves.pushes);
  send_in_parts(peer, std::move(moves));
  return true;
}

wire::PredictedMovesT BarrierPredictor::apply_plan(NodeId node, const Plan& plan, uint64_t job_id, uint64_t phase) {
  wire::PredictedMovesT moves;
  moves.epoch = epoch_;
  moves.job_id = job_id;
  moves.phase = phase;
  moves.releases = release_copies(node, plan.releases);
  moves.pushes = add_reader(node, plan.pushes);
  return moves;
}

std::vector<wire::ReleasedRun> BarrierPredictor::release_copies(NodeId owner,
                                                                std::span<const CopyPatterns::Release> releases) {
  std::vector<wire::ReleasedRun> runs;
  for (const auto [page, push_phase] : releases) {
    PageEntry& entry = pages_.table[page];
    if (entry.role != Role::kReader || entry.peer != owner || !entry.is_idle()) {
      continue;
    }
    entry.must_ask_peer = true;
    if (!runs.empty() && get_run(runs.back()).end() == page && page % kChunkPageCount != 0 &&
        runs.back().push_phase() == push_phase) {
      runs.back() = {runs.back().first_page(), runs.back().page_count() + 1, push_phase};
    } else {
      runs.emplace_back(page, 1, push_phase);
    }
  }
  for (const wire::ReleasedRun& run : runs) {
    count_probe<"coherence.predicted_release">();
    cache_.drop(get_run(run));
  }
  return runs;
}

std::vector<wire::PushedRun> BarrierPredictor::add_reader(NodeId reader, std::span<const PageRun> runs) {
  const auto can_push = [&](PageIndex page, const PageEntry& entry) {
    return entry.is_owned() && entry.is_idle() && entry.is_resident && !pages_.table.has_reader(page, reader);
  };
  std::vector<wire::PushedRun> pushes;
  if (pages_.departed_nodes.contains(reader)) {
    return pushes;  // It may have joined again, and this node would not invalidate its copies.
  }
  for (const PageRun run : runs) {
    for (const PageRun part : pages_.table.find_runs(run, can_push)) {
      count_probe<"coherence.predicted_push">();
      for (const PageIndex page : part.get_pages()) {
        pages_.table.add_reader(page, reader);
      }
      pushes.emplace_back(part.first, part.count);
    }
  }
  return pushes;
}

// Each call costs a TLB shootdown, so adjacent runs share one even if they go to different readers.
void BarrierPredictor::protect_pushed_pages(std::vector<wire::PushedRun> pushes) {
  std::ranges::sort(pushes, {}, &wire::PushedRun::first_page);
  for (auto next = pushes.begin(); next != pushes.end();) {
    PageRun merged = get_run(*next);
    for (; next != pushes.end() && next->first_page() <= merged.end(); ++next) {
      merged.count = std::max(merged.end(), get_run(*next).end()) - merged.first;
    }
    pages_.write_protect(merged);
  }
}

// A large halo goes in several messages, so that the reader installs one while the next is on its way.
void BarrierPredictor::send_in_parts(NodeId node, wire::PredictedMovesT moves) {
  const std::vector<wire::PushedRun> pushes = std::exchange(moves.pushes, {});
  auto next = pushes.begin();
  do {
    Moves part{moves};
    uint64_t page_count = 0;
    for (; next != pushes.end() && page_count < kMaxRunPageCount; ++next) {
      part.message.pushes.push_back(*next);
      page_count += next->page_count();
    }
    if (next != pushes.end()) {
      part.message.round = 0;
      part.message.signal.reset();
    }
    part.payload = Buffer::allocate(page_count * kPageSize);
    std::span<std::byte> unfilled = part.payload.span();
    for (const wire::PushedRun& push : part.message.pushes) {
      pages_.mapping.read_frames(push.first_page() * kPageSize, unfilled.first(get_run(push).get_byte_count()));
      unfilled = unfilled.subspan(get_run(push).get_byte_count());
    }
    messenger_.send(node, part);
    moves.releases.clear();
  } while (next != pushes.end());
}

void BarrierPredictor::receive_moves(NodeId sender, const Moves& moves) {
  if (const Result<> validity = validate_moves(moves); !validity) {
    spdlog::warn("dropped a message from node {}: {}", sender, validity.error().message);
    return;
  }
  Job* const job = find_job(moves.message.job_id);
  if (moves.message.epoch < min_epoch_ || pages_.departed_nodes.contains(sender)) {
    count_probe<"coherence.stale_predicted_moves">();
  } else {
    apply_moves(sender, job, moves);
  }
  if (job != nullptr && moves.message.round != 0) {
    job->received_moves.record_sender(moves.message.round);
  }
  if (moves.message.signal) {
    std::ignore = router_.dispatch(sender, wire::encode(*moves.message.signal), nullptr);
  }
}

void BarrierPredictor::apply_moves(NodeId sender, Job* job, const Moves& moves) {
  const uint64_t visit_count = pages_.table.get_visit_count();
  size_t offset = 0;
  for (const wire::PushedRun& push : moves.message.pushes) {
    install_push(sender, job, moves.message.phase + 1, get_run(push),
                 moves.payload.slice(offset, get_run(push).get_byte_count()));
    offset += get_run(push).get_byte_count();
  }
  for (const wire::ReleasedRun& release : moves.message.releases) {
    apply_release(sender, job, release);
  }
  // Making one page dirty may have started the writeback of another.
  std::erase_if(grants_, [this](const PageGrant& grant) {
    const auto allows_access = [&](PageIndex /*page*/, const PageEntry& entry) { return entry.allows(grant.access); };
    return pages_.table.take_while(grant.run, allows_access) != grant.run;
  });
  pages_.mapping.map_runs(grants_);
  grants_.clear();
  if (job != nullptr) {
    const size_t unpacked_count = (pages_.table.get_visit_count() - visit_count) / PageTable::kBlockPageCount;
    extra_block_count_ = std::min(extra_block_count_ + unpacked_count, kMaxExtraBlockCount);
    pages_.table.set_extra_block_count(extra_block_count_);
  }
}

// A push that is ignored is like a copy that was evicted. One for a page whose ownership is awaited must be kept,
// since the grant may then come without data.
void BarrierPredictor::install_push(NodeId owner, Job* job, uint64_t phase, PageRun run, const Buffer& data) {
  const bool can_cache = job != nullptr && !pages_.refuses_copies && pages_.frames.get_available() >= run.count;
  const auto must_install = [can_cache](PageIndex /*page*/, const PageEntry& entry) {
    return entry.role == Role::kNone && (entry.is_idle() ? can_cache : entry.awaiting == Awaiting::kOwnershipGrant);
  };
  for (const PageRun part : pages_.table.find_runs(run, must_install)) {
    cache_.install(part, data.slice((part.first - run.first) * kPageSize, part.get_byte_count()));
    pages_.traffic.record_move(part, TrafficMeter::Move::kPush);
    for (const PageIndex page : part.get_pages()) {
      PageEntry& entry = pages_.table[page];
      entry.role = Role::kReader;
      entry.peer = owner;
      entry.must_ask_peer = false;
    }
    if (job != nullptr) {
      map_pushed_copies(*job, phase, part);
    }
  }
}

void BarrierPredictor::map_pushed_copies(Job& job, uint64_t phase, PageRun run) {
  job.patterns.extend_patterns(run);
  std::optional<CopyPatterns::Reader> previous_reader;
  for (const PageIndex page : run.get_pages()) {
    const std::optional<CopyPatterns::Reader> reader = job.patterns.record_push(page, phase);
    if (reader && reader == previous_reader) {
      ++grants_.back().run.count;
    } else if (reader) {
      grants_.push_back({reader->client, {page, 1}, Access::kRead, reader->release_phase});
    }
    previous_reader = reader;
  }
}

void BarrierPredictor::apply_release(NodeId reader, Job* job, const wire::ReleasedRun& release) {
  const PageRun run = get_run(release);
  pages_.table.for_each(run, [&](PageIndex page, const PageEntry& entry) {
    if (entry.is_owned()) {
      pages_.table.remove_reader(page, reader);
    }
  });
  if (job == nullptr) {
    return;
  }
  if (release.push_phase() != 0) {
    job->requested_pushes[reader][release.push_phase()].push_back(run);
  }
  const auto is_free_to_write = [this](PageIndex page, const PageEntry& entry) {
    return entry.is_owned() && entry.is_idle() && !entry.has_readers() && !pages_.needs_space(page, entry);
  };
  for (const PageRun part : pages_.table.find_runs(run, is_free_to_write)) {
    restore_write_access(*job, part, release.push_phase());
  }
}

void BarrierPredictor::restore_write_access(const Job& job, PageRun run, uint64_t push_phase) {
  while (run.count > 0) {
    const std::optional<ClientId> writer = job.writes.find_writer(run.first);
    if (!writer || !job_by_client_.contains(*writer)) {
      return;
    }
    const PageRun window = pages_.table.take_while(
        run, [&](PageIndex page, const PageEntry& /*entry*/) { return job.writes.find_writer(page) == writer; });
    const PageRun writable = access_.try_acquire(window, Access::kWrite, *writer);
    if (writable.count == 0) {
      return;  // The task's own fault will wait.
    }
    grants_.push_back({*writer, writable, Access::kWrite, push_phase});
    run = {writable.end(), run.count - writable.count};
  }
}

}  // namespace floe
