// What the fuzz targets share. Each gives its input to a real Node in the simulator, where a crash is the only failure.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sim/simulated_cluster.h"

namespace floe::fuzz {

inline constexpr const char* kRegionName = "region";
inline constexpr uint64_t kRegionPageCount = 16;

/// A running cluster with a region, whose first page is written and saved in a cut. It is the same in every process.
/// At most one may exist at a time.
struct Fixture {
  explicit Fixture(size_t node_count);

  uint64_t get_page_offset(uint64_t page_index) const { return (region.first_page + page_index) * kPageSize; }
  void write_page(const sim::Connection& writer, uint64_t page_index);

  sim::SimulatedCluster cluster;
  /// Of node 0, which is the leader.
  sim::Connection connection;
  wire::RegionT region;
};

/// An input is the size of the header in two bytes, the header and the payload.
Buffer encode_input(const Packet& packet);
/// Returns a request that is valid in any generation, or nothing if `input` has no whole envelope.
std::optional<Packet> decode_input(std::span<const std::byte> input);

/// Whether `reply` shows that the request was refused before any handler saw it, so that the node is unchanged.
bool is_refused_by_dispatcher(const Packet& reply);

/// Silences the log, and writes `make_seeds()` into $FLOE_FUZZ_CORPUS if that is set.
void initialize_fuzzer(std::vector<Buffer> (*make_seeds)());

}  // namespace floe::fuzz

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's entry points.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments);
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);
// NOLINTEND(readability-identifier-naming)
