// Prints the median cost of each page mapping operation, with the node on a second thread of this process.
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <map>

#include "fake_node.h"
#include "floe/floe.h"

namespace floe {
namespace {

constexpr uint64_t kRepeatCount = 200;
std::map<std::string, std::vector<double>> microseconds_by_name;

template <typename Operation>
void measure_operation(const char* name, uint64_t page_count, Operation operation) {
  const TimePoint start = std::chrono::steady_clock::now();
  operation();
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
  microseconds_by_name[fmt::format("{:<18} {:3} pages", name, page_count)].push_back(seconds * 1e6);
}

void measure_mapping(PageMapping& mapping, ClientId client, PageRun run) {
  const Buffer data = Buffer::copy_from(std::vector<std::byte>(run.get_byte_count()));
  const uint64_t offset = run.first * kPageSize;
  const Buffer copy = Buffer::allocate(data.size());
  const auto write_frames = [&] {
    mapping.write_frames(offset, data);
    mapping.read_frames(offset, copy.span().first(1));  // Waits for a queued write.
  };
  measure_operation("write_frames new", run.count, write_frames);
  measure_operation("write_frames kept", run.count, write_frames);
  measure_operation("read_frames", run.count, [&] { mapping.read_frames(offset, copy.span()); });
  measure_operation("map", run.count, [&] { mapping.map(client, run, Access::kWrite); });
  measure_operation("write_protect", run.count, [&] { mapping.write_protect(run); });
  measure_operation("free_frames", run.count, [&] { mapping.free_frames(run); });
}

/// The alternative to pread and pwrite: memcpy through a shared mapping in the node.
void measure_memcpy(uint64_t page_count) {
  const std::vector<std::byte> data(page_count * kPageSize);
  void* frames = ::mmap(nullptr, data.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  measure_operation("memcpy new", page_count, [&] { std::memcpy(frames, data.data(), data.size()); });
  measure_operation("memcpy kept", page_count, [&] { std::memcpy(frames, data.data(), data.size()); });
  ::munmap(frames, data.size());
}

void run_benchmark(const std::string& socket_path) {
  FakeNode node(socket_path);
  floe_client* client = nullptr;
  FLOE_CHECK(floe_connect(socket_path.c_str(), &client) == FLOE_OK, "{}", floe_get_last_error());
  for (PageIndex page = 0; page < kRepeatCount; ++page) {
    auto* address = reinterpret_cast<char*>(kSpaceAddress + page * kPageSize);
    char value = 0;
    measure_operation("fault round trip", 1, [&] { std::atomic_ref(*address).store(1); });
    measure_operation("floe_read", 1, [&] { floe_read(client, address, &value, 1, -1); });
    for (const uint64_t page_count : {1, 16, 512}) {
      node.run([&](FakeNode::State& state) {
        measure_mapping(*state.mapping, state.faults.back().client, {kChunkPageCount, page_count});
        measure_memcpy(page_count);
      });
    }
  }
  floe_disconnect(client);
  for (auto& [name, samples] : microseconds_by_name) {
    std::ranges::sort(samples);
    fmt::print("{} {:8.1f} us\n", name, samples[samples.size() / 2]);
  }
}

}  // namespace
}  // namespace floe

int main() {
  const auto socket_path = std::filesystem::temp_directory_path() / fmt::format("floe-benchmark-{}", ::getpid());
  floe::run_benchmark(socket_path);
  std::filesystem::remove(socket_path);
}
