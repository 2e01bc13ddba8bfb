#pragma once

#include "store/fragment_storage.h"
#include "wire/router.h"
#include "wire/store.fbs.h"

namespace floe::store {

/// Serves reads and verifications of the fragments of a node that has restarted, and so takes part in no generation.
/// A restore can thus check its cut before it discards anything. It must not exist at the same time as a Store.
class StandbyHolder : public AsyncScope {
 public:
  StandbyHolder(wire::Router& router, FragmentStorage& storage);

 private:
  Future<wire::WithPayload<wire::ReadFragmentReplyT>> read_fragment(wire::ReadFragmentRequestT request);
  Future<> verify_fragment(wire::FragmentId id);

  FragmentStorage& storage_;
  wire::Messenger messenger_;
};

}  // namespace floe::store
