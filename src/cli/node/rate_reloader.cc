#include "cli/node/rate_reloader.h"

#include <spdlog/spdlog.h>

#include <csignal>

namespace floe::cli {

RateReloader::RateReloader(EventLoop& loop, Path configuration_path, NodeConfiguration& configuration, DirectDisk& disk,
                           TlsNetwork& network)
    : signals_(loop.get_context(), SIGHUP),
      configuration_path_(std::move(configuration_path)),
      configuration_(configuration),
      disk_(disk),
      network_(network) {
  wait_for_signal();
}

void RateReloader::wait_for_signal() {
  signals_.async_wait([this](const std::error_code& error, int /*signal_number*/) {
    if (!error) {
      reload_rates();
      wait_for_signal();
    }
  });
}

void RateReloader::reload_rates() {
  const Result<NodeConfiguration> configuration = read_node_configuration(configuration_path_);
  if (!configuration) {
    spdlog::error("the rates are unchanged: {}", configuration.error().message);
    return;
  }
  configuration_.disk_rate = configuration->disk_rate;
  configuration_.network_rate = configuration->network_rate;
  disk_.set_rate(configuration->disk_rate);
  network_.set_rate(configuration->network_rate);
  spdlog::info("reloaded the rates: disk_rate is {} B/s and network_rate is {} B/s (0 is unlimited)",
               configuration->disk_rate, configuration->network_rate);
}

}  // namespace floe::cli
