#include "linux/disk/file_system_sync.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/file_descriptor.h"
#include "base/memory_shortage.h"
#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "ipc/process_tree.h"
#include "linux/disk/mount_table.h"
#include "linux/isolated_thread.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

void add_writable_files(pid_t process_id, std::map<std::string, std::string>& link_by_path) {
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end; !error && entry != end;
       entry.increment(error)) {
    // The permissions of the link are the access mode of the descriptor.
    struct stat link {};
    std::error_code link_error;
    const fs::path path = fs::read_symlink(entry->path(), link_error);
    if (path.is_absolute() && !path.native().ends_with(" (deleted)") && ::lstat(entry->path().c_str(), &link) == 0 &&
        (link.st_mode & S_IWUSR) != 0) {
      link_by_path.emplace(path, entry->path());
    }
  }
}

Result<> sync_open_file(const std::string& path, const std::string& link) {
  // O_PATH comes first, because opening a FIFO or a device has side effects.
  FileDescriptor file(::open(link.c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  if (file && ::fstat(file.get(), &status) == 0) {
    if (!S_ISREG(status.st_mode)) {
      return Ok{};
    }
    file.reset(::open(fmt::format("/proc/thread-self/fd/{}", file.get()).c_str(), O_RDONLY | O_CLOEXEC));
    if (file && ::fsync(file.get()) == 0) {
      return Ok{};
    }
  }
  // syncfs covers a file that was closed meanwhile, that is not readable, or that has no fsync.
  if (errno == ENOENT || errno == ESRCH || errno == EACCES || errno == EINVAL) {
    return Ok{};
  }
  return make_system_error("syncing {}", path);
}

Result<> sync_file_system(const SyncPlan& plan) {
  const auto sync = [&](int descriptor) {
    return ::syncfs(descriptor) == 0 ? Result<>(Ok{}) : make_system_error("syncing {}", plan.mount_point);
  };
  if (plan.descriptor >= 0) {
    return sync(plan.descriptor);
  }
  for (const std::string& path : plan.directories) {
    if (const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); directory) {
      return sync(directory.get());
    }
  }
  // A task can write below a root that it may enter but not list, as with mode 0711. Only sync needs no descriptor.
  if (errno == EACCES && !plan.is_remote && ::access(plan.mount_point.c_str(), X_OK) == 0) {
    ::sync();
    return Ok{};
  }
  // Other accounts have mounts that this one cannot enter, and a container may mount a single file.
  return plan.is_used && errno != ENOTDIR ? make_system_error("opening {}", plan.mount_point) : Result<>(Ok{});
}

// FUSE passes fsync to its server, but not syncfs.
std::map<std::string, Error> run_plan(const SyncPlan& plan) {
  // The thread takes a descriptor table of its own. If it hangs, it then keeps neither the sockets nor the disk's lock
  // of a node that has exited, and no new task inherits a descriptor whose close would hang.
  if (const Result<> isolation = isolate_thread(kFileSyncThreadName, plan.descriptor); !isolation) {
    return {{plan.mount_point, isolation.error()}};
  }
  std::map<std::string, Error> error_by_path;
  for (const auto& [path, link] : plan.link_by_path) {
    if (const Result<> result = sync_open_file(path, link); !result) {
      error_by_path.emplace(path, result.error());
    }
  }
  if (const Result<> result = sync_file_system(plan); !result) {
    error_by_path.emplace(plan.mount_point, result.error());
  }
  return error_by_path;
}

}  // namespace

std::vector<pid_t> list_process_trees(std::vector<pid_t> process_ids) {
  for (size_t index = 0; index < process_ids.size(); ++index) {
    ipc::visit_children(process_ids[index], [&](pid_t child_id) { process_ids.push_back(child_id); });
  }
  return process_ids;
}

std::map<std::string, std::string> list_writable_files(const std::vector<pid_t>& process_ids) {
  std::map<std::string, std::string> link_by_path;
  for (const pid_t process_id : list_process_trees(process_ids)) {
    add_writable_files(process_id, link_by_path);
  }
  return link_by_path;
}

Result<std::set<std::string>> list_volatile_files(const std::vector<pid_t>& process_ids,
                                                  std::set<std::string> declared_files,
                                                  const std::set<std::string>& closed_files) {
  const Result<std::vector<Mount>> mounts = read_mount_table();
  FLOE_RETURN_IF_ERROR(mounts);
  std::set<std::string> paths = std::move(declared_files);
  for (const auto& [path, link] : list_writable_files(process_ids)) {
    if (!path.starts_with("/dev/") && !path.starts_with("/proc/") && !path.starts_with("/run/") &&
        !path.starts_with("/sys/")) {
      paths.insert(path);
    }
  }
  const auto is_in_memory = [&](const std::string& path) {
    const Mount* mount = find_mount(*mounts, fs::path(path).lexically_normal());
    return mount != nullptr && mount->kind == FileSystemKind::kMemory;
  };
  std::erase_if(paths, std::not_fn(is_in_memory));
  std::ranges::copy_if(closed_files, std::inserter(paths, paths.end()), [&](const std::string& path) {
    std::error_code error;
    return is_in_memory(path) && fs::file_size(path, error) > 0 && !error;
  });
  return paths;
}

Result<SyncPlans> plan_syncs(const std::vector<pid_t>& process_ids, std::set<std::string> used_directories,
                             const std::vector<std::string>& written_paths) {
  const Result<std::vector<Mount>> mounts = read_mount_table();
  FLOE_RETURN_IF_ERROR(mounts);
  std::map<std::string, std::string> link_by_path;
  for (const pid_t process_id : list_process_trees(process_ids)) {
    add_writable_files(process_id, link_by_path);
    std::error_code error;
    used_directories.insert(fs::read_symlink(fmt::format("/proc/{}/cwd", process_id), error));
  }
  for (const std::string& path : written_paths) {
    if (const Mount* mount = find_mount(*mounts, path); mount != nullptr && mount->kind == FileSystemKind::kRemote) {
      link_by_path.emplace(path, path);
    }
  }

  SyncPlans plans;
  const auto add_mount = [&plans](const Mount* mount, bool is_used) -> SyncPlan* {
    if (mount == nullptr || mount->kind == FileSystemKind::kMemory || (mount->is_read_only && !is_used)) {
      return nullptr;
    }
    // The bind mounts of a block device share one plan.
    const std::string& key = mount->source.starts_with("/dev/") && mount->kind == FileSystemKind::kLocalDisk
                                 ? mount->source
                                 : mount->directory.native();
    const SyncPlan initial{
        .mount_point = mount->directory / "", .is_remote = mount->kind == FileSystemKind::kRemote, .is_used = is_used};
    SyncPlan& plan = plans.try_emplace(key, initial).first->second;
    plan.directories.insert(mount->directory);
    return &plan;
  };
  for (const auto& [path, link] : link_by_path) {
    if (SyncPlan* plan = add_mount(find_mount(*mounts, path), true)) {
      plan->link_by_path.emplace(path, link);
      plan->directories.insert(fs::path(path).parent_path());
    }
  }
  for (const std::string& directory : used_directories) {
    if (SyncPlan* plan = add_mount(find_mount(*mounts, directory), true)) {
      plan->directories.insert(directory);
    }
  }
  for (const Mount& mount : *mounts) {
    add_mount(&mount, false);
  }
  return plans;
}

std::future<std::map<std::string, Error>> start_sync(SyncPlan plan) {
  std::packaged_task task([plan = std::move(plan)] { return run_plan(plan); });
  auto result = task.get_future();
  const SignalBlocker signal_blocker;
  create_thread(std::move(task)).detach();
  return result;
}

uint64_t read_unwritten_byte_count() {
  std::ifstream fields("/proc/meminfo");
  uint64_t byte_count = 0;
  for (std::string name; fields >> name;) {
    if (uint64_t kibibytes = 0; (name == "Dirty:" || name == "Writeback:") && fields >> kibibytes) {
      byte_count += kibibytes << 10;
    }
  }
  return byte_count;
}

}  // namespace floe
