#include "client/space/space_mapping.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>

#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "client/lease/retained_fence.h"
#include "client/lease/task_suspension.h"
#include "ipc/userfault.h"
#include "wire/client.fbs.h"

namespace floe {
namespace {

/// The time that a woken thread has to reach a poisoned entry. One that is later faults, and is failed, again.
constexpr int kDiscardDelayMs = 10;

void* get_page_address(PageIndex page) { return reinterpret_cast<void*>(kSpaceAddress + page * kPageSize); }

/// Maps `file` over the space.
bool map_file(const FileDescriptor& file, int protection, int placement_flag) {
  void* const space = get_page_address(0);
  return ::mmap(space, kSpaceSize, protection, MAP_SHARED | MAP_NORESERVE | placement_flag, file.get(), 0) == space;
}

/// A child would inherit the mapping without its userfaultfd, and so access the frames without the node.
bool exclude_from_forks_and_dumps() {
  return ::madvise(get_page_address(0), kSpaceSize, MADV_DONTFORK) == 0 &&
         ::madvise(get_page_address(0), kSpaceSize, MADV_DONTDUMP) == 0;
}

}  // namespace

Result<std::unique_ptr<SpaceMapping>> SpaceMapping::open(NodeConnection& connection, FileDescriptor frames,
                                                         FileDescriptor lease) {
  release_retained_fence();
  disable_task_suspension();
  auto mapping = std::make_unique<SpaceMapping>(connection);
  FLOE_RETURN_IF_ERROR(mapping->map_space(frames));
  Result<std::unique_ptr<LeaseFence>> fence = LeaseFence::open(lease);
  FLOE_RETURN_IF_ERROR(fence);
  mapping->fence_ = *std::move(fence);
  FLOE_RETURN_IF_ERROR(mapping->register_with_node());
  connection.set_disconnect_handler([self = mapping.get()] { self->revoke_access(); });
  enable_task_suspension(connection.get_socket());
  mapping->start_watchdog();
  return mapping;
}

SpaceMapping::~SpaceMapping() {
  if (keeps_task_suspension_) {
    watch_node_process();
  } else {
    disable_task_suspension();
  }
  connection_.set_disconnect_handler(nullptr);
  connection_.shut_down();
  if (watchdog_.joinable()) {
    watchdog_.join();
  }
  if (keeps_task_suspension_ && fence_) {
    retain_fence(std::move(fence_));
  }
  fence_.reset();
  if (is_mapped_) {
    ::munmap(get_page_address(0), kSpaceSize);
  }
}

void SpaceMapping::apply_discard_notices() {
  const std::scoped_lock lock(notice_mutex_);
  ipc::DiscardNotice notice;
  while (::recv(notice_socket_.get(), &notice, sizeof(notice), MSG_DONTWAIT) == sizeof(notice)) {
    if (notice.run.first < kSpacePageCount && notice.run.count <= kSpacePageCount - notice.run.first) {
      drop_entries(notice.run);
    }
  }
}

Result<> SpaceMapping::unmap_pages(PageRun run) {
  FLOE_RETURN_IF_ERROR(connection_.check_not_inherited());
  const std::scoped_lock lock(unmap_mutex_);
  FLOE_RETURN_IF_ERROR(connection_.call(wire::BeginUnmapRequestT{.first_page = run.first, .page_count = run.count}));
  drop_entries(run);
  return connection_.call(wire::EndUnmapRequestT{});
}

void SpaceMapping::close_after_fork() {
  disable_task_suspension();
  userfault_.reset();
  empty_file_.reset();
  notice_socket_.reset();
  client_lock_.clear();
}

Result<> SpaceMapping::map_space(const FileDescriptor& frames) {
  Result<FileDescriptor> userfault = ipc::open_userfault();
  FLOE_RETURN_IF_ERROR(userfault);
  userfault_ = *std::move(userfault);
  empty_file_.reset(::memfd_create("floe-revoked", MFD_CLOEXEC));
  if (!empty_file_) {
    return make_system_error("cannot create a memfd");
  }
  is_mapped_ = map_file(frames, PROT_NONE, MAP_FIXED_NOREPLACE);
  if (!is_mapped_) {
    return make_system_error("cannot map {} bytes at {:#x} ({})", kSpaceSize, kSpaceAddress,
                             errno == EAGAIN ? "after mlockall with MCL_FUTURE, `ulimit -l` must be unlimited"
                                             : "the range must be unused, and `ulimit -v` unlimited");
  }
  if (!exclude_from_forks_and_dumps()) {
    return make_system_error("cannot exclude the space from forks and core dumps");
  }
  // khugepaged could otherwise merge frames, and the node's hole punch would then zero those that it means to move.
  ::madvise(get_page_address(0), kSpaceSize, MADV_NOHUGEPAGE);  // Fails on a kernel without huge pages.
  // The space becomes accessible only once it is registered, so no thread reaches a frame without the node.
  uffdio_register registration{
      .range = ipc::get_address_range(ipc::kAllPages),
      .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR | UFFDIO_REGISTER_MODE_WP};
  if (::ioctl(userfault_.get(), UFFDIO_REGISTER, &registration) != 0 ||
      ::mprotect(get_page_address(0), kSpaceSize, PROT_READ | PROT_WRITE) != 0) {
    return make_system_error("cannot register the space with userfaultfd");
  }
  return Ok{};
}

Result<> SpaceMapping::register_with_node() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("cannot create a socket pair");
  }
  notice_socket_.reset(sockets[0]);
  ipc::Descriptors descriptors(2);
  descriptors[1].reset(sockets[1]);
  descriptors[0].reset(::fcntl(userfault_.get(), F_DUPFD_CLOEXEC, 0));
  if (!descriptors[0]) {
    return make_system_error("cannot duplicate the userfaultfd");
  }
  // RLIMIT_FSIZE also limits a memfd. Without a shared queue, the node revokes all pages itself.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < sizeof(ipc::RevocationQueue)) {
    revocations_.emplace(std::make_shared<ipc::RevocationQueue>(), userfault_.get());
  } else {
    Result<FileDescriptor> queue_file = ipc::create_revocation_file();
    FLOE_RETURN_IF_ERROR(queue_file);
    Result<std::shared_ptr<ipc::RevocationQueue>> queue = ipc::map_revocation_queue(*queue_file);
    FLOE_RETURN_IF_ERROR(queue);
    revocations_.emplace(*std::move(queue), userfault_.get());
    descriptors.push_back(*std::move(queue_file));
  }
  FLOE_RETURN_IF_ERROR(
      connection_.call(wire::RegisterMappingRequestT{.accepts_lock = true}, kForever, std::move(descriptors)));
  client_lock_ = connection_.take_descriptors();
  return Ok{};
}

void SpaceMapping::start_watchdog() {
  const SignalBlocker blocker;  // The new thread inherits the mask.
  watchdog_ = std::thread([this] { run_watchdog(); });
  ::pthread_setname_np(watchdog_.native_handle(), "floe-watchdog");
}

void SpaceMapping::run_watchdog() {
  // POLLRDHUP alone: replies do not wake this thread.
  std::array<pollfd, 2> entries{
      {{.fd = connection_.get_socket(), .events = POLLRDHUP}, {.fd = notice_socket_.get(), .events = POLLIN}}};
  while (true) {
    connection_.continue_sending();
    if (::poll(entries.data(), entries.size(), static_cast<int>(fence_->update() / 1ms)) == 0) {
      continue;
    }
    if (::poll(entries.data(), 1, kDiscardDelayMs) == 1) {
      break;
    }
    apply_discard_notices();
  }
  revoke_access();
  fence_->end_futex_waits();
  if (!keeps_task_suspension_) {
    fence_.reset();
  }
}

void SpaceMapping::revoke_access() {
  std::call_once(revocation_, [this] {
    // An access beyond the end of a mapped file raises SIGBUS. If that mapping fails, PROT_NONE still stops access.
    if (map_file(empty_file_, PROT_READ | PROT_WRITE, MAP_FIXED)) {
      exclude_from_forks_and_dumps();  // A failure exposes no frame.
    } else if (::mprotect(get_page_address(0), kSpaceSize, PROT_NONE) != 0) {
      drop_entries(ipc::kAllPages);  // mprotect stops at the first page that the program has unmapped.
    }
    ipc::wake_threads(userfault_.get(), ipc::kAllPages);
    client_lock_.clear();
  });
}

}  // namespace floe
