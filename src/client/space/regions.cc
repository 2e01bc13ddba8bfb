#include "base/pages.h"
#include "client/client.h"
#include "client/interception/device_registration.h"
#include "client/interception/inline_call_trap.h"
#include "client/interception/owned_locks.h"
#include "client/lease/thread_starts.h"
#include "client/retry.h"
#include "client/space/space_mapping.h"
#include "wire/client.fbs.h"

namespace floe {
namespace {

Result<> open_region(floe_client* client, const char* name, size_t size, const floe_array_layout* layout,
                     bool is_read_only, floe_region* region) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(name, "name"));
  FLOE_RETURN_IF_ERROR(check_output(region, sizeof(*region), "region"));
  wire::OpenRegionRequestT request{.name = name, .size = size};
  FLOE_RETURN_IF_ERROR(set_layout(request, layout));
  FLOE_RETURN_IF_ERROR(trap_inline_calls());
  FLOE_RETURN_IF_ERROR(redirect_lock_calls());
  FLOE_RETURN_IF_ERROR(redirect_device_registration());
  FLOE_RETURN_IF_ERROR(redirect_thread_creation());
  const auto reply = retry_while_unavailable([&] { return client->connection->call<wire::RegionT>(request); });
  FLOE_RETURN_IF_ERROR(reply);
  if (reply->is_inherited && size > 0) {
    fmt::print(
        stderr,
        "floe: region \"{}\" is not zero-filled: it has the data of an earlier job that has ended. To start from "
        "zeros, run `floe delete` on it before the job.\n",
        reply->name);
  }
  client->mapping->apply_discard_notices();  // An access before the region existed may have left poison in it.
  const floe_region opened{reinterpret_cast<void*>(kSpaceAddress + reply->first_page * kPageSize), reply->size};
  FLOE_RETURN_IF_ERROR(client->protection.record_open(name, opened, is_read_only));
  *region = opened;
  return Ok{};
}

Result<> list_regions(floe_client* client, floe_region_visitor visit, void* user_data) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(reinterpret_cast<const void*>(visit), "visit"));
  const auto catalog = retry_while_unavailable(
      [&] { return client->connection->call<wire::RegionCatalogT>(wire::GetRegionCatalogRequestT{}); });
  FLOE_RETURN_IF_ERROR(catalog);
  for (const auto& region : catalog->regions) {
    const floe_array_layout layout{region->element_type.c_str(), region->shape.data(), region->shape.size(),
                                   region->is_column_major ? 1 : 0};
    visit(region->name.c_str(), region->size, &layout, user_data);
  }
  return Ok{};
}

Result<> delete_region(floe_client* client, const char* name) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(name, "name"));
  FLOE_RETURN_IF_ERROR(client->protection.check_deletable(name));
  const wire::DeleteRegionRequestT request{.name = name};
  return retry_while_unavailable([&] { return client->connection->call(request); });
}

}  // namespace
}  // namespace floe

floe_status floe_open_region(floe_client* client, const char* name, size_t size, floe_region* region) {
  const floe_array_layout no_layout{.element_type = ""};
  return floe_open_array_region(client, name, size, &no_layout, region);
}

floe_status floe_open_array_region(floe_client* client, const char* name, size_t size, const floe_array_layout* layout,
                                   floe_region* region) {
  return floe::run_api_call([&] { return floe::open_region(client, name, size, layout, false, region); });
}

floe_status floe_open_read_only_region(floe_client* client, const char* name, const floe_array_layout* layout,
                                       floe_region* region) {
  const floe_array_layout no_layout{.element_type = ""};
  return floe::run_api_call(
      [&] { return floe::open_region(client, name, 0, layout != nullptr ? layout : &no_layout, true, region); });
}

floe_status floe_list_regions(floe_client* client, floe_region_visitor visit, void* user_data) {
  return floe::run_api_call([&] { return floe::list_regions(client, visit, user_data); });
}

floe_status floe_delete_region(floe_client* client, const char* name) {
  return floe::run_api_call([&] { return floe::delete_region(client, name); });
}
