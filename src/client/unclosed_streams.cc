// libstdc++ keeps no list of its streams. But each opens a C stream whose buffer it never uses, so the process's memory
// is searched only if such a stream is still open.
#include "client/unclosed_streams.h"

#include <stdio_ext.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <set>
#include <span>
#include <sstream>
#include <string>
#include <vector>

#include "client/file_buffers.h"
#include "client/file_kinds.h"

namespace floe {
namespace {

/// That of an arena of malloc. Any larger mapping but the heap and the stack holds arrays.
constexpr uintptr_t kMaxMappingSize = 64 << 20;
constexpr size_t kChunkSize = 1 << 20;

using AddressRange = std::pair<uintptr_t, uintptr_t>;

std::vector<AddressRange> list_object_ranges() {
  std::vector<AddressRange> ranges;
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    AddressRange range;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> range.first >> separator >> range.second >> permissions;
    if (permissions == "rw-p" &&
        (range.second - range.first <= kMaxMappingSize || line.ends_with("[heap]") || line.ends_with("[stack]"))) {
      ranges.push_back(range);
    }
  }
  return ranges;
}

/// Returns false if another thread has unmapped the bytes.
bool read_own_memory(uintptr_t address, void* destination, size_t size) {
  const iovec local{destination, size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  return ::process_vm_readv(::getpid(), &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size);
}

template <typename Character>
class FileBufferLayout : std::basic_filebuf<Character> {
 public:
  /// Flushes the object whose C stream is stored at `stream_address`, if there is one.
  static void flush_owner(uintptr_t stream_address) {
    const std::basic_filebuf<Character> model;
    const auto model_address = reinterpret_cast<uintptr_t>(&model);
    const uintptr_t address =
        stream_address - (reinterpret_cast<uintptr_t>(&(model.*&FileBufferLayout::_M_file)) - model_address);
    uintptr_t virtual_table = 0;
    uintptr_t model_table = 0;
    if (read_own_memory(address, &virtual_table, sizeof(uintptr_t)) &&
        read_own_memory(model_address, &model_table, sizeof(uintptr_t)) && virtual_table == model_table) {
      try {
        reinterpret_cast<std::basic_filebuf<Character>*>(address)->pubsync();
      } catch (const std::ios_base::failure&) {
        return;  // Its locale cannot encode a character.
      }
    }
  }
};

std::set<uintptr_t> list_unused_c_streams() {
  std::set<uintptr_t> streams;
  visit_c_streams([&](FILE* stream) {
    if (stream != stdout && stream != stderr && ::__fwritable(stream) != 0 && ::__fbufsize(stream) == 0 &&
        classify_output(::fileno_unlocked(stream)) != OutputKind::kOther) {
      streams.insert(reinterpret_cast<uintptr_t>(stream));
    }
  });
  return streams;
}

}  // namespace

bool has_cpp_file_stream() { return !list_unused_c_streams().empty(); }

void flush_unclosed_streams() {
  const std::set<uintptr_t> streams = list_unused_c_streams();
  // The search omits shared mappings, so it does not find its own copies.
  void* const chunk = streams.empty()
                          ? MAP_FAILED
                          : ::mmap(nullptr, kChunkSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (chunk == MAP_FAILED) {
    return;
  }
  for (const auto& [start, end] : list_object_ranges()) {
    for (uintptr_t address = start; address < end; address += kChunkSize) {
      const std::span words(static_cast<uintptr_t*>(chunk), std::min(kChunkSize, end - address) / sizeof(uintptr_t));
      const bool is_read = read_own_memory(address, chunk, words.size_bytes());
      for (size_t index = 0; is_read && index < words.size(); ++index) {
        if (words[index] >= *streams.begin() && words[index] <= *streams.rbegin() && streams.contains(words[index])) {
          FileBufferLayout<char>::flush_owner(address + index * sizeof(uintptr_t));
          FileBufferLayout<wchar_t>::flush_owner(address + index * sizeof(uintptr_t));
        }
      }
    }
  }
  ::munmap(chunk, kChunkSize);
}

}  // namespace floe
