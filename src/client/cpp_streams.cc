#include "client/cpp_streams.h"

#include <pthread.h>

#include <cstring>
#include <fstream>
#include <mutex>
#include <set>
#include <vector>

#include "base/system_error.h"
#include "client/file_kinds.h"
#include "client/machine_code.h"
#include "client/readable_memory.h"
#include "client/space_pointers.h"

namespace floe {
namespace {

/// The member of a std::basic_filebuf, of any character type, that holds its descriptor.
using StreamFile = std::__basic_file<char>;

/// Reaches the protected members. Their layout is the same for every character type.
struct FileBufferAccess : std::filebuf {
  /// False if the memory of `buffer` was freed without its destructor, as an arena does, and unmapped or reused.
  static bool has_unwritten_bytes(const std::filebuf& buffer) {
    const void* const marker = &(buffer.*&FileBufferAccess::_M_lock);
    if (!is_readable(&buffer, sizeof(buffer))) {
      return false;
    }
    const char* const start = (buffer.*&FileBufferAccess::pbase)();
    return std::memcmp(marker, static_cast<const void*>(&marker), sizeof(marker)) == 0 &&
           start == buffer.*&FileBufferAccess::_M_buf && (buffer.*&FileBufferAccess::pptr)() > start;
  }
  static StreamFile& get_file(std::filebuf& buffer) { return buffer.*&FileBufferAccess::_M_file; }
};

struct StreamList {
  std::mutex mutex;  ///< Guards `files`.
  std::set<StreamFile*> files;
};

StreamList& get_stream_list() {
  static auto* const list = new StreamList();  // Never destroyed: static streams are destroyed later.
  return *list;
}

/// Replaces the constructor of StreamFile. In a std::basic_filebuf, `lock` is the preceding member.
void construct_stream_file(StreamFile* file, std::__c_lock* lock) {
  std::fill_n(reinterpret_cast<std::byte*>(file), sizeof(FILE*) + sizeof(bool), std::byte{0});
  if (reinterpret_cast<uintptr_t>(lock) + sizeof(*lock) == reinterpret_cast<uintptr_t>(file) && !is_in_space(file)) {
    const auto marker = reinterpret_cast<uintptr_t>(lock);
    std::memcpy(lock, &marker, sizeof(marker));  // libstdc++ does not use the lock.
    const std::scoped_lock guard(get_stream_list().mutex);
    get_stream_list().files.insert(file);
  }
}

void destroy_stream_file(StreamFile* file) {
  {
    const std::scoped_lock guard(get_stream_list().mutex);
    get_stream_list().files.erase(file);
  }
  file->close();
}

/// Replaces the move constructor, in which that of StreamFile is inline.
template <typename Character>
void move_file_buffer(std::basic_filebuf<Character>* destination, std::basic_filebuf<Character>& source) {
  std::construct_at(destination)->pubimbue(source.getloc());  // `swap` omits the conversion facet.
  destination->swap(source);
}

std::vector<std::filebuf*> list_unflushed_buffers() {
  static const uintptr_t file_offset = [] {
    std::filebuf buffer;
    return reinterpret_cast<uintptr_t>(&FileBufferAccess::get_file(buffer)) - reinterpret_cast<uintptr_t>(&buffer);
  }();
  std::vector<std::filebuf*> buffers;
  const std::scoped_lock guard(get_stream_list().mutex);
  for (StreamFile* file : get_stream_list().files) {
    auto* const buffer = reinterpret_cast<std::filebuf*>(reinterpret_cast<uintptr_t>(file) - file_offset);
    if (FileBufferAccess::has_unwritten_bytes(*buffer)) {
      buffers.push_back(buffer);
    }
  }
  return buffers;
}

}  // namespace

void track_cpp_streams() {
  const auto redirect = [](const char* name, auto* replacement) {
    return static_cast<bool>(redirect_function(name, reinterpret_cast<uintptr_t>(replacement), "libstdc++.so.6"));
  };
  const auto unlock = [] { get_stream_list().mutex.unlock(); };
  ::pthread_atfork([] { get_stream_list().mutex.lock(); }, unlock, unlock);
  if (redirect("_ZNSt12__basic_fileIcED1Ev", destroy_stream_file) &&
      redirect("_ZNSt12__basic_fileIcEC1EP15pthread_mutex_t", construct_stream_file)) {
    redirect("_ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_", move_file_buffer<char>);
    redirect("_ZNSt13basic_filebufIwSt11char_traitsIwEEC1EOS2_", move_file_buffer<wchar_t>);
  }
}

bool has_unflushed_cpp_streams() { return !list_unflushed_buffers().empty(); }

Result<> flush_cpp_streams() {
  for (std::filebuf* buffer : list_unflushed_buffers()) {
    StreamFile& file = FileBufferAccess::get_file(*buffer);
    const OutputKind kind = file.is_open() ? classify_output(file.fd()) : OutputKind::kOther;
    try {
      if (kind != OutputKind::kOther && buffer->pubsync() != 0 && kind == OutputKind::kRegularFile) {
        return make_system_error("cannot flush the C++ stream of descriptor {}", file.fd());
      }
    } catch (const std::ios_base::failure&) {
      continue;  // Its locale cannot encode a character. That stays in the buffer, so the program's own flush reports
                 // it.
    }
  }
  return Ok{};
}

}  // namespace floe
