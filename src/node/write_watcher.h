#pragma once

#include <deque>

#include "control/participant.h"
#include "wire/fanout_tree.h"
#include "wire/write_watch.fbs.h"

namespace floe {

/// Lets a client copy an idle region straight from memory, with no stop point and no image on the disks.
///
/// Every participant write-protects the region and keeps a watch, which it drops when it makes one of those pages
/// writable. If all still have the watch after the copy, and the record that named them is still the newest, the region
/// was constant throughout. A watch delays no write, and every failure only makes the check fail.
class WriteWatcher : public AsyncScope {
 public:
  WriteWatcher(wire::Router& router, wire::FanoutTree& tree, wire::ClientDispatcher& clients, Random& random,
               Replica& replica, Participant& participant);

 private:
  struct Watch {
    uint64_t id = 0;
    PageRun pages;
  };

  Future<wire::WriteWatchT> watch_region(std::string name);
  Future<> check_watch(wire::CheckWatchRequestT request);
  Future<wire::StartLocalWatchReplyT> start_local_watch(wire::StartLocalWatchRequestT request);
  Result<> check_local_watch(const wire::CheckWatchRequestT& request) const;

  wire::Messenger messenger_;
  wire::ClientHandlers handlers_;
  wire::FanoutTree& tree_;
  Random& random_;
  Replica& replica_;
  Participant& participant_;
  std::deque<Watch> watches_;  ///< The oldest is first, and is dropped when there are too many.
};

}  // namespace floe
