// For LD_PRELOAD: each byte of the file $EPOLL_ERROR_FILE is the error number of one EPOLL_CTL_ADD. The call that
// fails with it removes it.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int epoll_ctl(int epfd, int op, int fd, epoll_event* event) noexcept {
  const char* const path = std::getenv("EPOLL_ERROR_FILE");
  unsigned char error_number = 0;
  if (const int file = op == EPOLL_CTL_ADD && path != nullptr ? ::open(path, O_RDWR | O_CLOEXEC) : -1; file >= 0) {
    const off_t last_offset = ::lseek(file, -1, SEEK_END);
    const bool must_fail =
        last_offset >= 0 && ::read(file, &error_number, 1) == 1 && ::ftruncate(file, last_offset) == 0;
    ::close(file);
    if (must_fail) {
      errno = error_number;
      return -1;
    }
  }
  return static_cast<int>(::syscall(SYS_epoll_ctl, epfd, op, fd, event));
}
