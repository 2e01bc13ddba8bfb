#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "client/lease/lease_fence.h"
#include "client/node_connection.h"
#include "client/tasks/revocation_schedule.h"

namespace floe {

/// This process's mapping of the whole space, and the watchdog thread that revokes it when the connection ends.
///
/// The client keeps its own userfaultfd open. If the node held the last reference, its death would unregister the
/// mapping, and loads of absent pages would return zeros.
class SpaceMapping {
 public:
  /// Maps `frames` and registers the mapping with the node. `connection` is attached, and outlives the mapping.
  static Result<std::unique_ptr<SpaceMapping>> open(NodeConnection& connection, FileDescriptor frames,
                                                    FileDescriptor lease);

  explicit SpaceMapping(NodeConnection& connection) : connection_(connection) {}
  SpaceMapping(const SpaceMapping&) = delete;
  SpaceMapping& operator=(const SpaceMapping&) = delete;
  /// Shuts the connection down and unmaps the space.
  ~SpaceMapping();

  /// Applies the node's discard notices now, without the watchdog's delay. Thread-safe.
  void apply_discard_notices();
  /// Drops the page table entries of `run`, and lets the node know which of them stay absent. Thread-safe.
  Result<> unmap_pages(PageRun run);

  /// For the thread that ends the phases of the task.
  RevocationSchedule& get_revocations() { return *revocations_; }

  /// Makes the destructor pass the fence to `retain_fence`.
  void keep_task_suspension() { keeps_task_suspension_ = true; }

  /// In the child of a fork, which has neither the mapping nor the thread, and must not destroy this object.
  void close_after_fork();

 private:
  Result<> map_space(const FileDescriptor& frames);
  Result<> register_with_node();
  void start_watchdog();
  void run_watchdog();
  /// Makes every access raise SIGBUS, blocked ones included. Thread-safe and idempotent.
  void revoke_access();

  NodeConnection& connection_;
  FileDescriptor userfault_;
  FileDescriptor empty_file_;  ///< Created in advance, so that revocation needs no free descriptor.
  FileDescriptor notice_socket_;
  ipc::Descriptors client_lock_;  ///< Shows the node's next process that this one still maps the frames.
  bool is_mapped_ = false;
  std::atomic<bool> keeps_task_suspension_ = false;
  std::unique_ptr<LeaseFence> fence_;
  std::optional<RevocationSchedule> revocations_;
  std::mutex notice_mutex_;
  std::mutex unmap_mutex_;
  std::once_flag revocation_;
  std::thread watchdog_;
};

}  // namespace floe
