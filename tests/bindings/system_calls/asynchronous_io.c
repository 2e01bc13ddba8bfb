/* Each read_* case reads a file into a region, and prints "completed" or "refused". liburing bypasses the C library. */
#include <liburing.h>
#include <linux/aio_abi.h>

#include "io_test_support.h"

/* Created before floe_connect. */
static struct io_uring ring;

static void report_result(long result) {
  EXPECT(result == -EFAULT || (result == kSize && memcmp(copy, source, kSize) == 0));
  puts(result == kSize ? "completed" : "refused");
}

static long run_ring_request(struct io_uring* target_ring) {
  struct io_uring_cqe* completion = NULL;
  EXPECT(io_uring_submit(target_ring) == 1 && io_uring_wait_cqe(target_ring, &completion) == 0);
  const long result = completion->res;
  io_uring_cqe_seen(target_ring, completion);
  return result;
}

static void read_registered_buffer(long registration_result) {
  if (registration_result < 0) {
    report_result(registration_result);
    return;
  }
  take_checkpoint();
  io_uring_prep_read_fixed(io_uring_get_sqe(&ring), create_source_file(0), copy, kSize, 0, 0);
  report_result(run_ring_request(&ring));
}

static void read_fixed(void) {
  read_registered_buffer(io_uring_register_buffers(&ring, &(struct iovec){copy, kSize}, 1));
}

static void read_fixed_through_libc(void) {
  const struct iovec segment = {copy, kSize};
  read_registered_buffer(syscall(SYS_io_uring_register, ring.ring_fd, IORING_REGISTER_BUFFERS, &segment, 1) < 0 ? -errno
                                                                                                                : 0);
}

static void read_fixed_with_tags(void) {
  read_registered_buffer(io_uring_register_buffers_tags(&ring, &(struct iovec){copy, kSize}, &(__u64){0}, 1));
}

static void read_fixed_after_update(void) {
  EXPECT(io_uring_register_buffers_sparse(&ring, 1) == 0);
  read_registered_buffer(io_uring_register_buffers_update_tag(&ring, 0, &(struct iovec){copy, kSize}, &(__u64){0}, 1));
}

static void read_with_ring(int flags) {
  io_uring_prep_read(io_uring_get_sqe(&ring), create_source_file(flags), copy, kSize, 0);
  report_result(run_ring_request(&ring));
}

static void read_ring_buffered(void) { read_with_ring(0); }
static void read_ring_direct(void) { read_with_ring(O_DIRECT); }

static void read_ring_direct_vectored(void) {
  const struct iovec segment = {copy, kSize};
  io_uring_prep_readv(io_uring_get_sqe(&ring), create_source_file(O_DIRECT), &segment, 1, 0);
  report_result(run_ring_request(&ring));
}

static long run_aio_read(int flags, int opcode, void* buffer, size_t size) {
  aio_context_t context = 0;
  struct iocb request = {.aio_lio_opcode = opcode,
                         .aio_fildes = create_source_file(flags),
                         .aio_buf = (uintptr_t)buffer,
                         .aio_nbytes = size};
  EXPECT(syscall(SYS_io_setup, 1, &context) == 0);
  if (syscall(SYS_io_submit, context, 1L, (struct iocb*[]){&request}) != 1) {
    return -errno;
  }
  struct io_event event;
  EXPECT(syscall(SYS_io_getevents, context, 1L, 1L, &event, NULL) == 1);
  return event.res;
}

static void read_aio_buffered(void) {
  take_checkpoint();
  copy[0] = 1; /* Without kernel-mode faults, the read would stop after the pages that this maps. */
  report_result(run_aio_read(0, IOCB_CMD_PREAD, copy, kSize));
}

static void read_aio_direct(void) { report_result(run_aio_read(O_DIRECT, IOCB_CMD_PREAD, copy, kSize)); }

static void read_aio_direct_vectored(void) {
  report_result(run_aio_read(O_DIRECT, IOCB_CMD_PREADV, &(struct iovec){copy, kSize}, 1));
}

static void read_with_inline_call(void) {
#ifdef __x86_64__
  const long file = create_source_file(0);
  long result = SYS_read;
  take_checkpoint();
  __asm__ volatile("syscall" : "+a"(result) : "D"(file), "S"(copy), "d"((size_t)kSize) : "rcx", "r11", "memory");
  report_result(result);
#endif
}

static void check_private_buffers(void) {
  block_all_signals();
  struct io_uring new_ring;
  const struct iovec segment = {aligned_alloc(kPageSize, kSize), kSize};
  const int file = create_source_file(O_DIRECT);
  EXPECT(io_uring_queue_init(8, &new_ring, 0) == 0 && io_uring_register_buffers(&new_ring, &segment, 1) == 0);
  io_uring_prep_read_fixed(io_uring_get_sqe(&new_ring), file, segment.iov_base, kSize, 0, 0);
  EXPECT(run_ring_request(&new_ring) == kSize && memcmp(segment.iov_base, source, kSize) == 0);
  io_uring_prep_readv(io_uring_get_sqe(&new_ring), file, &segment, 1, 0);
  EXPECT(run_ring_request(&new_ring) == kSize);
  EXPECT(run_aio_read(O_DIRECT, IOCB_CMD_PREAD, segment.iov_base, kSize) == kSize);
}

static void check_uninspectable_calls(void) {
  struct io_uring new_ring;
  EXPECT(io_uring_queue_init(8, &new_ring, IORING_SETUP_SQPOLL) == -EPERM);
  int channel[2];
  EXPECT(pipe(channel) == 0 && vmsplice(channel[1], &(struct iovec){copy, 1}, 1, 0) == -1 && errno == EFAULT);
  floe_disconnect(client);
  EXPECT(io_uring_queue_init(8, &new_ring, IORING_SETUP_SQPOLL) == 0);
  EXPECT(floe_connect(NULL, &client) == FLOE_INVALID_ARGUMENT && strstr(floe_get_last_error(), "SQPOLL") != NULL);
}

/* The new program inherits the filter, but has no SIGSYS handler before it connects. */
static void check_executed_program(void) {
  execl("/proc/self/exe", "child", "check_private_buffers", "executed_source", "executed_copy", NULL);
  EXPECT(0);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 4 && io_uring_queue_init(8, &ring, 0) == 0);
  const TestCase cases[] = {TEST_CASE(read_fixed),
                            TEST_CASE(read_fixed_through_libc),
                            TEST_CASE(read_fixed_with_tags),
                            TEST_CASE(read_fixed_after_update),
                            TEST_CASE(read_ring_buffered),
                            TEST_CASE(read_ring_direct),
                            TEST_CASE(read_ring_direct_vectored),
                            TEST_CASE(read_aio_buffered),
                            TEST_CASE(read_aio_direct),
                            TEST_CASE(read_aio_direct_vectored),
                            TEST_CASE(read_with_inline_call),
                            TEST_CASE(check_private_buffers),
                            TEST_CASE(check_uninspectable_calls),
                            TEST_CASE(check_executed_program),
                            {NULL, NULL}};
  return run_case(cases, arguments, 1);
}
