#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/file_descriptor.h"
#include "base/system_error.h"

namespace floe {

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

/// Both ends block, and are closed on exec.
inline Result<Pipe> create_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("create a pipe");
  }
  return Pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

}  // namespace floe
