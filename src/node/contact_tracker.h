#pragma once

#include "control/replica.h"
#include "wire/contacts.fbs.h"

namespace floe {

/// Lets a node that gets no records, such as a detached one, find current members after those of its record have left.
class ContactTracker : public AsyncScope {
 public:
  ContactTracker(wire::Router& router, const NodeOptions& options, const Replica& replica);

  /// While this node is detached, follows the membership. Never completes.
  Future<> run();
  /// Returns the newest known contacts and a sample of the seeds, without this node.
  std::vector<NodeId> list_contacts();
  /// Adopts the contacts of `node` if they are newer.
  Future<> refresh_contacts(NodeId node);

 private:
  const wire::ContactsT& get_newest_contacts();

  wire::Messenger messenger_;
  Clock& clock_;
  Network& network_;
  const NodeOptions& options_;
  const Replica& replica_;
  wire::ContactsT contacts_;
};

}  // namespace floe
