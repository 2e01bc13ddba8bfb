#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <memory>

#include "base/file_descriptor.h"
#include "env/power_supply.h"
#include "linux/event_loop.h"

struct sd_bus;

namespace floe {

/// Holds a delay inhibitor of systemd-logind, so that a suspend or a shutdown waits for a handler.
/// For the event loop's thread only.
class LogindInhibitor : public AsyncScope {
 public:
  /// Connects to the system bus and takes the inhibitor. Each call to logind blocks for up to `call_timeout`. The
  /// default is for a node that has not joined yet: at boot it waits for logind and polkit to start.
  static Result<std::unique_ptr<LogindInhibitor>> open(EventLoop& loop, PowerSupply::SuspendHandler handler,
                                                       Duration call_timeout = 25s);

  LogindInhibitor(EventLoop& loop, sd_bus* bus, PowerSupply::SuspendHandler handler);
  ~LogindInhibitor();

  /// The longest that logind waits, whatever the inhibitor's holder needs: InhibitDelayMaxSec in logind.conf.
  Duration get_delay() const { return delay_; }
  /// The bus has closed, or logind has refused the inhibitor after a resume.
  bool has_failed() const { return has_failed_; }

 private:
  Result<> subscribe();
  Result<> take_locks();
  void process_messages();
  Future<> handle_announcement(bool is_suspending);

  sd_bus* bus_;
  asio::posix::stream_descriptor socket_;  ///< A duplicate of the bus's descriptor.
  PowerSupply::SuspendHandler handler_;
  std::vector<FileDescriptor> locks_;
  Duration delay_{};
  uint64_t announcement_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace floe
