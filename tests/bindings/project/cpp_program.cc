// Uses all of <floe/floe.hpp>: as a plain client with the argument "client", and otherwise as a job.
#include <array>
#include <atomic>
#include <cstdlib>
#include <floe/floe.hpp>
#include <iostream>
#include <source_location>

namespace {

void expect_true(bool condition, std::source_location location = std::source_location::current()) {
  if (!condition) {
    throw std::logic_error("the check on line " + std::to_string(location.line()) + " failed");
  }
}

floe_status catch_status(auto call) {
  try {
    call();
    return FLOE_OK;
  } catch (const floe::Exception& exception) {
    return exception.get_status();
  }
}

void check_client() {
  floe::Client moved_client;
  const floe::Client client = std::move(moved_client);
  expect_true(catch_status([] { floe::Client(); }) == FLOE_INVALID_ARGUMENT);
  expect_true(catch_status([&] { client.open_region<int>("absent"); }) == FLOE_NOT_FOUND);
  expect_true(catch_status([&] { client.open_region<int>("huge", SIZE_MAX / 2); }) == FLOE_INVALID_ARGUMENT);

  const std::span<int> values = client.open_region<int>("cpp_values", 3001);
  expect_true(client.open_region<std::atomic<int>>("cpp_values").size() == 3001);
  expect_true(client.open_read_only_region<int>("cpp_values").data() == values.data());
  expect_true(catch_status([&] { floe::unpin_cut(floe::pin_cut(1'000'000)); }) == FLOE_NOT_FOUND);
  expect_true(catch_status([&] { client.open_region<float>("cpp_values"); }) == FLOE_INVALID_ARGUMENT);
  expect_true(catch_status([&] { client.open_region<double>("cpp_values"); }) == FLOE_INVALID_ARGUMENT);
  client.write(values.subspan(2000, 2), std::array{7, 8}, std::chrono::seconds(60));
  std::array<int, 2> copy{};
  client.read(values.subspan(2001, 2), copy);
  expect_true(values[2000] == 7 && copy == std::array{8, 0});

  const uint64_t cut = client.checkpoint();
  values[2000] = 9;
  const floe::Snapshot snapshot("cpp_values");
  expect_true(snapshot.get_cut() >= cut && snapshot.read_all<int>()[2000] == 7);
  expect_true(floe::Snapshot("cpp_values", FLOE_NOW).read_all<int>()[2000] == 9);
  client.delete_region("cpp_values");
}

void run_job(std::string_view mode) {
  const bool is_done = floe::Client().run_task([mode](const floe::Task& task) {
    if (mode == "throw" && task.get_index() == 1) {
      throw std::runtime_error("thrown in a step");
    }
    const double total = task.allreduce(task.get_index() + 1);
    std::array<double, 2> values{1.0 * task.get_index(), -1.0 * task.get_count()};
    task.allreduce(values, FLOE_MAX);
    task.barrier();
    if (task.get_index() == 0) {
      std::cout << task.get_step_index() << " " << total << " " << values[0] << " " << values[1] << "\n";
    }
    return task.get_step_index() == 1 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
  });
  expect_true(is_done);
}

}  // namespace

int main(int argument_count, char** arguments) try {
  const std::string_view mode = argument_count > 1 ? arguments[1] : "";
  if (mode == "client") {
    check_client();
    expect_true(floe::Client().get_generation() > 0);  // The destructor has disconnected.
  } else {
    run_job(mode);
  }
  return EXIT_SUCCESS;
} catch (const std::exception& exception) {
  std::cerr << exception.what() << "\n";
  return EXIT_FAILURE;
}
