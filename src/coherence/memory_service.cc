#include "coherence/memory_service.h"

#include "wire/transfer_limit.h"

namespace floe {
namespace {

Error make_timeout_error(uint64_t offset) {
  return make_error(ErrorCode::kUnavailable, "timed out waiting for the page at address {:#x}", kSpaceAddress + offset);
}

Error make_disconnection_error(ClientId client) {
  return make_error(ErrorCode::kDisconnected, "client {} has disconnected", client);
}

/// Does nothing if `weak_request` has completed.
void fail_request(const std::weak_ptr<AccessRequest>& weak_request, const Error& error) {
  if (const auto request = weak_request.lock(); request && request->on_ready) {
    std::exchange(request->on_ready, nullptr)(error);
  }
}

}  // namespace

MemoryService::MemoryService(Clock& clock, wire::ClientDispatcher& clients, Generation generation, PageMapping& mapping,
                             PageAccess& access)
    : clock_(clock), handlers_(clients, generation), mapping_(mapping), access_(access) {
  handlers_.serve<wire::ReadMemoryRequestT>([this](ClientId client, auto request) { return read(client, request); });
  handlers_.serve<wire::WithPayload<wire::WriteMemoryRequestT>>([this](ClientId client, auto request) {
    return copy(client, request.message.offset, request.payload, Access::kWrite, request.message.timeout_seconds);
  });
}

void MemoryService::forget_client(ClientId client) {
  if (const auto entry = requests_by_client_.extract(client)) {
    for (const std::weak_ptr<AccessRequest>& request : entry.mapped()) {
      fail_request(request, make_disconnection_error(client));
    }
  }
}

Future<wire::WithPayload<wire::AcknowledgementT>> MemoryService::read(ClientId client,
                                                                      wire::ReadMemoryRequestT request) {
  if (request.size > wire::kMaxTransferSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "a read of {} bytes exceeds the limit of {} for one request",
                         request.size, wire::kMaxTransferSize);
  }
  wire::WithPayload<wire::AcknowledgementT> reply{{}, Buffer::allocate(request.size)};
  co_await copy(client, request.offset, reply.payload, Access::kRead, request.timeout_seconds);
  co_return std::move(reply);
}

Future<> MemoryService::copy(ClientId client, uint64_t offset, Buffer data, Access access, double timeout_seconds) {
  const Duration timeout = timeout_seconds < 0 ? kForever : from_seconds(timeout_seconds);
  const TimePoint deadline = clock_.now() + timeout;
  requests_by_client_.try_emplace(client);
  const Result<> validity =
      co_await with_timeout(clock_, access_.validate_range(offset, data.size()), timeout).as_result();
  if (!validity) {
    co_return validity.has_error(ErrorCode::kTimeout) ? make_timeout_error(offset) : validity.error();
  }
  for (size_t done_size = 0; done_size < data.size();) {
    const Buffer rest = data.slice(done_size, data.size() - done_size);
    const size_t prefix_size = co_await copy_prefix(client, offset + done_size, rest, access, deadline);
    done_size += prefix_size;
  }
  co_return Ok{};
}

Future<size_t> MemoryService::copy_prefix(ClientId client, uint64_t offset, Buffer data, Access access,
                                          TimePoint deadline) {
  if (!requests_by_client_.contains(client)) {
    co_return make_disconnection_error(client);
  }
  auto promise = std::make_shared<Promise<size_t>>();
  auto request = std::make_shared<AccessRequest>();
  request->window = {offset / kPageSize, count_pages(offset % kPageSize + data.size())};
  request->access = access;
  request->client = client;
  request->on_ready = [this, promise, client, offset, data, access](const Result<PageRun>& run) {
    if (!run) {
      return promise->set(run.error());
    }
    // The client is alive while this node holds the pages, so the write precedes any that follows its death.
    if (access == Access::kWrite && mapping_.has_client_hung_up(client)) {
      return promise->set(make_disconnection_error(client));
    }
    const Buffer prefix = data.slice(0, std::min(data.size(), run->end() * kPageSize - offset));
    access == Access::kWrite ? mapping_.write_frames(offset, prefix) : mapping_.read_frames(offset, prefix.span());
    const uint64_t remaining_count = count_pages(data.size() - prefix.size());
    access_.prefetch({run->end(), remaining_count}, access);
    promise->set(prefix.size());
  };
  access_.acquire(request);

  Future<size_t> result = promise->get_future();
  promise.reset();  // Only the request keeps it, so the end of the generation ends this call.
  Timer timer(clock_);
  if (!result.is_ready()) {
    std::vector<std::weak_ptr<AccessRequest>>& requests = requests_by_client_.at(client);
    std::erase_if(requests, [](const auto& other) { return other.expired(); });
    requests.push_back(request);
    timer.start(deadline - clock_.now(), [weak_request = std::weak_ptr(request), offset] {
      fail_request(weak_request, make_timeout_error(offset));
    });
  }
  request.reset();
  const size_t size = co_await std::move(result);
  co_return size;
}

}  // namespace floe
