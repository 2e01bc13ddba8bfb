// A region as of a cut. The node keeps the image for as long as the snapshot's own connection is open.
#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>

#include "base/groups.h"
#include "base/pages.h"
#include "client/cancellation_blocker.h"
#include "client/client.h"
#include "client/retry.h"
#include "client/space/export_resumption.h"
#include "wire/admin.fbs.h"
#include "wire/client.fbs.h"
#include "wire/task_protocol.h"
#include "wire/transfer_limit.h"

struct floe_snapshot {  // NOLINT(readability-identifier-naming): the C API fixes the name.
  std::atomic<floe::NodeConnection*> connection = nullptr;         ///< The last of `connections`.
  std::mutex mutex;                                                ///< Guards `connections`.
  std::vector<std::unique_ptr<floe::NodeConnection>> connections;  ///< Another thread may still use an earlier one.
  floe::wire::ResumeExportRequestT resume_request;
  uint64_t cut_id = FLOE_NOW;
  size_t size = 0;
};

namespace floe {
namespace {

/// `request` names the region or the group whose last cut FLOE_LAST_CUT stands for.
Result<uint64_t> resolve_cut(NodeConnection& connection, const wire::ListCutsRequestT& request, uint64_t cut_id) {
  if (cut_id != FLOE_LAST_CUT) {
    return cut_id;
  }
  const auto reply = connection.call<wire::ListCutsReplyT>(request);
  FLOE_RETURN_IF_ERROR(reply);
  if (reply->last_cut == kNoCut) {
    return make_error(
        ErrorCode::kNotFound, "there is no completed cut of {}",
        request.groups.empty() ? fmt::format("region \"{}\"", request.region) : describe_groups(request.groups));
  }
  return reply->last_cut;
}

Result<> open_image(floe_snapshot& snapshot, const char* name, uint64_t cut_id) {
  const wire::ListCutsRequestT last_cut_request{.region = name};
  Result<uint64_t> cut = resolve_cut(*snapshot.connection.load(), last_cut_request, cut_id);
  while (cut) {
    snapshot.cut_id = *cut;
    const wire::OpenExportRequestT request{
        .region = name, .cut = *cut, .yields_to_freeze = std::getenv(kJobIdVariable) == nullptr};
    const auto reply = snapshot.connection.load()->call<wire::OpenExportReplyT>(request);
    if (reply) {
      snapshot.size = reply->size;
      snapshot.resume_request = make_resume_request(name, *reply);
      return Ok{};
    }
    if (reply.has_error(ErrorCode::kNotFound)) {
      // The last cut may have expired between the two requests.
      cut = resolve_cut(*snapshot.connection.load(), last_cut_request, cut_id);
    }
    if (cut && *cut == snapshot.cut_id) {
      return reply.error();
    }
  }
  return cut.error();
}

Result<std::unique_ptr<NodeConnection>> connect_to_node(const char* socket_path) {
  socket_path = socket_path != nullptr ? socket_path : std::getenv("FLOE_SOCKET");
  FLOE_RETURN_IF_ERROR(check_not_null(socket_path, "$FLOE_SOCKET is not set, and socket_path"));
  return NodeConnection::open_and_ping(socket_path);
}

Result<> set_cut_pinned(const char* socket_path, uint64_t* cut_id, bool is_pinned) {
  FLOE_RETURN_IF_ERROR(check_output(cut_id, sizeof(*cut_id), "cut_id"));
  if (*cut_id == FLOE_NOW || (*cut_id == FLOE_LAST_CUT && !is_pinned)) {
    return make_error(ErrorCode::kInvalidArgument, "cut_id {} is not the id of a cut", *cut_id);
  }
  const Result<std::string> group = read_group_variable();
  FLOE_RETURN_IF_ERROR(group);
  const auto connection = connect_to_node(socket_path);
  FLOE_RETURN_IF_ERROR(connection);
  return retry_while_unavailable([&]() -> Result<> {
    Result<> result = Ok{};
    // The last cut may expire between the two requests.
    for (uint64_t previous_cut = kNoCut; result || result.has_error(ErrorCode::kNotFound);) {
      const Result<uint64_t> cut = resolve_cut(**connection, {.groups = {*group}}, *cut_id);
      FLOE_RETURN_IF_ERROR(cut);
      if (std::exchange(previous_cut, *cut) == *cut) {
        break;
      }
      result = (*connection)->call(wire::PinCutRequestT{.cut = *cut, .is_pinned = is_pinned, .groups = {*group}});
      // The caller may name a cut of other groups, which must then be whole.
      if (result.has_error(ErrorCode::kNotFound) && *cut_id != FLOE_LAST_CUT) {
        result = (*connection)->call(wire::PinCutRequestT{.cut = *cut, .is_pinned = is_pinned});
      }
      if (result) {
        *cut_id = *cut;
      }
    }
    return result;
  });
}

Result<> open_snapshot(const char* socket_path, const char* name, uint64_t cut_id, floe_snapshot** result) {
  FLOE_RETURN_IF_ERROR(check_output(static_cast<const void*>(result), sizeof(void*), "snapshot"));
  *result = nullptr;
  FLOE_RETURN_IF_ERROR(check_not_null(name, "name"));
  auto connection = connect_to_node(socket_path);
  FLOE_RETURN_IF_ERROR(connection);
  auto snapshot = std::make_unique<floe_snapshot>();
  snapshot->connection = snapshot->connections.emplace_back(*std::move(connection)).get();
  FLOE_RETURN_IF_ERROR(retry_while_unavailable([&] { return open_image(*snapshot, name, cut_id); }));
  *result = snapshot.release();
  return Ok{};
}

Result<> resume_snapshot(floe_snapshot& snapshot, const NodeConnection& failed_connection) {
  const std::scoped_lock lock(snapshot.mutex);
  if (snapshot.connection != &failed_connection) {
    return Ok{};
  }
  auto connection = NodeConnection::open(failed_connection.get_socket_path());
  FLOE_RETURN_IF_ERROR(connection);
  FLOE_RETURN_IF_ERROR((*connection)->call<wire::OpenExportReplyT>(snapshot.resume_request));
  snapshot.connection = snapshot.connections.emplace_back(*std::move(connection)).get();
  return Ok{};
}

/// Repeats `request` once if the node has left the cluster and rejoined it.
template <typename Reply = Ok, typename Request>
Result<Reply> call_snapshot_node(floe_snapshot& snapshot, const Request& request) {
  NodeConnection& connection = *snapshot.connection.load();
  Result<Reply> reply = connection.call<Reply>(request);
  if (reply || !may_resume_export(reply.error()) || !connection.check_not_inherited()) {
    return reply;
  }
  FLOE_RETURN_IF_ERROR(retry_while_unavailable([&] { return resume_snapshot(snapshot, connection); }));
  return snapshot.connection.load()->call<Reply>(request);
}

Result<> read_snapshot(floe_snapshot* snapshot, size_t offset, std::byte* destination, size_t size) {
  FLOE_RETURN_IF_ERROR(check_not_null(snapshot, "snapshot"));
  FLOE_RETURN_IF_ERROR(check_output(destination, size, "destination"));
  if (offset > snapshot->size || size > snapshot->size - offset) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read {} bytes at offset {} of a snapshot of {} bytes", size,
                      offset, snapshot->size);
  }
  for (const size_t end = offset + size; offset < end;) {
    const size_t skipped_size = offset % kPageSize;
    const wire::ReadExportRequestT request{.offset = offset - skipped_size,
                                           .size = std::min(end - offset + skipped_size, wire::kMaxTransferSize)};
    const auto reply = call_snapshot_node<wire::WithPayload<wire::AcknowledgementT>>(*snapshot, request);
    FLOE_RETURN_IF_ERROR(reply);
    if (reply->payload.size() != request.size) {
      return make_error(ErrorCode::kSystem, "the node returned {} bytes, expected {}", reply->payload.size(),
                        request.size);
    }
    destination = std::ranges::copy(reply->payload.span().subspan(skipped_size), destination).out;
    offset = request.offset + request.size;
  }
  return Ok{};
}

Result<> check_snapshot_part(floe_snapshot* snapshot, size_t offset, size_t size, const floe_array_layout* layout) {
  FLOE_RETURN_IF_ERROR(check_not_null(snapshot, "snapshot"));
  wire::CheckExportLayoutRequestT request{.size = size, .offset = offset};
  FLOE_RETURN_IF_ERROR(set_layout(request, layout));
  return call_snapshot_node(*snapshot, request);
}

}  // namespace
}  // namespace floe

floe_status floe_open_snapshot(const char* socket_path, const char* name, uint64_t cut_id, floe_snapshot** snapshot) {
  return floe::run_api_call([&] { return floe::open_snapshot(socket_path, name, cut_id, snapshot); });
}

floe_status floe_pin_cut(const char* socket_path, uint64_t* cut_id) {
  return floe::run_api_call([&] { return floe::set_cut_pinned(socket_path, cut_id, true); });
}

floe_status floe_unpin_cut(const char* socket_path, uint64_t cut_id) {
  return floe::run_api_call([&] { return floe::set_cut_pinned(socket_path, &cut_id, false); });
}

void floe_close_snapshot(floe_snapshot* snapshot) {
  if (snapshot == nullptr) {
    return;
  }
  const floe::CancellationBlocker cancellation_blocker;
  if (snapshot->connection.load()->check_not_inherited()) {
    snapshot->connection.load()->shut_down();  // A forked child's copy of the socket must not keep the image.
    delete snapshot;
  } else {
    snapshot->connection.load()
        ->close_after_fork();  // The destructor would wait for the calls of the parent's threads.
  }
}

size_t floe_get_snapshot_size(const floe_snapshot* snapshot) { return snapshot != nullptr ? snapshot->size : 0; }

uint64_t floe_get_snapshot_cut(const floe_snapshot* snapshot) {
  return snapshot != nullptr ? snapshot->cut_id : FLOE_NOW;
}

floe_status floe_check_snapshot_layout(floe_snapshot* snapshot, size_t size, const floe_array_layout* layout) {
  return floe_check_snapshot_part(snapshot, 0, size, layout);
}

floe_status floe_check_snapshot_part(floe_snapshot* snapshot, size_t offset, size_t size,
                                     const floe_array_layout* layout) {
  return floe::run_api_call([&] { return floe::check_snapshot_part(snapshot, offset, size, layout); });
}

floe_status floe_read_snapshot(floe_snapshot* snapshot, size_t offset, void* destination, size_t size) {
  return floe::run_api_call(
      [&] { return floe::read_snapshot(snapshot, offset, static_cast<std::byte*>(destination), size); });
}
