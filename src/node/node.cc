#include "node/node.h"

#include <spdlog/spdlog.h>

#include "control/cut_agent.h"
#include "control/directory_rebuilder.h"
#include "control/disk_state.h"
#include "control/election.h"
#include "control/lineage.h"
#include "control/maintenance_agent.h"
#include "control/manifest_agent.h"
#include "control/page_returner.h"
#include "control/seed_list.h"
#include "control/timing.h"
#include "leader/leader.h"
#include "node/admin_service.h"
#include "node/backup_service.h"
#include "node/battery_agent.h"
#include "node/orderly_exit.h"
#include "node/region_service.h"
#include "node/restore_forwarder.h"
#include "node/safety_service.h"
#include "node/ups_watcher.h"
#include "node/write_watcher.h"
#include "store/standby_holder.h"
#include "wire/proxy.fbs.h"

namespace floe {
namespace {

RelayHints read_relay_hints(NodeId self, NodeId leader, const wire::HeartbeatT& heartbeat) {
  RelayHints hints{.default_relay = leader};
  for (size_t index = 0; index < std::min(heartbeat.indirect_nodes.size(), heartbeat.relays.size()); ++index) {
    hints.relay_by_peer.emplace(heartbeat.indirect_nodes[index], heartbeat.relays[index]);
  }
  // A node cannot tell that a connection which the leader has dialed is relayed.
  if (const NodeId relay = hints.get_relay(self); relay != NodeId::kNone && relay != leader) {
    hints.relay_by_peer[leader] = relay;
  }
  return hints;
}

/// After this long a new job starts, and its checkpoint takes it at a later step boundary.
constexpr Duration kMaxJobStartDelay = 3s;

}  // namespace

class Node::Components : public AsyncScope {
 public:
  Components(const Environment& environment, NodeOptions options)
      : environment_(environment),
        seeds_(environment.member_file),
        options_(seeds_.add_stored_seeds(std::move(options))),
        router_(options_.id, environment.clock, environment.network, environment.random),
        tree_(router_, environment.random),
        storage_(environment.clock, environment.disk, options_.disk_size),
        stripe_cache_(environment.compute),
        replica_(router_, environment.random, storage_.get_disk(), environment.creation_token, seeds_, options_,
                 [this] { handle_record_change(); }),
        ensembles_(router_, environment.random, environment.metadata, replica_),
        bootstrap_(
            router_, environment.random, options_, environment.creation_token, seeds_, replica_, ensembles_,
            [this] { return !storage_.get_disk().describe_failure().empty(); }, [this] { return get_highest_epoch(); },
            [this](StoredRecord stored) { lead(std::move(stored), true); }),
        election_(router_, replica_, ensembles_, [this](StoredRecord stored) { lead(std::move(stored), false); }),
        leader_client_(router_, replica_),
        admin_(options_, environment.clock, clients_, replica_, bootstrap_, leader_client_,
               [this](ClientId client) {
                 return generation_ ? generation_->participant.get_groups().find_client_group(client) : nullptr;
               }),
        restores_(router_, clients_, options_, replica_, bootstrap_, leader_client_,
                  [this] { return generation_ ? &generation_->participant.get_store() : nullptr; }),
        safety_(
            router_, clients_, options_, replica_, bootstrap_, [this] { apply_halt_permit(); },
            [this] { return ups_ ? ups_->poll_for_outage() : Future<bool>(false); }),
        messenger_(router_, kAnyGeneration),
        handlers_(clients_, kAnyGeneration) {
    handlers_.serve<wire::PingRequestT>([this](ClientId /*client*/, auto /*request*/) -> Future<> {
      if (replica_.has_detached()) {
        return make_detached_error();
      }
      return Ok{};
    });
  }

  Future<> run() {
    replica_.wait_for_restart().then(guard([this](Result<> result) { request_rejoin(std::move(result)).detach(); }));
    co_await replica_.open();
    // A disk whose seal is older than the one that the member file names is an old copy.
    const SealVersion last_seal = seeds_.get_last_seal(replica_.get_sealed_lineage().id());
    if (std::pair(replica_.get_record().term, replica_.get_record().version) >=
        std::pair(last_seal.term, last_seal.version)) {
      initial_generation_ = replica_.get_record().generation;
    }
    initial_base_cut_ = get_newest_base_cut(replica_.get_record());
    co_await storage_.open();
    messenger_.serve<wire::HeartbeatT>([this](NodeId leader, const auto& heartbeat) -> Future<wire::NodeReportT> {
      FLOE_RETURN_IF_ERROR(replica_.check_peer_lineage(heartbeat.lineage));
      return handle_heartbeat(leader, heartbeat);
    });
    messenger_.serve<wire::ServeFragmentsRequestT>([this](NodeId /*sender*/, auto request) -> Future<> {
      if (request.disk_id != replica_.get_disk_id()) {
        return make_error(ErrorCode::kNotFound, "node {} has another disk", options_.id);
      }
      start_standby_holder();
      return Ok{};
    });
    messenger_.serve<wire::ProxyProbeRequestT>([this](NodeId /*leader*/, auto request) -> Future<wire::ProbeReplyT> {
      if (find_member(replica_.get_record(), request.node) == nullptr) {
        return make_error(ErrorCode::kNotFound, "the cluster has no node {}", request.node);
      }
      return messenger_.call<wire::ProbeReplyT>(request.node, wire::ProbeRequestT{}, kAnswerTimeout);
    });
    election_.run().detach();
    watch_power();
    co_await bootstrap_.run();
    co_return Ok{};
  }

  Future<> prepare_exit(Duration kill_timeout) {
    co_await safety_.begin_exit();
    co_return co_await floe::prepare_exit(*this, options_, environment_.clock, replica_, safety_, leader_client_,
                                          kill_timeout);
  }

  Future<> wait_for_rejoin() { return rejoin_.get_future(); }

  uint64_t get_detached_process_id() const {
    return replica_.has_detached() ? replica_.find_own_member()->process_id : options_.detached_process_id;
  }

  void handle_client_request(ClientId client, const Packet& request, wire::ClientDispatcher::ReplySink reply_sink) {
    const Result<wire::Envelope> envelope = wire::read_envelope(request);
    const Generation generation = envelope ? envelope->generation : kAnyGeneration;
    if (generation != kAnyGeneration && (!generation_ || generation != generation_->participant.get_generation())) {
      reply_sink(wire::encode_error(
          replica_.has_detached()
              ? make_detached_error()
              : make_error(ErrorCode::kRolledBack, "generation {} has ended with a restore", generation)));
      return;
    }
    if (!generation_ && envelope && envelope->type == wire::get_type_id<wire::AttachRequestT>()) {
      reply_sink(wire::encode_error(replica_.has_detached() ? make_detached_error() : make_not_serving_error()));
      return;
    }
    if (const Result<> check = generation_ ? generation_->participant.get_groups().check_client(client) : Ok{};
        !check) {
      reply_sink(wire::encode_error(check.error()));
      return;
    }
    if (const Result<> result = clients_.dispatch(client, request, std::move(reply_sink)); !result) {
      spdlog::debug("refused a request of client {}: {}", client, result.error().message);
    }
  }

  void handle_client_closed(ClientId client) {
    router_.get_requests().handle_client_closed(client);
    if (generation_) {
      generation_->participant.handle_client_closed(client);
      generation_->regions.handle_client_closed(client);
      if (generation_->backups) {
        generation_->backups->handle_client_closed(client);
      }
    }
  }

  Duration get_ups_runtime() {
    wire::PowerReportT report;
    if (ups_) {
      ups_->add_reports(report);
    }
    Duration runtime = kForever;
    for (const auto& ups : report.ups) {
      runtime = std::min(runtime, from_seconds(ups->remaining_seconds));
    }
    return runtime;
  }
  Participant* find_participant() { return generation_ ? &generation_->participant : nullptr; }
  const Replica& get_replica() const { return replica_; }

 private:
  struct GenerationComponents {
    explicit GenerationComponents(Components& node)
        : participant(node.environment_, node.options_, node.router_, node.clients_, node.storage_, node.stripe_cache_,
                      node.replica_, [&node](const std::string& group) { return node.request_checkpoint(group); }),
          files(node.environment_.clock, node.environment_.task_files),
          cuts(node.router_, node.replica_, participant, node.environment_.disk, files, node.options_.deadline),
          maintenance(node.router_, participant, files),
          rebuilder(node.router_, node.replica_, participant),
          manifests(node.options_, node.router_, node.replica_, participant, node.environment_.task_files),
          returner(node.options_, node.router_, node.replica_, participant),
          regions(node.router_, node.clients_, node.environment_.random, node.replica_, participant,
                  node.leader_client_),
          watcher(node.router_, node.tree_, node.clients_, node.environment_.random, node.replica_, participant) {
      if (is_disk_suspect(*node.replica_.find_own_member())) {
        participant.get_store().require_scrub();
      }
      if (node.environment_.shared_files != nullptr) {
        backups.emplace(node.options_, node.router_, node.clients_, node.environment_.random, node.replica_,
                        participant, node.leader_client_, *node.environment_.shared_files);
      }
    }

    Participant participant;
    FileSyncAgent files;
    CutAgent cuts;
    MaintenanceAgent maintenance;
    DirectoryRebuilder rebuilder;
    ManifestAgent manifests;
    PageReturner returner;
    RegionService regions;
    WriteWatcher watcher;
    std::optional<BackupService> backups;
  };

  Error make_detached_error() const { return make_error(ErrorCode::kDisconnected, "node {} is detached", options_.id); }

  Error make_not_serving_error() const {
    return make_error(ErrorCode::kUnavailable,
                      "node {} serves no generation: it is starting, or restarted and waits for a restore; see "
                      "`floe status`",
                      options_.id);
  }

  Future<> request_rejoin(Result<> result) {
    if (result) {
      co_await safety_.begin_rejoin();
    }
    rejoin_.set(std::move(result));
    co_return Ok{};
  }

  void watch_power() {
    if (environment_.power == nullptr) {
      return;
    }
    ups_.emplace(router_, environment_.random, *environment_.power, options_, replica_).start();
    if (options_.is_battery) {
      battery_
          .emplace(environment_.clock, *environment_.power, options_, replica_, admin_, [this] { apply_halt_permit(); })
          .run()
          .then(guard([this](Result<> result) { request_rejoin(std::move(result)).detach(); }));
    }
  }

  /// The smallest of the configured deadline, that of the UPSes and that of this machine's battery.
  Duration get_deadline(const wire::HeartbeatT& heartbeat) const {
    return std::min({options_.deadline,
                     heartbeat.deadline_seconds > 0 ? from_seconds(heartbeat.deadline_seconds) : kForever,
                     battery_ ? battery_->get_deadline() : kForever});
  }

  Epoch get_highest_epoch() const {
    return std::max(storage_.get_highest_epoch(), generation_ ? generation_->participant.get_directive().epoch : 0);
  }

  void add_power_report(wire::NodeReportT& report) {
    report.power = std::make_unique<wire::PowerReportT>();
    safety_.add_to_report(*report.power);
    if (ups_) {
      ups_->add_reports(*report.power);
    }
    if (battery_) {
      battery_->handle_report(report);
    }
  }

  void add_disk_health(wire::NodeReportT& report) {
    storage_.get_disk().check_writable().detach();  // An idle disk has no operation that could fail.
    report.has_displaced_files = !report.disk_problem.empty() && environment_.disk.has_displaced_files();
    report.has_damaged_fragments = !storage_.get_damaged_fragments().empty();
    if (generation_) {
      const Store& store = generation_->participant.get_store();
      report.has_damaged_fragments |= store.has_damaged_fragments();
      report.repaired_version = report.has_damaged_fragments ? 0 : replica_.get_record().version;
      report.needs_sweep = store.needs_sweep();
    }
    report.has_disk_errors = storage_.get_disk().is_suspected() && !storage_.get_index().empty();
    report.disk_failure = storage_.get_disk().describe_failure();
    // The leader reserves room for these bytes on the other disks, and a failed disk cannot remove its garbage.
    if (!report.disk_failure.empty()) {
      report.disk_used_bytes = storage_.sum_live_bytes();
    }
  }

  void start_standby_holder() {
    if (!generation_ && !standby_holder_) {
      standby_holder_.emplace(router_, storage_);
    }
  }

  void apply_halt_permit() {
    if (generation_) {
      const bool is_suspend_imminent = battery_ && battery_->is_suspend_imminent();
      generation_->participant.set_halting(safety_.has_halt_permit() || is_suspend_imminent);
      generation_->participant.set_suspend_imminent(is_suspend_imminent);
      generation_->returner.set_suspend_imminent(is_suspend_imminent);
    }
  }

  // The record alone decides which roles this node has.
  void handle_record_change() {
    const ClusterRecord& record = replica_.get_record();
    ensembles_.handle_record_change();
    safety_.handle_record_change();
    restores_.handle_record_change();
    if (replica_.find_own_member() != nullptr) {
      seeds_.update_members(record);
    }
    if (record.leader != options_.id) {
      leader_.reset();
    }
    const bool is_participant = replica_.is_generation_member();
    if (generation_ && (!is_participant || generation_->participant.get_generation() != record.generation)) {
      spdlog::info("leaving generation {}", generation_->participant.get_generation());
      if (replica_.has_detached()) {
        spdlog::info("this node is detached, and may be powered off");
        environment_.mapping.disconnect_clients(make_detached_error());
      }
      if (const wire::MemberT* member = replica_.find_own_member(); member == nullptr || is_dropped(*member)) {
        leader_client_.handle_drop();
      }
      generation_.reset();
      // The stripe ids of another lineage may equal the cached ones.
      if (!is_participant || get_lineage(record).id() != generation_lineage_id_) {
        stripe_cache_.set_capacity(0);
      }
      router_.set_lineage_id(wire::kAnyLineage);
    }
    if (is_participant) {
      if (!generation_) {
        generation_lineage_id_ = get_lineage(record).id();
        router_.set_lineage_id(generation_lineage_id_);
        standby_holder_.reset();
        generation_ = std::make_unique<GenerationComponents>(*this);
        apply_halt_permit();
      }
      generation_->participant.handle_record_change();
    }
  }

  void lead(StoredRecord stored, bool has_formed) {
    leader_.reset();
    const uint64_t term = stored.record.term;
    const NodeId predecessor = replica_.get_leader();
    const Duration predecessor_silence = replica_.get_leader_silence();
    replica_.adopt(std::move(stored.record));
    if (!replica_.record_leader_contact(options_.id, term)) {
      return;
    }
    Leader::Hooks hooks{.get_store = [this]() -> Store& { return generation_->participant.get_store(); },
                        .on_deposed = [this] { post(leader_->guard([this] { leader_.reset(); })); },
                        .shared_files = environment_.shared_files};
    leader_ =
        std::make_unique<Leader>(options_, router_, tree_, replica_, ensembles_, stored.revision, std::move(hooks));
    if (!has_formed && predecessor_silence >= get_election_timeout(replica_.get_record().members.size())) {
      leader_->assume_silent(predecessor, predecessor_silence);
    }
    Leader::StartOptions start{.absent_nodes = bootstrap_.get_absent_nodes(),
                               .has_formed = has_formed,
                               .last_grant_time = has_formed ? bootstrap_.get_last_grant_time() : std::nullopt,
                               .restore = has_formed ? restores_.get_formation_request() : std::nullopt};
    leader_->run(std::move(start)).detach();
  }

  wire::NodeReportT handle_heartbeat(NodeId leader, const wire::HeartbeatT& heartbeat) {
    wire::NodeReportT report;
    if (replica_.record_leader_contact(leader, heartbeat.term)) {
      router_.get_requests().record_heartbeat(heartbeat.send_time);
      environment_.network.set_relay_hints(read_relay_hints(router_.get_self(), leader, heartbeat));
      report.leader_relay = environment_.network.get_relay(leader);
      safety_.handle_heartbeat(heartbeat);
      if (battery_) {
        battery_->handle_heartbeat(heartbeat);
      }
      if (const size_t index = to_index(options_.id);
          index < heartbeat.sharing_counts.size() && heartbeat.sharing_counts[index] > 0) {
        storage_.set_sharing_count(heartbeat.sharing_counts[index]);
      }
      // Only a heartbeat shows that the fragments are of the leader's lineage.
      start_standby_holder();
      replica_.record_publication(heartbeat.term, heartbeat.record_version);
      if (heartbeat.term == replica_.get_record().term) {
        seeds_.record_publication(heartbeat.record_version);
      }
      if (heartbeat.record_version > 0) {
        replica_.set_common_version(heartbeat.record_version);
        replica_.wait_for_version(leader, heartbeat.term, heartbeat.record_version).detach();
      }
      if (generation_ && generation_->participant.get_generation() == heartbeat.generation) {
        if (heartbeat.directive) {
          generation_->participant.accept_directive(leader, *heartbeat.directive).detach();
        }
        generation_->participant.handle_heartbeat(heartbeat, get_deadline(heartbeat), report);
        generation_->files.add_to_report(report);
        report.is_write_idle = generation_->manifests.is_write_idle();
      }
    }
    report.process_id = replica_.get_process_id();
    report.instance_id = seeds_.get_instance_id();
    report.disk_id = replica_.get_disk_id();
    report.is_battery = options_.is_battery;
    report.promised_term = replica_.get_promised_term();
    report.is_member_running = ensembles_.is_member_serving();
    report.highest_epoch = get_highest_epoch();
    report.disk_used_bytes = storage_.get_used_bytes();
    report.disk_capacity_bytes = storage_.get_capacity_bytes();
    report.disk_size_bytes =
        storage_.get_size_bytes() == options_.disk_size ? options_.disk_size : report.disk_capacity_bytes;
    report.is_migration_blocked = storage_.is_migration_blocked();
    report.file_system_id = environment_.disk.get_file_system_id();
    report.device_ids = environment_.disk.get_device_ids();
    report.has_unknown_free_space = options_.disk_size == 0 && environment_.disk.has_hidden_pool();
    report.sharing_count = static_cast<uint16_t>(storage_.get_sharing_count());
    report.disk_rate = storage_.get_write_rate();
    report.disk_problem = environment_.disk.describe_durability_problem();
    add_disk_health(report);
    report.rack = options_.rack;
    report.has_orphaned_clients = !generation_ && environment_.mapping.has_orphaned_clients();
    report.initial_generation = initial_generation_;
    report.initial_base_cut = initial_base_cut_;
    report.power_on_cut = restores_.get_power_on_cut();
    const wire::MemberT* member = find_member(replica_.get_record(), options_.id);
    report.is_reconfigured = member == nullptr || member->address != options_.address ||
                             member->rack != options_.rack || member->is_battery != options_.is_battery;
    report.address = report.is_reconfigured ? options_.address : "";
    add_power_report(report);
    return report;
  }

  Future<> request_checkpoint(std::string group) {
    const wire::CutRequestT request{
        .kind = wire::CutKind::kCheckpoint, .groups = {group}, .cause = wire::CutCause::kJob};
    co_await with_timeout(environment_.clock, admin_.save_cut(request), kMaxJobStartDelay);
    co_return Ok{};
  }

  Environment environment_;
  SeedList seeds_;
  NodeOptions options_;
  wire::Router router_;
  wire::FanoutTree tree_;
  wire::ClientDispatcher clients_;
  FragmentStorage storage_;
  StripeCache stripe_cache_;
  uint64_t generation_lineage_id_ = 0;
  Replica replica_;
  EnsembleHost ensembles_;
  Bootstrap bootstrap_;
  Election election_;
  LeaderClient leader_client_;
  AdminService admin_;
  RestoreForwarder restores_;
  SafetyService safety_;
  std::optional<UpsWatcher> ups_;
  std::optional<BatteryAgent> battery_;
  /// Of the seal with which this process started.
  Generation initial_generation_ = kAnyGeneration;
  CutId initial_base_cut_ = kNoCut;
  Promise<> rejoin_;
  wire::Messenger messenger_;
  wire::ClientHandlers handlers_;
  std::optional<store::StandbyHolder> standby_holder_;
  std::unique_ptr<GenerationComponents> generation_;
  std::unique_ptr<Leader> leader_;
};

Node::Node(const Environment& environment, NodeOptions options)
    : components_(std::make_unique<Components>(environment, std::move(options))) {}

Node::~Node() = default;

Future<> Node::run() { return components_->run(); }

Future<> Node::prepare_exit(Duration kill_timeout) { return components_->prepare_exit(kill_timeout); }

Future<> Node::wait_for_rejoin() { return components_->wait_for_rejoin(); }

uint64_t Node::get_detached_process_id() const { return components_->get_detached_process_id(); }

void Node::handle_client_request(ClientId client, const Packet& request, wire::ClientDispatcher::ReplySink reply_sink) {
  components_->handle_client_request(client, request, std::move(reply_sink));
}

void Node::handle_client_closed(ClientId client) { components_->handle_client_closed(client); }

Duration Node::get_ups_runtime() { return components_->get_ups_runtime(); }

Participant* Node::find_participant() { return components_->find_participant(); }

const Replica& Node::get_replica() const { return components_->get_replica(); }

}  // namespace floe
