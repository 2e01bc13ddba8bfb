// Sends one request to a node's client socket.
#include "tests/fuzz/fuzz_support.h"
#include "wire/tasks.fbs.h"

namespace floe::fuzz {
namespace {

template <typename... Requests>
std::vector<Buffer> encode_requests(const Requests&... requests) {
  return {encode_input(wire::encode(requests))...};
}

std::vector<Buffer> make_seeds() {
  using namespace wire;
  const uint64_t offset = Fixture(1).get_page_offset(0) + 1;
  const std::vector<NodeId> nodes{NodeId{0}};
  return encode_requests(
      AttachRequestT{}, PingRequestT{}, StatusRequestT{}, ThawRequestT{}, ListCutsRequestT{},
      OpenRegionRequestT{.name = "other", .size = 1, .must_create = true}, DeleteRegionRequestT{.name = kRegionName},
      ReadMemoryRequestT{.offset = offset, .size = kPageSize, .timeout_seconds = 1},
      WithPayload<WriteMemoryRequestT>{{.offset = offset, .timeout_seconds = 1}, Buffer::copy_from("bytes")},
      CutRequestT{.kind = CutKind::kFreeze, .deadline_seconds = 1, .is_alarm = true},
      RestoreRequestT{.cut = 1, .absent_nodes = nodes, .is_paused = true}, PinCutRequestT{.cut = 1, .is_pinned = true},
      VerifyRequestT{.cut = 1}, OpenExportRequestT{.region = kRegionName, .cut = 1},
      ReadExportRequestT{.offset = kPageSize, .size = 1},
      DetachRequestT{.nodes = nodes, .deadline_seconds = 1, .is_dry_run = true},
      RunJobRequestT{.name = "job", .task_count = 2, .nodes = nodes, .program = "/program", .arguments = {"argument"}},
      ControlJobRequestT{.name = "job", .action = JobAction::kPause},
      WatchJobRequestT{.name = "job", .cursor = 1, .include_output = true, .wait_seconds = 1},
      StepRequestT{.token = 1, .result = StepResult::kStart},
      CollectiveRequestT{.token = 1, .signature = {1, CollectiveKind::kMax}, .values = {1}},
      WatchYieldRequestT{.token = 1, .should_yield = true});
}

void send_request(const Packet& request) {
  static std::unique_ptr<Fixture> fixture;
  if (!fixture) {
    fixture = std::make_unique<Fixture>(1);
    const wire::OpenExportRequestT open{.region = kRegionName, .cut = 1};
    FLOE_CHECK(fixture->cluster.run(fixture->cluster.call<wire::OpenExportReplyT>(fixture->connection, open)));
  }
  const Result<Packet> reply = fixture->cluster.run(fixture->cluster.call_packet(fixture->connection, request), 2s);
  if (!reply || !is_refused_by_dispatcher(*reply)) {
    fixture->cluster.get_world().scheduler.run_for(500ms);
    fixture.reset();
  }
}

}  // namespace
}  // namespace floe::fuzz

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  floe::fuzz::initialize_fuzzer(floe::fuzz::make_seeds);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto request = floe::fuzz::decode_input(std::as_bytes(std::span(data, size)))) {
    floe::fuzz::send_request(*request);
  }
  return 0;
}
