#pragma once

#include <functional>

#include "base/async_mutex.h"
#include "leader/capacity/capacity.h"
#include "leader/cuts/stop_controller.h"

namespace floe {

/// Creates and deletes regions, and records which jobs have opened each and whether its import has finished.
class RegionRegistry : public AsyncScope {
 public:
  RegionRegistry(const LeaderContext& context, StopController& stops) : context_(context), stops_(stops) {}

  Future<wire::RegionT> open_region(wire::OpenRegionRequestT request);
  wire::RegionCatalogT get_catalog() const;
  Future<> complete_import(wire::CompleteImportRequestT request);
  /// Deletes at a stop point, so that no message about the region's pages is in flight.
  Future<> delete_region(wire::DeleteRegionRequestT request);
  /// Fails, with the figures, if the disks have no room for `size` bytes beside the live regions. `name` is for
  /// the message.
  Future<> check_room(uint64_t size, std::string name);
  /// Deletes those that have `is_owned_by_job`.
  Future<> delete_regions_of_ended_jobs();
  /// Does that after each change of the record.
  Future<> run();

 private:
  using RoomCheck = std::function<Result<>(const ClusterRecord& record, const DiskSpace& space)>;

  /// Unless `replaced_import_id` is 0, first deletes the incomplete region that this import has left.
  Future<> create_region(wire::OpenRegionRequestT request, uint64_t replaced_import_id);
  /// Completes once the reports show that `check` passes, or show for certain that it does not.
  Future<> wait_for_disk_sizes(RoomCheck check);
  /// Returns `Region.is_inherited`.
  Future<bool> record_job(wire::OpenRegionRequestT request);
  Future<> remove_ended_jobs(wire::RegionT region);
  // These two need the stop permit, under which no job moves between homes.
  Future<wire::FindRegionUsersReplyT> find_users(wire::RegionT region);
  Future<> check_unused(wire::RegionT region);
  /// Completes once every participant serves or has been dropped. Fails with kUnavailable after two node timeouts.
  Future<> wait_for_participants();
  Future<> wait_until_writable();
  /// The same for a request, which fails if its caller has gone. Returns the lock of RecordWriter's client queue.
  Future<AsyncMutex::Lock> admit_change(wire::RequestTicket ticket);

  const LeaderContext& context_;
  StopController& stops_;
  AsyncMutex cleanup_mutex_;
  AsyncMutex job_mutex_;  ///< All tasks of a job open a region at once, and only the first updates the record.
};

/// Fails with kNoSpace if `regions`, in place of those of `groups`, need more room than the other groups leave. A
/// restore that adds no bytes, or that would not fit even alone, passes: no deletion in another group could help it.
Result<> check_restored_regions_fit(const LeaderContext& context, const GroupScope& groups,
                                    const std::vector<wire::RegionT>& regions);

/// Fails with kConflict if the import of `region` has not finished.
Result<> check_complete(const wire::RegionT& region);

/// Returns whether `job_id` is 0 or is recorded as having opened `region`.
bool is_job_recorded(const wire::RegionT& region, uint64_t job_id);

/// Returns the existing region that `request` opens, or kNotFound.
Result<wire::RegionT> open_existing_region(const ClusterRecord& record, const wire::OpenRegionRequestT& request);

}  // namespace floe
