#pragma once

#include <cstdint>
#include <span>

#include "base/pages.h"

namespace floe::mpi {

/// One rank's restart files in a slot.
struct SavePart {
  uint64_t offset;
  uint64_t size;
  uint64_t has_shared_files;
};

/// The save from which a step of the job starts. All zeros: there is none.
struct SaveHeader {
  /// Version 0 has no hard links, and its `directory_number` is 0.
  static constexpr uint16_t kVersion = 1;

  uint32_t save_count;
  uint16_t version;
  /// Selects the paths that the ranks' directories had: see `Agent::create_directory`.
  uint16_t directory_number;
  uint64_t step_index;
  /// The time from the ranks' nonzero answer until their files were in the space.
  double write_seconds;
};

static_assert(sizeof(SaveHeader) == 24);

/// The region of an MPI job, which is part of the on-disk format: two directories, and then two slots.
///
/// Step `s` of the job reads directory `s % 2`, and writes only the other directory and the slot that does not hold its
/// save. So it can be repeated from any instant. Save number `n`, from 1, is in slot `n % 2`.
class SaveRegion {
 public:
  SaveRegion(uint64_t state_size, uint32_t rank_count) : state_size_(state_size), rank_count_(rank_count) {}

  void set_address(void* address) { address_ = static_cast<std::byte*>(address); }

  uint64_t get_size() const { return 2 * (get_directory_size() + get_slot_size()); }
  /// It exceeds `state_size` by the room for the names of the files, and for each part's last page.
  uint64_t get_slot_size() const {
    return round_to_pages(state_size_ + state_size_ / 64 + rank_count_ * kNameSizePerRank);
  }

  SaveHeader& get_header(uint64_t job_step) const {
    return *reinterpret_cast<SaveHeader*>(address_ + job_step % 2 * get_directory_size());
  }
  /// By rank.
  std::span<SavePart> get_parts(uint64_t job_step) const {
    return {reinterpret_cast<SavePart*>(&get_header(job_step) + 1), rank_count_};
  }
  std::span<std::byte> get_bytes(uint64_t save_number, const SavePart& part) const {
    return {address_ + 2 * get_directory_size() + save_number % 2 * get_slot_size() + part.offset, part.size};
  }

  static uint64_t round_to_pages(uint64_t size) { return count_pages(size) * kPageSize; }

 private:
  static constexpr uint64_t kNameSizePerRank = 64 << 10;

  uint64_t get_directory_size() const { return round_to_pages(sizeof(SaveHeader) + rank_count_ * sizeof(SavePart)); }

  uint64_t state_size_;
  uint32_t rank_count_;
  std::byte* address_ = nullptr;
};

}  // namespace floe::mpi
