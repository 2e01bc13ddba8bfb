#include "control/revocation.h"

#include "store/placement.h"

namespace floe {

Result<> check_revocable(const ClusterRecord& record, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (record.mode == wire::Mode::kFrozen && !depends_on_node(*record.placement, node) &&
        !contains_node(record.controllers, node)) {
      continue;  // The freeze holds all that it wrote.
    }
    const wire::MemberT* member = find_member(record, node);
    if (member != nullptr && (member->state != wire::MemberState::kDetached || is_awaiting_rebuild(record, *member))) {
      return make_error(ErrorCode::kConflict,
                        "node {} cannot be revoked before it is detached: repeat the command while the cluster runs",
                        node);
    }
  }
  return Ok{};
}

Result<> apply_revocation(const wire::RevokeRequestT& request, Network& network, ClusterRecord& record) {
  if (record.revocation_list == request.revocation_list) {
    return Ok{};
  }
  if (record.revocation_list != request.previous_list) {
    return make_error(ErrorCode::kConflict, "another revocation has taken effect meanwhile: repeat the command");
  }
  FLOE_RETURN_IF_ERROR(check_revocable(record, request.added_nodes));
  FLOE_RETURN_IF_ERROR(network.set_revocation_list(request.revocation_list));
  record.revocation_list = request.revocation_list;
  return Ok{};
}

}  // namespace floe
