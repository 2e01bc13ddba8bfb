#include "linux/mapping/userfault_mapping.h"

#include <fcntl.h>

#include <algorithm>

#include "base/system_error.h"
#include "ipc/userfault.h"
#include "linux/mapping/client_page_table.h"
#include "linux/mapping/memory_limit.h"

namespace floe {
namespace {

/// The most pages that the answer to one fault usually maps.
constexpr uint64_t kFaultLookaheadPageCount = 128;

constexpr Duration kBlockedCallPollPeriod = 2ms;

}  // namespace

Result<std::unique_ptr<UserfaultMapping>> UserfaultMapping::open(EventLoop& loop, ComputePool& compute) {
  if (const long page_size = ::sysconf(_SC_PAGESIZE); page_size != kPageSize) {
    return make_error(ErrorCode::kSystem, "this kernel's page size is {} bytes: Floe needs {}", page_size, kPageSize);
  }
  FLOE_RETURN_IF_ERROR(check_overcommit_policy());
  Result<std::unique_ptr<FrameFile>> frames = FrameFile::create(compute);
  FLOE_RETURN_IF_ERROR(frames);
  Result<std::unique_ptr<MappingLease>> lease = MappingLease::open();
  FLOE_RETURN_IF_ERROR(lease);
  return std::make_unique<UserfaultMapping>(loop, compute, *std::move(frames), *std::move(lease));
}

UserfaultMapping::UserfaultMapping(EventLoop& loop, ComputePool& compute, std::unique_ptr<FrameFile> frames,
                                   std::unique_ptr<MappingLease> lease)
    : loop_(loop), compute_(compute), frames_(std::move(frames)), lease_(std::move(lease)) {}

UserfaultMapping::~UserfaultMapping() = default;

void UserfaultMapping::reset(Generation generation) {
  frames_->truncate();
  frames_.reset();
  frames_ = *FrameFile::create(compute_);
  stale_pages_ = {};
  generation_ = generation;
  lease_->set_expiry({});
  for (const auto& [client, page_table] : page_tables_) {
    page_table->retire();
  }
  for (const std::shared_ptr<ClientPageTable>& page_table : blocked_page_tables_) {
    page_table->retire();
  }
  if (reset_handler_) {
    reset_handler_(std::nullopt);
  }
}

void UserfaultMapping::disconnect_clients(const Error& error) {
  if (reset_handler_) {
    reset_handler_(error);
  }
}

void UserfaultMapping::extend_lease(Duration expiry) {
  const Duration previous_expiry = lease_->get_expiry();
  if (expiry <= previous_expiry) {
    return;
  }
  lease_->set_expiry(expiry);
  if (read_lease_clock() >= previous_expiry) {
    wake_all_clients();
  }
}

void UserfaultMapping::write_frames(uint64_t offset, const Buffer& source) {
  const PageRun run = get_covering_run(offset, source.size());
  clear_stale_frames(run);
  frames_->write(offset, source);
  if (std::ranges::any_of(page_tables_, [run](const auto& entry) { return entry.second->maps_any_page(run); })) {
    frames_->complete_operations(run, Access::kRead);
  }
}

void UserfaultMapping::read_frames(uint64_t offset, std::span<std::byte> destination) {
  clear_stale_frames(get_covering_run(offset, destination.size()));
  frames_->read(offset, destination);
}

Future<> UserfaultMapping::copy_frames(std::vector<PageRun> runs, Buffer destination) {
  for (const PageRun run : runs) {
    clear_stale_frames(run);
  }
  return frames_->copy(std::move(runs), std::move(destination));
}

void UserfaultMapping::allocate_frames(PageRun run) {
  stale_pages_.erase(run);
  frames_->allocate(run);
}

void UserfaultMapping::zero_frames(PageRun run) {
  stale_pages_.insert(run);
  for (const auto& [client, page_table] : page_tables_) {
    for (const PageRun mapped_run : page_table->find_mapped_runs(run)) {
      clear_stale_frames(mapped_run);
    }
  }
}

void UserfaultMapping::clear_stale_frames(PageRun run) {
  constexpr size_t kZeroBufferSize = 32 * kPageSize;
  static const Buffer zeros = Buffer::copy_from(std::string(kZeroBufferSize, '\0'));
  for (const PageRun stale_run : stale_pages_.erase(run)) {
    const uint64_t end_offset = stale_run.end() * kPageSize;
    for (uint64_t offset = stale_run.first * kPageSize; offset < end_offset; offset += kZeroBufferSize) {
      write_frames(offset, zeros.slice(0, std::min(kZeroBufferSize, end_offset - offset)));
    }
  }
}

void UserfaultMapping::free_frames(PageRun run) {
  stale_pages_.erase(run);
  frames_->punch_hole(run);
  for (const auto& [client, page_table] : page_tables_) {
    page_table->record_unmap(run);
  }
}

void UserfaultMapping::map(ClientId client, PageRun run, Access access) {
  if (ClientPageTable* page_table = find_page_table(client)) {
    clear_stale_frames(run);
    frames_->complete_operations(run, access);
    page_table->map(run, access);
  }
}

void UserfaultMapping::write_protect(PageRun run) {
  for (const auto& [client, page_table] : page_tables_) {
    page_table->write_protect(run);
  }
}

void UserfaultMapping::fail(const PageFault& fault) {
  ClientPageTable* page_table = find_page_table(fault.client);
  if (page_table == nullptr || page_table->allows(fault.page, fault.access)) {
    return;
  }
  if (page_table->allows(fault.page, Access::kRead)) {
    frames_->unmap_frames({fault.page, 1});  // The kernel poisons only an empty entry.
    page_table->record_unmap({fault.page, 1});
  }
  page_table->poison(fault.page);
}

Result<ipc::Descriptors> UserfaultMapping::share_frames(Generation generation) const {
  if (generation == kAnyGeneration || generation != generation_) {
    return make_error(ErrorCode::kUnavailable, "the node does not map generation {} now", generation);
  }
  ipc::Descriptors copies;
  for (const int file : {frames_->get_descriptor(), lease_->get_file().get()}) {
    if (!copies.emplace_back(::fcntl(file, F_DUPFD_CLOEXEC, 0))) {
      return make_system_error("the node cannot duplicate its memfd");
    }
  }
  return copies;
}

Result<> UserfaultMapping::add_client(ClientId client, FileDescriptor userfault, FileDescriptor notice_socket) {
  if (page_tables_.contains(client)) {
    return make_error(ErrorCode::kInvalidArgument, "client {} has already registered a mapping", client);
  }
  if (!ipc::wake_threads(userfault.get(), ipc::kAllPages)) {
    return make_error(ErrorCode::kInvalidArgument, "the descriptor from client {} is not a userfaultfd", client);
  }
  Result<std::unique_ptr<PageTableWorker>> worker = PageTableWorker::start(userfault, wait_budget_);
  FLOE_RETURN_IF_ERROR(worker);
  page_tables_[client] =
      std::make_shared<ClientPageTable>(loop_.get_context(), *lease_, *frames_, client, *std::move(worker),
                                        std::move(userfault), std::move(notice_socket));
  page_tables_[client]->set_block_handler([this, client] { add_blocked_page_table(page_tables_.at(client)); });
  wait_for_faults(client);
  return Ok{};
}

void UserfaultMapping::remove_client(ClientId client) {
  if (ClientPageTable* page_table = find_page_table(client)) {
    page_table->write_protect(ipc::kAllPages);
  }
  page_tables_.erase(client);
}

ClientPageTable* UserfaultMapping::find_page_table(ClientId client) {
  const auto found = page_tables_.find(client);
  return found != page_tables_.end() && !found->second->is_retired() ? found->second.get() : nullptr;
}

void UserfaultMapping::wait_for_faults(ClientId client) {
  page_tables_.at(client)->get_userfault().async_wait(asio::posix::descriptor_base::wait_read,
                                                      guard([this, client](std::error_code error) {
                                                        if (!error && page_tables_.contains(client)) {
                                                          handle_faults(client);
                                                          wait_for_faults(client);
                                                        }
                                                      }));
}

void UserfaultMapping::handle_faults(ClientId client) {
  for (const PageFault& fault : page_tables_.at(client)->read_faults()) {
    // Mapping frames that are still being written would block the event loop.
    if (const PageRun run{fault.page, kFaultLookaheadPageCount}; frames_->has_pending_writes(run)) {
      frames_->wait_for_writes(run).then(guard([this, fault](const Result<>& /*result*/) { handle_fault(fault); }));
    } else {
      handle_fault(fault);
    }
  }
}

void UserfaultMapping::handle_fault(const PageFault& fault) {
  const auto found = page_tables_.find(fault.client);
  if (found == page_tables_.end()) {
    return;
  }
  ClientPageTable& page_table = *found->second;
  if (page_table.is_retired()) {
    page_table.wake({fault.page, 1});  // The fault raced with `reset`. Its retry raises SIGBUS.
  } else if (page_table.is_blocked()) {
    return;  // `poll_blocked_page_tables` wakes the thread.
  } else if (page_table.allows(fault.page, fault.access)) {
    page_table.restore(fault.page);
  } else if (fault_handler_) {
    fault_handler_(fault);
  }
}

void UserfaultMapping::wake_all_clients() {
  for (const auto& [client, page_table] : page_tables_) {
    page_table->wake(ipc::kAllPages);
  }
}

void UserfaultMapping::add_blocked_page_table(std::shared_ptr<ClientPageTable> page_table) {
  blocked_page_tables_.push_back(std::move(page_table));
  if (!poll_timer_.is_pending()) {
    poll_timer_.start(kBlockedCallPollPeriod, [this] { poll_blocked_page_tables(); });
  }
}

void UserfaultMapping::poll_blocked_page_tables() {
  for (std::shared_ptr<ClientPageTable>& page_table : std::exchange(blocked_page_tables_, {})) {
    if (page_table->try_unblock()) {
      wake_all_clients();
    } else {
      add_blocked_page_table(std::move(page_table));
    }
  }
}

}  // namespace floe
