// The lifetime of the process's one client.
#include <absl/strings/numbers.h>
#include <pthread.h>

#include <atomic>
#include <cstdlib>
#include <mutex>

#include "base/groups.h"
#include "client/cancellation_blocker.h"
#include "client/client.h"
#include "client/interception/space_pointers.h"
#include "client/interception/system_calls.h"
#include "client/retry.h"
#include "client/space/space_mapping.h"
#include "wire/client.fbs.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

std::atomic<floe_client*> process_client = nullptr;
/// Serializes floe_connect and floe_disconnect, which change the state of the whole process.
std::mutex connection_mutex;

/// The child gets no use of the parent's client, and does not keep its connection open. It may connect its own.
void close_client_in_child() {
  std::construct_at(&connection_mutex);  // Its holder, if any, is a thread of the parent.
  if (floe_client* client = process_client.exchange(nullptr)) {
    stop_interception();
    client->connection->close_after_fork();
    client->mapping->close_after_fork();
  }
}

/// Returns 0 unless this process is a task, or was started by one.
template <typename Number>
Number get_task_variable(const char* name) {
  const char* text = std::getenv(name);
  Number value = 0;
  return text != nullptr && absl::SimpleAtoi(text, &value) ? value : 0;
}

Result<std::unique_ptr<floe_client>> attach_client(const std::string& socket_path) {
  const Result<std::string> group = read_group_variable();
  FLOE_RETURN_IF_ERROR(group);
  auto connection = NodeConnection::open_and_ping(socket_path);
  FLOE_RETURN_IF_ERROR(connection);
  auto client = std::make_unique<floe_client>();
  client->connection = *std::move(connection);

  const auto reply = client->connection->call<wire::AttachReplyT>(
      wire::AttachRequestT{.job_id = get_task_variable<uint64_t>(kJobIdVariable),
                           .task_index = get_task_variable<uint32_t>(kTaskIndexVariable),
                           .group = *group});
  FLOE_RETURN_IF_ERROR(reply);
  ipc::Descriptors descriptors = client->connection->take_descriptors();
  if (descriptors.size() != 2) {
    return make_error(ErrorCode::kSystem, "did not receive the memfd of the node at {}: check `ulimit -n`",
                      socket_path);
  }
  client->connection->set_generation(reply->generation);

  auto mapping = SpaceMapping::open(*client->connection, std::move(descriptors[0]), std::move(descriptors[1]));
  if (mapping.has_error(ErrorCode::kRolledBack)) {
    return make_error(ErrorCode::kUnavailable, "generation {} ended during floe_connect", reply->generation);
  }
  FLOE_RETURN_IF_ERROR(mapping);
  client->mapping = *std::move(mapping);
  return client;
}

Result<> connect_client(const char* socket_path, floe_client** result) {
  FLOE_RETURN_IF_ERROR(check_not_null(static_cast<const void*>(result), "client"));
  static std::once_flag registration;
  std::call_once(registration, [] { ::pthread_atfork(nullptr, nullptr, close_client_in_child); });
  ::pthread_testcancel();
  const CancellationBlocker cancellation_blocker;
  const std::scoped_lock lock(connection_mutex);
  if (process_client != nullptr) {
    return Error{ErrorCode::kInvalidArgument, "this process already has a client: call floe_disconnect first"};
  }
  *result = nullptr;
  if (socket_path == nullptr) {
    socket_path = std::getenv("FLOE_SOCKET");
  }
  if (socket_path == nullptr) {
    return Error{
        ErrorCode::kInvalidArgument,
        "socket_path is NULL and FLOE_SOCKET is not set: start a job with `floe run`, or set it to a node's socket"};
  }
  auto client = retry_while_unavailable([&] { return attach_client(socket_path); });
  FLOE_RETURN_IF_ERROR(client);
  FLOE_RETURN_IF_ERROR(start_interception());
  *result = (*client).release();
  process_client = *result;
  return Ok{};
}

}  // namespace

Result<> check_output(const void* pointer, size_t size, const char* parameter_name) {
  FLOE_RETURN_IF_ERROR(check_not_null(pointer, parameter_name));
  if (!is_in_space(pointer)) {
    return Ok{};
  }
  const std::scoped_lock lock(connection_mutex);
  const floe_client* client = process_client;
  return client != nullptr ? client->protection.check_writable(pointer, size) : Ok{};
}

}  // namespace floe

floe_status floe_connect(const char* socket_path, floe_client** client) {
  return floe::run_api_call([&] { return floe::connect_client(socket_path, client); });
}

void floe_disconnect(floe_client* client) {
  if (client == nullptr) {
    return;
  }
  const floe::CancellationBlocker cancellation_blocker;
  const std::scoped_lock lock(floe::connection_mutex);
  floe_client* expected = client;
  if (floe::process_client.compare_exchange_strong(expected, nullptr)) {
    floe::stop_interception();
    const char* task_socket_path = std::getenv("FLOE_SOCKET");
    if (floe::has_run_task() && task_socket_path != nullptr &&
        client->connection->get_socket_path() == task_socket_path) {
      client->mapping->keep_task_suspension();
    }
    delete client;
  }
}

uint64_t floe_get_generation(const floe_client* client) {
  return client != nullptr ? client->connection->get_generation() : floe::kAnyGeneration;
}
