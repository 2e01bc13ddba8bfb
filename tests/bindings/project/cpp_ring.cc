// See start_ring in test_compiled_languages.py.
#include <floe/floe.hpp>

int main(int argc, char** /*argv*/) {
  constexpr size_t kPageLength = FLOE_PAGE_SIZE / sizeof(uint64_t);
  const floe::Client client;
  const floe::TaskIdentity self = client.get_task_identity();
  const uint32_t next_index = (self.index + 1) % self.count;
  const std::span<uint64_t> live = client.open_region<uint64_t>("live", self.count * kPageLength);
  const std::span<uint64_t> dead =
      client.open_region<uint64_t>("dead", self.count * kPageLength).subspan(self.index * kPageLength, kPageLength);
  client.set_neighbors({next_index});
  client.set_cut_callback([&](const floe::Task& task) {
    if (task.get_step_index() > 0) {
      client.discard(dead.subspan(argc - 1));
    }
  });
  client.run_task([&](const floe::Task& task) {
    if (dead[0] != task.get_step_index()) {
      return FLOE_STEP_DONE;
    }
    live[self.index * kPageLength] = ++dead[0];
    task.neighbor_barrier();
    return live[next_index * kPageLength] == dead[0] ? FLOE_STEP_NEXT : FLOE_STEP_FAILED;
  });
}
