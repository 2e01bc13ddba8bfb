// libstdc++ keeps no list of its streams. But each opens a C stream whose buffer it never uses, so the process's memory
// is searched only if such a stream is still open.
#include "client/files/cpp_streams.h"

#include <dlfcn.h>
#include <stdio_ext.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <optional>
#include <set>
#include <span>

#include "client/files/file_buffers.h"
#include "client/files/memory_search.h"
#include "client/files/program_threads.h"
#include "client/interception/file_kinds.h"
#include "client/interception/import_table.h"

namespace floe {
namespace {

/// Bounds the second search, which reads the mappings of arrays too.
constexpr uintptr_t kMaxArrayMappingSize = uintptr_t{4} << 30;

template <typename Character>
class FileBufferLayout : std::basic_filebuf<Character> {
 public:
  /// Returns the object whose C stream is stored at `stream_address`, or null.
  static std::basic_filebuf<Character>* find_owner(uintptr_t stream_address) {
    const std::basic_filebuf<Character> model;
    const uintptr_t address = get_object_address(stream_address);
    return load_word(address) == load_word(reinterpret_cast<uintptr_t>(&model))
               ? reinterpret_cast<std::basic_filebuf<Character>*>(address)
               : nullptr;
  }

  /// Unlike `fflush`, `pubsync` leaves the descriptor after the bytes that were read ahead. The node could then not
  /// tell that the stream is at the first record of a continued file.
  static bool flush_buffer(std::basic_filebuf<Character>& buffer) {
    if ((buffer.*&FileBufferLayout::gptr)() < (buffer.*&FileBufferLayout::egptr)()) {
      buffer.pubseekpos(buffer.pubseekoff(0, std::ios::cur));
    }
    return buffer.pubsync() == 0;
  }

  static uintptr_t get_object_address(uintptr_t stream_address) {
    const std::basic_filebuf<Character> model;
    return stream_address -
           (reinterpret_cast<uintptr_t>(&(model.*&FileBufferLayout::_M_file)) - reinterpret_cast<uintptr_t>(&model));
  }
};

/// Whether `stream_address` seems to be in a file buffer of a derived class, or of a libstdc++ that is linked
/// statically. The pointer is followed by whether the buffer has opened the stream, and by its mode.
bool has_unknown_owner(uintptr_t stream_address) {
  const uintptr_t virtual_table = load_word(FileBufferLayout<char>::get_object_address(stream_address));
  const auto mode = static_cast<uint32_t>(load_word(stream_address + 2 * sizeof(uintptr_t)));
  Dl_info object{};
  return static_cast<uint8_t>(load_word(stream_address + sizeof(uintptr_t))) == 1 && mode <= UINT8_MAX &&
         (mode & (std::ios::out | std::ios::app)) != 0 &&
         ::dladdr(reinterpret_cast<void*>(virtual_table), &object) != 0;
}

bool has_known_owner(uintptr_t stream_address) {
  return FileBufferLayout<char>::find_owner(stream_address) != nullptr ||
         FileBufferLayout<wchar_t>::find_owner(stream_address) != nullptr;
}

bool flush_owner(uintptr_t stream_address) {
  auto* const buffer = FileBufferLayout<char>::find_owner(stream_address);
  auto* const wide_buffer = FileBufferLayout<wchar_t>::find_owner(stream_address);
  try {
    return buffer != nullptr ? FileBufferLayout<char>::flush_buffer(*buffer)
                             : wide_buffer != nullptr && FileBufferLayout<wchar_t>::flush_buffer(*wide_buffer);
  } catch (const std::ios_base::failure&) {
    return false;  // Its locale cannot encode a character.
  }
}

std::set<FILE*> list_unused_c_streams() {
  std::set<FILE*> streams;
  visit_c_streams([&](FILE* stream) {
    if (stream != stdout && stream != stderr && ::__fwritable(stream) != 0 && ::__fbufsize(stream) == 0 &&
        classify_output(::fileno_unlocked(stream)) != OutputKind::kOther) {
      streams.insert(stream);
    }
  });
  return streams;
}

/// Calls `visit` with each of `streams` that is stored in the process's memory, and with the address of that pointer.
/// Returns false if it has omitted a mapping.
bool search_memory(const std::set<FILE*>& streams, absl::FunctionRef<void(FILE*, uintptr_t)> visit,
                   uintptr_t max_mapping_size = kMaxArenaSize) {
  const auto search_chunk = [&](uintptr_t address, std::span<const uintptr_t> words) {
    const auto lowest_address = reinterpret_cast<uintptr_t>(*streams.begin());
    const uintptr_t address_distance = reinterpret_cast<uintptr_t>(*streams.rbegin()) - lowest_address;
    for (size_t index = 0; index < words.size(); ++index) {
      if (auto* const stream = reinterpret_cast<FILE*>(words[index]);
          words[index] - lowest_address <= address_distance && streams.contains(stream)) {
        visit(stream, address + index * sizeof(uintptr_t));
      }
    }
  };
  return streams.empty() || visit_object_memory(search_chunk, max_mapping_size);
}

bool imports_cpp_file_streams() {
  return is_symbol_imported("filebuf", "/libstdc++") || is_symbol_imported("fstream", "/libstdc++");
}

}  // namespace

std::set<int> CppStreams::flush_owners(const std::set<FILE*>& streams, bool ignores_threads) {
  std::erase_if(address_by_stream_, [&](const auto& entry) {
    return !streams.contains(entry.first) ||
           (entry.second != 0 && load_word(entry.second) != reinterpret_cast<uintptr_t>(entry.first));
  });
  std::set<FILE*> new_streams;
  for (FILE* stream : streams) {
    if (address_by_stream_.try_emplace(stream, 0).second) {
      new_streams.insert(stream);
      unsearched_streams_.erase(stream);
    }
  }
  const auto record_owner = [&](FILE* stream, uintptr_t address) {
    if (uintptr_t& known = address_by_stream_[stream];
        has_known_owner(address) || (known == 0 && has_unknown_owner(address))) {
      known = address;
    }
  };
  if (!search_memory(new_streams, record_owner) && imports_cpp_file_streams()) {
    std::erase_if(new_streams, [&](FILE* stream) { return address_by_stream_[stream] != 0; });
    if (!search_memory(new_streams, record_owner, kMaxArrayMappingSize)) {
      unsearched_streams_.merge(new_streams);
    }
  }
  std::set<int> descriptors;
  std::optional<bool> has_other_threads;
  for (const auto& [stream, address] : address_by_stream_) {
    if (address != 0 && !has_other_threads) {
      has_other_threads = !ignores_threads && has_other_program_threads();
    }
    if (address == 0 ? !imports_cpp_file_streams() : !*has_other_threads && flush_owner(address)) {
      descriptors.insert(::fileno_unlocked(stream));
    }
  }
  return descriptors;
}

bool CppStreams::has_no_owner(int descriptor) const {
  return std::ranges::any_of(address_by_stream_, [&](const auto& entry) {
    return entry.second == 0 && !unsearched_streams_.contains(entry.first) &&
           ::fileno_unlocked(entry.first) == descriptor;
  });
}

bool has_cpp_file_stream() { return !list_unused_c_streams().empty(); }

void flush_unclosed_streams() {
  search_memory(list_unused_c_streams(), [](FILE* /*stream*/, uintptr_t address) { flush_owner(address); });
}

}  // namespace floe
