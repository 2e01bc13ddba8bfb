// Sends requests to a node's client socket, some in the name of a task.
#include "tests/fuzz/fuzz_support.h"
#include "wire/power.fbs.h"
#include "wire/tasks.fbs.h"

namespace floe::fuzz {
namespace {

/// Also has an open export, and a job whose only task does nothing, so that the input can speak for it.
struct ClientFixture : Fixture {
  ClientFixture() : Fixture(1) {
    const wire::OpenExportRequestT open{.region = kRegionName, .cut = 1};
    FLOE_CHECK(cluster.run(cluster.call<wire::OpenExportReplyT>(connection, open)));
    const wire::RunJobRequestT run{
        .name = "job", .task_count = 1, .program = kIdleProgramPath, .arguments = {"idle"}, .working_directory = "/"};
    job_id = cluster.run(cluster.call<wire::JobSummaryT>(connection, run))->id;
    FLOE_CHECK(cluster.get_world().scheduler.run_until([this] { return idle_task_token != 0; }, 1s));
  }

  uint64_t job_id = 0;
};

template <typename... Requests>
std::vector<Packet> encode_requests(const Requests&... requests) {
  return {wire::encode(requests)...};
}

std::vector<Packet> make_samples() {
  using namespace wire;
  const ClientFixture fixture;
  const uint64_t offset = fixture.get_page_offset(0) + 1;
  const uint64_t token = fixture.idle_task_token;
  const std::vector<NodeId> nodes{NodeId{0}};
  return encode_requests(
      AttachRequestT{.job_id = fixture.job_id}, PingRequestT{}, StatusRequestT{}, ThawRequestT{}, ListCutsRequestT{},
      SafetyRequestT{}, RevokeRequestT{}, OpenRegionRequestT{.name = "other", .size = 1, .must_create = true},
      DeleteRegionRequestT{.name = kRegionName},
      ReadMemoryRequestT{.offset = offset, .size = kPageSize, .timeout_seconds = 1},
      WithPayload<WriteMemoryRequestT>{{.offset = offset, .timeout_seconds = 1}, Buffer::copy_from("bytes")},
      CutRequestT{.kind = CutKind::kFreeze, .deadline_seconds = 0.4, .is_alarm = true},
      RestoreRequestT{.cut = 1, .is_paused = true}, PinCutRequestT{.cut = 1, .is_pinned = true},
      VerifyRequestT{.cut = 1}, OpenExportRequestT{.region = kRegionName}, ReadExportRequestT{.size = 1},
      DetachRequestT{.nodes = nodes, .deadline_seconds = 1, .is_dry_run = true},
      RunJobRequestT{.name = "other",
                     .task_count = 2,
                     .nodes = nodes,
                     .program = kIdleProgramPath,
                     .arguments = {"idle"},
                     .working_directory = "/"},
      ControlJobRequestT{.name = "job", .action = JobAction::kPause},
      ControlJobRequestT{.name = sim::RingJob::kName, .action = JobAction::kPause},
      WatchJobRequestT{.name = sim::RingJob::kName, .cursor = 1, .include_output = true, .wait_seconds = 1},
      JoinGroupRequestT{.token = token},
      JoinGroupRequestT{.token = token, .has_neighbors = true, .neighbors = {1}, .has_cut_callback = true},
      DrainOutputRequestT{.token = token}, EndCutCallbackRequestT{.token = token}, EndTaskRequestT{.token = token},
      ReportFlushedFilesRequestT{.token = token});
}

const std::vector<Packet>& get_samples() {
  static const std::vector<Packet> samples = make_samples();
  return samples;
}

}  // namespace

size_t get_sample_count() { return get_samples().size(); }

void run_input(InputReader& input) {
  ClientFixture fixture;
  send_mutated_samples(fixture, get_samples(), input, [&fixture](Packet request) {
    fixture.cluster.call_packet(fixture.connection, std::move(request)).detach();
  });
}

}  // namespace floe::fuzz
