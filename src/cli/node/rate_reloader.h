#pragma once

#include <asio/signal_set.hpp>

#include "cli/files.h"
#include "linux/disk/direct_disk.h"
#include "linux/network/tls_network.h"

namespace floe::cli {

/// Applies `disk_rate` and `network_rate` from a node's configuration file at each SIGHUP. An invalid file is logged
/// and changes nothing. `loop`, `disk` and `network` must outlive it.
class RateReloader {
 public:
  RateReloader(EventLoop& loop, Path configuration_path, DirectDisk& disk, TlsNetwork& network);

 private:
  void wait_for_signal();
  void reload_rates();

  asio::signal_set signals_;
  Path configuration_path_;
  DirectDisk& disk_;
  TlsNetwork& network_;
};

}  // namespace floe::cli
