#include "cli/cuts/region_commands.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>
#include <cstdlib>
#include <deque>
#include <future>

#include "base/pages.h"
#include "base/system_error.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/cuts/output_file.h"
#include "cli/quoting.h"
#include "client/space/export_resumption.h"
#include "store/fragment.h"
#include "wire/task_protocol.h"
#include "wire/transfer_limit.h"
#include "wire/write_watch.fbs.h"

namespace floe::cli {
namespace {

using Block = wire::WithPayload<wire::AcknowledgementT>;

/// One run of pages. A larger block leaves the cache of a core between two of its copies.
constexpr uint64_t kBlockSize = 128 * kPageSize;
/// After this wait for a page, an export turns to an image, which needs no owner once it is saved.
constexpr double kMemoryReadTimeoutSeconds = 10;
constexpr size_t kMaxOutstandingBlockCount = 8;
/// The second read of an imported file takes parts of this size, on up to this many threads.
constexpr uint64_t kCheckedPartSize = 32 * kBlockSize;
constexpr size_t kCheckThreadCount = 4;
/// The limit on the attempts to continue an export through another node that bring no block.
constexpr uint64_t kMaxResumptionCount = 3;
static_assert(kBlockSize <= wire::kMaxTransferSize);

/// Calls `start(offset, size)` for each block of `total_size` bytes, with several blocks outstanding, and then
/// `finish(reply, size)` in the same order.
template <typename Reply, typename Starter, typename Finisher>
Result<> transfer_blocks(std::string_view activity, uint64_t total_size, Starter start, Finisher finish) {
  const auto get_block_size = [&](uint64_t offset) { return std::min(kBlockSize, total_size - offset); };
  std::deque<std::future<Result<Reply>>> replies;
  uint64_t next_offset = 0;
  for (uint64_t offset = 0; offset < total_size; offset += kBlockSize, replies.pop_front()) {
    for (; next_offset < total_size && replies.size() < kMaxOutstandingBlockCount; next_offset += kBlockSize) {
      Result<std::future<Result<Reply>>> started = start(next_offset, get_block_size(next_offset));
      FLOE_RETURN_IF_ERROR(started);
      replies.push_back(*std::move(started));
    }
    const auto poll = [&] {
      show_progress(fmt::format("{}: {} of {}", activity, format_size(offset), format_size(total_size)));
      return check_interrupt();
    };
    FLOE_RETURN_IF_ERROR(poll());
    const Result<Reply> reply = wait_for_result(std::move(replies.front()), poll);
    FLOE_RETURN_IF_ERROR(reply);
    FLOE_RETURN_IF_ERROR(finish(*reply, get_block_size(offset)));
  }
  return Ok{};
}

Result<Buffer> read_block(int descriptor, uint64_t file_offset, size_t size, const Path& path) {
  Buffer block = Buffer::allocate(size);
  for (size_t offset = 0; offset < size;) {
    const ssize_t count =
        ::pread(descriptor, block.data() + offset, size - offset, static_cast<off_t>(file_offset + offset));
    if (count <= 0) {
      return count < 0 ? make_system_error("read {}", path.native())
                       : make_error(ErrorCode::kSystem, "{} became shorter during the import", path.native());
    }
    offset += count;
  }
  return block;
}

Error make_modification_error(const Path& path) {
  return make_error(ErrorCode::kConflict, "{} was modified during the import", path.native());
}

/// Reads the file again, since a store through a shared mapping need not change its modification time.
Result<> check_block_checksums(int descriptor, uint64_t size, const std::vector<uint32_t>& checksums,
                               const Path& path) {
  const auto check_part = [&](uint64_t first_offset) -> Result<> {
    for (uint64_t offset = first_offset; offset < std::min(first_offset + kCheckedPartSize, size);
         offset += kBlockSize) {
      const Result<Buffer> block = read_block(descriptor, offset, std::min(kBlockSize, size - offset), path);
      FLOE_RETURN_IF_ERROR(block);
      if (compute_crc32c(block->span(), 0) != checksums[offset / kBlockSize]) {
        return make_modification_error(path);
      }
    }
    return Ok{};
  };
  std::deque<std::future<Result<>>> checks;
  uint64_t next_offset = 0;
  for (uint64_t offset = 0; offset < size; offset += kCheckedPartSize, checks.pop_front()) {
    show_progress(fmt::format("checking the file: {} of {}", format_size(offset), format_size(size)));
    FLOE_RETURN_IF_ERROR(check_interrupt());
    for (; next_offset < size && checks.size() < kCheckThreadCount; next_offset += kCheckedPartSize) {
      checks.push_back(std::async(check_part, next_offset));
    }
    FLOE_RETURN_IF_ERROR(checks.front().get());
  }
  return Ok{};
}

Result<> write_region(ClusterClient& client, const wire::RegionT& region, int descriptor, const Path& path) {
  std::vector<uint32_t> checksums;
  const auto start = [&](uint64_t offset, size_t size) -> Result<std::future<Result<>>> {
    Result<Buffer> block = read_block(descriptor, offset, size, path);
    FLOE_RETURN_IF_ERROR(block);
    checksums.push_back(compute_crc32c(block->span(), 0));
    return client.start_call(
        wire::WithPayload<wire::WriteMemoryRequestT>{{.offset = region.first_page * kPageSize + offset},
                                                     *std::move(block)},
        kForever);
  };
  FLOE_RETURN_IF_ERROR(transfer_blocks<Ok>("importing", region.size, start, [](Ok, size_t) { return Result<>(Ok{}); }));
  return check_block_checksums(descriptor, region.size, checksums, path);
}

/// Fails if the file has been written since it had the status `original`, as by a copy that was still running.
Result<> check_unmodified(int descriptor, const struct stat& original, const Path& path) {
  struct stat current {};
  if (::fstat(descriptor, &current) != 0) {
    return make_system_error("read {}", path.native());
  }
  if (current.st_size != original.st_size || current.st_mtim.tv_sec != original.st_mtim.tv_sec ||
      current.st_mtim.tv_nsec != original.st_mtim.tv_nsec) {
    return make_modification_error(path);
  }
  return Ok{};
}

/// Returns `cause`, and what became of the region.
Error delete_partial_region(const ClusterDirectory& cluster, const wire::RegionT& region, const Error& cause) {
  const std::string& name = region.name;
  clear_interrupt();
  const Result<> deleted =
      ClusterClient(cluster).call(wire::DeleteRegionRequestT{.name = name, .import_id = region.creation_id},
                                  {.activity = "deleting the partial region", .is_idempotent = true});
  if (deleted || deleted.has_error(ErrorCode::kNotFound)) {
    return make_error(cause.code, "region {} was not imported: {}", name, cause.message);
  }
  return make_error(
      cause.code,
      "region {} is incomplete: {}; it could not be deleted, so run `floe import` again or `floe delete` later: {}",
      name, cause.message, deleted.error().message);
}

Result<> append_block(OutputFile& file, const Block& block, size_t size) {
  if (block.payload.size() != size) {
    return make_error(ErrorCode::kSystem, "the node sent {} bytes instead of {}", block.payload.size(), size);
  }
  return file.append(block.payload.as_text());
}

/// Copies the region from memory, and returns its size. Fails, with part of it written, if it changes meanwhile.
Result<uint64_t> export_idle_region(const ClusterDirectory& cluster, const std::string& name, OutputFile& file) {
  ClusterClient client(cluster);
  const CallOptions options{.activity = "watching region " + name, .retry_timeout = 1s};
  const Result<wire::WriteWatchT> watch =
      client.call<wire::WriteWatchT>(wire::WatchRegionRequestT{.name = name}, options);
  FLOE_RETURN_IF_ERROR(watch);
  const auto start = [&](uint64_t offset, size_t size) {
    const wire::ReadMemoryRequestT request{
        .offset = watch->first_page * kPageSize + offset, .size = size, .timeout_seconds = kMemoryReadTimeoutSeconds};
    return client.start_call<Block>(request, kForever);
  };
  const wire::CheckWatchRequestT check{.id = watch->id, .record_version = watch->record_version};
  const uint64_t block_count = divide_rounding_up(watch->size, kBlockSize);
  uint64_t done_count = 0;
  const auto finish = [&](const Block& block, size_t size) -> Result<> {
    FLOE_RETURN_IF_ERROR(append_block(file, block, size));
    // The early checks bound the wasted work to twice that before the first write.
    ++done_count;
    const bool must_check = done_count == block_count || std::has_single_bit(done_count);
    return must_check ? client.start_call(check, kRequestTimeout).get() : Ok{};
  };
  const Result<> result = transfer_blocks<Block>("exporting", watch->size, start, finish);
  client.disconnect();
  FLOE_RETURN_IF_ERROR(result);
  return watch->size;
}

/// Copies the region from the disks, as of `cut` or of a new image, and returns its size.
Result<uint64_t> export_image(const ClusterDirectory& cluster, const std::string& name, CutId cut, OutputFile& file) {
  ClusterClient client(cluster);
  const Result<wire::OpenExportReplyT> image = client.call<wire::OpenExportReplyT>(
      wire::OpenExportRequestT{.region = name, .cut = cut, .yields_to_freeze = std::getenv(kJobIdVariable) == nullptr},
      {.activity = "capturing region " + name, .is_idempotent = true, .reply_timeout = kForever});
  FLOE_RETURN_IF_ERROR(image);
  for (uint64_t done_size = 0, failure_count = 0;;) {
    const auto start = [&client, first_offset = done_size](uint64_t offset, size_t size) {
      return client.start_call<Block>(wire::ReadExportRequestT{.offset = first_offset + offset, .size = size},
                                      kForever);
    };
    const auto finish = [&](const Block& block, size_t size) -> Result<> {
      FLOE_RETURN_IF_ERROR(append_block(file, block, size));
      done_size += size;
      failure_count = 0;
      return Ok{};
    };
    const Result<> result = transfer_blocks<Block>("exporting", image->size - done_size, start, finish);
    if (result) {
      return image->size;
    }
    FLOE_RETURN_IF_ERROR(check_interrupt());
    if (!may_resume_export(result.error()) || ++failure_count > kMaxResumptionCount) {
      return result.error();
    }
    ClusterClient next_client(cluster);  // Closing the previous connection first could release the image.
    // Not `is_idempotent`, which would also repeat the request after a restore has ended the image.
    const auto resumed = next_client.call<wire::OpenExportReplyT>(make_resume_request(name, *image),
                                                                  {.activity = "resuming the export"});
    if (!resumed && is_outcome_unknown(resumed.error())) {
      continue;
    }
    FLOE_RETURN_IF_ERROR(resumed);
    client.disconnect();
    client = std::move(next_client);
  }
}

Result<uint64_t> copy_region(const ClusterDirectory& cluster, const std::string& name, CutId cut, OutputFile& file) {
  if (cut == kNoCut && file.can_truncate()) {
    if (const Result<uint64_t> size = export_idle_region(cluster, name, file)) {
      return size;
    }
    FLOE_RETURN_IF_ERROR(file.truncate());
  }
  return export_image(cluster, name, cut, file);
}

/// If a restore ends a request, the restored cut may already hold the request's change.
Report report_change_error(Error error) {
  if (error.code == ErrorCode::kRolledBack) {
    error = {ErrorCode::kDisconnected, "a restore interrupted the command; `floe status` lists the regions"};
  }
  return report_call_error(error);
}

Report report_transfer(std::string text, const std::string& name, const Path& path, uint64_t size) {
  return {.text = std::move(text), .json = {{"region", name}, {"file", path}, {"size", size}}};
}

}  // namespace

Result<Report> import_region(const ClusterDirectory& cluster, const std::string& name, const std::string& group,
                             const Path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat information {};
  if (!file || ::fstat(file.get(), &information) != 0) {
    return make_system_error("open {}", path.native());
  }
  if (!S_ISREG(information.st_mode) || information.st_size == 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot import {}: it is {}", path.native(),
                      S_ISREG(information.st_mode) ? "empty" : "not a regular file");
  }
  catch_interrupts();
  ClusterClient client(cluster);
  FLOE_RETURN_IF_ERROR(client.attach(group));
  const wire::OpenRegionRequestT request{
      .name = name, .size = static_cast<uint64_t>(information.st_size), .must_create = true};
  // This wait ignores signals: only the reply tells whether the region is this command's to delete.
  const Result<wire::RegionT> region = client.start_call<wire::RegionT>(request, kRequestTimeout).get();
  if (!region) {
    return report_call_error(region.error());
  }
  Result<> written = write_region(client, *region, file.get(), path);
  if (written) {
    written = check_unmodified(file.get(), information, path);
  }
  if (!written) {
    client.disconnect();
    return delete_partial_region(cluster, *region, written.error());
  }
  // On the connection that wrote the region: after a restore, a new one would complete a region without those writes.
  const wire::CompleteImportRequestT completion{.name = name, .creation_id = region->creation_id};
  if (const Result<> completed = wait_for_result(client.start_call(completion, kForever), check_interrupt);
      !completed) {
    return report_change_error(completed.error());
  }
  return report_transfer(fmt::format("imported {} into region {}\n", format_size(region->size), make_printable(name)),
                         name, path, region->size);
}

Result<Report> export_region(const ClusterDirectory& cluster, const std::string& name, const Path& path, CutId cut,
                             bool is_json) {
  catch_interrupts();
  Result<OutputFile> file = OutputFile::open(path);
  FLOE_RETURN_IF_ERROR(file);
  if (is_json && file->is_standard_output() && !std::filesystem::is_character_file(path)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is the standard output, which --json needs for its report",
                      path.native());
  }
  const Result<uint64_t> size = copy_region(cluster, name, cut, *file);
  FLOE_RETURN_IF_ERROR(size);
  FLOE_RETURN_IF_ERROR(file->commit());
  const std::string text = fmt::format("exported {} of region {} to {}\n", format_size(*size), make_printable(name),
                                       make_printable(path.native()));
  return report_transfer(file->is_standard_output() ? "" : text, name, path, *size);
}

Result<Report> delete_region(const ClusterDirectory& cluster, const std::string& name, bool is_forced) {
  ClusterClient client(cluster);
  const Result<wire::StatusReplyT> status = client.get_status();
  FLOE_RETURN_IF_ERROR(status);
  // The leader would keep the request until the thaw, even if this command were interrupted.
  if (status->state == wire::ClusterState::kFrozen) {
    return make_error(ErrorCode::kConflict, "the cluster is frozen; `floe thaw` admits writes again");
  }
  const Result<> deleted = client.call(wire::DeleteRegionRequestT{.name = name, .must_be_unused = !is_forced},
                                       {.activity = "deleting the region", .reply_timeout = kForever});
  if (!deleted) {
    return report_change_error(deleted.error());
  }
  return Report{.text = fmt::format("deleted region {}\n", make_printable(name)), .json = {{"region", name}}};
}

}  // namespace floe::cli
