// For LD_PRELOAD: a node's frames are a file in $FRAME_DIRECTORY. The mount options of that tmpfs then stand in for the
// machine-wide settings that apply to a memfd.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

extern "C" int memfd_create(const char* name, unsigned flags) {
  const char* directory = std::getenv("FRAME_DIRECTORY");
  if (directory != nullptr && std::string_view(name) == "floe-frames") {
    return ::open(directory, O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  }
  return static_cast<int>(::syscall(SYS_memfd_create, name, flags));
}
