#include "node/contact_tracker.h"

#include "control/timing.h"

namespace floe {
namespace {

constexpr size_t kMaxContactSampleSize = 16;
constexpr Duration kContactRefreshPeriod = 1s;

void append_sample(const std::vector<NodeId>& candidates, std::vector<NodeId>& nodes) {
  for (size_t index = 0; index < candidates.size(); index += candidates.size() / kMaxContactSampleSize + 1) {
    if (!contains_node(nodes, candidates[index])) {
      nodes.push_back(candidates[index]);
    }
  }
}

}  // namespace

ContactTracker::ContactTracker(wire::Router& router, const NodeOptions& options, const Replica& replica)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      options_(options),
      replica_(replica) {
  messenger_.serve<wire::ContactsRequestT>(
      [this](NodeId /*sender*/, auto /*request*/) -> Future<wire::ContactsT> { return get_newest_contacts(); });
}

Future<> ContactTracker::run() {
  size_t index = 0;
  while (true) {
    co_await sleep_for(clock_, kContactRefreshPeriod);
    if (!replica_.has_detached()) {
      continue;
    }
    const auto& nodes = get_newest_contacts().nodes;
    const NodeId node = nodes.empty() ? options_.id : nodes[index % nodes.size()]->id;
    bool has_answered = false;
    if (node != options_.id) {
      const Result<> result = co_await refresh_contacts(node).as_result();
      has_answered = static_cast<bool>(result);
    }
    index += has_answered ? 0 : 1;
  }
}

std::vector<NodeId> ContactTracker::list_contacts() {
  std::vector<NodeId> nodes;
  std::ranges::transform(get_newest_contacts().nodes, std::back_inserter(nodes), &wire::ContactT::id);
  std::vector<NodeId> seeds;
  std::ranges::transform(options_.seeds, std::back_inserter(seeds), &NodeAddress::id);
  append_sample(seeds, nodes);
  std::erase(nodes, options_.id);
  return nodes;
}

Future<> ContactTracker::refresh_contacts(NodeId node) {
  const wire::ContactsRequestT request;
  wire::ContactsT reply = co_await messenger_.call<wire::ContactsT>(node, request, kAnswerTimeout);
  const wire::ContactsT& known = get_newest_contacts();
  if (std::pair(reply.record_term, reply.record_version) > std::pair(known.record_term, known.record_version)) {
    contacts_ = std::move(reply);
    for (const auto& contact : contacts_.nodes) {
      if (contact->id != options_.id) {
        network_.set_address(contact->id, contact->address);
      }
    }
  }
  co_return Ok{};
}

const wire::ContactsT& ContactTracker::get_newest_contacts() {
  const ClusterRecord& record = replica_.get_record();
  if (std::pair(record.term, record.version) > std::pair(contacts_.record_term, contacts_.record_version)) {
    std::vector<NodeId> nodes = record.controllers;
    append_sample(list_attached_nodes(record), nodes);
    contacts_.record_term = record.term;
    contacts_.record_version = record.version;
    contacts_.nodes.clear();
    for (const auto& member : record.members) {
      if (contains_node(nodes, member->id)) {
        contacts_.nodes.push_back(
            std::make_unique<wire::ContactT>(wire::ContactT{.id = member->id, .address = member->address}));
      }
    }
  }
  return contacts_;
}

}  // namespace floe
