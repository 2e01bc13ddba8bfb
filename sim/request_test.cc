// A request takes effect at most once, ends with its caller, and is reported as failed only if it has no effect.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Request : public ScriptedCluster {
 protected:
  Request() { options.node_count = 7; }

  const ClusterRecord& get_record() { return cluster->get_record(); }
  bool is_frozen() { return get_record().mode == wire::Mode::kFrozen; }
  bool has_region(const std::string& name) { return find_region(get_record().regions, name) != nullptr; }
  CutId freeze_cluster() { return expect_completed(start_cut(wire::CutKind::kFreeze)); }

  /// Holds what `sender` receives, or else what it sends, until `heal_network`.
  void block_sender(bool is_inbound) {
    cluster->get_cut_oracle().record_node_loss();
    for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), {sender})) {
      is_inbound ? get_fabric().block(node, sender) : get_fabric().block(sender, node);
    }
  }
  void heal_network() {
    get_fabric().heal();
    run_for(20s);
  }
  void replace_leader() {
    const NodeId leader = get_record().leader;
    cluster->pause(leader);
    ASSERT_TRUE(wait_until([&] { return get_record().leader != leader; }));
    cluster->get_machine(leader).network.disconnect(sender);
    cluster->resume(leader);
    run_for(5s);
  }

  /// Sends `request` through `sender`, which hears nothing from the instant of `is_applied`. The leader then changes.
  template <typename Reply = Ok, typename Message>
  Future<Reply> send_and_lose_reply(const Message& request, Function<bool()> is_applied) {
    Future<Reply> reply = cluster->call<Reply>(sender, request);
    EXPECT_TRUE(wait_until(std::move(is_applied)));
    block_sender(true);
    replace_leader();
    return reply;
  }
  /// Sends `request` through `sender`, and disconnects without a reply.
  template <typename Message>
  void send_and_disconnect(const Message& request, Duration wait_time = 1s) {
    const Connection connection = cluster->connect(sender);
    const Future<Packet> reply = cluster->call_packet(connection, wire::encode(request));
    run_for(wait_time);
    ASSERT_FALSE(reply.is_ready());
    cluster->close(connection);
  }

  void start_endless_job() {
    step = [](auto& /*process*/, auto& /*task*/, auto& machine) { return sleep_through_step(machine, 100ms); };
    start_cluster();
    run_job({kNode1});
    const bool is_sender_home = !cluster->find_participant(sender)->get_jobs().list_jobs().empty();
    sender = is_sender_home ? NodeId{5} : sender;
    run_for(1s);
  }
  /// Loses the reply to the command of `sender` that stops the job.
  void block_sender_once_job_stops() {
    ASSERT_TRUE(wait_until([&] {
      return std::ranges::any_of(cluster->get_world().get_node_ids(), [&](NodeId node) {
        const auto jobs = cluster->find_participant(node)->get_jobs().list_jobs();
        return !jobs.empty() && jobs.front().state != wire::JobState::kRunning;
      });
    }));
    block_sender(true);
  }
  wire::JobState get_job_state() {
    return call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job->state;
  }
  static wire::ControlJobRequestT make_job_request(wire::JobAction action) { return {.name = "job", .action = action}; }

  /// No controller, so that its silence does not change the leader.
  NodeId sender{6};
  const wire::OpenRegionRequestT creation{.name = "result", .size = kPageSize};
  const wire::DeleteRegionRequestT deletion{.name = "result"};
};

TEST_F(Request, ResentRestoreRunsOnce) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  cluster->get_cut_oracle().begin_restore(cut);
  auto restore = send_and_lose_reply<wire::RestoreReplyT>(wire::RestoreRequestT{.cut = cut}, [&] {
    return get_record().generation == 2 && get_record().mode == wire::Mode::kRunning;
  });
  heal_network();
  EXPECT_EQ(get_record().generation, 2);
  EXPECT_EQ(wait_for(std::move(restore)).generation, 2);
}

TEST_F(Request, DelayedRestoreSparesALaterFreeze) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  const CutId freeze = freeze_cluster();
  block_sender(false);
  auto restore = cluster->call<wire::RestoreReplyT>(sender, wire::RestoreRequestT{.cut = cut});
  run_for(3s);
  freeze_cluster();
  heal_network();
  EXPECT_TRUE(cluster->run(std::move(restore)).has_error(ErrorCode::kConflict));
  EXPECT_EQ(get_last_cut(get_record()), freeze);
}

TEST_F(Request, ResentDeletionSparesALaterRegion) {
  start_cluster();
  call<wire::RegionT>(creation);
  auto reply = send_and_lose_reply(deletion, [&] { return !has_region("result"); });
  call<wire::RegionT>(creation);
  heal_network();
  EXPECT_TRUE(cluster->run(std::move(reply)));
  EXPECT_TRUE(has_region("result"));
}

TEST_F(Request, ResentCreationDoesNotUndoADeletion) {
  start_cluster();
  std::optional<Packet> request;
  get_fabric().set_observer([&](NodeId /*sender*/, NodeId /*receiver*/, Lane /*lane*/, const Packet& packet) {
    if (wire::read_envelope(packet)->type == wire::get_type_id<wire::OpenRegionRequestT>()) {
      request = packet;
    }
  });
  wait_for(cluster->call<wire::RegionT>(sender, creation));
  get_fabric().set_observer(nullptr);
  call(deletion);
  ASSERT_TRUE(request);
  cluster->get_machine(sender).network.send(kNode0, Lane::kControl, *request, kForever);
  run_for(5s);
  EXPECT_FALSE(has_region("result"));
}

TEST_F(Request, RegionChangesThatWaitForAThawEndWithTheirCallers) {
  start_cluster();
  freeze_cluster();
  send_and_disconnect(creation);
  send_and_disconnect(wire::DeleteRegionRequestT{.name = "shared"});
  wait_for(cluster_operator->thaw());
  run_for(5s);
  EXPECT_FALSE(has_region("result"));
  EXPECT_TRUE(has_region("shared"));
}

TEST_F(Request, DeletionOutlastsTheDeathOfAnIdleNode) {
  start_cluster();
  call<wire::RegionT>(creation);
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(sender);
  EXPECT_TRUE(cluster->run(cluster_operator->call(deletion)));
  EXPECT_FALSE(has_region("result"));
}

// The clients of a node get their replies when it detaches.
TEST_F(Request, DeletionDoesNotFollowTheDetachOfItsNode) {
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay < 200ms; delay += 4ms) {
    start_cluster();
    call<wire::RegionT>(creation);
    // Unlike the operator's detach, this one leaves the node running.
    auto detach = cluster->call<wire::DetachReplyT>(kNode0, wire::DetachRequestT{.nodes = {sender}});
    run_for(delay);
    cluster->call(sender, deletion).detach();
    ASSERT_TRUE(wait_until([&] { return cluster->get_replica(sender).has_detached(); }));
    const bool is_visible = has_region("result");
    expect_detached(std::move(detach));
    run_for(5s);
    EXPECT_EQ(has_region("result"), is_visible) << to_seconds(delay);
    outcomes.insert(is_visible);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Request, DeletionThatIsResentDuringItsCommitSucceeds) {
  start_cluster();
  call<wire::RegionT>(creation);
  std::optional<Packet> request;
  size_t failure_count = 0;
  get_fabric().set_observer([&](NodeId /*sender*/, NodeId receiver, Lane /*lane*/, const Packet& packet) {
    const wire::TypeId type = wire::read_envelope(packet)->type;
    if (type == wire::get_type_id<wire::DeleteRegionRequestT>()) {
      request = packet;
    }
    failure_count += receiver == sender && type == wire::get_type_id<wire::FailureT>() ? 1 : 0;
  });
  Future<> reply = cluster->call(sender, deletion);
  ASSERT_TRUE(wait_until([&] { return request.has_value(); }));
  cluster->get_machine(sender).network.send(kNode0, Lane::kControl, *request, kForever);
  wait_for(std::move(reply));
  run_for(5s);
  get_fabric().set_observer(nullptr);
  EXPECT_FALSE(has_region("result"));
  EXPECT_EQ(failure_count, 0);
}

TEST_F(Request, FreezeHoldsEveryAcknowledgedRegion) {
  std::set<bool> outcomes;
  for (Duration delay = -20ms; delay < 60ms; delay += 1ms) {
    start_cluster();
    if (delay < 0ms) {
      cluster->call<wire::RegionT>(sender, creation).detach();
      run_for(-delay);
    }
    Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
    if (delay >= 0ms) {
      run_for(delay);
      cluster->call<wire::RegionT>(sender, creation).detach();
    }
    expect_completed(std::move(freeze));
    const bool is_visible = has_region("result");
    cycle_power();
    EXPECT_EQ(has_region("result"), is_visible) << to_seconds(delay);
    outcomes.insert(is_visible);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Request, ResentUnpinSparesALaterPin) {
  start_cluster();
  const wire::PinCutRequestT pin{.cut = expect_completed(start_cut()), .is_pinned = true};
  const auto is_pinned = [&] { return find_cut(get_record(), pin.cut)->is_pinned; };
  call(pin);
  auto unpin = send_and_lose_reply(wire::PinCutRequestT{.cut = pin.cut}, [&] { return !is_pinned(); });
  call(pin);
  heal_network();
  EXPECT_TRUE(cluster->run(std::move(unpin)));
  EXPECT_TRUE(is_pinned());
}

TEST_F(Request, DelayedUnpinEndsWithItsCaller) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  block_sender(false);
  send_and_disconnect(wire::PinCutRequestT{.cut = cut}, 3s);
  heal_network();
  EXPECT_TRUE(find_cut(get_record(), cut)->is_pinned);
}

TEST_F(Request, InterruptedThawHasNoEffect) {
  for (const bool is_delayed_on_link : {false, true}) {
    start_cluster();
    freeze_cluster();
    is_delayed_on_link ? block_sender(false) : get_fabric().isolate(NodeId{5});
    send_and_disconnect(wire::ThawRequestT(), 5s);
    heal_network();
    EXPECT_TRUE(is_frozen());
  }
}

TEST_F(Request, WaitingThawDoesNotEndALaterFreeze) {
  start_cluster();
  freeze_cluster();
  get_fabric().isolate(sender);
  Future<> thaw = cluster_operator->thaw();
  run_for(5s);
  freeze_cluster();
  heal_network();
  EXPECT_TRUE(cluster->run(std::move(thaw)).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(is_frozen());
}

TEST_F(Request, WaitingThawDoesNotEndALaterFreezeAfterAChangeOfLeader) {
  for (const bool is_frozen_first : {true, false}) {
    start_cluster();
    if (is_frozen_first) {
      freeze_cluster();
    }
    get_fabric().block(sender, kNode0);
    Future<> thaw = cluster->call(sender, wire::ThawRequestT());
    run_for(100ms);
    cluster->get_machine(sender).network.disconnect(kNode0);  // The first leader never gets the thaw.
    get_fabric().heal();
    freeze_cluster();
    replace_leader();
    EXPECT_TRUE(cluster->run(std::move(thaw)).has_error(ErrorCode::kConflict));
    EXPECT_TRUE(is_frozen());
    wait_for(cluster_operator->thaw());
  }
}

TEST_F(Request, UnpinThatIsInterruptedAtOnceHasNoEffect) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  block_sender(false);
  send_and_disconnect(wire::PinCutRequestT{.cut = cut, .is_pinned = false}, 100ms);
  heal_network();
  EXPECT_TRUE(find_cut(get_record(), cut)->is_pinned);
}

TEST_F(Request, ResentThawDoesNotWithdrawALaterAlarm) {
  start_cluster();
  store(sender, first_page, 1);
  cluster->get_cut_oracle().begin_thaw();
  freeze_cluster();
  auto thaw = send_and_lose_reply(wire::ThawRequestT(), [&] { return !is_frozen(); });
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze, true);
  ASSERT_TRUE(wait_until([&] { return get_record().is_alarmed; }));
  heal_network();
  expect_completed(std::move(freeze));
  EXPECT_TRUE(is_frozen());
}

TEST_F(Request, CommittedCheckpointIsNotReportedAsFailed) {
  start_cluster();
  auto reply = cluster->call<wire::CutReplyT>(sender, wire::CutRequestT{.deadline_seconds = 10});
  ASSERT_TRUE(wait_until([&] { return !get_record().cuts.empty(); }));
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  EXPECT_EQ(wait_for(std::move(reply)).outcome, wire::CutOutcome::kUnknown);
}

TEST_F(Request, RefusedRestoreFormsNoLeader) {
  for (const bool is_dry_run : {true, false}) {
    options.node_count = 5;
    start_cluster();
    store_pages(kNode2, {first_page, 256}, 1);
    expect_completed(start_cut());
    const std::vector<NodeId> majority = {kNode0, kNode1, kNode2};
    for (const NodeId node : majority) {
      cluster->pause(node);
    }
    run_for(10s);
    const uint64_t term = cluster->get_replica(kNode4).get_promised_term();
    const wire::RestoreRequestT request{
        .absent_nodes = majority, .is_dry_run = is_dry_run, .are_absent_nodes_off = true};
    EXPECT_TRUE(cluster->run(cluster->call<wire::RestoreReplyT>(kNode4, request)).has_error(ErrorCode::kDataLoss));
    run_for(10s);
    EXPECT_EQ(cluster->get_replica(kNode4).get_promised_term(), term);
  }
}

TEST_F(Request, AcceptedDryRunFormsNoLeader) {
  options.node_count = 3;
  start_cluster();
  store(kNode2, first_page, 1);
  const CutId cut = expect_completed(start_cut());
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode0);
  cluster->cut_power(kNode1);
  run_for(10s);
  const uint64_t term = cluster->get_replica(kNode2).get_promised_term();
  wire::RestoreRequestT request{.absent_nodes = {kNode0, kNode1}, .is_dry_run = true, .are_absent_nodes_off = true};
  cluster_operator->set_entry_node(kNode2);
  EXPECT_EQ(call<wire::RestoreReplyT>(request).cut, cut);
  run_for(10s);
  EXPECT_EQ(cluster->get_replica(kNode2).get_promised_term(), term);

  request.is_dry_run = false;
  EXPECT_EQ(wait_for(cluster_operator->restore(request)).generation, 2);
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(Request, NodeWithAnEmptyDiskRestoresWithoutALeader) {
  options.node.node_timeout = 1h;
  start_cluster();
  store(kNode2, first_page, 1);
  const CutId cut = expect_completed(start_cut());
  freeze_cluster();
  cluster->cut_all_power();
  cluster->wipe_disk(kNode0);
  for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), {sender})) {
    cluster->start(node);
  }
  run_for(10s);
  EXPECT_EQ(wait_for(cluster_operator->restore({.cut = cut, .absent_nodes = {sender}})).generation, 2);
  EXPECT_EQ(load(kNode2, first_page), 1);
}

TEST_F(Request, DetachFailsOnlyIfTheNodeIsActiveAgain) {
  for (const bool is_same_command : {true, false}) {
    step = [](auto& /*process*/, auto& /*task*/, auto& machine) { return sleep_through_step(machine, 1h); };
    start_cluster();
    run_job({sender});
    run_for(1s);
    call<wire::DetachReplyT>(
        wire::DetachRequestT{.nodes = {sender}, .deadline_seconds = 10, .is_admission_only = true, .command_id = 1});
    const auto reply = call<wire::DetachReplyT>(
        wire::DetachRequestT{.nodes = {sender}, .deadline_seconds = 5, .command_id = is_same_command ? 1U : 2U});
    EXPECT_FALSE(reply.nodes.at(0)->is_detached);
    EXPECT_EQ(reply.nodes.at(0)->is_leaving, !is_same_command);
    EXPECT_EQ(list_leaving_nodes(get_record()).empty(), is_same_command);
  }
}

TEST_F(Request, ExportIsReleasedAfterALongPartition) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  const Connection connection = wait_for(cluster->attach(sender));
  wait_for(cluster->call<wire::OpenExportReplyT>(connection, wire::OpenExportRequestT{.region = "shared", .cut = cut}));
  store(sender, first_page, 1);  // The node cannot be dropped.
  get_fabric().isolate(sender);
  run_for(5s);
  cluster->close(connection);
  run_for(70s);
  ASSERT_EQ(get_record().exports.size(), 1);
  heal_network();
  EXPECT_TRUE(get_record().exports.empty());
}

TEST_F(Request, CancelSparesALaterJob) {
  for (const bool is_reply_lost : {true, false}) {
    start_endless_job();
    if (!is_reply_lost) {
      block_sender(false);
    }
    auto cancel = cluster->call<wire::JobSummaryT>(sender, make_job_request(wire::JobAction::kCancel));
    if (is_reply_lost) {
      block_sender_once_job_stops();
    }
    run_for(1s);
    ASSERT_FALSE(cancel.is_ready());
    call<wire::JobSummaryT>(make_job_request(wire::JobAction::kCancel));
    run_job({kNode1});
    run_for(8s);
    heal_network();
    EXPECT_TRUE(cancel.is_ready());
    EXPECT_EQ(get_job_state(), wire::JobState::kRunning) << is_reply_lost;
  }
}

TEST_F(Request, ResentPauseDoesNotUndoAResumption) {
  start_endless_job();
  auto pause = cluster->call<wire::JobSummaryT>(sender, make_job_request(wire::JobAction::kPause));
  block_sender_once_job_stops();
  ASSERT_EQ(wait_for_job(), wire::JobState::kPaused);
  ASSERT_FALSE(pause.is_ready());
  call<wire::JobSummaryT>(make_job_request(wire::JobAction::kResume));
  run_for(8s);
  heal_network();
  EXPECT_EQ(get_job_state(), wire::JobState::kRunning);
}

}  // namespace
}  // namespace floe::sim
