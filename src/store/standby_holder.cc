#include "store/standby_holder.h"

namespace floe::store {

StandbyHolder::StandbyHolder(wire::Router& router, FragmentStorage& storage)
    : storage_(storage), messenger_(router, kAnyGeneration) {
  messenger_.serve<wire::PingHolderRequestT>([](NodeId /*sender*/, auto /*request*/) -> Future<wire::HolderReplyT> {
    return make_error(ErrorCode::kBusy, "the node has restarted, and only serves reads");
  });
  messenger_.serve<wire::ReadFragmentRequestT>(
      [this](NodeId /*sender*/, auto request) { return read_fragment(request); });
  messenger_.serve<wire::VerifyFragmentRequestT>([this](NodeId /*sender*/, const auto& request) -> Future<> {
    if (request.is_index_only && storage_.get_index().contains(get_key(request.id))) {
      return Ok{};
    }
    return verify_fragment(request.id);
  });
  messenger_.receive<wire::RepairHintT>(
      [this](NodeId /*sender*/, const wire::RepairHintT& hint) { storage_.add_damaged_fragment(hint.id); });
}

Future<> StandbyHolder::verify_fragment(wire::FragmentId id) {
  const Result<> result = co_await storage_.verify_fragment(id).as_result();
  if (result.has_error(ErrorCode::kDataLoss)) {
    storage_.add_damaged_fragment(id);
  }
  co_return result;
}

Future<wire::WithPayload<wire::ReadFragmentReplyT>> StandbyHolder::read_fragment(wire::ReadFragmentRequestT request) {
  const BlockRange range{request.first_block, request.block_count};
  Blocks blocks = co_await storage_.read_blocks(request.id, range);
  wire::WithPayload<wire::ReadFragmentReplyT> reply{.payload = std::move(blocks.bytes)};
  reply.message.checksums = std::move(blocks.checksums);
  co_return std::move(reply);
}

}  // namespace floe::store
