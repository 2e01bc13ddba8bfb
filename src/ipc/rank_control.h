// The memory that an MPI rank shares with its agent.
//
// The ranks count their calls of floe_should_save. To choose the call at which all of them save, each agent stores
// kUndecidedCall in `save_call` and then loads `call_count`, while its rank does the reverse. So a rank has either been
// counted or waits. The agents choose the call after the highest count. No rank waits for another rank meanwhile.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <filesystem>
#include <vector>

#include "base/duration.h"
#include "base/result.h"

namespace floe::ipc {

inline constexpr const char* kRestartDirectoryVariable = "FLOE_RESTART_DIRECTORY";
/// The path of the RankControl.
inline constexpr const char* kRankControlVariable = "FLOE_RESTART_CONTROL";

struct RankControl {
  static constexpr uint64_t kUndecidedCall = 0;
  static constexpr uint64_t kNoCall = UINT64_MAX;
  /// Raise it with any change of the members.
  static constexpr uint32_t kLayoutVersion = 0;
  using Message = std::array<char, 512>;

  // Written by the rank.
  std::atomic<uint64_t> call_count;
  /// Of the last call.
  std::atomic<uint64_t> step_index;
  /// When floe_should_save last returned nonzero.
  std::atomic<TimePoint> save_start_time;
  /// Why the rank's last save is invalid, as in "passed 0 to floe_complete_save", or empty.
  Message rank_failure;
  /// The calls of floe_complete_save. The agent waits on it.
  std::atomic<uint32_t> completion_count;

  /// The agent's. It has this offset in every version.
  uint32_t layout_version = kLayoutVersion;

  // Written by the agent.
  alignas(64) std::atomic<uint64_t> save_call = kNoCall;
  /// The result of the last floe_complete_save, which has succeeded if `save_failure` is empty.
  ErrorCode failure_code;
  Message save_failure;
  /// The calls of floe_complete_save that may return.
  std::atomic<uint32_t> release_count;
  /// Increases after each change of `save_call` or `release_count`. The rank waits on it.
  std::atomic<uint32_t> change_count;

  /// Written by the rank at each save: the open files for which it holds no data, as many as fit. A zero byte follows
  /// each path, and another the last.
  std::array<char, 32 << 10> flushed_paths;
};
static_assert(offsetof(RankControl, layout_version) == 540);

/// Maps the file until the process exits. With `must_create`, creates it first. Refuses another layout version.
Result<RankControl*> map_rank_control(const std::filesystem::path& path, bool must_create);

/// Increments `count`, which is in a RankControl, and wakes those that wait on it.
void increment_and_wake(std::atomic<uint32_t>& count);
/// Sleeps while `count` has `value`. May return early.
void wait_for_increment(std::atomic<uint32_t>& count, uint32_t value, Duration timeout);

void store_message(RankControl::Message& destination, std::string_view text);
std::string load_message(const RankControl::Message& source);

void store_flushed_paths(RankControl& control, const std::vector<std::string>& paths);
std::vector<std::string> load_flushed_paths(const RankControl& control);

/// Deletes the entries of `directory`.
Result<> empty_directory(const std::filesystem::path& directory);

}  // namespace floe::ipc
