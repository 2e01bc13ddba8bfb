// Sends one message from node 1 to node 0, which is the leader and awaits a read grant and an ownership grant.
#include <algorithm>
#include <array>
#include <map>

#include "tests/fuzz/fuzz_support.h"
#include "wire/coherence.fbs.h"
#include "wire/control.fbs.h"
#include "wire/fanout.fbs.h"

namespace floe::fuzz {
namespace {

constexpr NodeId kTarget{0};
constexpr NodeId kSender{1};

/// Returns the request inside a delivery of the fan-out tree, and any other packet itself.
Packet unwrap_delivery(const Packet& packet) {
  const Result<wire::FanoutDeliveryT> delivery = wire::decode<wire::FanoutDeliveryT>(packet);
  return delivery ? Packet{Buffer::copy_from(std::as_bytes(std::span(delivery->request_header))), packet.payload}
                  : packet;
}

/// Whether `packet` may be well formed and yet contradict the target's state: its ownership of a page, or what it has
/// sent itself. That is a bug of the sender, on which the target aborts so as not to spread it.
bool may_violate_protocol(const Packet& packet) {
  if (const auto delivery = wire::decode<wire::FanoutDeliveryT>(packet); delivery && delivery->origin == kTarget) {
    return true;
  }
  constexpr std::array kTypes{wire::get_type_id<wire::TransferRequestT>(), wire::get_type_id<wire::InvalidateT>(),
                              wire::get_type_id<wire::OwnershipRequestT>(), wire::get_type_id<wire::HandoverT>(),
                              wire::get_type_id<wire::LoadManifestsRequestT>()};
  const Result<wire::Envelope> envelope = wire::read_envelope(unwrap_delivery(packet));
  return envelope && std::ranges::count(kTypes, envelope->type) != 0;
}

/// Makes the sender the owner of two pages.
void write_sender_pages(Fixture& fixture) {
  const sim::Connection writer = *fixture.cluster.run(fixture.cluster.attach(kSender));
  fixture.write_page(writer, 4);
  fixture.write_page(writer, 8);
}

/// Makes the target request those pages.
void request_sender_pages(Fixture& fixture) {
  fixture.cluster.read_memory(fixture.connection, fixture.get_page_offset(4), 1).detach();
  fixture.cluster.write_memory(fixture.connection, fixture.get_page_offset(8), Buffer::copy_from("new")).detach();
  fixture.cluster.get_world().scheduler.run_for(20ms);
}

/// Returns the last message of each type in a run of the cluster's operations.
std::vector<Buffer> make_seeds() {
  std::map<wire::TypeId, Buffer> seeds;
  Fixture fixture(2);
  sim::SimulatedCluster& cluster = fixture.cluster;
  write_sender_pages(fixture);
  cluster.get_world().fabric.set_observer([&seeds](NodeId, NodeId, Lane, const Packet& packet) {
    for (const Packet& message : {packet, unwrap_delivery(packet)}) {
      if (const Result<wire::Envelope> envelope = wire::read_envelope(message);
          envelope && envelope->kind != wire::MessageKind::kReply && message.payload.size() <= 4 * kPageSize) {
        seeds[envelope->type] = encode_input(message);
      }
    }
  });
  const auto call = [&cluster](const auto& request) {
    FLOE_CHECK(cluster.run(cluster.call_packet(cluster.connect(kSender), wire::encode(request))));
  };
  request_sender_pages(fixture);
  call(wire::OpenRegionRequestT{.name = "other", .size = 1});
  call(wire::DeleteRegionRequestT{.name = "other"});
  call(wire::RunJobRequestT{.name = "job", .task_count = 2, .program = "/program"});
  call(wire::RunJobRequestT{.name = "other", .task_count = 2, .program = "/program"});
  call(wire::CutRequestT{.kind = wire::CutKind::kFreeze});
  call(wire::VerifyRequestT{});
  call(wire::PinCutRequestT{.is_pinned = true});
  call(wire::OpenExportRequestT{.region = kRegionName});
  call(wire::RestoreRequestT{});
  call(wire::DetachRequestT{.nodes = {kSender}});

  std::vector<Buffer> inputs;
  inputs.reserve(seeds.size());
  for (const auto& [type, input] : seeds) {
    inputs.push_back(input);
  }
  return inputs;
}

void send_message(const Packet& message) {
  static std::unique_ptr<Fixture> fixture;
  static bool is_refused = false;
  if (!fixture) {
    fixture = std::make_unique<Fixture>(2);
    write_sender_pages(*fixture);
    fixture->cluster.get_machine(kSender).network.set_receiver(
        [](NodeId, Lane, const Packet& reply) { is_refused = is_refused || is_refused_by_dispatcher(reply); });
    request_sender_pages(*fixture);
  }
  is_refused = false;
  fixture->cluster.get_machine(kSender).network.send(kTarget, Lane::kControl, message, kForever);
  if (!fixture->cluster.get_world().scheduler.run_until([] { return is_refused; }, 500ms)) {
    fixture.reset();
  }
}

}  // namespace
}  // namespace floe::fuzz

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  floe::fuzz::initialize_fuzzer(floe::fuzz::make_seeds);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto message = floe::fuzz::decode_input(std::as_bytes(std::span(data, size)));
  if (message && !floe::fuzz::may_violate_protocol(*message)) {
    floe::fuzz::send_message(*message);
  }
  return 0;
}
