// Sends messages to the leader or to the other node of a cluster, in the name of its peer, which is paused. The target
// awaits a read grant and an ownership grant from that peer.
#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "tests/fuzz/fuzz_support.h"
#include "wire/coherence.fbs.h"
#include "wire/control.fbs.h"
#include "wire/fanout.fbs.h"

namespace floe::fuzz {
namespace {

/// Returns the request inside a delivery of the fan-out tree, and any other packet itself.
Packet unwrap_delivery(const Packet& packet) {
  const Result<wire::FanoutDeliveryT> delivery = wire::decode<wire::FanoutDeliveryT>(packet);
  return delivery ? Packet{Buffer::copy_from(std::as_bytes(std::span(delivery->request_header))), packet.payload}
                  : packet;
}

/// Whether `packet` may be well formed and yet contradict the target's state: its ownership of a page, or what it has
/// sent itself. That is a bug of the sender, on which the target aborts so as not to spread it.
bool may_violate_protocol(const Packet& packet, NodeId target) {
  if (const auto delivery = wire::decode<wire::FanoutDeliveryT>(packet); delivery && delivery->origin == target) {
    return true;
  }
  const auto lacks_data = [](const wire::GrantedExtent& extent) { return extent.is_dirty() && !extent.has_data(); };
  if (const auto grant = wire::decode<wire::OwnershipGrantT>(packet);
      grant && std::ranges::any_of(grant->extents, lacks_data)) {
    return true;
  }
  constexpr std::array kTypes{wire::get_type_id<wire::TransferRequestT>(), wire::get_type_id<wire::InvalidateT>(),
                              wire::get_type_id<wire::OwnershipRequestT>(), wire::get_type_id<wire::HandoverT>(),
                              wire::get_type_id<wire::LoadManifestsRequestT>()};
  const Result<wire::Envelope> envelope = wire::read_envelope(unwrap_delivery(packet));
  return envelope && std::ranges::count(kTypes, envelope->type) != 0;
}

struct PeerFixture : Fixture {
  /// Makes `sender` the owner of two pages.
  explicit PeerFixture(NodeId sender) : Fixture(2), target(to_node_id(1 - to_index(sender))) {
    const sim::Connection writer = *cluster.run(cluster.attach(sender));
    write_page(writer, 4);
    write_page(writer, 8);
  }

  void request_sender_pages() {
    const sim::Connection reader = *cluster.run(cluster.attach(target));
    cluster.read_memory(reader, get_page_offset(4), 1).detach();
    cluster.write_memory(reader, get_page_offset(8), Buffer::copy_from("new")).detach();
    cluster.get_world().scheduler.run_for(20ms);
  }

  NodeId target;
};

/// Returns the first request of each type that each node sends in a run of the cluster's operations.
std::vector<Packet> make_samples() {
  constexpr NodeId kFollower{1};
  std::map<std::pair<wire::TypeId, NodeId>, Packet> samples;
  PeerFixture fixture(kFollower);
  sim::SimulatedCluster& cluster = fixture.cluster;
  cluster.get_world().fabric.set_observer([&samples](NodeId sender, NodeId, Lane, const Packet& packet) {
    for (const Packet& message : {packet, unwrap_delivery(packet)}) {
      if (const Result<wire::Envelope> envelope = wire::read_envelope(message);
          envelope && envelope->kind != wire::MessageKind::kReply && message.payload.size() <= 4 * kPageSize) {
        samples.try_emplace({envelope->type, sender}, message);
      }
    }
  });
  const auto call = [&cluster](const auto& request) {
    FLOE_CHECK(cluster.run(cluster.call_packet(cluster.connect(kFollower), wire::encode(request))));
  };
  fixture.request_sender_pages();
  cluster.get_world().scheduler.run_for(2s);
  call(wire::OpenRegionRequestT{.name = "other", .size = 1});
  call(wire::DeleteRegionRequestT{.name = "other"});
  call(wire::CutRequestT{.kind = wire::CutKind::kFreeze});
  call(wire::VerifyRequestT{});
  call(wire::PinCutRequestT{.is_pinned = true});
  call(wire::OpenExportRequestT{.region = kRegionName});
  call(wire::RestoreRequestT{});
  for (const char* name : {"job", "other"}) {  // One of them has its home on each node.
    call(wire::RunJobRequestT{
        .name = name, .task_count = 2, .program = kIdleProgramPath, .arguments = {"idle"}, .working_directory = "/"});
    call(wire::WatchJobRequestT{.name = name});
    call(wire::ControlJobRequestT{.name = name, .action = wire::JobAction::kCancel});
  }
  call(wire::DetachRequestT{.nodes = {kFollower}});
  cluster.crash(kFollower);
  cluster.start(kFollower);
  FLOE_CHECK(cluster.wait_until_running());

  std::vector<Packet> packets;
  std::ranges::copy(std::views::values(samples), std::back_inserter(packets));
  return packets;
}

const std::vector<Packet>& get_samples() {
  static const std::vector<Packet> samples = make_samples();
  return samples;
}

}  // namespace

size_t get_sample_count() { return get_samples().size(); }

void run_input(InputReader& input) {
  const NodeId sender = to_node_id(input.get_size() % 2);
  PeerFixture fixture(sender);
  fixture.cluster.pause(sender);
  fixture.request_sender_pages();
  send_mutated_samples(fixture, get_samples(), input, [&](Packet message) {
    if (!may_violate_protocol(message, fixture.target)) {
      fixture.cluster.get_machine(sender).network.send(fixture.target, Lane::kControl, std::move(message), kForever);
    }
  });
}

}  // namespace floe::fuzz
