// What the fuzz targets share. Each gives its input to a real Node in the simulator, where a crash is the only failure.
// An input selects valid samples, such as messages that a cluster sent, and describes edits to them.
#pragma once

#include "sim/ring_job.h"
#include "sim/simulated_cluster.h"
#include "tests/fuzz/table_mutator.h"

namespace floe::fuzz {

// Each target defines these two.
/// The first byte of an input selects one of this many samples. At most 256.
size_t get_sample_count();
void run_input(InputReader& input);

inline constexpr const char* kRegionName = "region";
/// A program that only records its token.
inline constexpr const char* kIdleProgramPath = "/idle";
inline constexpr uint64_t kRegionPageCount = 16;

/// A running cluster with a region, whose first page is written, and a job. A cut holds both. It is the same in every
/// process. At most one may exist at a time.
struct Fixture {
  explicit Fixture(size_t node_count);

  uint64_t get_page_offset(uint64_t page_index) const { return (region.first_page + page_index) * kPageSize; }
  void write_page(const sim::Connection& writer, uint64_t page_index);

  sim::SimulatedCluster cluster;
  sim::RingJob job;
  /// Of node 0, which is the leader.
  sim::Connection connection;
  wire::RegionT region;
  uint64_t idle_task_token = 0;

 private:
  std::vector<Promise<int>> idle_exits_;
};

/// Calls `send` with up to 4 mutated `samples`, as requests that are valid in any generation, and lets time pass
/// after each.
void send_mutated_samples(Fixture& fixture, std::span<const Packet> samples, InputReader& input,
                          Function<void(Packet)> send);

}  // namespace floe::fuzz
