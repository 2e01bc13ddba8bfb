#include "coherence/memory_service.h"

#include "wire/transfer_limit.h"

namespace floe {
namespace {

Error make_timeout_error(uint64_t offset) {
  return make_error(ErrorCode::kUnavailable, "timed out waiting for the page at address {:#x}", kSpaceAddress + offset);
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
  auto promise = std::make_shared<Promise<size_t>>();
  auto request = std::make_shared<AccessRequest>();
  request->window = {offset / kPageSize, count_pages(offset % kPageSize + data.size())};
  request->access = access;
  request->client = client;
  request->on_ready = [this, promise, offset, data, access](const Result<PageRun>& run) {
    if (!run) {
      return promise->set(run.error());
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
    timer.start(deadline - clock_.now(), [weak_request = std::weak_ptr(request), offset] {
      if (const auto expired = weak_request.lock(); expired && expired->on_ready) {
        std::exchange(expired->on_ready, nullptr)(make_timeout_error(offset));
      }
    });
  }
  request.reset();
  const size_t size = co_await std::move(result);
  co_return size;
}

}  // namespace floe
