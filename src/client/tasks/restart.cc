// The functions of <floe/restart.h>, which an MPI rank calls. ipc/rank_control.h has the protocol.
#include "floe/restart.h"

#include <stdio_ext.h>

#include <cstdlib>
#include <iostream>

#include "client/client.h"
#include "client/files/file_buffers.h"
#include "client/files/file_flusher.h"
#include "client/files/write_origins.h"
#include "client/tasks/mpi_progress.h"
#include "ipc/rank_control.h"

namespace floe {
namespace {

using ipc::RankControl;

/// A waiting rank calls MPI at intervals that grow from the first of these to the second.
constexpr Duration kMinProgressInterval = 20us;
constexpr Duration kMaxProgressInterval = 10ms;

struct Rank {
  /// Null outside `floe mpirun`.
  RankControl* control = nullptr;
  /// A copy, since the program may change its environment.
  std::string directory;
  bool is_saving = false;
  /// Why the present save cannot be valid, or empty.
  std::string failure;
};

Rank load_rank() {
  const char* path = std::getenv(ipc::kRankControlVariable);
  const char* directory = std::getenv(ipc::kRestartDirectoryVariable);
  if (path == nullptr || directory == nullptr) {
    return {};
  }
  const Result<RankControl*> control = ipc::map_rank_control(path, false);
  if (!control) {  // A rank that gave other answers than its peers would block them.
    fmt::print(stderr, "floe: {}\n", control.error().message);
    std::_Exit(EXIT_FAILURE);
  }
  return {.control = *control, .directory = directory};
}

Rank& get_rank() {
  static Rank* const rank = new Rank(load_rank());  // Never destroyed: an exit handler may still save.
  return *rank;
}

void wait_for_agent(RankControl& control, const auto& is_over, const auto& make_progress) {
  for (Duration interval = kMinProgressInterval;; interval = std::min(interval + interval / 8, kMaxProgressInterval)) {
    const uint32_t change_count = control.change_count;
    if (is_over()) {
      return;
    }
    make_progress();
    ipc::wait_for_increment(control.change_count, change_count, interval);
  }
}

/// The process may be killed after the save, and a restore keeps exactly what its files hold now.
Result<> flush_open_files(RankControl& control) {
  std::cout.flush();
  std::clog.flush();
  const Result<> streams = flush_c_streams();
  // Even after a failure, since it may be collective.
  FlushedFiles files = get_file_flusher().flush_files(FlushOccasion::kRankSave);
  // No exit follows a save, so a presumed flush is the best that a file can get.
  files.paths.insert(files.paths.end(), files.presumed_paths.begin(), files.presumed_paths.end());
  ipc::store_flushed_paths(control, files.paths);
  return files.has_unflushed_dataset ? Error{ErrorCode::kSystem, "cannot flush an open NetCDF or HDF5 file"} : streams;
}

Result<> complete_save(Rank& rank, std::string_view failure) {
  if (!std::exchange(rank.is_saving, false)) {
    return Error{ErrorCode::kInvalidArgument, "floe_complete_save must follow a nonzero answer of floe_should_save"};
  }
  if (const Result<> flushed = flush_open_files(*rank.control); !flushed) {
    rank.failure = flushed.error().message;
  }
  RankControl& control = *rank.control;
  ipc::store_message(control.rank_failure, failure.empty() ? rank.failure : failure);
  ipc::increment_and_wake(control.completion_count);
  wait_for_agent(
      control, [&] { return control.release_count == control.completion_count; }, find_mpi_progress_function());
  get_file_flusher().resume_files();
  if (std::string message = ipc::load_message(control.save_failure); !message.empty()) {
    return Error{control.failure_code, "the save does not count, since " + message};
  }
  return Ok{};
}

bool should_save(uint64_t step_index) {
  Rank& rank = get_rank();
  if (rank.control == nullptr) {
    return false;
  }
  if (rank.is_saving) {
    std::ignore = complete_save(rank, "did not call floe_complete_save");
  }
  if (::__fpending(stdout) > 0) {
    std::fflush(stdout);  // It is a pipe, while mpirun gives a terminal.
  }
  RankControl& control = *rank.control;
  control.step_index.store(step_index, std::memory_order_relaxed);
  const uint64_t call = ++control.call_count;
  if (call == 1) {
    observe_write_origins();
  }
  advance_write_step();
  if (control.save_call > call) {
    return false;
  }
  wait_for_agent(
      control, [&] { return control.save_call != RankControl::kUndecidedCall; }, [] {});
  if (control.save_call != call) {
    return false;
  }
  control.save_start_time = std::chrono::steady_clock::now();
  const Result<> emptied = ipc::empty_directory(rank.directory);
  rank.failure = emptied ? "" : emptied.error().message;
  rank.is_saving = true;
  return true;
}

}  // namespace
}  // namespace floe

int floe_should_save(uint64_t step_index) { return floe::should_save(step_index) ? 1 : 0; }

floe_status floe_complete_save(int is_valid) {
  return floe::run_api_call(
      [&] { return floe::complete_save(floe::get_rank(), is_valid != 0 ? "" : "passed is_valid = 0"); });
}
