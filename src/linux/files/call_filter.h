// A seccomp filter that makes a process and its descendants wait before each system call that opens or changes a file,
// until the holder of its *listener* descriptor lets the call continue. It is no sandbox.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace floe {

/// A path argument. `directory` is the link in /proc to the directory from which the caller resolves `name`.
struct PathArgument {
  std::string directory;
  std::string name;
};

/// A system call that has not run yet.
struct FileCall {
  enum class Kind : uint8_t {
    kOther,
    kOpen,
    kWrite,
    kResize,
    kMap,
    kRemove,
    kRename,
    kExecute,
    kLink,
    /// Of a directory, a symbolic link or a special file.
    kCreate,
    kSetAttributes,
    kSetUpAio,
    kSetUpRing,
    /// It may change a file, but the caller is not dumpable or has another architecture.
    kUnobservable
  };
  /// What a kWrite puts into its range.
  enum class Contents : uint8_t { kData, kZeros, kUnchanged, kUnknown };

  Kind kind = Kind::kOther;
  pid_t thread_id = 0;
  /// The caller's descriptor of the file, or -1 if `path` names it.
  int descriptor = -1;
  PathArgument path;
  PathArgument new_path;  ///< Of kRename and kLink.
  /// Of kCreate: the type as in `st_mode`, and the target of a symbolic link.
  mode_t type = 0;
  std::string link_target;
  /// Those of `openat`, `renameat2`, `unlinkat`, `linkat` or `fchownat`, or O_APPEND for a write that requests it.
  int flags = 0;
  /// Absent if a write uses the descriptor's position.
  std::optional<uint64_t> offset;
  /// At least the bytes that are written or mapped. For kResize, the new size.
  uint64_t size = 0;
  /// The descriptor from which the bytes come, or -1. The kernel refuses such a write to a file with O_APPEND.
  int source_descriptor = -1;
  /// Absent if it uses that descriptor's position.
  std::optional<uint64_t> source_offset;
  Contents contents = Contents::kData;
  /// The kWrite is FICLONE or FICLONERANGE, which most file systems refuse.
  bool is_clone = false;
  /// The kMap can change its file only after an `mprotect`.
  bool is_read_only = false;
  /// The data of a write in the caller's memory.
  std::vector<iovec> segments;
};

class CallFilter {
 public:
  CallFilter();

  /// Installs the filter in the calling process, and sends the listener to the Unix `socket`. Without CAP_SYS_ADMIN
  /// that needs no_new_privs, which it sets only if `may_disable_setuid`. Sends nothing if the kernel refuses the
  /// filter, as it does if the process already has a listener. It does not allocate, so the child of a vfork may call
  /// it.
  void install_filter(int socket, bool may_disable_setuid) const;

 private:
  std::vector<sock_filter> instructions_;
};

/// Whether the filter can make the system call `number` wait.
bool is_observed_call(int64_t number);

/// Returns the listener that is queued on `socket`, or an empty descriptor.
FileDescriptor receive_listener(int socket);

/// Returns `size` bytes from `position` on of `call.segments`, or nothing if they cannot be read.
std::optional<std::string> read_written_bytes(const FileCall& call, uint64_t position, uint64_t size);

/// Reads the arguments of `notification` from its caller's memory. The kind is kOther if they are invalid.
FileCall decode_file_call(const seccomp_notif& notification);

}  // namespace floe
