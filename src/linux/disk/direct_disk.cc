#include "linux/disk/direct_disk.h"

#include <ranges>

#include "base/pages.h"

namespace floe {

using Queue = DiskPacer::Queue;

constexpr const char* kReserveFileName = ".reserve";

Result<std::unique_ptr<DirectDisk>> DirectDisk::open(EventLoop& loop, std::filesystem::path directory,
                                                     uint64_t bytes_per_second) {
  auto opened = DiskDirectory::open(directory);
  FLOE_RETURN_IF_ERROR(opened);
  return std::make_unique<DirectDisk>(loop, *std::move(opened), bytes_per_second);
}

DirectDisk::DirectDisk(EventLoop& loop, std::unique_ptr<DiskDirectory> directory, uint64_t bytes_per_second)
    : directory_(std::move(directory)),
      reserve_(directory_->get_path(kReserveFileName)),
      pacer_(loop, bytes_per_second),
      urgent_workers_(loop, 1),
      read_workers_(loop, 2),
      write_workers_(loop, 1),  // One thread keeps appends sequential on a spinning disk.
      metadata_workers_(loop, 2),
      commit_workers_(loop, 1) {}

Result<> DirectDisk::Operation::validate() const {
  if (kind != Kind::kList && (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a valid file name", name);
  }
  if (offset % kPageSize != 0 || size % kPageSize != 0 || offset > INT64_MAX || size > INT64_MAX - offset) {
    return make_error(ErrorCode::kInvalidArgument, "offset {} and size {} of file {} are not a range of whole pages",
                      offset, size, name);
  }
  return Ok{};
}

bool DirectDisk::Operation::must_follow(const Operation& earlier) const {
  if (kind == Kind::kList) {
    return earlier.kind == Kind::kModify || earlier.kind == Kind::kUnlink;
  }
  if (name != earlier.name) {
    return false;
  }
  if (kind == Kind::kUnlink || earlier.kind == Kind::kUnlink) {
    return true;
  }
  if (kind == Kind::kSync) {
    return earlier.kind != Kind::kRead;
  }
  const bool is_overlapping = offset < earlier.offset + earlier.size && earlier.offset < offset + size;
  return is_overlapping && earlier.kind != Kind::kSync && (kind == Kind::kModify || earlier.kind == Kind::kModify);
}

Future<> DirectDisk::wait_for_predecessors(const Operation& operation) {
  std::vector<Future<>> completions;
  for (PendingOperation& earlier : pending_operations_ | std::views::reverse) {
    if (operation.must_follow(earlier.operation)) {
      completions.push_back(earlier.completion.wait());
      if (earlier.operation.kind == Operation::Kind::kSync && operation.kind == Operation::Kind::kSync) {
        break;  // That sync follows the remaining predecessors.
      }
    }
  }
  co_await wait_for_all(std::move(completions));
  co_return Ok{};
}

template <typename T>
Future<T> DirectDisk::run_in_order(Operation operation, Function<Future<T>()> start) {
  co_await operation.validate();
  if (pending_operations_.empty()) {
    pacer_.begin_busy_period();
  }
  Future<> predecessors = wait_for_predecessors(operation);
  const auto pending = pending_operations_.insert(pending_operations_.end(), {std::move(operation)});
  co_await std::move(predecessors);
  Result<T> result = co_await start().as_result();
  pending->completion.notify_all();
  pending_operations_.erase(pending);
  if (pending_operations_.empty()) {
    pacer_.end_busy_period();
  }
  co_return std::move(result);
}

WorkerPool& DirectDisk::get_workers(Queue queue) {
  if (queue == Queue::kUrgent) {
    return urgent_workers_;
  }
  return queue == Queue::kRead ? read_workers_ : write_workers_;
}

Future<> DirectDisk::pace_and_write(Queue queue, uint64_t byte_count, Function<Result<>()> write_bytes) {
  co_await pacer_.transfer(queue, byte_count);
  co_return co_await get_workers(queue).run(std::move(write_bytes));
}

Future<Buffer> DirectDisk::read_and_pace(Queue queue, Function<Result<Buffer>()> read_bytes) {
  Buffer bytes = co_await get_workers(queue).run(std::move(read_bytes));
  co_await pacer_.transfer(queue, bytes.size());
  co_return std::move(bytes);
}

Future<std::vector<FileInfo>> DirectDisk::list_files() {
  return run_in_order<std::vector<FileInfo>>({Operation::Kind::kList}, [this] {
    return metadata_workers_.run<std::vector<FileInfo>>([this] { return directory_->list_files(); });
  });
}

Future<> DirectDisk::write(std::string name, uint64_t offset, std::vector<Buffer> parts) {
  const size_t size = count_bytes(parts);
  return run_in_order<Ok>({Operation::Kind::kModify, name, offset, size}, [=, this, parts = std::move(parts)] {
    return pace_and_write(Queue::kWrite, size, [=, this] { return directory_->write(name, offset, parts); });
  });
}

Future<> DirectDisk::sync(std::string name) {
  return run_in_order<Ok>({Operation::Kind::kSync, name}, [=, this] {
    return metadata_workers_.run<Ok>([=, this] { return directory_->sync(name); });
  });
}

Future<Buffer> DirectDisk::read(std::string name, uint64_t offset, size_t size) {
  return run_in_order<Buffer>({Operation::Kind::kRead, name, offset, size}, [=, this] {
    return read_and_pace(Queue::kRead, [=, this] { return directory_->read(name, offset, size); });
  });
}

Future<> DirectDisk::punch_hole(std::string name, uint64_t offset, uint64_t size) {
  return run_in_order<Ok>({Operation::Kind::kModify, name, offset, size}, [=, this] {
    return metadata_workers_.run<Ok>([=, this] { return directory_->punch_hole(name, offset, size); });
  });
}

Future<> DirectDisk::remove_file(std::string name) {
  return run_in_order<Ok>({Operation::Kind::kUnlink, name}, [=, this] {
    return metadata_workers_.run<Ok>([=, this] { return directory_->remove_file(name); });
  });
}

Future<> DirectDisk::replace_file(std::string name, Buffer contents) {
  return run_in_order<Ok>({Operation::Kind::kUnlink, name}, [=, this] {
    return pace_and_write(Queue::kUrgent, contents.size(), [=, this] {
      return reserve_.run_with_reserve(name, [&] { return directory_->replace_file(name, contents); });
    });
  });
}

Future<Buffer> DirectDisk::read_file(std::string name) {
  return run_in_order<Buffer>({Operation::Kind::kRead, name}, [=, this] {
    return read_and_pace(Queue::kUrgent, [=, this] { return directory_->read_file(name); });
  });
}

Future<> DirectDisk::check_writable() {
  if (directory_->needs_commit()) {
    commit_workers_
        .run<Ok>([this]() -> Result<> {
          directory_->commit_deletions();
          return Ok{};
        })
        .detach();
  }
  return metadata_workers_.run<Ok>([this] {
    directory_->refresh_quota();  // Its limit may change, and other programs may use it.
    return directory_->check_writable(kReserveFileName);
  });
}

}  // namespace floe
