#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "store/holder_client.h"
#include "store/write_window.h"

namespace floe::store {

/// Measures this node's link with transfers that store nothing. Rates are in bytes per second. A probe has no result
/// without `peers`, or if one of them fails early.
class LinkProber : public AsyncScope {
 public:
  LinkProber(HolderClient& client, const WriteWindow& window) : client_(client), window_(window) {}

  /// Finds the rate of an unknown link, in a few tenths of a second.
  Future<std::optional<double>> measure_rate(std::vector<NodeId> peers);
  /// Finds a rate above `known_rate`, if the link has one. It ends once the window has a stripe in flight, and its
  /// transfers are short, so that it hardly delays a flush.
  Future<std::optional<double>> find_higher_rate(std::vector<NodeId> peers, double known_rate);
  /// Sends half a second of `expected_rate` in equal parts to `peers`, as a flush does, and returns the rate at which
  /// all but the `spare_count` slowest took theirs. With `yields_to_stripes`, it has no result once one is in flight.
  /// It begins with small messages, or with those that `known_rate` allows, whose rate depends less on the latency.
  Future<std::optional<double>> measure_sustained_rate(std::vector<NodeId> peers, size_t spare_count,
                                                       double expected_rate, bool yields_to_stripes,
                                                       double known_rate = 0);

 private:
  struct SustainedProbe {
    size_t remaining_count = 0;  ///< The peers that must still take their part. 0 also after a failure.
    double lowest_rate = std::numeric_limits<double>::max();
    bool yields_to_stripes = true;
    uint64_t first_message_size = 0;
    Buffer zeros;
  };

  /// Returns the rate at which `peer` took `size` bytes, or as many as it took in a bounded time.
  Future<double> send_part(std::shared_ptr<SustainedProbe> probe, NodeId peer, uint64_t size);
  /// Sends `size` bytes, divided among `peers`, and returns the rate.
  Future<double> time_transfer(std::vector<NodeId> peers, uint64_t size);

  HolderClient& client_;
  const WriteWindow& window_;
};

}  // namespace floe::store
