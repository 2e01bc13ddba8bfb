/* Each copy_* case copies one region to another through the kernel. Each check_* case asserts a behaviour. */
#include <aio.h>
#include <dirent.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "io_test_support.h"

enum { kSegmentCount = 3, kSplitOffset = 1234567, kDatagramSize = 1000 };

#define SEGMENTS(bytes) \
  ((struct iovec[]){{bytes, kSplitOffset}, {NULL, 0}, {(bytes) + kSplitOffset, kSize - kSplitOffset}})

static int channel[2];

static void copy_with_flags(int flags) {
  const int file = create_file(flags);
  EXPECT(write(file, source, kSize) == kSize && lseek(file, 0, SEEK_SET) == 0);
  EXPECT(read(file, copy, kSize) == kSize && read(file, copy, kSize) == 0);
}

static void copy_buffered(void) { copy_with_flags(0); }
static void copy_direct(void) { copy_with_flags(O_DIRECT); }
static void copy_appended(void) { copy_with_flags(O_APPEND); }

static void copy_with_stdio(void) {
  for (const char* const* mode = (const char*[]){"w+", "w+c", NULL}; *mode != NULL; ++mode) {
    char path[64];
    snprintf(path, sizeof(path), "/proc/self/fd/%d", create_file(0));
    FILE* file = fopen(path, *mode);
    memset(copy, 1, kSize);
    take_checkpoint();
    EXPECT(fwrite(source, 1, kSize, file) == kSize && fseek(file, 0, SEEK_SET) == 0);
    EXPECT(fread(copy, 1, kSize, file) == kSize && fclose(file) == 0);
  }
}

static void copy_at_offset(void) {
  const int file = create_file(0);
  EXPECT(pwrite(file, source, kSize, 7) == kSize && syscall(SYS_pread64, file, copy, (size_t)kSize, 7L) == kSize);
}

static void copy_vectored(void) {
  const int file = create_file(0);
  EXPECT(writev(file, SEGMENTS(source), kSegmentCount) == kSize && lseek(file, 0, SEEK_SET) == 0);
  EXPECT(readv(file, SEGMENTS(copy), kSegmentCount) == kSize);
}

static void copy_vectored_at_offset(void) {
  const int file = create_file(0);
  EXPECT(pwritev(file, SEGMENTS(source), kSegmentCount, 7) == kSize);
  EXPECT(preadv(file, SEGMENTS(copy), kSegmentCount, 7) == kSize);
}

static void copy_vectored_with_flags(void) {
  const int file = create_file(0);
  EXPECT(write(file, "header", 6) == 6 && pwritev2(file, SEGMENTS(source), kSegmentCount, 0, RWF_APPEND) == kSize);
  EXPECT(preadv2(file, SEGMENTS(copy), kSegmentCount, -1, 0) == kSize);
}

static long wait_for_request(struct aiocb* request) {
  EXPECT(aio_suspend((const struct aiocb*[]){request}, 1, NULL) == 0);
  return aio_return(request);
}

/* glibc runs these requests in threads that block every signal. */
static void copy_with_posix_aio(void) {
  struct aiocb request = {.aio_fildes = create_file(O_DIRECT), .aio_buf = source, .aio_nbytes = kSize};
  EXPECT(aio_write(&request) == 0 && wait_for_request(&request) == kSize);
  request.aio_buf = copy;
  EXPECT(aio_read(&request) == 0 && wait_for_request(&request) == kSize);
}

static void* write_source(void* is_socket) {
  EXPECT((is_socket != NULL ? send(channel[1], source, kSize, 0) : write(channel[1], source, kSize)) == kSize);
  return NULL;
}

static void copy_through_pipe(void) {
  pthread_t thread;
  EXPECT(pipe(channel) == 0 && pthread_create(&thread, NULL, write_source, NULL) == 0);
  for (ssize_t offset = 0, size = 0; offset < kSize; offset += size) {
    EXPECT((size = read(channel[0], copy + offset, kSize - offset)) > 0);
  }
  pthread_join(thread, NULL);
}

static void copy_through_stream_socket(void) {
  pthread_t thread;
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, channel) == 0 && pthread_create(&thread, NULL, write_source, "") == 0);
  EXPECT(recv(channel[0], copy, kSize, MSG_WAITALL) == kSize);
  pthread_join(thread, NULL);
}

static void copy_through_datagrams(void) {
  EXPECT(socketpair(AF_UNIX, SOCK_DGRAM, 0, channel) == 0);
  for (size_t offset = 0; offset < kSize; offset += kPageSize) {
    struct iovec segments[] = {{source + offset, 96}, {source + offset + 96, 4000}};
    struct mmsghdr messages[] = {{.msg_hdr = {.msg_iov = &segments[0], .msg_iovlen = 1}},
                                 {.msg_hdr = {.msg_iov = &segments[1], .msg_iovlen = 1}}};
    EXPECT(sendmmsg(channel[1], messages, 2, 0) == 2 && messages[1].msg_len == 4000);
    segments[0].iov_base = copy + offset;
    segments[1].iov_base = copy + offset + 96;
    EXPECT(recvmmsg(channel[0], messages, 2, 0, NULL) == 2 && messages[0].msg_len == 96);
  }
}

static void copy_with_signals_taken_over(void) {
  signal(SIGSYS, SIG_DFL);
  block_all_signals();
  copy_buffered();
}

static void copy_after_reconnecting(void) {
  floe_disconnect(client);
  EXPECT(write(create_file(0), source, 1) == -1 && errno == EFAULT);
  EXPECT(floe_connect(NULL, &client) == FLOE_OK);
  copy_vectored();
}

static void check_partial_transfers(void) {
  memset(copy, 'x', kSize);
  take_checkpoint();
  const int file = create_file(0);
  EXPECT(write(file, "abc", 3) == 3 && pread(file, copy, kSize, 0) == 3 && memcmp(copy, "abcx", 4) == 0);
  EXPECT(read(-1, copy, kSize) == -1 && errno == EBADF && read(file, copy, 0) == 0);

  EXPECT(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, channel) == 0);
  EXPECT(recv(channel[0], copy, kSize, 0) == -1 && errno == EAGAIN);
  EXPECT(send(channel[1], source, kDatagramSize, 0) == kDatagramSize);
  char header[2];
  struct msghdr message = {.msg_iov = (struct iovec[]){{header, 2}, {copy, 8}}, .msg_iovlen = 2};
  EXPECT(recvmsg(channel[0], &message, MSG_TRUNC) == kDatagramSize && message.msg_flags == MSG_TRUNC);
  EXPECT(memcmp(header, source, 2) == 0 && memcmp(copy, source + 2, 8) == 0 && copy[8] == 'x');

  EXPECT(getrandom(copy + kPageSize, 64, 0) == 64 && memcmp(copy + kPageSize, copy + 2 * kPageSize, 64) != 0);
}

static void* read_channel(void* argument) {
  EXPECT(read(channel[0], copy, kSize) == -1 && errno == EINTR);
  return argument;
}

static void ignore_signal(int signal_number) { (void)signal_number; }

static void check_interruption(void) {
  pthread_t thread;
  void* result = NULL;
  EXPECT(pipe(channel) == 0 && pthread_create(&thread, NULL, read_channel, NULL) == 0);
  usleep(100000);
  EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, &result) == 0 && result == PTHREAD_CANCELED);
  EXPECT(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL) == 0);
  ualarm(50000, 50000);
  read_channel(NULL);
  ualarm(0, 0);
}

static void copy_before_posix_madvise(void) {
  memcpy(copy, source, kSize);
  EXPECT(posix_madvise(copy, kSize, POSIX_MADV_RANDOM) == 0 && posix_madvise(copy, kSize, MADV_REMOVE) == EINVAL);
}

/* Drops the page table entries of `copy`, as a write on another node does, and returns it. */
static void* unmap_copy_pages(void) {
  EXPECT(madvise(copy, kSize, MADV_DONTNEED) == 0);
  return copy;
}

static void check_path_names(void) {
  char* const new_path = copy + kPageSize - 3;
  struct stat* const status = (struct stat*)(copy + kSize - kPageSize);
  sprintf(copy, "old-%d", getpid());
  sprintf(new_path, "new-%d", getpid());
  EXPECT(mkdir(unmap_copy_pages(), 0700) == 0);
  DIR* const directory = opendir(unmap_copy_pages());
  EXPECT(directory != NULL && closedir(directory) == 0 && rmdir(unmap_copy_pages()) == 0);
  FILE* const file = fopen(unmap_copy_pages(), "w");
  EXPECT(file != NULL && access(unmap_copy_pages(), W_OK) == 0);
  EXPECT(ftruncate(fileno(file), 1) == 0 && stat(unmap_copy_pages(), status) == 0 && status->st_size == 1);
  EXPECT(ftruncate(fileno(file), 2) == 0 && lstat(unmap_copy_pages(), status) == 0 && status->st_size == 2);
  take_checkpoint();
  EXPECT(ftruncate(fileno(file), 3) == 0 && fstat(fileno(file), status) == 0 && status->st_size == 3);
  EXPECT(fstat(AT_FDCWD, status) == -1 && errno == EBADF);
  EXPECT(fclose(file) == 0 && rename(unmap_copy_pages(), new_path) == 0);
  EXPECT(stat(unmap_copy_pages(), status) == -1 && errno == ENOENT && status->st_size == 3);
  unmap_copy_pages();
  EXPECT(remove(new_path) == 0);
  memset(copy, 'x', kSize);
  EXPECT(open(unmap_copy_pages(), O_RDONLY) == -1 && errno == ENAMETOOLONG);
}

/* For each input line, fills `copy` with the line's first byte by a direct read, then echoes the line. */
static void read_direct_on_request(void) {
  const int file = create_file(O_DIRECT);
  char* bytes = aligned_alloc(kPageSize, kSize);
  for (char line[8]; fgets(line, sizeof(line), stdin) != NULL; fflush(stdout)) {
    EXPECT(pwrite(file, memset(bytes, line[0], kSize), kSize, 0) == kSize && pread(file, copy, kSize, 0) == kSize);
    fputs(line, stdout);
  }
  free(bytes);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 4);
  const TestCase cases[] = {TEST_CASE(copy_buffered),
                            TEST_CASE(copy_direct),
                            TEST_CASE(copy_appended),
                            TEST_CASE(copy_with_stdio),
                            TEST_CASE(copy_at_offset),
                            TEST_CASE(copy_vectored),
                            TEST_CASE(copy_vectored_at_offset),
                            TEST_CASE(copy_vectored_with_flags),
                            TEST_CASE(copy_with_posix_aio),
                            TEST_CASE(copy_through_pipe),
                            TEST_CASE(copy_through_stream_socket),
                            TEST_CASE(copy_through_datagrams),
                            TEST_CASE(copy_with_signals_taken_over),
                            TEST_CASE(copy_after_reconnecting),
                            TEST_CASE(copy_before_posix_madvise),
                            TEST_CASE(check_partial_transfers),
                            TEST_CASE(check_interruption),
                            TEST_CASE(check_path_names),
                            TEST_CASE(read_direct_on_request),
                            {NULL, NULL}};
  return run_case(cases, arguments, 0);
}
