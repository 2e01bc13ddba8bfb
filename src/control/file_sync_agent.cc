#include "control/file_sync_agent.h"

namespace floe {

Future<> FileSyncAgent::sync_for_cut(Epoch epoch, Duration timeout) {
  started_epoch_ = epoch;
  co_await with_timeout(clock_, sync_files(), timeout).as_result();
  if (list_unsynced_files().empty()) {
    synced_epoch_ = started_epoch_;
  }
  co_return Ok{};
}

Future<> FileSyncAgent::sync_for_detach() {
  co_await sync_files();
  if (const std::vector<std::string> paths = list_unsynced_files(); !paths.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "files of its tasks are not synced: {}", fmt::join(paths, ", "));
  }
  co_return Ok{};
}

std::vector<std::string> FileSyncAgent::list_unsynced_files() const {
  std::vector<std::string> paths = files_ != nullptr ? files_->list_unsynced_files() : std::vector<std::string>();
  paths.resize(std::min(paths.size(), kMaxUnsyncedFileCount));
  return paths;
}

std::vector<std::string> FileSyncAgent::list_failed_files() const {
  std::vector<std::string> paths = files_ != nullptr ? files_->list_failed_files() : std::vector<std::string>();
  paths.resize(std::min(paths.size(), kMaxUnsyncedFileCount));
  return paths;
}

void FileSyncAgent::add_to_report(wire::NodeReportT& report) {
  report.unsynced_files = list_unsynced_files();
  if (report.unsynced_files.empty()) {
    synced_epoch_ = started_epoch_;
  }
  report.file_sync_epoch = synced_epoch_;
}

}  // namespace floe
