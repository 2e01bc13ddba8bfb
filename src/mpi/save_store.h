#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>

#include "base/duration.h"
#include "floe/floe.h"
#include "mpi/agent_group.h"
#include "mpi/restart_files.h"
#include "mpi/save_region.h"

namespace floe::mpi {

/// One agent's access to the saves of its job.
class SaveStore {
 public:
  SaveStore(floe_client* client, uint64_t state_size, uint32_t rank, uint32_t rank_count)
      : client_(client), state_size_(state_size), rank_(rank), region_(state_size, rank_count), parts_(rank_count) {}

  /// Opens or creates the job's region, and reads the directory of `job_step`.
  Result<> open_region(const std::string& name, uint64_t job_step);

  /// The last completed save.
  const SaveHeader& get_header() const { return header_; }
  /// This rank's part of `state_size`, in proportion to that save.
  uint64_t get_expected_size() const;

  /// Whether `text` occurs in this rank's part of that save, as in a file or in the target of a link.
  bool contains_text(std::string_view text) const;
  /// Later saves record it.
  void set_directory_number(uint16_t number) { header_.directory_number = number; }

  /// Fills this rank's `directory` from that save. The ranks of a host get their shared files by a link to
  /// `shared_copy`, which the one with `is_first_of_host` creates. Another thread may run it until the first save.
  Result<> unpack_save(const std::filesystem::path& directory, const std::filesystem::path& shared_copy,
                       bool is_first_of_host) const;
  /// Whether this rank's part of that save has a shared file.
  bool has_shared_files() const { return parts_[rank_].has_shared_files != 0; }

  struct Attempt {
    /// Why this rank's files are invalid, as in "passed is_valid = 0", or empty.
    std::string failure;
    uint64_t step_index = 0;
    /// The time that the rank took to write them.
    Duration write_time{};
    /// As in ReportRanksReply.
    bool may_continue = false;
    /// Another rank's failure is the likelier cause of `failure`.
    bool is_failure_secondary = false;
    /// As from `list_restart_files`.
    std::vector<RestartFile> files;
    /// If `has_shared_link` holds for its directory: the first rank of its host.
    std::optional<uint32_t> linked_host_rank;
  };
  /// A save that is valid, and fits.
  struct Plan {
    std::vector<RestartFile> files;
    std::vector<SavePart> parts;
    uint64_t step_index = 0;
    TimePoint start_time;
    /// Every rank may continue, and none can change its files.
    bool can_continue = false;
  };
  /// A collective, which checks the files, which are now in `directory`.
  /// All agents get the same error or the same `can_continue`.
  Result<Plan> plan_save(const AgentGroup& group, const std::filesystem::path& directory, Attempt attempt) const;
  /// A collective, which takes those files as the next save, unless `find_failure` then returns a text as for
  /// `Attempt::failure`. All agents get the same result.
  Result<> store_save(const AgentGroup& group, const std::filesystem::path& directory, Plan plan,
                      absl::FunctionRef<std::string()> find_failure);
  /// Writes the directory from which the step after `job_step` starts.
  void write_directory(uint64_t job_step) const;
  /// Frees this rank's part of the save before the last. Call it only once the job's home knows of the last.
  void discard_previous_save();

 private:
  Result<std::vector<PackedEntry>> list_saved_files(FileSelection selection) const;
  /// A collective. Each host has a copy of the last save's shared files, which its ranks may have changed through their
  /// links. Leaves in `attempt.files` those that this rank must pack, so that the save has each once.
  Result<> select_shared_files(const AgentGroup& group, Attempt& attempt) const;

  floe_client* client_;
  uint64_t state_size_;
  uint32_t rank_;
  SaveRegion region_;
  SaveHeader header_{};
  std::vector<SavePart> parts_;
  /// This rank's pages in the slot that `header_` does not name.
  SavePart unused_part_{};
};

}  // namespace floe::mpi
