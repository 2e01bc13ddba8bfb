// time_calls.c through <floe/floe.hpp>.
#include <algorithm>
#include <floe/floe.hpp>
#include <iostream>

namespace {

std::vector<floe_transfer> list_faces(std::span<double> tile, size_t first, size_t second) {
  std::vector<floe_transfer> transfers;
  for (const size_t index : {first, second}) {
    transfers.push_back(floe::make_transfer(0, tile.subspan(index * 22 + 1, 20), 30, size_t{22} * 22));
    for (size_t level = 0; level < 30; ++level) {
      transfers.push_back(floe::make_transfer(0, tile.subspan((level * 22 + 1) * 22 + index, 1), 20, 22));
    }
  }
  return transfers;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string_view operation = arguments[1];
  const uint64_t repeat_count = std::stoull(arguments[3]);
  const floe::Client client;
  const std::span<double> shared = client.open_region<double>(arguments[2], std::stoull(arguments[2]));
  std::vector<double> local(shared.size());
  const auto repeat_call = [repeat_count](auto call) {
    for (uint64_t index = 0; index < repeat_count; ++index) {
      call();
    }
  };
  std::chrono::steady_clock::time_point start_time;
  client.run_task([&](const floe::Task& task) {
    if (task.get_step_index() == 0) {
      std::ranges::fill(shared, 0);
      start_time = std::chrono::steady_clock::now();
    }
    if (operation == "step") {
      if (task.get_step_index() < repeat_count) {
        return FLOE_STEP_NEXT;
      }
    } else if (operation == "yield") {
      repeat_call([&] { task.should_yield(); });
    } else if (operation == "allreduce") {
      repeat_call([&] { task.allreduce(local); });
    } else if (operation == "exchange") {
      repeat_call([&] { task.exchange(list_faces(shared, 1, 20), list_faces(shared, 21, 0)); });
    } else if (operation == "exchange-kept") {
      repeat_call([&, sends = list_faces(shared, 1, 20), receives = list_faces(shared, 21, 0)] {
        task.exchange(sends, receives);
      });
    } else if (operation == "read") {
      repeat_call([&] { client.read(shared, local); });
    } else {
      repeat_call([&] { std::ranges::for_each(shared, [](double& value) { value += 1; }); });
    }
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    std::cout << elapsed.count() / static_cast<double>(repeat_count) << "\n";
    return operation != "update" || shared[0] == static_cast<double>(repeat_count) ? FLOE_STEP_DONE : FLOE_STEP_FAILED;
  });
}
