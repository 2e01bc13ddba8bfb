#include "sim/checked_cluster.h"

#include "control/participant.h"
#include "wire/codec.h"

namespace floe::sim {

CheckedCluster::CheckedCluster(const ClusterOptions& options)
    : SimulatedCluster(options),
      memory_(get_world()),
      cuts_(get_world(), memory_, get_exiting_process_ids()),
      has_groups_(options.has_groups),
      ownership_(*this, cuts_.get_record()) {
  get_world().metadata_service.set_observer([this](const Buffer& value) {
    ClusterRecord record = *wire::deserialize<ClusterRecord>(Buffer::copy_from(value.span()).span());
    if (has_groups_) {
      groups_.handle_commit(record);
      cuts_.set_record(std::move(record));
    } else {
      cuts_.handle_commit(std::move(record));
    }
    boundaries_.handle_commit(get_record());
    lost_disks_.handle_commit(get_record());
  });
  if (has_groups_) {
    memory_.set_access_checker([this](NodeId node, const WordAccess& access, bool is_plain) {
      detect_capture(node);
      groups_.check_access(node, *find_participant(node), access, is_plain);
    });
  }
  memory_.set_store_observer([this](NodeId node, Generation generation, bool is_plain) {
    detect_capture(node);  // A cluster of one node captures, resumes and stores in one event.
    cuts_.check_store(node, generation, is_plain);
  });
  for (const NodeId node : get_world().get_node_ids()) {
    observe_events(node);
  }
}

NodeId CheckedCluster::add_checked_node() {
  const NodeId node = add_node();
  memory_.observe_machine(node);
  observe_events(node);
  return node;
}

bool CheckedCluster::is_serving(NodeId node) {
  const Participant* participant = find_participant(node);
  return participant != nullptr && participant->is_serving() &&
         participant->get_generation() == get_record().generation;
}

void CheckedCluster::observe_events(NodeId node) {
  get_machine(node).clock.set_event_observer([this, node, allowed_count = uint64_t{0}]() mutable {
    detect_capture(node);
    ownership_.handle_event(node, ownership_gains_.take_change());
    check_dirty_bound(node, allowed_count);
  });
}

void CheckedCluster::detect_capture(NodeId node) {
  if (!captures_.take_change()) {
    return;
  }
  if (Participant* participant = find_participant(node)) {
    boundaries_.record_capture(*participant, get_record().is_power_freeze ? get_ups_runtime(node) : kForever);
    cuts_.record_capture(participant->get_generation(), participant->get_directive().epoch);
    groups_.record_capture(participant->get_generation(), participant->get_directive().epoch);
  }
}

void CheckedCluster::check_dirty_bound(NodeId node, uint64_t& allowed_count) {
  if (Participant* participant = find_participant(node)) {
    const PageBudget& dirty = participant->get_space().get_dirty_budget();
    FLOE_CHECK(dirty.get_used() <= std::max(allowed_count, dirty.get_limit()),
               "node {} has {} dirty pages, with a limit of {}", node, dirty.get_used(), dirty.get_limit());
    allowed_count = std::max(dirty.get_used(), dirty.get_limit());
  }
}

}  // namespace floe::sim
