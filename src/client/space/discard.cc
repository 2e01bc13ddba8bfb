#include "base/pages.h"
#include "client/client.h"
#include "client/space/space_mapping.h"
#include "wire/client.fbs.h"

namespace floe {
namespace {

Result<> discard_memory(floe_client* client, const void* shared_address, size_t size) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(shared_address, "shared_address"));
  const uint64_t offset = reinterpret_cast<uintptr_t>(shared_address) - kSpaceAddress;
  if (offset >= kSpaceSize || size > kSpaceSize - offset) {
    return make_error(ErrorCode::kInvalidArgument, "shared_address {} with size {} is outside every region",
                      shared_address, size);
  }
  FLOE_RETURN_IF_ERROR(client->connection->check_not_inherited());
  FLOE_RETURN_IF_ERROR(client->protection.check_writable(shared_address, size));
  // The node must clear a frame at once if a client maps it, and defers that otherwise.
  FLOE_RETURN_IF_ERROR(client->mapping->unmap_pages({offset / kPageSize, size / kPageSize}));
  return client->connection->call(wire::DiscardMemoryRequestT{.offset = offset, .size = size});
}

}  // namespace
}  // namespace floe

floe_status floe_discard(floe_client* client, void* shared_address, size_t size) {
  return floe::run_api_call([&] { return floe::discard_memory(client, shared_address, size); });
}
