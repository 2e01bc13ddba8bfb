#pragma once

#include <map>

#include "linux/network/link.h"

namespace floe {

/// Keeps a second machine with the id of a running peer from taking over its links, which would lose their packets.
///
/// A connection from an unknown process that is not at the peer's known address is admitted only if no other process of
/// the peer listens there. If that address does not answer, it is also tried through a relay. Lives on the event loop.
class PeerAdmission {
 public:
  /// `choose_relay` returns null if there is no relay.
  PeerAdmission(LinkContext& context, const LinkPeer& peer, Function<const LinkPeer*()> choose_relay,
                Function<void(EstablishedConnection)> consumer)
      : context_(context), peer_(peer), choose_relay_(std::move(choose_relay)), consumer_(std::move(consumer)) {}

  /// Passes `established`, which was accepted from `source`, to the consumer: now, later or never.
  void admit_connection(EstablishedConnection established, const asio::ip::address& source);

 private:
  bool is_from_known_address(const EstablishedConnection& established, const asio::ip::address& source) const;
  void handle_identification(const Result<EstablishedConnection>& listener, bool is_relayed);

  LinkContext& context_;
  const LinkPeer& peer_;
  Function<const LinkPeer*()> choose_relay_;
  Function<void(EstablishedConnection)> consumer_;
  std::shared_ptr<LinkHandshake> identification_;
  /// All of one process. Refused ones stay open and unread, since their process would otherwise dial again at once.
  std::map<Lane, EstablishedConnection> waiting_connections_;
};

}  // namespace floe
