#pragma once

#include <memory>

#include "control/node_options.h"
#include "env/environment.h"
#include "wire/dispatcher.h"

namespace floe {

class Participant;
class Replica;

/// One machine's Floe, on a real or a simulated environment. Destroying it at any instant is a crash.
class Node {
 public:
  Node(const Environment& environment, NodeOptions options);
  ~Node();

  /// Opens the disk, then joins the running cluster or takes part in its power-on. Completes only when the process
  /// should exit: with an error that names why this node cannot run.
  Future<> run();

  /// Detaches this node, or joins a freeze if the whole cluster is going down, and completes once the process can exit
  /// with no loss. Fails if neither was possible. `run` continues meanwhile.
  /// A further call can shorten `kill_timeout`, the time until the process is killed.
  Future<> prepare_exit(Duration kill_timeout = kForever);

  /// Completes if this battery node has detached for lack of power, and has power again. A detached node never serves
  /// again, so the caller replaces it with a new one. It waits while the node has a halt permit. Call it once.
  Future<> wait_for_rejoin();
  /// Returns the `NodeOptions::detached_process_id` of that new node.
  uint64_t get_detached_process_id() const;

  /// Handles one request of client.fbs, admin.fbs or jobs.fbs. `reply_sink` receives the encoded reply or error,
  /// possibly before this returns; the transport sets its envelope.
  void handle_client_request(ClientId client, const Packet& request, wire::ClientDispatcher::ReplySink reply_sink);
  void handle_client_closed(ClientId client);

  /// For checks of invariants. Null while the node takes part in no generation. Valid until the event loop runs.
  Participant* find_participant();
  /// For checks of invariants.
  const Replica& get_replica() const;
  /// For checks of invariants: the least runtime that this node reports for a UPS, or kForever.
  Duration get_ups_runtime();

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace floe
