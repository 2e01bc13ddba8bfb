#include "linux/etcd/etcd_member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "linux/disk/disk_quota.h"
#include "linux/etcd/etcd_client.h"

namespace floe {
namespace {

constexpr Duration kFirstPeerTimeout = 300ms;
constexpr Duration kStartIntervalPerRank = 50ms;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kTrimInterval = 250ms;
constexpr Duration kLogReadTimeout = 1s;
constexpr uintmax_t kMaxLogSize = 1 << 20;
constexpr uintmax_t kReserveSize = 2 << 20;
constexpr size_t kMaxLogLineLength = 500;

/// Bounds the member's disk usage. etcd creates two write-ahead log segments of 64 MB, but reads them only when
/// it restarts, which a member never does, so their contents can be discarded.
Result<> trim_files(const std::filesystem::path& directory) {
  std::error_code error;
  std::error_code ignored;
  for (std::filesystem::directory_iterator entry(EtcdMember::get_data_directory(directory) / "member/wal", error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->file_size(ignored) > 0) {
      std::filesystem::resize_file(entry->path(), 0, ignored);
    }
  }
  if (std::filesystem::file_size(directory / "log", ignored) > kMaxLogSize) {
    std::filesystem::resize_file(directory / "log", 0, ignored);
  }
  return Ok{};
}

/// Gives up a preallocated file once the file system is full. etcd exits at its first ENOSPC, and without it no sweep
/// could free the disk.
void maintain_reserve(const std::filesystem::path& directory) {
  std::error_code ignored;
  const std::filesystem::path path = directory / "reserve";
  const uintmax_t free_size = measure_free_bytes(directory);
  if (free_size < kReserveSize) {
    std::filesystem::remove(path, ignored);
  } else if (free_size > 4 * kReserveSize) {
    if (const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)); file) {
      ::fallocate(file.get(), 0, 0, kReserveSize);
    }
  }
}

struct LogSummary {
  std::string first_line;
  std::string last_line;
};

LogSummary read_log_summary(const std::filesystem::path& path) {
  std::ifstream file(path);
  LogSummary summary;
  for (std::string line; std::getline(file, line);) {
    summary.last_line = line.substr(0, kMaxLogLineLength);
    summary.first_line = summary.first_line.empty() ? summary.last_line : summary.first_line;
  }
  return summary;
}

/// Empties `directory`, calls `write_credentials`, and returns the descriptor of a new log.
Result<FileDescriptor> prepare_directory(const std::filesystem::path& directory,
                                         Function<Result<>()>& write_credentials) {
  FLOE_RETURN_IF_ERROR(remove_directory(directory));  // etcd must never start on old data.
  FLOE_RETURN_IF_ERROR(write_credentials());
  const std::string log_path = directory / "log";
  FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log) {
    return make_system_error("creating {}", log_path);
  }
  return log;
}

}  // namespace

Result<> remove_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "removing {}: {}", directory.native(), error.message());
  }
  return Ok{};
}

Future<> EtcdMember::prepare_and_spawn(EtcdCommand command, Function<Result<>()> write_credentials) {
  is_preparing_ = true;
  Future<FileDescriptor> preparation =
      workers_.run<FileDescriptor>([directory = directory_, write = std::move(write_credentials)]() mutable {
        return prepare_directory(directory, write);
      });
  Result<FileDescriptor> log = co_await preparation.as_result();
  is_preparing_ = false;
  preparation_ended_.notify_all();
  if (!log) {
    co_return log.error();
  }
  if (command.rank > 0) {
    co_await wait_for_first_peer(command);
  }
  arguments_ = std::move(command.arguments);
  log_ = *std::move(log);
  co_return failure_ ? *failure_ : spawn_process();
}

Future<> EtcdMember::start(EtcdCommand command, Function<Result<>()> write_credentials, Future<> predecessor_stopped) {
  (void)co_await predecessor_stopped.as_result();
  if (failure_) {
    co_return *failure_;
  }
  Future<> spawning = prepare_and_spawn(std::move(command), std::move(write_credentials));
  const Result<> spawned = co_await spawning.as_result();
  if (!spawned) {
    failure_ = spawned.error();
    co_return spawned;
  }
  watch_exit().detach();
  trim_files_periodically().detach();
  co_return Ok{};
}

// A new member opens its peer port, then queries its peers in URL order, and only then answers queries itself. Members
// that start together block each other for a timeout of 1 s per peer. Once the first one answers, none blocks.
Future<> EtcdMember::wait_for_first_peer(EtcdCommand command) {
  const auto client = std::make_shared<EtcdClient>(command.first_peer_endpoint, get_credential_paths(directory_));
  const TimePoint deadline = loop_.now() + kFirstPeerTimeout + kStartIntervalPerRank * static_cast<int>(command.rank);
  for (Duration timeout = deadline - loop_.now(); timeout > 0s; timeout = deadline - loop_.now()) {
    Future<> answer = workers_.run<Ok>([client, timeout] { return client->check_serving(timeout); });
    const Result<> result = co_await with_timeout(loop_, std::move(answer), timeout).as_result();
    if (result) {
      break;
    }
    co_await sleep_for(loop_, kPollInterval);
  }
  co_return Ok{};
}

// Without fallocate, etcd creates sparse log segments. Otherwise it would take 128 MB that a flush may need.
Result<> EtcdMember::spawn_process() {
  // Unlike a flag, a variable that a version has removed is only a warning.
  auto process = ChildProcess::spawn(loop_, {.program = "etcd",
                                             .arguments = arguments_,
                                             .environment = {"GOMAXPROCS=2", "GOGC=25", "ETCD_MAX_SNAPSHOTS=1"},
                                             .output_descriptor = log_.get(),
                                             .error_descriptor = log_.get(),
                                             .disables_preallocation = true});
  if (process.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "etcd is not in PATH: install the package etcd-server");
  }
  FLOE_RETURN_IF_ERROR(process);
  process_ = *std::move(process);
  return Ok{};
}

Future<> EtcdMember::watch_exit() {
  const ExitStatus status = co_await process_->wait_for_exit();
  if (failure_) {
    co_return Ok{};
  }
  Future<LogSummary> reading =
      workers_.run<LogSummary>([path = directory_ / "log"]() -> Result<LogSummary> { return read_log_summary(path); });
  const Result<LogSummary> log = co_await with_timeout(loop_, std::move(reading), kLogReadTimeout).as_result();
  // etcd parses its flags before it creates any data, so this is no restart of a member.
  if (!failure_ && log && rename_refused_flag(log->first_line, arguments_) && spawn_process()) {
    co_return co_await watch_exit();
  }
  if (!failure_) {
    failure_ = make_error(ErrorCode::kUnavailable, "etcd exited with {} {}; the last line of {} is: {}",
                          status.signal != 0 ? "signal" : "code", status.signal != 0 ? status.signal : status.exit_code,
                          (directory_ / "log").native(), log ? log->last_line : "(unreadable)");
    spdlog::warn("{}", failure_->message);
  }
  co_return Ok{};
}

Future<> EtcdMember::trim_files_periodically() {
  co_await sleep_for(loop_, kTrimInterval);
  while (!failure_) {
    is_preparing_ = true;  // The worker may create the reserve, so `stop` must not remove the directory meanwhile.
    Future<> trimmed = workers_.run<Ok>([directory = directory_] {
      maintain_reserve(directory);
      return trim_files(directory);
    });
    const Result<> result = co_await trimmed.as_result();
    is_preparing_ = false;
    preparation_ended_.notify_all();
    if (!result) {
      co_return result;
    }
    co_await sleep_for(loop_, kTrimInterval);
  }
  co_return Ok{};
}

Future<> EtcdMember::stop() {
  failure_ = make_error(ErrorCode::kUnavailable, "the etcd member was stopped");
  if (process_) {
    process_->kill();
    co_await process_->wait_for_exit();
  }
  while (is_preparing_) {
    co_await preparation_ended_.wait();
  }
  Future<> removed = workers_.run<Ok>([directory = directory_] { return remove_directory(directory); });
  co_return co_await std::move(removed);
}

}  // namespace floe
