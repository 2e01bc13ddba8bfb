#include "tests/fuzz/fuzz_support.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>

#include "store/erasure_code.h"
#include "wire/task_protocol.h"

namespace floe::fuzz {
namespace {

constexpr size_t kSeedsPerSample = 8;
constexpr size_t kSeedSize = 64;

sim::ClusterOptions make_cluster_options(size_t node_count) {
  sim::ClusterOptions options{.node_count = node_count};
  options.node.checkpoint_interval = 0s;
  // Slow devices keep the transfers that measure their rates short.
  options.world.disk.bytes_per_second = 1'000'000;
  options.world.network.bytes_per_second = 2'000'000;
  return options;
}

Packet mutate_packet(const Packet& sample, InputReader& input) {
  const Buffer table = mutate_table(get_table_name(wire::read_envelope(sample)->type),
                                    sample.header.span().subspan(sizeof(wire::Envelope)), input);
  Packet packet{store::concatenate_buffers(std::vector{sample.header.slice(0, sizeof(wire::Envelope)), table}),
                input.read_choice(4) == 1 ? mutate_bytes(sample.payload.span(), input) : sample.payload};
  wire::set_envelope(packet, wire::MessageKind::kRequest, 0, kAnyGeneration);
  return packet;
}

/// For each sample, one input that leaves it intact and some that are pseudo-random, but the same in every run.
void write_seeds(const std::string& directory) {
  Random random(1);
  for (size_t index = 0; index < get_sample_count() * kSeedsPerSample; ++index) {
    std::string input((index % kSeedsPerSample == 0 ? 1 : kSeedSize) + index % 2, 0);
    std::ranges::generate(input, [&random] { return static_cast<char>(random()); });
    input.front() = static_cast<char>(index / kSeedsPerSample);
    std::ofstream(fmt::format("{}/seed-{}", directory, index), std::ios::binary) << input;
  }
}

}  // namespace

Fixture::Fixture(size_t node_count)
    : cluster(make_cluster_options(node_count)),
      job(cluster, {.task_count = 2,
                    .max_step_duration = 200ms,
                    .can_yield = true,
                    .buffer_page_count = 1,
                    .checks_values = false}) {
  cluster.register_program(kIdleProgramPath, [this](sim::SimulatedProcess& process, NodeId /*node*/) {
    idle_task_token = process.get_number(kTaskTokenVariable);
    return idle_exits_.emplace_back().get_future();
  });
  cluster.start_all();
  FLOE_CHECK(cluster.wait_until_running());
  connection = *cluster.run(cluster.attach(NodeId{0}));
  const wire::OpenRegionRequestT open{.name = kRegionName, .size = kRegionPageCount * kPageSize};
  region = *cluster.run(cluster.call<wire::RegionT>(connection, open));
  write_page(connection, 0);
  FLOE_CHECK(cluster.run(cluster.call<wire::JobSummaryT>(connection, job.make_request())));
  FLOE_CHECK(cluster.run(cluster.call<wire::CutReplyT>(connection, wire::CutRequestT{}))->cut != kNoCut);
}

void Fixture::write_page(const sim::Connection& writer, uint64_t page_index) {
  FLOE_CHECK(cluster.run(cluster.write_memory(writer, get_page_offset(page_index), Buffer::copy_from("contents"))));
}

void send_mutated_samples(Fixture& fixture, std::span<const Packet> samples, InputReader& input,
                          Function<void(Packet)> send) {
  sim::Scheduler& scheduler = fixture.cluster.get_world().scheduler;
  for (size_t count = 0; count < 4 && !input.is_empty(); ++count) {
    const Packet& sample = samples[input.read_choice(samples.size())];
    send(mutate_packet(sample, input));
    scheduler.run_for(input.read_choice(2) == 0 ? 1ms : 100ms);
  }
  scheduler.run_for(500ms);
}

}  // namespace floe::fuzz

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's entry points.
extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  spdlog::set_level(std::getenv("FLOE_FUZZ_LOG") == nullptr ? spdlog::level::off : spdlog::level::debug);
  floe::fuzz::get_sample_count();  // The samples come from a fixture, which must not be made beside another.
  if (const char* corpus_directory = std::getenv("FLOE_FUZZ_CORPUS")) {
    floe::fuzz::write_seeds(corpus_directory);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  floe::fuzz::InputReader input(std::as_bytes(std::span(data, size)));
  floe::fuzz::run_input(input);
  return 0;
}
// NOLINTEND(readability-identifier-naming)
