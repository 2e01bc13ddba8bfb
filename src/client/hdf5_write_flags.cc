#include "client/hdf5_write_flags.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstddef>
#include <optional>
#include <utility>

namespace floe {
namespace {

/// Version 3 with 8-byte offsets, from the HDF5 File Format Specification.
struct Hdf5Superblock {
  static constexpr std::array<uint8_t, 8> kSignature{0x89, 'H', 'D', 'F', '\r', '\n', 0x1a, '\n'};
  static constexpr uint8_t kVersion = 3;

  std::array<uint8_t, 8> signature{};
  uint8_t version = 0;
  std::array<uint8_t, 2> field_sizes{};
  uint8_t flags = 0;
  std::array<uint32_t, 8> address_words{};
  uint32_t checksum = 0;

  bool operator==(const Hdf5Superblock&) const = default;
};

struct ClearedSuperblock {
  int descriptor = -1;
  Hdf5Superblock original;
  Hdf5Superblock cleared;
};

thread_local std::vector<ClearedSuperblock> cleared_superblocks;

/// Bob Jenkins's lookup3 hash of the 11 words before the checksum.
uint32_t compute_checksum(const Hdf5Superblock& superblock) {
  auto words = std::bit_cast<std::array<uint32_t, 12>>(superblock);
  words.back() = 0;
  std::array<uint32_t, 3> state{};
  state.fill(0xdeadbeef + offsetof(Hdf5Superblock, checksum));
  for (size_t first = 0; first < words.size(); first += state.size()) {
    for (size_t index = 0; const int shift : {4, 6, 8, 16, 19, 4}) {
      if (first > 0) {
        uint32_t& previous = state[(index + 2) % 3];
        state[index % 3] = (state[index % 3] - previous) ^ std::rotl(previous, shift);
        previous += state[(index + 1) % 3];
        ++index;
      }
    }
    for (size_t index = 0; index < state.size(); ++index) {
      state[index] += words[first + index];
    }
  }
  for (size_t index = 2; const int shift : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t previous = state[(index + 2) % 3];
    state[index % 3] = (state[index % 3] ^ previous) - std::rotl(previous, shift);
    ++index;
  }
  return state[2];
}

std::optional<Hdf5Superblock> read_superblock(int descriptor) {
  Hdf5Superblock superblock;
  const bool is_valid = ::pread(descriptor, &superblock, sizeof(superblock), 0) == sizeof(superblock) &&
                        superblock.signature == Hdf5Superblock::kSignature &&
                        superblock.version == Hdf5Superblock::kVersion &&
                        superblock.checksum == compute_checksum(superblock);
  return is_valid ? std::optional(superblock) : std::nullopt;
}

// After a failure the file is as libhdf5 would leave it, or as a closed one.
void write_superblock(int descriptor, const Hdf5Superblock& superblock) {
  std::ignore = ::pwrite(descriptor, &superblock, sizeof(superblock), 0);
}

}  // namespace

bool has_hdf5_write_flags(const OpenDescriptor& descriptor) {
  return read_superblock(descriptor.number).value_or(Hdf5Superblock{}).flags != 0;
}

void clear_hdf5_write_flags(const std::vector<OpenDescriptor>& descriptors) {
  for (const OpenDescriptor& descriptor : descriptors) {
    const std::optional<Hdf5Superblock> original = read_superblock(descriptor.number);
    // With O_APPEND, pwrite ignores its offset.
    if (original && original->flags != 0 && (::fcntl(descriptor.number, F_GETFL) & O_APPEND) == 0) {
      Hdf5Superblock cleared = *original;
      cleared.flags = 0;
      cleared.checksum = compute_checksum(cleared);
      write_superblock(descriptor.number, cleared);
      cleared_superblocks.push_back({descriptor.number, *original, cleared});
    }
  }
}

void restore_hdf5_write_flags() {
  for (const ClearedSuperblock& superblock : std::exchange(cleared_superblocks, {})) {
    if (read_superblock(superblock.descriptor) == superblock.cleared) {
      write_superblock(superblock.descriptor, superblock.original);
    }
  }
}

}  // namespace floe
