#include "tests/fuzz/fuzz_support.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <cstring>
#include <fstream>

#include "store/erasure_code.h"

namespace floe::fuzz {
namespace {

sim::ClusterOptions make_cluster_options(size_t node_count) {
  sim::ClusterOptions options{.node_count = node_count};
  options.node.checkpoint_interval = 0s;
  // Slow devices keep the transfers that measure their rates short.
  options.world.disk.bytes_per_second = 2'000'000;
  options.world.network.bytes_per_second = 12'500'000;
  return options;
}

}  // namespace

Fixture::Fixture(size_t node_count) : cluster(make_cluster_options(node_count)) {
  cluster.start_all();
  FLOE_CHECK(cluster.wait_until_running());
  connection = *cluster.run(cluster.attach(NodeId{0}));
  const wire::OpenRegionRequestT open{.name = kRegionName, .size = kRegionPageCount * kPageSize};
  region = *cluster.run(cluster.call<wire::RegionT>(connection, open));
  write_page(connection, 0);
  FLOE_CHECK(cluster.run(cluster.call<wire::CutReplyT>(connection, wire::CutRequestT{}))->cut != kNoCut);
}

void Fixture::write_page(const sim::Connection& writer, uint64_t page_index) {
  FLOE_CHECK(cluster.run(cluster.write_memory(writer, get_page_offset(page_index), Buffer::copy_from("contents"))));
}

Buffer encode_input(const Packet& packet) {
  const auto header_size = static_cast<uint16_t>(packet.header.size());
  return store::concatenate_buffers(
      std::vector{Buffer::copy_from(std::as_bytes(std::span(&header_size, 1))), packet.header, packet.payload});
}

std::optional<Packet> decode_input(std::span<const std::byte> input) {
  uint16_t header_size = 0;
  if (input.size() < sizeof(header_size)) {
    return std::nullopt;
  }
  std::memcpy(&header_size, input.data(), sizeof(header_size));
  input = input.subspan(sizeof(header_size));
  const auto header = input.first(std::min<size_t>(header_size, input.size()));
  Packet packet{Buffer::copy_from(header), Buffer::copy_from(input.subspan(header.size()))};
  if (!wire::read_envelope(packet)) {
    return std::nullopt;
  }
  wire::set_envelope(packet, wire::MessageKind::kRequest, 0, kAnyGeneration);
  return packet;
}

bool is_refused_by_dispatcher(const Packet& reply) {
  const Result<wire::FailureT> failure = wire::decode<wire::FailureT>(reply);
  return failure && (failure->message.starts_with("malformed floe.wire.") ||
                     failure->message.starts_with("the node does not serve"));
}

void initialize_fuzzer(std::vector<Buffer> (*make_seeds)()) {
  spdlog::set_level(spdlog::level::off);
  if (const char* corpus_directory = std::getenv("FLOE_FUZZ_CORPUS")) {
    const std::vector<Buffer> seeds = make_seeds();
    for (size_t index = 0; index < seeds.size(); ++index) {
      std::ofstream(fmt::format("{}/seed-{}", corpus_directory, index), std::ios::binary) << seeds[index].as_text();
    }
  }
}

}  // namespace floe::fuzz
