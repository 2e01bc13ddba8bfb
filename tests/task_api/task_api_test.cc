// The task functions of libfloe in real processes, against the JobService of a single node.
#include <gmock/gmock.h>

#include <random>

#include "jobs/job_service.h"
#include "jobs/test_job_cluster.h"
#include "linux/mapping/client_server.h"
#include "linux/process/process_launcher.h"
#include "linux/temporary_directory.h"
#include "linux/worker_pool.h"
#include "wire/client.fbs.h"

namespace floe {
namespace {

using wire::JobState;

constexpr NodeId kSelf = NodeId::kFirst;
constexpr Generation kGeneration = 1;

class AbsentNetwork : public Network {
 public:
  void set_receiver(Receiver /*receiver*/) override {}
  void set_address(NodeId /*peer*/, const std::string& /*address*/) override {}
  void send(NodeId peer, Lane /*lane*/, Packet /*packet*/, Duration /*time_to_live*/) override {
    ADD_FAILURE() << "a single node sent to node " << to_index(peer);
  }
  void connect(NodeId /*peer*/, Lane /*lane*/) override {}
  void disconnect(NodeId /*peer*/) override {}
  void set_relay_hints(RelayHints /*hints*/) override {}
};

class TaskApiTest : public testing::Test, public TestJobCluster {
 protected:
  TaskApiTest() {
    mapping_->reset(kGeneration);
    mapping_->extend_lease(kForever);
    handlers_.serve<wire::AttachRequestT>([](ClientId, const auto&) -> Future<wire::AttachReplyT> {
      return wire::AttachReplyT{.generation = kGeneration};
    });
    server_ = *ClientServer::open(
        loop_, socket_path_, *mapping_,
        [this](ClientId client, const Packet& request, ClientServer::ReplySink sink) {
          std::ignore = clients_.dispatch(client, request, std::move(sink));
        },
        [this](ClientId client) { service_.handle_client_closed(client); });
    service_.unlock_jobs();
  }

  std::vector<NodeId> get_task_hosts() const override { return {kSelf}; }
  std::vector<NodeId> get_default_task_hosts() const override { return {kSelf}; }
  Future<> checkpoint_new_job(const std::string& /*group*/) override { return Ok{}; }

  template <typename Reply, typename Request>
  Reply call_node(const Request& request) {
    Promise<Packet> reply;
    Future<Packet> future = reply.get_future();
    std::ignore = clients_.dispatch(ClientId{UINT64_MAX}, wire::encode(request),
                                    [&reply](Packet packet) { reply.set(std::move(packet)); });
    return *wire::decode<Reply>(*loop_.run_until_ready(std::move(future)));
  }

  void start_job(const std::string& step_function, uint32_t task_count) {
    call_node<wire::JobSummaryT>(wire::RunJobRequestT{.name = "job",
                                                      .task_count = task_count,
                                                      .program = TASK_API_PROGRAM,
                                                      .arguments = {"program", step_function},
                                                      .working_directory = "/"});
  }
  wire::JobSummaryT wait_for_job() {
    return *call_node<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job", .wait_seconds = 60}).job;
  }
  wire::JobSummaryT control_job(wire::JobAction action) {
    return call_node<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = action});
  }
  void wait_until(Function<bool()> predicate) {
    while (!predicate()) {
      ASSERT_TRUE(loop_.run_until_ready(sleep_for(loop_, 1ms)));
    }
  }
  std::string read_output() {
    const auto reply = call_node<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job", .include_output = true});
    std::string text;
    for (const auto& chunk : reply.output) {
      text += chunk->text;
    }
    return text;
  }

  TemporaryDirectory directory_;
  std::string socket_path_ = directory_.get_path() / "socket";
  EventLoop loop_;
  // Each test needs its own task tokens: the sweeper of another test kills the processes that have its tokens.
  Random random_{std::random_device()()};
  AbsentNetwork network_;
  wire::Router router_{kSelf, loop_, network_, random_};
  wire::ClientDispatcher clients_;
  wire::ClientHandlers handlers_{clients_, kAnyGeneration};
  WorkerPool compute_{loop_, 1};
  std::unique_ptr<UserfaultMapping> mapping_ = *UserfaultMapping::open(loop_, compute_);
  std::unique_ptr<ClientServer> server_;
  ProcessLauncher launcher_{loop_, socket_path_, mapping_->get_lease()};
  BarrierObserver observer_;
  JobService service_{router_, clients_, random_, launcher_, *this, observer_, kGeneration};
};

TEST_F(TaskApiTest, UnsynchronizedIostreamIsFlushedAtTheBarrier) {
  start_job("print_then_crash", 1);
  EXPECT_EQ(wait_for_job().state, JobState::kFailed);
  EXPECT_EQ(read_output(), "step 0\n");
}

TEST_F(TaskApiTest, BufferedOutputIsInStepOrder) {
  start_job("print_steps", 3);
  EXPECT_EQ(wait_for_job().state, JobState::kDone);
  std::string expected;
  for (int step = 0; step < 199; ++step) {
    expected += fmt::format("{}\n", step);
  }
  const std::string output = read_output();
  EXPECT_THAT(output, testing::StartsWith(expected));
  EXPECT_EQ(output.size(), expected.size() + std::string_view("199\nexit\nexit\nexit\n").size());
}

TEST_F(TaskApiTest, ReducesAnArrayThatSpansSeveralRequests) {
  start_job("reduce_long_array", 3);
  EXPECT_EQ(wait_for_job().state, JobState::kDone);
  EXPECT_THAT(read_output(), testing::ContainsRegex("(15000150000 100001\n(exit\n)*){3}"));
}

TEST_F(TaskApiTest, EndlessStepIsHeldAtAYield) {
  start_job("wait_to_yield", 2);
  wait_until([this] { return service_.get_boundary_delay() > 0s; });  // Step 0 has begun.
  EXPECT_THAT(*loop_.run_until_ready(service_.hold_jobs(5min)), testing::IsEmpty());
  EXPECT_THAT(read_output(), testing::HasSubstr("yield in step 0\nyield in step 0\n"));
  EXPECT_EQ(control_job(wire::JobAction::kCancel).reason, "cancelled");
}

TEST_F(TaskApiTest, PausedProcessReturnsFromItsTaskAndResumes) {
  start_job("poll_yield_flag", 2);
  wait_until([this] { return service_.list_jobs().at(0).step_index > 10; });
  const uint64_t paused_step = control_job(wire::JobAction::kPause).step_index;
  EXPECT_EQ(read_output(), "exit\nexit\n");
  EXPECT_EQ(service_.get_task_count(), 0);
  control_job(wire::JobAction::kResume);
  wait_until([&] { return service_.list_jobs().at(0).step_index > paused_step; });
}

TEST_F(TaskApiTest, SignalIsNamed) {
  start_job("raise_signal", 2);
  EXPECT_EQ(wait_for_job().reason, "task 1 on node 0 was killed by signal 15 (SIGTERM) in step 3");
}

}  // namespace
}  // namespace floe
