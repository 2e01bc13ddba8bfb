#include "client/client.h"
#include "wire/admin.fbs.h"

namespace floe {
namespace {

Result<> take_checkpoint(floe_client* client, uint64_t* cut_id) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_output(cut_id, sizeof(*cut_id), "cut_id"));
  if (has_run_task()) {
    return Error{ErrorCode::kInvalidArgument,
                 "floe_checkpoint cannot be called inside floe_run_task or after it: the checkpoint would wait for "
                 "this step, or for the exit of this process"};
  }
  const auto reply = client->connection->call<wire::CutReplyT>(wire::CutRequestT{.kind = wire::CutKind::kCheckpoint});
  FLOE_RETURN_IF_ERROR(reply);
  if (reply->outcome != wire::CutOutcome::kCompleted) {
    return make_error(ErrorCode::kUnavailable, "the checkpoint did not complete: {}", reply->reason);
  }
  *cut_id = reply->cut;
  return Ok{};
}

}  // namespace
}  // namespace floe

floe_status floe_checkpoint(floe_client* client, uint64_t* cut_id) {
  return floe::run_api_call([&] { return floe::take_checkpoint(client, cut_id); });
}
