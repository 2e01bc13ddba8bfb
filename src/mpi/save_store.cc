#include "mpi/save_store.h"

#include <algorithm>
#include <array>

#include "base/system_error.h"
#include "base/units.h"
#include "client/client.h"
#include "client/retry.h"
#include "wire/client.fbs.h"

namespace floe::mpi {
namespace {

/// A collective, which returns the first rank's `failure` that is not empty.
Result<> check_no_failure(const AgentGroup& group, const std::string& failure) {
  uint32_t rank = 0;
  const std::string first_failure = group.select_text(failure, 0, &rank);
  return first_failure.empty() ? Result<>(Ok{})
                               : make_error(ErrorCode::kInvalidArgument, "rank {} {}", rank, first_failure);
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
  return Ok{};
}

uint64_t SaveStore::get_expected_size() const {
  const uint64_t total_size = parts_.back().offset + SaveRegion::round_to_pages(parts_.back().size);
  const double share = total_size == 0 ? 1.0 / static_cast<double>(parts_.size())
                                       : static_cast<double>(SaveRegion::round_to_pages(parts_[rank_].size)) /
                                             static_cast<double>(total_size);
  return static_cast<uint64_t>(share * static_cast<double>(state_size_));
}

Result<> SaveStore::unpack_save(const std::filesystem::path& directory, const std::filesystem::path& host_directory,
                                bool is_first_of_host) const {
  FLOE_RETURN_IF_ERROR(
      unpack_files(region_.get_bytes(header_.save_count, parts_[rank_]), FileSelection::kOwn, directory));
  if (std::ranges::count(parts_, 1, &SavePart::has_shared_files) == 0) {
    return Ok{};
  }
  for (const SavePart& part : parts_) {
    if (is_first_of_host && part.has_shared_files != 0) {
      FLOE_RETURN_IF_ERROR(
          unpack_files(region_.get_bytes(header_.save_count, part), FileSelection::kShared, host_directory));
    }
  }
  if (::symlink((host_directory / kSharedDirectoryName).c_str(), (directory / kSharedDirectoryName).c_str()) != 0) {
    return make_system_error("cannot create a link in {}", directory.native());
  }
  return Ok{};
}

Result<SaveStore::Plan> SaveStore::plan_save(const AgentGroup& group, const std::filesystem::path& directory,
                                             Attempt attempt) const {
  const TimePoint start_time = std::chrono::steady_clock::now() - attempt.write_time;
  Result<std::vector<RestartFile>> files = list_restart_files(directory);
  if (!files && attempt.failure.empty()) {
    attempt.failure = files.error().message;
  }
  FLOE_RETURN_IF_ERROR(check_no_failure(group, attempt.failure));

  enum Value : uint8_t { kFileSize, kPackedSize, kHasSharedFiles, kStepHigh, kStepLow, kCanContinue, kValueCount };
  const std::vector<uint64_t> values = group.gather_values(
      {sum_file_sizes(*files), get_packed_size(*files), has_shared_files(*files) ? 1U : 0U, attempt.step_index >> 32,
       attempt.step_index & UINT32_MAX, attempt.may_continue && are_files_private(directory, *files) ? 1U : 0U});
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

  return Plan{*std::move(files), std::move(parts), attempt.step_index, start_time, can_continue};
}

Result<> SaveStore::store_save(const AgentGroup& group, const std::filesystem::path& directory, Plan plan) {
  unused_part_ = plan.parts[rank_];
  const Result<> packed = pack_files(directory, plan.files, region_.get_bytes(header_.save_count + 1, unused_part_));
  FLOE_RETURN_IF_ERROR(check_no_failure(group, packed ? "" : packed.error().message));
  std::array write_seconds{to_seconds(std::chrono::steady_clock::now() - plan.start_time)};
  group.reduce_to_maximum(write_seconds);
  unused_part_ = std::exchange(parts_, std::move(plan.parts))[rank_];
  header_ = {header_.save_count + 1, plan.step_index, write_seconds[0]};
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
