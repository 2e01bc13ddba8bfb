#include "client/files/hdf5_files.h"

#include <sys/types.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cstring>
#include <filesystem>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

/// hid_t, which had 32 bits before release 1.10.
using Hdf5Id = int64_t;

/// The entry points of one copy of libhdf5.
struct Hdf5Library {
  ssize_t (*count_objects)(Hdf5Id file, unsigned types) = nullptr;
  ssize_t (*list_objects)(Hdf5Id file, unsigned types, size_t max_count, Hdf5Id* objects) = nullptr;
  ssize_t (*get_name)(Hdf5Id file, char* name, size_t size) = nullptr;
  int (*get_intent)(Hdf5Id file, unsigned* flags) = nullptr;
  int (*flush_file)(Hdf5Id file, int scope) = nullptr;

  bool find_functions(void* handle) {
    return ::dlsym(handle, "H5Fstart_swmr_write") != nullptr &&  // New in release 1.10.
           find_function(handle, "H5Fget_obj_count", count_objects) &&
           find_function(handle, "H5Fget_obj_ids", list_objects) && find_function(handle, "H5Fget_name", get_name) &&
           find_function(handle, "H5Fget_intent", get_intent) && find_function(handle, "H5Fflush", flush_file);
  }
  bool operator==(const Hdf5Library&) const = default;
};

/// Returns one identifier for each name. All ranks thus flush the files that they share once, and in the same order.
std::map<std::string, Hdf5Id> list_writable_hdf5_files(const Hdf5Library& library) {
  // From H5Fpublic.h.
  constexpr Hdf5Id kAllFiles = 0x1f;
  constexpr unsigned kFileType = 0x1;
  constexpr unsigned kReadWriteFlag = 0x1;
  std::vector<Hdf5Id> files(std::max<ssize_t>(library.count_objects(kAllFiles, kFileType), 0));
  if (!files.empty()) {
    files.resize(std::max<ssize_t>(library.list_objects(kAllFiles, kFileType, files.size(), files.data()), 0));
  }
  std::map<std::string, Hdf5Id> file_by_name;
  for (const Hdf5Id file : files) {
    std::array<char, PATH_MAX> name{};
    if (unsigned flags = 0; library.get_intent(file, &flags) >= 0 && (flags & kReadWriteFlag) != 0 &&
                            library.get_name(file, name.data(), name.size()) > 0) {
      file_by_name.emplace(name.data(), file);
    }
  }
  return file_by_name;
}

/// Bob Jenkins's lookup3 hash (hashlittle) with the initial value 0, which HDF5 uses as its checksum.
uint32_t compute_checksum(std::string_view bytes) {
  std::array<uint32_t, 3> state{};
  state.fill(0xdeadbeef + static_cast<uint32_t>(bytes.size()));
  while (true) {
    std::array<uint32_t, 3> block{};
    std::memcpy(block.data(), bytes.data(), std::min(bytes.size(), sizeof(block)));
    std::ranges::transform(state, block, state.begin(), std::plus());
    if (bytes.size() <= sizeof(block)) {
      break;
    }
    bytes.remove_prefix(sizeof(block));
    for (size_t round = 0; const int shift : {4, 6, 8, 16, 19, 4}) {
      uint32_t& previous = state[(round + 2) % 3];
      state[round % 3] = (state[round % 3] - previous) ^ std::rotl(previous, shift);
      ++round;
      previous += state[round % 3];
    }
  }
  for (size_t round = 2; const int shift : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t previous = state[(round + 2) % 3];
    state[round % 3] = (state[round % 3] ^ previous) - std::rotl(previous, shift);
    ++round;
  }
  return state[2];
}

/// A superblock of version 3, as in section II.A of the HDF5 File Format Specification.
struct Superblock {
  static constexpr size_t kVersionIndex = 8;
  static constexpr size_t kAddressSizeIndex = 9;
  static constexpr size_t kFlagsIndex = 11;
  static constexpr size_t kAddressCount = 4;

  off_t offset = 0;
  /// Without the checksum that follows them.
  std::string bytes;
};

/// It is at offset 0, or follows a user block whose size is a power of two from 512 on.
std::optional<Superblock> read_superblock(int descriptor) {
  for (Superblock block{.bytes = std::string(256, '\0')};
       ::pread(descriptor, block.bytes.data(), block.bytes.size(), block.offset) > 0;
       block.offset = std::max<off_t>(2 * block.offset, 512)) {
    if (block.bytes.starts_with("\x89HDF\r\n\x1a\n")) {
      const auto address_size = static_cast<uint8_t>(block.bytes[Superblock::kAddressSizeIndex]);
      block.bytes.resize(Superblock::kFlagsIndex + 1 + Superblock::kAddressCount * address_size);
      return block.bytes[Superblock::kVersionIndex] == 3 ? std::optional(block) : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

uint8_t read_hdf5_status_flags(int descriptor) {
  const std::optional<Superblock> block = read_superblock(descriptor);
  return block ? block->bytes[Superblock::kFlagsIndex] : 0;
}

bool write_hdf5_status_flags(int descriptor, uint8_t flags) {
  std::optional<Superblock> block = read_superblock(descriptor);
  if (!block) {
    return false;
  }
  block->bytes[Superblock::kFlagsIndex] = static_cast<char>(flags);
  const auto checksum = std::bit_cast<std::array<char, sizeof(uint32_t)>>(compute_checksum(block->bytes));
  block->bytes.append(checksum.begin(), checksum.end());
  return ::pwrite(descriptor, block->bytes.data(), block->bytes.size(), block->offset) == std::ssize(block->bytes);
}

bool flush_hdf5_files(std::set<std::string>& flushed_paths) {
  constexpr int kLocalScope = 0;
  bool are_all_flushed = true;
  for (const Hdf5Library& library : find_library_copies<Hdf5Library>()) {
    for (const auto& [name, file] : list_writable_hdf5_files(library)) {
      if (std::error_code error; library.flush_file(file, kLocalScope) >= 0) {
        flushed_paths.insert(std::filesystem::canonical(name, error));
      } else {
        are_all_flushed = false;
      }
    }
  }
  return are_all_flushed;
}

}  // namespace floe
