#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/ids.h"
#include "base/page_set.h"

namespace floe {

/// Which pages each task on this node uses, as far as its page faults tell. It serves only speed.
class WorkingSets {
 public:
  struct Task {
    uint32_t client_count = 0;
    PageSet touched_pages;
    PageSet written_pages;
    uint64_t touched_count = 0;
    uint64_t written_count = 0;
  };
  struct WriteFault {
    uint32_t task_index = 0;
    uint32_t page_count = 0;
  };
  struct Job {
    std::map<uint32_t, Task> tasks;
    /// The runs that write faults have mapped, by the faulting page.
    absl::btree_map<PageIndex, WriteFault> write_faults;

    /// Returns, by task index, the pages that the task was the last to write. A fault maps pages beyond the end of the
    /// task's own, so a page is attributed to the nearest fault at or below it.
    std::map<uint32_t, std::vector<PageRun>> attribute_written_pages() const;
  };

  void add_task_client(ClientId client, uint64_t job_id, uint32_t task_index);
  /// A task is forgotten with its last client.
  void remove_client(ClientId client);
  /// A fault of `client` on the first page of `run` was resolved with all of `run`.
  void record_fault(ClientId client, PageRun run, Access access);

  bool is_writing_task(ClientId client) const;
  /// By job id.
  const std::map<uint64_t, Job>& get_jobs() const { return jobs_; }

 private:
  std::map<uint64_t, Job> jobs_;
  absl::flat_hash_map<ClientId, std::pair<uint64_t, uint32_t>> job_and_task_by_client_;
};

}  // namespace floe
