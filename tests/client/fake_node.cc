#include "fake_node.h"

#include "linux/worker_pool.h"
#include "wire/admin.fbs.h"
#include "wire/client.fbs.h"

namespace floe {

void FakeNode::State::allocate_missing_frames(PageRun run) {
  for (const PageRun gap : frames.find_gaps(run)) {
    mapping->allocate_frames(gap);
  }
  frames.insert(run);
}

void FakeNode::State::free_frames(PageRun run) {
  mapping->free_frames(run);
  frames.erase(run);
}

FakeNode::FakeNode(const std::string& socket_path) {
  std::promise<EventLoop*> started;
  std::future<EventLoop*> started_loop = started.get_future();
  thread_ = std::thread([this, socket_path, started = std::move(started)]() mutable {
    EventLoop loop;
    WorkerPool compute(loop, get_compute_thread_limit());
    state_.mapping = *UserfaultMapping::open(loop, compute);
    state_.mapping->reset(state_.generation);
    state_.mapping->extend_lease(kForever);
    state_.mapping->set_fault_handler([this](PageFault fault) { handle_fault(fault); });
    auto server = *ClientServer::open(
        loop, socket_path, *state_.mapping,
        [this](ClientId, const Packet& request, ClientServer::ReplySink sink) {
          handle_request(request, std::move(sink));
        },
        [](ClientId) {});
    started.set_value(&loop);
    loop.run();
    server.reset();
    state_ = {};
  });
  loop_ = started_loop.get();
}

FakeNode::~FakeNode() {
  run([this](State&) { loop_->stop(); });
  thread_.join();
}

void FakeNode::handle_fault(PageFault fault) {
  state_.faults.push_back(fault);
  if (!state_.servable_run.contains(fault.page)) {
    state_.mapping->fail(fault);
  } else if (!state_.ignores_faults) {
    state_.allocate_missing_frames({fault.page, 1});
    state_.mapping->map(fault.client, {fault.page, 1}, fault.access);
  }
}

void FakeNode::handle_request(const Packet& request, ClientServer::ReplySink sink) {
  if (wire::decode<wire::PingRequestT>(request)) {
    sink(wire::encode(Ok{}));
  } else if (state_.refusal_count > 0) {
    --state_.refusal_count;
    sink(wire::encode_error({ErrorCode::kUnavailable, "the node is starting"}));
  } else if (wire::decode<wire::AttachRequestT>(request)) {
    sink(wire::encode(wire::AttachReplyT{.generation = state_.generation}));
  } else if (const auto open = wire::decode<wire::OpenRegionRequestT>(request)) {
    sink(wire::encode(wire::RegionT{.name = open->name, .size = open->size}));
  } else if (const auto read = wire::decode<wire::ReadMemoryRequestT>(request)) {
    const Buffer data = Buffer::allocate(read->size);
    state_.allocate_missing_frames(get_covering_run(read->offset, data.size()));
    state_.mapping->read_frames(read->offset, data.span());
    sink(wire::encode(wire::WithPayload<wire::AcknowledgementT>{{}, data}));
  } else if (const auto write = wire::decode<wire::WriteMemoryRequestT>(request)) {
    state_.allocate_missing_frames(get_covering_run(write->offset, request.payload.size()));
    state_.mapping->write_frames(write->offset, request.payload);
    sink(wire::encode(Ok{}));
  } else if (wire::decode<wire::ListCutsRequestT>(request)) {
    wire::ListCutsReplyT reply;
    reply.cuts.push_back(std::make_unique<wire::CutSummaryT>());
    reply.last_cut = state_.checkpoint_count-- > 0 ? state_.last_cut++ : state_.last_cut;
    sink(wire::encode(reply));
  } else if (const auto image = wire::decode<wire::OpenExportRequestT>(request)) {
    sink(image->cut == state_.last_cut ? wire::encode(wire::OpenExportReplyT{})
                                       : wire::encode_error({ErrorCode::kNotFound, "the cut has expired"}));
  } else {
    state_.unanswered_calls.push_back(std::move(sink));
  }
}

}  // namespace floe
