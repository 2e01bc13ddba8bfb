#include "wire/client_version.h"

#include "wire/admin.fbs.h"

namespace floe::wire {

bool is_outage_request(const Packet& request) {
  const TypeId type = read_envelope(request)->type;
  if (type == get_type_id<CutRequestT>()) {
    const Result<CutRequestT> cut = decode<CutRequestT>(request);
    return cut && cut->kind == CutKind::kFreeze;
  }
  return type == get_type_id<PingRequestT>() || type == get_type_id<SafetyRequestT>();
}

Result<> check_client_protocol(uint64_t client_version, uint64_t node_version) {
  if (client_version != node_version) {
    return make_error(
        ErrorCode::kConflict,
        "the node uses client protocol version {}, and this program's libfloe or `floe` uses version {}: "
        "use those of the node's release. Only `floe freeze`, `wait-safe` and `down` work across versions",
        node_version, client_version);
  }
  return Ok{};
}

}  // namespace floe::wire
