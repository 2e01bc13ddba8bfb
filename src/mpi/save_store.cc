#include "mpi/save_store.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>

#include "base/system_error.h"
#include "base/units.h"
#include "client/client.h"
#include "client/retry.h"
#include "wire/client.fbs.h"

namespace floe::mpi {
namespace {

/// A collective, which returns the first rank's `failure` that is not empty.
Result<> check_no_failure(const AgentGroup& group, const std::string& failure, bool is_secondary = false) {
  uint32_t rank = 0;
  const std::string first_failure = group.select_text(failure, is_secondary ? 1 : 0, &rank);
  return first_failure.empty() ? Result<>(Ok{})
                               : make_error(ErrorCode::kInvalidArgument, "rank {} {}", rank, first_failure);
}

bool has_same_attributes(const RestartFile& left, const RestartFile& right) {
  return std::tie(left.mode, left.size, left.modification_time) ==
         std::tie(right.mode, right.size, right.modification_time);
}

}  // namespace

Result<> SaveStore::open_region(const std::string& name, uint64_t job_step) {
  // Only the first step may create it: a later one would start again from nothing if the region had been deleted.
  const wire::OpenRegionRequestT request{
      .name = name, .size = job_step == 0 ? region_.get_size() : 0, .is_owned_by_job = true};
  FLOE_RETURN_IF_ERROR(retry_while_unavailable([&] { return client_->connection->call<wire::RegionT>(request); }));
  floe_region region{};
  if (floe_open_region(client_, name.c_str(), region_.get_size(), &region) != FLOE_OK) {
    return Error{ErrorCode::kUnavailable, floe_get_last_error()};
  }
  region_.set_address(region.address);
  if (job_step > 0) {
    header_ = region_.get_header(job_step);
    std::ranges::copy(region_.get_parts(job_step), parts_.begin());
  }
  if (header_.version > SaveHeader::kVersion) {
    return make_error(ErrorCode::kConflict, "its save has version {}, and this release of Floe reads up to version {}",
                      header_.version, SaveHeader::kVersion);
  }
  return Ok{};
}

uint64_t SaveStore::get_expected_size() const {
  const uint64_t total_size = parts_.back().offset + SaveRegion::round_to_pages(parts_.back().size);
  const double share = total_size == 0 ? 1.0 / static_cast<double>(parts_.size())
                                       : static_cast<double>(SaveRegion::round_to_pages(parts_[rank_].size)) /
                                             static_cast<double>(total_size);
  return static_cast<uint64_t>(share * static_cast<double>(state_size_));
}

Result<std::vector<PackedEntry>> SaveStore::list_saved_files(FileSelection selection) const {
  std::vector<std::span<const std::byte>> parts(parts_.size());
  for (size_t rank = 0; rank < parts_.size(); ++rank) {
    if (selection == FileSelection::kOwn ? rank == rank_ : parts_[rank].has_shared_files != 0) {
      parts[rank] = region_.get_bytes(header_.save_count, parts_[rank]);
    }
  }
  return list_packed_files(parts, selection);
}

bool SaveStore::contains_text(std::string_view text) const {
  const std::span<const std::byte> part = region_.get_bytes(header_.save_count, parts_[rank_]);
  return ::memmem(part.data(), part.size(), text.data(), text.size()) != nullptr;
}

Result<> SaveStore::unpack_save(const std::filesystem::path& directory, const std::filesystem::path& shared_copy,
                                bool is_first_of_host) const {
  const Result<std::vector<PackedEntry>> own_files = list_saved_files(FileSelection::kOwn);
  FLOE_RETURN_IF_ERROR(own_files);
  FLOE_RETURN_IF_ERROR(unpack_files(*own_files, directory));
  if (std::ranges::count(parts_, 1, &SavePart::has_shared_files) == 0) {
    return Ok{};
  }
  if (is_first_of_host) {
    const Result<std::vector<PackedEntry>> shared_files = list_saved_files(FileSelection::kShared);
    FLOE_RETURN_IF_ERROR(shared_files);
    FLOE_RETURN_IF_ERROR(unpack_files(*shared_files, shared_copy.parent_path()));
  }
  if (::symlink(shared_copy.c_str(), (directory / kSharedDirectoryName).c_str()) != 0) {
    return make_system_error("cannot create a link in {}", directory.native());
  }
  return Ok{};
}

Result<> SaveStore::select_shared_files(const AgentGroup& group, Attempt& attempt) const {
  if (std::ranges::count(parts_, 1, &SavePart::has_shared_files) == 0) {
    return Ok{};
  }
  // By rank. Ranks with the same value see the same copy, and those with 0 have removed their link.
  const std::vector<uint64_t> copy_ids =
      group.gather_values({attempt.linked_host_rank ? *attempt.linked_host_rank + uint64_t{1} : 0});
  if (std::ranges::max(copy_ids) == 0) {
    return Ok{};
  }
  const Result<std::vector<PackedEntry>> saved_files = list_saved_files(FileSelection::kShared);
  FLOE_RETURN_IF_ERROR(check_no_failure(group, saved_files ? "" : saved_files.error().message));
  const uint64_t copy_id = copy_ids[rank_];

  // 1 for each saved file that any rank has changed, removed or replaced.
  std::vector<double> change_flags(saved_files->size());
  // The index in `saved_files` of each of this rank's paths that is there, and whether this rank sees it unchanged.
  std::map<std::string, std::pair<size_t, bool>> matches;
  for (size_t index = 0; index < saved_files->size(); ++index) {
    const RestartFile& saved = (*saved_files)[index].file;
    const auto found = std::ranges::lower_bound(attempt.files, saved.path, {}, &RestartFile::path);
    const bool exists = found != attempt.files.end() && found->path == saved.path;
    const bool is_unchanged = exists && has_same_attributes(*found, saved);
    change_flags[index] = (copy_id != 0 ? !is_unchanged : exists) ? 1 : 0;
    matches[saved.path] = {index, is_unchanged};
  }
  group.reduce_to_maximum(change_flags);

  // The rank that saved a file keeps saving it, unless another host has changed it. The rest falls to the first rank
  // that sees the copy with the change.
  const bool is_first_of_copy = std::ranges::find(copy_ids, copy_id) - copy_ids.begin() == rank_;
  std::erase_if(attempt.files, [&](const RestartFile& file) {
    if (copy_id == 0 || !file.is_shared()) {
      return false;
    }
    const auto match = matches.find(file.path);
    if (match == matches.end()) {
      return !is_first_of_copy;
    }
    const auto [index, is_unchanged] = match->second;
    const size_t saving_rank = (*saved_files)[index].part_index;
    if (is_unchanged) {
      return saving_rank != rank_ || change_flags[index] != 0;
    }
    return copy_ids[saving_rank] == copy_id ? saving_rank != rank_ : !is_first_of_copy;
  });
  return Ok{};
}

Result<SaveStore::Plan> SaveStore::plan_save(const AgentGroup& group, const std::filesystem::path& directory,
                                             Attempt attempt) const {
  const TimePoint start_time = std::chrono::steady_clock::now() - attempt.write_time;
  FLOE_RETURN_IF_ERROR(check_no_failure(group, attempt.failure, attempt.is_failure_secondary));
  FLOE_RETURN_IF_ERROR(select_shared_files(group, attempt));
  std::vector<RestartFile>& files = attempt.files;

  enum Value : uint8_t { kFileSize, kPackedSize, kHasSharedFiles, kStepHigh, kStepLow, kCanContinue, kValueCount };
  const std::vector<uint64_t> values = group.gather_values(
      {sum_file_sizes(files), get_packed_size(files), std::ranges::any_of(files, &RestartFile::is_shared) ? 1U : 0U,
       attempt.step_index >> 32, attempt.step_index & UINT32_MAX,
       attempt.may_continue && are_files_private(directory, files) ? 1U : 0U});
  const auto get_step = [&](size_t rank) {
    return values[rank * kValueCount + kStepHigh] << 32 | values[rank * kValueCount + kStepLow];
  };
  std::vector<SavePart> parts;
  uint64_t file_size = 0;
  uint64_t end_offset = 0;
  bool can_continue = true;
  for (size_t rank = 0; rank < parts_.size(); ++rank) {
    if (get_step(rank) != get_step(0)) {
      return make_error(ErrorCode::kInvalidArgument, "rank 0 saved step {}, and rank {} saved step {}", get_step(0),
                        rank, get_step(rank));
    }
    parts.push_back(
        {end_offset, values[rank * kValueCount + kPackedSize], values[rank * kValueCount + kHasSharedFiles]});
    can_continue &= values[rank * kValueCount + kCanContinue] != 0;
    file_size += values[rank * kValueCount + kFileSize];
    end_offset += SaveRegion::round_to_pages(parts.back().size);
  }
  if (file_size > state_size_) {
    return make_error(ErrorCode::kNoSpace, "the restart files have {} bytes, and --state-size is {} bytes ({})",
                      file_size, state_size_, format_size(state_size_));
  }
  if (end_offset > region_.get_slot_size()) {
    return make_error(ErrorCode::kNoSpace,
                      "the restart files need {} bytes with their names, and --state-size gives {}", end_offset,
                      region_.get_slot_size());
  }

  return Plan{std::move(files), std::move(parts), attempt.step_index, start_time, can_continue};
}

Result<> SaveStore::store_save(const AgentGroup& group, const std::filesystem::path& directory, Plan plan,
                               absl::FunctionRef<std::string()> find_failure) {
  unused_part_ = plan.parts[rank_];
  const Result<> packed = pack_files(directory, plan.files, region_.get_bytes(header_.save_count + 1, unused_part_));
  FLOE_RETURN_IF_ERROR(check_no_failure(group, packed ? find_failure() : packed.error().message));
  std::array write_seconds{to_seconds(std::chrono::steady_clock::now() - plan.start_time)};
  group.reduce_to_maximum(write_seconds);
  unused_part_ = std::exchange(parts_, std::move(plan.parts))[rank_];
  header_ = {header_.save_count + 1, SaveHeader::kVersion, header_.directory_number, plan.step_index, write_seconds[0]};
  return Ok{};
}

void SaveStore::write_directory(uint64_t job_step) const {
  if (rank_ == 0) {
    region_.get_header(job_step + 1) = header_;
    std::ranges::copy(parts_, region_.get_parts(job_step + 1).begin());
  }
}

void SaveStore::discard_previous_save() {
  if (const SavePart part = std::exchange(unused_part_, {}); part.size > 0) {
    floe_discard(client_, region_.get_bytes(header_.save_count + 1, part).data(),
                 SaveRegion::round_to_pages(part.size));
  }
}

}  // namespace floe::mpi
