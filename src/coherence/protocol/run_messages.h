#pragma once

#include <spdlog/spdlog.h>

#include "coherence/pages/extents.h"
#include "wire/coherence.fbs.h"
#include "wire/router.h"

namespace floe {

template <typename Message>
PageRun get_message_run(const Message& message) {
  return {message.first_page, message.page_count};
}

/// Returns an error, and logs it, unless `message` names a valid run.
template <typename Message>
Result<> validate_run(NodeId sender, const Message& message) {
  if (is_inside_chunk(get_message_run(message))) {
    return Ok{};
  }
  Error error = make_error(ErrorCode::kInvalidArgument, "malformed {} from node {}: {} pages from page {}",
                           wire::get_type_name<Message>(), sender, message.page_count, message.first_page);
  spdlog::warn("{}", error.message);
  return error;
}

/// Handles a one-way `Message` with `handler(sender, message)` if it names a valid run.
template <typename Message, typename Handler>
void receive_run_message(wire::Messenger& messenger, Handler handler) {
  messenger.receive<Message>([handler](NodeId sender, const Message& message) {
    if (validate_run(sender, message)) {
      handler(sender, message);
    }
  });
}

}  // namespace floe
