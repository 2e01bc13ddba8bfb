#include "base/pages.h"
#include "client/client.h"
#include "client/inline_call_trap.h"
#include "client/retry.h"
#include "client/space_mapping.h"
#include "wire/client.fbs.h"

namespace floe {
namespace {

Result<> open_region(floe_client* client, const char* name, size_t size, floe_region* region) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(name, "name"));
  FLOE_RETURN_IF_ERROR(check_not_null(region, "region"));
  FLOE_RETURN_IF_ERROR(trap_inline_calls());
  const wire::OpenRegionRequestT request{.name = name, .size = size};
  const auto reply = retry_while_unavailable([&] { return client->connection->call<wire::RegionT>(request); });
  FLOE_RETURN_IF_ERROR(reply);
  client->mapping->apply_discard_notices();  // An access before the region existed may have left poison in it.
  *region = {reinterpret_cast<void*>(kSpaceAddress + reply->first_page * kPageSize), reply->size};
  return Ok{};
}

Result<> delete_region(floe_client* client, const char* name) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(name, "name"));
  const wire::DeleteRegionRequestT request{.name = name};
  return retry_while_unavailable([&] { return client->connection->call(request); });
}

}  // namespace
}  // namespace floe

floe_status floe_open_region(floe_client* client, const char* name, size_t size, floe_region* region) {
  return floe::run_api_call([&] { return floe::open_region(client, name, size, region); });
}

floe_status floe_delete_region(floe_client* client, const char* name) {
  return floe::run_api_call([&] { return floe::delete_region(client, name); });
}
