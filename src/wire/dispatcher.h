#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/future.h"
#include "wire/codec.h"

namespace floe::wire {

/// Routes a packet from a `Sender` (a NodeId or a ClientId) to the handler of its type.
template <typename Sender>
class Dispatcher {
 public:
  /// Receives the encoded reply or error. Null when the sender expects no reply.
  using ReplySink = Function<void(Packet reply)>;
  using Handler = Function<Result<>(Sender sender, const Packet& packet, ReplySink& sink)>;

  /// Runs the handler before returning. On an error no handler has run, and `sink` has received the error.
  /// A packet of generation kAnyGeneration matches every handler.
  Result<> dispatch(Sender sender, const Packet& packet, ReplySink sink) {
    Result<> result = run_handler(sender, packet, sink);
    if (!result && sink) {
      sink(encode_error(result.error()));
    }
    return result;
  }

  void add_handler(TypeId type, Generation generation, Handler handler) {
    const bool is_new = entries_.emplace(type, std::make_shared<Entry>(Entry{generation, std::move(handler)})).second;
    FLOE_CHECK(is_new, "message type {:#x} has two handlers", type);
  }
  void set_generation(TypeId type, Generation generation) { entries_.at(type)->generation = generation; }
  void remove_handler(TypeId type) { entries_.erase(type); }

 private:
  struct Entry {
    Generation generation;
    Handler handler;
  };

  Result<> run_handler(Sender sender, const Packet& packet, ReplySink& sink) {
    const Result<Envelope> envelope = read_envelope(packet);
    FLOE_RETURN_IF_ERROR(envelope);
    const auto found = entries_.find(envelope->type);
    if (found == entries_.end()) {
      return Error{ErrorCode::kUnavailable, "the node is starting, restoring or detached, or is not the leader"};
    }
    const std::shared_ptr<Entry> entry = found->second;  // The handler may remove itself.
    if (envelope->generation != kAnyGeneration && entry->generation != kAnyGeneration &&
        envelope->generation != entry->generation) {
      return make_error(envelope->generation < entry->generation ? ErrorCode::kRolledBack : ErrorCode::kUnavailable,
                        "the request is for generation {}, but the node is in generation {}", envelope->generation,
                        entry->generation);
    }
    return entry->handler(sender, packet, sink);
  }

  absl::flat_hash_map<TypeId, std::shared_ptr<Entry>> entries_;
};

/// The handlers of one component, which its destructor removes. A message type may be wrapped in WithPayload.
template <typename Sender>
class HandlerSet {
 public:
  HandlerSet(Dispatcher<Sender>& dispatcher, Generation generation)
      : dispatcher_(dispatcher), generation_(generation) {}
  HandlerSet(const HandlerSet&) = delete;
  HandlerSet& operator=(const HandlerSet&) = delete;
  ~HandlerSet() {
    for (const TypeId type : types_) {
      dispatcher_.remove_handler(type);
    }
  }

  Generation get_generation() const { return generation_; }
  void set_generation(Generation generation) {
    generation_ = generation;
    for (const TypeId type : types_) {
      dispatcher_.set_generation(type, generation);
    }
  }

  /// Handles a one-way message with `void handler(Sender, Message)`.
  template <typename Message, typename Handler>
  void receive(Handler handler) {
    add<Message>([handler = std::move(handler)](Sender sender, Message message, ReplySink& /*sink*/) mutable {
      handler(sender, std::move(message));
    });
  }

  /// Handles a request with `Future<Reply> handler(Sender, Request)`.
  template <typename Request, typename Handler>
  void serve(Handler handler) {
    add<Request>([handler = std::move(handler)](Sender sender, Request request, ReplySink& sink) mutable {
      auto reply = handler(sender, std::move(request));
      if (sink) {
        reply.then([sink = std::move(sink)](auto result) mutable { sink(encode_result(result)); });
      }
    });
  }

 private:
  using ReplySink = typename Dispatcher<Sender>::ReplySink;

  template <typename Message, typename Handler>
  void add(Handler handler) {
    types_.push_back(get_type_id<Message>());
    dispatcher_.add_handler(
        types_.back(), generation_,
        [handler = std::move(handler)](Sender sender, const Packet& packet, ReplySink& sink) mutable -> Result<> {
          Result<Message> message = decode<Message>(packet);
          FLOE_RETURN_IF_ERROR(message);
          handler(sender, *std::move(message), sink);
          return Ok{};
        });
  }

  Dispatcher<Sender>& dispatcher_;
  Generation generation_;
  std::vector<TypeId> types_;
};

using ClientDispatcher = Dispatcher<ClientId>;
using ClientHandlers = HandlerSet<ClientId>;

}  // namespace floe::wire
