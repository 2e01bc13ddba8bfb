#include "linux/process/task_file_syncer.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "linux/process/child_process.h"

namespace floe {
namespace {

/// File servers count as hung once the unwritten bytes have fallen by less than kMinProgressBytes in this time.
constexpr Duration kProgressPeriod = 1s;
constexpr uint64_t kMinProgressBytes = 1 << 20;
constexpr Duration kMaxPollPeriod = 50ms;
constexpr size_t kMaxCommandPathCount = 256;

// NFS, SMB and FUSE flush a file when it is closed, so a server that no task is known to use holds up none of theirs.
bool may_hold_unsynced_writes(const SyncPlan& plan) { return plan.is_used || !plan.is_remote; }

bool has_task_exited(const std::pair<const pid_t, FileDescriptor>& task) {
  pollfd request{task.second.get(), POLLIN};
  return ::poll(&request, 1, 0) == 1;
}

std::string find_link_target(const LinkTargets& targets, const std::filesystem::path& path) {
  const auto found = targets.find(path.lexically_normal());
  return found != targets.end() ? found->second : path.lexically_normal().native();
}

/// Returns the working directory, and the words of the arguments as paths. It accesses none of them.
std::set<std::string> list_command_paths(const TaskCommand& command, const LinkTargets& targets) {
  std::set<std::string> paths{command.working_directory};
  for (const std::string& argument : command.arguments) {
    for (const auto word : absl::StrSplit(argument, absl::ByAnyChar("=,;<>'\" \t\n"))) {
      if (paths.size() < kMaxCommandPathCount) {
        paths.insert(find_link_target(targets, std::filesystem::path(command.working_directory) / std::string(word)));
      }
    }
  }
  return paths;
}

/// Whether `path` is `own_directory`, or the disk directory of another node of the same local cluster. It accesses
/// neither, since that disk may hang.
bool is_disk_directory(const std::filesystem::path& path, const std::filesystem::path& own_directory) {
  const auto is_local_disk = [](const std::filesystem::path& directory) {
    return directory.filename() == "disk" && directory.parent_path().filename().native().starts_with("node");
  };
  return path == own_directory || (is_local_disk(path) && is_local_disk(own_directory) &&
                                   path.parent_path().parent_path() == own_directory.parent_path().parent_path());
}

}  // namespace

void TaskFileSyncer::add_task(pid_t process_id, const TaskCommand& command, const LinkTargets& targets) {
  remove_exited_tasks();
  tasks_.insert_or_assign(process_id, open_process(process_id));
  used_directories_.insert(command.working_directory);
  for (std::string& path : append_files_[process_id] = command.append_files) {
    path = find_link_target(targets, path);
  }
  watch_directories(list_command_paths(command, targets));
  if (!std::exchange(is_watching_written_files_, true)) {
    watch_written_files().detach();
  }
}

void TaskFileSyncer::watch_directories(std::set<std::string> directories) {
  if (const Result<SyncPlans> plans = plan_syncs({}, std::move(directories))) {
    for (const auto& [key, plan] : *plans) {
      watch_file_system(key, plan);
    }
  }
}

Future<> TaskFileSyncer::watch_written_files() {
  while (has_running_task()) {
    if (std::set<std::string> directories = written_files_->take_new_directories(); !directories.empty()) {
      watch_directories(std::move(directories));
    }
    co_await sleep_for(clock_, kMaxPollPeriod);
  }
  is_watching_written_files_ = false;
  co_return Ok{};
}

void TaskFileSyncer::remove_exited_tasks() { std::erase_if(tasks_, has_task_exited); }

bool TaskFileSyncer::has_running_task() const { return !std::ranges::all_of(tasks_, has_task_exited); }

// A file server reports a failed write to the task, when it closes the file.
void TaskFileSyncer::watch_file_system(const std::string& key, const SyncPlan& plan) {
  if (!plan.is_used || plan.is_remote || watched_file_systems_.contains(key) || !has_running_task()) {
    return;
  }
  if (FileDescriptor directory(::open(plan.mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); directory) {
    watched_file_systems_[key] = {plan.mount_point, std::move(directory)};
    if (watched_file_systems_.size() == 1) {
      release_file_systems().detach();
    }
  }
}

Future<> TaskFileSyncer::release_file_systems() {
  const auto is_syncing = [this](const auto& entry) { return pending_syncs_.contains(entry.first); };
  for (bool needs_sync = true; needs_sync || std::ranges::any_of(watched_file_systems_, is_syncing);) {
    co_await sleep_for(clock_, kMaxPollPeriod);
    if (has_running_task()) {
      needs_sync = true;
    } else if (std::exchange(needs_sync, false)) {
      for (const auto& [key, watched] : watched_file_systems_) {
        queue_sync(key, {.mount_point = watched.mount_point, .is_used = true}, false);
      }
    }
  }
  watched_file_systems_.clear();
  co_return Ok{};
}

void TaskFileSyncer::queue_sync(const std::string& key, SyncPlan plan, bool is_requested) {
  if (const auto watched = watched_file_systems_.find(key); watched != watched_file_systems_.end()) {
    plan.descriptor = watched->second.directory.get();
  }
  const auto [pending, is_new] = pending_syncs_.try_emplace(key);
  pending->second.queued = std::move(plan);
  pending->second.is_requested |= is_requested;
  if (is_new) {
    run_syncs(key).detach();
  }
}

Future<> TaskFileSyncer::sync_files() {
  if (!tasks_.empty()) {
    start_syncs().detach();
  } else if (planning_count_ == 0 && pending_syncs_.empty()) {
    used_directories_.clear();
    volatile_files_.clear();
    writer_ids_by_volatile_file_.clear();
    co_return Ok{};
  }
  uint64_t unwritten_bytes = read_unwritten_byte_count();
  TimePoint check_time = clock_.now() + kProgressPeriod;
  bool are_servers_hung = false;
  while (has_pending_local_work() || (!pending_syncs_.empty() && !are_servers_hung)) {
    co_await with_timeout(clock_, progress_.wait(), check_time - clock_.now()).as_result();
    if (clock_.now() >= check_time) {
      const uint64_t previous_bytes = std::exchange(unwritten_bytes, read_unwritten_byte_count());
      are_servers_hung = unwritten_bytes + kMinProgressBytes > previous_bytes;
      check_time = clock_.now() + kProgressPeriod;
    }
  }
  co_return Ok{};
}

bool TaskFileSyncer::has_pending_local_work() const {
  return planning_count_ > 0 ||
         std::ranges::any_of(pending_syncs_, [](const auto& entry) { return !entry.second.running.is_remote; });
}

Future<> TaskFileSyncer::start_syncs() {
  remove_exited_tasks();
  std::vector<pid_t> process_ids;
  process_ids.reserve(tasks_.size());
  for (const auto& [process_id, process] : tasks_) {
    process_ids.push_back(process_id);
  }
  ++planning_count_;
  std::set<std::string> files;
  std::vector<std::string> written_paths;
  for (const auto& [path, is_kept_open] : written_files_->take_paths()) {
    written_paths.push_back(path);
    if (!path.starts_with("/run/")) {
      writer_ids_by_volatile_file_[path] = process_ids;
      if (is_kept_open) {
        files.insert(path);
      }
    }
  }
  const auto closed_paths = std::views::keys(writer_ids_by_volatile_file_);
  const std::set<std::string> closed_files(closed_paths.begin(), closed_paths.end());
  Future<SyncPlans> planning = planner_.run<SyncPlans>([process_ids, directories = used_directories_, written_paths] {
    return plan_syncs(process_ids, directories, written_paths);
  });
  for (const auto& [process_id, paths] : append_files_) {
    files.insert(paths.begin(), paths.end());
  }
  Future<std::set<std::string>> listing = planner_.run<std::set<std::string>>(
      [process_ids, files, closed_files] { return list_volatile_files(process_ids, files, closed_files); });
  std::erase_if(append_files_, [this](const auto& entry) { return !tasks_.contains(entry.first); });
  const Result<SyncPlans> plans = co_await planning.as_result();
  const Result<std::set<std::string>> volatile_files = co_await listing.as_result();
  volatile_files_ = volatile_files ? *volatile_files : std::set<std::string>{"/"};
  std::erase_if(writer_ids_by_volatile_file_, [&](const auto& entry) {
    return (closed_files.contains(entry.first) && !volatile_files_.contains(entry.first)) ||
           std::ranges::none_of(entry.second, [this](pid_t process_id) { return tasks_.contains(process_id); });
  });
  --planning_count_;
  progress_.notify_all();
  if (!plans) {
    spdlog::error("the files of tasks are not synced: {}", plans.error().message);
    failed_paths_.insert("/");
    co_return plans.error();
  }
  for (const auto& [key, plan] : *plans) {
    if (plan.is_used) {
      used_directories_.insert(plan.mount_point);
    } else if (plan.directories.size() == 1 && is_disk_directory(*plan.directories.begin(), disk_directory_)) {
      continue;  // It holds only a node's own files, and its failure must not prevent a detach.
    }
    watch_file_system(key, plan);
    queue_sync(key, plan, true);
  }
  co_return Ok{};
}

// The thread may outlive the event loop, so it is polled and posts nothing.
Future<> TaskFileSyncer::run_syncs(std::string key) {
  PendingSync& pending = pending_syncs_.at(key);
  while (pending.queued) {
    pending.running = *std::exchange(pending.queued, std::nullopt);
    auto errors = start_sync(pending.running);
    const TimePoint start_time = clock_.now();
    while (errors.wait_for(0s) != std::future_status::ready) {
      co_await sleep_for(clock_, std::min<Duration>(1ms + (clock_.now() - start_time) / 16, kMaxPollPeriod));
    }
    for (const auto& [path, error] : errors.get()) {
      spdlog::error("what tasks wrote may be lost: {}", error.message);
      if (may_hold_unsynced_writes(pending.running)) {
        failed_paths_.insert(path);
      }
    }
  }
  pending_syncs_.erase(key);
  progress_.notify_all();
  co_return Ok{};
}

std::vector<std::string> TaskFileSyncer::list_unsynced_files() const {
  std::set<std::string> paths = failed_paths_;
  paths.insert(volatile_files_.begin(), volatile_files_.end());
  if (planning_count_ > 0) {
    paths.insert("/");
  }
  const auto add_plan = [&paths](const SyncPlan& plan) {
    if (may_hold_unsynced_writes(plan)) {
      paths.insert(plan.mount_point);
    }
    for (const auto& [path, link] : plan.link_by_path) {
      paths.insert(path);
    }
  };
  for (const auto& [key, pending] : pending_syncs_) {
    if (!pending.is_requested) {
      continue;
    }
    add_plan(pending.running);
    if (pending.queued) {
      add_plan(*pending.queued);
    }
  }
  return {paths.begin(), paths.end()};
}

}  // namespace floe
