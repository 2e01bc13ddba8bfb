#pragma once

#include <future>
#include <thread>

#include "base/page_set.h"
#include "linux/mapping/client_server.h"

namespace floe {

/// A single node with the real ClientServer and UserfaultMapping, on its own thread. Every name opens one region at
/// page 0. It grants each fault inside `State::servable_run`, and never answers a CutRequest.
class FakeNode {
 public:
  struct State {
    std::unique_ptr<UserfaultMapping> mapping;
    Generation generation = 1;
    PageRun servable_run{0, 8192};
    PageSet frames;
    bool ignores_faults = false;
    int refusal_count = 0;     ///< The next requests that fail with kUnavailable.
    CutId last_cut = 1;        ///< The only retained cut.
    int checkpoint_count = 0;  ///< The next listings of the cuts that a checkpoint follows.
    std::vector<PageFault> faults;
    std::vector<ClientServer::ReplySink> unanswered_calls;

    void allocate_missing_frames(PageRun run);
    void free_frames(PageRun run);
  };

  explicit FakeNode(const std::string& socket_path);
  ~FakeNode();

  /// Returns `function(State&)`, called on the node's thread.
  template <typename Callable>
  auto run(Callable function) {
    std::packaged_task task([&] { return function(state_); });
    auto result = task.get_future();
    loop_->post([task = std::move(task)]() mutable { task(); });
    return result.get();
  }

 private:
  void handle_fault(PageFault fault);
  void handle_request(const Packet& request, ClientServer::ReplySink sink);

  EventLoop* loop_ = nullptr;
  State state_;
  std::thread thread_;
};

}  // namespace floe
