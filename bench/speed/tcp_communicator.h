#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <map>
#include <string>
#include <vector>

#include "message_passing.h"

namespace floe::bench {

/// Consecutive ranks share a host, and rank R listens on `first_port` + R.
struct TcpLayout {
  std::vector<std::string> hosts;
  uint32_t ranks_per_host = 1;
  uint16_t first_port = 17600;
};

/// A rank with a plain TCP connection to each neighbour, and one to rank 0 for collectives. Failures throw.
class TcpCommunicator : public MessagePassingCommunicator {
 public:
  /// Waits for its peers, which may start in any order. With `is_polling`, a halo exchange spins, as MPI does.
  TcpCommunicator(const TcpLayout& layout, uint32_t rank, bool is_polling);

  uint32_t get_rank() const override { return rank_; }
  uint32_t get_rank_count() const override { return rank_count_; }
  void exchange_halos(std::span<double> band, size_t row_length) override;
  void sum_values(std::span<double> values) override;
  void copy_to_root(uint32_t rank, std::span<std::byte> bytes) override;

 private:
  void connect_to(const TcpLayout& layout, uint32_t peer);
  void accept_peer(asio::ip::tcp::acceptor& acceptor);

  uint32_t rank_;
  uint32_t rank_count_;
  bool is_polling_;
  asio::io_context context_{1};
  std::map<uint32_t, asio::ip::tcp::socket> sockets_;  ///< By the peer's rank.
};

}  // namespace floe::bench
