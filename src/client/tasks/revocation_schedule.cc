#include "client/tasks/revocation_schedule.h"

#include <sys/ioctl.h>

#include "client/lease/lease_fence.h"
#include "ipc/userfault.h"

namespace floe {

void RevocationSchedule::end_phase(uint64_t phase) {
  queue_->requests.drain_revocations(
      [this](const ipc::Revocation& request) { requests_by_phase_[request.phase].push_back(request); });
  if (requests_by_phase_.empty() || requests_by_phase_.begin()->first > phase) {
    return;
  }
  for (const ipc::Revocation& request : requests_by_phase_[phase]) {
    const PageRun run{request.first_page, request.page_count};
    uffdio_writeprotect protection{.range = ipc::get_address_range(run), .mode = UFFDIO_WRITEPROTECT_MODE_WP};
    if (request.is_write_only == 0) {
      drop_entries(run);
    } else if (::ioctl(userfault_, UFFDIO_WRITEPROTECT, &protection) != 0) {
      continue;
    }
    queue_->confirmations.push_revocation(request);
  }
  requests_by_phase_.erase(requests_by_phase_.begin(), requests_by_phase_.upper_bound(phase));
}

void RevocationSchedule::forget_requests() {
  queue_->requests.drain_revocations([](const ipc::Revocation& /*request*/) {});
  requests_by_phase_.clear();
}

}  // namespace floe
