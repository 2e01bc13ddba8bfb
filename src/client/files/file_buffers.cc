#include "client/files/file_buffers.h"

#include <absl/cleanup/cleanup.h>
#include <stdio_ext.h>

#include <cstdio>

#include "base/system_error.h"
#include "client/interception/file_kinds.h"

namespace floe {

// glibc exports its list of streams, but declares it in no header.
extern "C" void lock_stream_list() __asm__("_IO_list_lock");
extern "C" void unlock_stream_list() __asm__("_IO_list_unlock");
extern "C" FILE* get_first_stream() __asm__("_IO_iter_begin");
extern "C" FILE* get_next_stream(FILE* stream) __asm__("_IO_iter_next");

void visit_c_streams(absl::FunctionRef<void(FILE*)> visit) {
  lock_stream_list();
  const absl::Cleanup unlock = [] { unlock_stream_list(); };
  for (FILE* stream = get_first_stream(); stream != nullptr; stream = get_next_stream(stream)) {
    visit(stream);
  }
}

// fflush(nullptr) would wait for the lock of a stream that another thread is blocked on, such as a pipe.
Result<> flush_c_streams() {
  Result<> result = Ok{};
  visit_c_streams([&](FILE* stream) {
    const OutputKind kind = ::__fpending(stream) > 0 ? classify_output(::fileno_unlocked(stream)) : OutputKind::kOther;
    // A failed flush empties the buffer, so the program's fclose would not report the loss.
    if (kind != OutputKind::kOther && std::fflush(stream) != 0 && kind == OutputKind::kRegularFile) {
      result = make_system_error("cannot flush the stream of descriptor {}", ::fileno_unlocked(stream));
    }
  });
  return result;
}

}  // namespace floe
