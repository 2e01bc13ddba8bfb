// Helpers that the tests on a SimulatedCluster share.
#pragma once

#include <gmock/gmock.h>

#include "base/probe.h"
#include "store/simulated_cluster.h"

namespace floe::store {

inline sim::WorldOptions make_slow_options(uint64_t seed = 1) {
  return {.seed = seed, .network = {.bytes_per_second = 25'000'000}, .disk = {.bytes_per_second = 3'000'000}};
}

/// Writes stripes of assorted sizes from `writer`, and appends them to `stripes`.
inline void write_stripes(SimulatedCluster& cluster, size_t writer, size_t count, std::vector<WrittenStripe>& stripes) {
  for (size_t index = 0; index < count; ++index) {
    const Buffer pages = make_random_bytes((1 + cluster.world.random() % 64) * kPageSize, cluster.world.random());
    stripes.push_back({*cluster.run(cluster.get_store(writer).write_stripe(pages)), pages});
  }
}

/// Reads each stripe whole, and a random range of it.
inline void expect_readable(SimulatedCluster& cluster, size_t reader, const std::vector<WrittenStripe>& stripes) {
  for (const WrittenStripe& stripe : stripes) {
    const auto page_count = static_cast<uint32_t>(stripe.pages.size() / kPageSize);
    const uint32_t first = cluster.world.random() % page_count;
    for (const PageRun run :
         {PageRun{0, page_count}, PageRun{first, 1 + cluster.world.random() % (page_count - first)}}) {
      const Result<Buffer> pages =
          cluster.run(cluster.get_store(reader).read_pages(advance_location(stripe.location, run.first), run.count));
      ASSERT_TRUE(pages) << pages.error().message;
      ASSERT_TRUE(pages->as_text() == stripe.pages.slice(run.first * kPageSize, run.get_byte_count()).as_text());
    }
  }
}

inline void expect_intact(SimulatedCluster& cluster, size_t reader, const std::vector<WrittenStripe>& stripes,
                          int redundancy = 2) {
  expect_readable(cluster, reader, stripes);
  for (const WrittenStripe& stripe : stripes) {
    const StripeHealth health = *cluster.run(cluster.get_store(reader).verify_stripe(stripe.location));
    ASSERT_EQ(health.problem, "");
    ASSERT_EQ(health.redundancy, redundancy);
  }
}

}  // namespace floe::store
