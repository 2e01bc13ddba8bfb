#include "jobs/record/job_record.h"

#include <absl/container/btree_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/groups.h"
#include "base/hash.h"
#include "base/pages.h"
#include "base/probe.h"
#include "jobs/record/append_file_record.h"
#include "wire/codec.h"

namespace floe {
namespace {

Result<> validate_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxJobNameSize || name.front() == '-' || !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "job name '{:.100}' is invalid: use 1 to {} letters, digits, '.', '_' or '-', and no leading '-'",
                      name, kMaxJobNameSize);
  }
  return Ok{};
}

Result<> validate_command(const wire::RunJobRequestT& request) {
  if (!request.program.starts_with('/') || request.arguments.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "program '{}' must be an absolute path, with an argument 0",
                      request.program);
  }
  std::vector<std::string_view> strings{request.program,      request.working_directory, request.mount_point,
                                        request.mpi_launcher, request.save_check,        request.allocation_id};
  strings.insert(strings.end(), request.arguments.begin(), request.arguments.end());
  strings.insert(strings.end(), request.environment.begin(), request.environment.end());
  strings.insert(strings.end(), request.program_files.begin(), request.program_files.end());
  strings.insert(strings.end(), request.append_files.begin(), request.append_files.end());
  strings.insert(strings.end(), request.dependency_files.begin(), request.dependency_files.end());
  size_t size = 0;
  for (const std::string_view text : strings) {
    if (text.find('\0') != std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument, "the command or environment of job '{}' contains a NUL byte",
                        request.name);
    }
    size += text.size() + 1;
  }
  if (size > kMaxCommandSize) {
    return make_error(ErrorCode::kInvalidArgument, "the command and environment have {} bytes; the limit is {}", size,
                      kMaxCommandSize);
  }
  return Ok{};
}

constexpr size_t kStoredJobOverhead = 128;

/// A later command of a batch allocation is compared with that of the ended job.
bool is_command_needed(const wire::JobRecordT& record) {
  return record.state < wire::JobState::kDone || !record.request->allocation_id.empty();
}

/// Each string also has a length, an offset and padding.
uint64_t sum_string_bytes(const std::vector<std::string>& strings) {
  uint64_t byte_count = 0;
  for (const std::string& text : strings) {
    byte_count += text.size() + 3 * sizeof(uint32_t);
  }
  return byte_count;
}

uint64_t estimate_command_size(const wire::RunJobRequestT& request) {
  return sum_string_bytes(request.arguments) + sum_string_bytes(request.environment);
}

uint64_t estimate_size_without_command(const wire::RunJobRequestT& request) {
  constexpr uint64_t kFixedRecordSize = 512;
  return kFixedRecordSize + request.program.size() + request.working_directory.size() +
         request.task_count * (sizeof(wire::TaskRecord) + sizeof(wire::TaskEstimate)) +
         sum_string_bytes(request.program_files) + sum_string_bytes(request.dependency_files) +
         sum_string_bytes(request.append_files);
}

Result<std::vector<wire::JobRecordT>> parse_snapshot(const Buffer& bytes) {
  // A snapshot may be a slice of a manifest, which need not be aligned.
  const auto snapshot = wire::deserialize<wire::JobSnapshotT>(Buffer::copy_from(bytes.span()).span());
  FLOE_RETURN_IF_ERROR(snapshot);
  if (snapshot->format_version == 0 || snapshot->format_version > kJobSnapshotVersion) {
    return make_error(ErrorCode::kDataLoss, "it has format version {}, but this release reads version {}",
                      snapshot->format_version, kJobSnapshotVersion);
  }
  std::vector<wire::JobRecordT> records;
  for (const auto& job : snapshot->jobs) {
    auto record = wire::deserialize<wire::JobRecordT>(std::as_bytes(std::span(job->record)));
    FLOE_RETURN_IF_ERROR(record);
    convert_file_sizes(*record);
    FLOE_RETURN_IF_ERROR(validate_record(*record));
    records.push_back(*std::move(record));
  }
  return records;
}

}  // namespace

Result<> validate_run_request(const wire::RunJobRequestT& request) {
  FLOE_RETURN_IF_ERROR(validate_name(request.name));
  FLOE_RETURN_IF_ERROR(validate_group(request.group));
  if (request.task_count == 0 || request.task_count > kMaxTaskCount) {
    return make_error(ErrorCode::kInvalidArgument, "task count {} is not between 1 and {}", request.task_count,
                      kMaxTaskCount);
  }
  if (request.append_file_sizes.size() != request.append_files.size()) {
    return make_error(ErrorCode::kInvalidArgument, "{} append-only files have {} sizes", request.append_files.size(),
                      request.append_file_sizes.size());
  }
  if (request.mpi_launcher.empty() != (request.state_size == 0) || request.state_size > kSpaceSize ||
      (request.state_size > 0 &&
       (!request.is_restartable || (request.save_signal != 0 && !request.replaces_processes)))) {
    return make_error(ErrorCode::kInvalidArgument, "the MPI options of job '{}' contradict each other", request.name);
  }
  absl::btree_set<NodeId> nodes;
  for (const NodeId node : request.nodes) {
    if (!nodes.insert(node).second) {
      return make_error(ErrorCode::kInvalidArgument, "node {} is named twice", node);
    }
  }
  return validate_command(request);
}

Result<> validate_run_nodes(const wire::RunJobRequestT& request, const std::vector<NodeId>& task_hosts,
                            size_t default_host_count) {
  for (const NodeId node : request.nodes) {
    if (!std::ranges::binary_search(task_hosts, node)) {
      return make_error(ErrorCode::kInvalidArgument, "node {} cannot host tasks: it does not exist or is not active",
                        node);
    }
  }
  const size_t node_count = request.nodes.empty() ? std::max<size_t>(default_host_count, 1) : request.nodes.size();
  if (divide_rounding_up(request.task_count, node_count) > kMaxTasksPerNode) {
    return make_error(ErrorCode::kInvalidArgument, "{} tasks on {} nodes exceed the limit of {} tasks a node",
                      request.task_count, node_count, kMaxTasksPerNode);
  }
  return Ok{};
}

Result<> validate_record(const wire::JobRecordT& record) {
  FLOE_RETURN_IF_ERROR(validate_run_request(*record.request));
  const auto is_valid = [](const wire::TaskRecord& task) { return task.progress() <= wire::TaskProgress::kExited; };
  if (record.state > wire::JobState::kFailed || record.tasks.size() != record.request->task_count ||
      !std::ranges::all_of(record.tasks, is_valid) ||
      record.append_files.size() != record.request->append_files.size() ||
      (record.saves != nullptr) != (record.request->state_size > 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the record of job '{}' has an invalid state, task list or file list", record.request->name);
  }
  return Ok{};
}

wire::JobRecordT create_record(uint64_t id, uint64_t creation_index, wire::RunJobRequestT request) {
  wire::JobRecordT record;
  record.id = id;
  record.creation_index = creation_index;
  record.tasks.assign(request.task_count, {0, NodeId::kNone, wire::TaskProgress::kPending});
  if (!request.mount_point.empty()) {
    record.directories.push_back(std::make_unique<wire::DirectoryRecordT>(
        wire::DirectoryRecordT{.mount_point = request.mount_point, .inode = request.directory_inode}));
  }
  for (const uint64_t size : request.append_file_sizes) {
    record.append_files.push_back(std::make_unique<wire::AppendFileRecordT>(wire::AppendFileRecordT{.size = size}));
  }
  if (request.state_size > 0) {
    record.saves = std::make_unique<wire::SaveRecordT>();
  }
  if (request.is_attached) {
    record.output = std::make_unique<wire::StoredOutputT>();
    record.output->reader_cursor = 0;
  }
  record.request = std::make_unique<wire::RunJobRequestT>(std::move(request));
  return record;
}

wire::JobSummaryT summarize_record(const wire::JobRecordT& record) {
  const wire::SaveRecordT saves = record.saves ? *record.saves : wire::SaveRecordT();
  return {.id = record.id,
          .name = record.request->name,
          .state = record.state,
          .step_index = record.saves ? saves.rank_step_index : record.step_index,
          .task_count = record.request->task_count,
          .reason = record.state == wire::JobState::kRunning ? "" : record.reason,
          .has_killed_writer = record.has_killed_writer,
          .is_removed = record.is_removed,
          .state_size = record.request->state_size,
          .has_saved = saves.has_saved,
          .saved_step_index = saves.saved_step_index,
          .save_failure = saves.failure,
          .is_save_behind = saves.is_behind,
          .group = record.request->group};
}

void set_task_progress(wire::TaskRecord& task, wire::TaskProgress progress) {
  task = {task.last_step_index(), task.node(), progress};
}

bool is_task_done(const wire::TaskRecord& task) { return task.progress() >= wire::TaskProgress::kExiting; }

bool has_task_started(const wire::JobRecordT& record, uint32_t task_index) {
  return record.step_index > 0 || std::ranges::binary_search(record.started_tasks, task_index);
}

uint64_t hash_program_files(const std::vector<std::string>& files) {
  uint64_t hash = 0;
  for (const std::string& file : absl::btree_set<std::string>(files.begin(), files.end())) {
    for (const char character : file) {
      hash = mix_bits(hash ^ static_cast<uint8_t>(character));
    }
  }
  return hash;
}

uint64_t get_task_step_index(const wire::JobRecordT& record, const wire::TaskRecord& task) {
  return std::max(record.step_index, task.last_step_index());
}

uint64_t get_end_step_index(const wire::JobRecordT& record) {
  return get_task_step_index(record, std::ranges::max(record.tasks, {}, &wire::TaskRecord::last_step_index)) + 1;
}

void interrupt_step(wire::JobRecordT& record, uint64_t end_step_index) {
  const auto exiting = std::ranges::find_if(record.tasks, [&](const wire::TaskRecord& task) {
    return task.progress() == wire::TaskProgress::kExiting &&
           (!record.request->is_restartable || task.last_step_index() < record.step_index);
  });
  if (exiting != record.tasks.end()) {
    record.state = wire::JobState::kInterrupted;
    record.reason = fmt::format("at the cut, task {} had ended its last step, {}, but its process had not exited",
                                exiting - record.tasks.begin(), exiting->last_step_index());
  } else if (!record.request->is_restartable) {
    record.state = wire::JobState::kInterrupted;
    record.reason = fmt::format("the cut is inside step {}, and the job is not restartable", record.step_index);
  } else if (end_step_index > record.step_index + 1) {
    count_probe<"jobs.interrupted_across_steps">();
    record.state = wire::JobState::kInterrupted;
    record.reason =
        fmt::format("at the cut, the tasks were inside different steps from {} to {}, which cannot be repeated",
                    record.step_index, end_step_index - 1);
  } else {
    count_probe<"jobs.step_restarted">();
    for (wire::TaskRecord& task : record.tasks) {
      if (!is_task_done(task) || task.last_step_index() == record.step_index) {
        set_task_progress(task, wire::TaskProgress::kPending);
      }
    }
  }
}

// HOME locates the undo logs.
void trim_finished_command(wire::JobRecordT& record) {
  if (!is_command_needed(record)) {
    record.request->arguments.resize(1);
    std::erase_if(record.request->environment, [](const std::string& entry) { return !entry.starts_with("HOME="); });
  }
}

uint64_t estimate_record_size(const wire::RunJobRequestT& request) {
  return estimate_size_without_command(request) + estimate_command_size(request);
}

uint64_t estimate_record_size(const wire::JobRecordT& record) {
  return estimate_size_without_command(*record.request) +
         (is_command_needed(record) ? estimate_command_size(*record.request)
                                    : record.request->arguments.front().size()) +
         sum_string_bytes(record.accepted_files) + sum_string_bytes(record.loaded_files) +
         sum_string_bytes(record.untruncated_files) + sum_string_bytes(record.damaged_files) + record.reason.size();
}

Buffer serialize_snapshot(const std::vector<wire::JobRecordT>& records) {
  if (records.empty()) {
    return {};
  }
  // A builder that grew would hold the jobs' output twice.
  size_t size = 0;
  for (const wire::JobRecordT& record : records) {
    size += wire::serialize(record).size() + kStoredJobOverhead;
  }
  flatbuffers::FlatBufferBuilder builder(size + kStoredJobOverhead);
  std::vector<flatbuffers::Offset<wire::StoredJob>> jobs;
  for (const wire::JobRecordT& record : records) {
    const Buffer bytes = wire::serialize(record);
    jobs.push_back(wire::CreateStoredJob(
        builder, builder.CreateVector(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size())));
  }
  builder.Finish(wire::CreateJobSnapshot(builder, kJobSnapshotVersion, builder.CreateVector(jobs)));
  return wire::release_buffer(builder);
}

Result<std::vector<wire::JobRecordT>> deserialize_snapshot(const Buffer& snapshot) {
  if (snapshot.empty()) {
    return std::vector<wire::JobRecordT>();
  }
  auto records = parse_snapshot(snapshot);
  if (!records) {
    return make_error(ErrorCode::kDataLoss, "the job snapshot is unreadable: {}", records.error().message);
  }
  return records;
}

}  // namespace floe
