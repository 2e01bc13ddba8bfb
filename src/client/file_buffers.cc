#include "client/file_buffers.h"

#include <absl/cleanup/cleanup.h>
#include <stdio_ext.h>

#include <algorithm>
#include <cstdio>

#include "base/system_error.h"
#include "client/cpp_streams.h"
#include "client/dataset_files.h"
#include "client/file_kinds.h"
#include "client/fortran_units.h"
#include "client/hdf5_write_flags.h"
#include "client/idle_threads.h"

namespace floe {

// glibc exports its list of streams, but declares it in no header.
extern "C" void lock_stream_list() __asm__("_IO_list_lock");
extern "C" void unlock_stream_list() __asm__("_IO_list_unlock");
extern "C" FILE* get_first_stream() __asm__("_IO_iter_begin");
extern "C" FILE* get_next_stream(FILE* stream) __asm__("_IO_iter_next");

namespace {

/// Flushes the buffers that no lock guards.
Result<> flush_unguarded_buffers(bool is_cut_waiting) {
  if (!has_dataset_libraries() && !has_unflushed_cpp_streams()) {
    return Ok{};
  }
  const Result<std::vector<OpenDescriptor>> files = list_writable_descriptors();
  FLOE_RETURN_IF_ERROR(files);
  const auto flush = [&files]() -> Result<> {
    FLOE_RETURN_IF_ERROR(flush_dataset_files(*files));
    return flush_cpp_streams();
  };
  if (!files->empty() || has_unflushed_cpp_streams()) {
    FLOE_RETURN_IF_ERROR(run_while_threads_are_idle(flush, is_cut_waiting, true));
  }
  return Ok{};
}

}  // namespace

void flush_initial_hdf5_files() {
  if (!has_dataset_libraries()) {
    return;
  }
  const Result<std::vector<OpenDescriptor>> files = list_writable_descriptors();
  if (files && std::ranges::any_of(*files, has_hdf5_write_flags)) {
    std::ignore = run_while_threads_are_idle([&files] { return flush_dataset_files(*files, false); }, false, true);
  }
}

// fflush(nullptr) would wait for the lock of a stream that another thread is blocked on, such as a pipe.
Result<> flush_file_buffers(bool is_cut_waiting) {
  FLOE_RETURN_IF_ERROR(flush_unguarded_buffers(is_cut_waiting));
  FLOE_RETURN_IF_ERROR(flush_fortran_units());
  lock_stream_list();
  const absl::Cleanup unlock = [] { unlock_stream_list(); };
  for (FILE* stream = get_first_stream(); stream != nullptr; stream = get_next_stream(stream)) {
    const OutputKind kind = ::__fpending(stream) > 0 ? classify_output(::fileno_unlocked(stream)) : OutputKind::kOther;
    // A failed flush empties the buffer, so the program's fclose would not report the loss.
    if (kind != OutputKind::kOther && std::fflush(stream) != 0 && kind == OutputKind::kRegularFile) {
      return make_system_error("cannot flush the stream of descriptor {}", ::fileno_unlocked(stream));
    }
  }
  return Ok{};
}

}  // namespace floe
