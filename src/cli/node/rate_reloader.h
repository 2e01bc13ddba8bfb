#pragma once

#include <asio/signal_set.hpp>

#include "cli/files.h"
#include "cli/node/node_configuration.h"
#include "linux/disk/direct_disk.h"
#include "linux/network/tls_network.h"

namespace floe::cli {

/// Applies `disk_rate` and `network_rate` from a node's configuration file at each SIGHUP. An invalid file is logged
/// and changes nothing. It also stores the rates in `configuration`, from which a node that rejoins is
/// built. The references must outlive it.
class RateReloader {
 public:
  RateReloader(EventLoop& loop, Path configuration_path, NodeConfiguration& configuration, DirectDisk& disk,
               TlsNetwork& network);

 private:
  void wait_for_signal();
  void reload_rates();

  asio::signal_set signals_;
  Path configuration_path_;
  NodeConfiguration& configuration_;
  DirectDisk& disk_;
  TlsNetwork& network_;
};

}  // namespace floe::cli
