#include "tcp_communicator.h"

#include <algorithm>
#include <asio/connect.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <functional>
#include <thread>

namespace floe::bench {
namespace {

using asio::ip::tcp;

constexpr std::chrono::seconds kConnectTimeout(60);
constexpr std::chrono::milliseconds kConnectRetryDelay(50);

void throw_on_error(std::error_code error, size_t /*size*/) {
  if (error) {
    throw std::system_error(error, "halo exchange");
  }
}

}  // namespace

TcpCommunicator::TcpCommunicator(const TcpLayout& layout, uint32_t rank, bool is_polling)
    : rank_(rank), rank_count_(layout.hosts.size() * layout.ranks_per_host), is_polling_(is_polling) {
  // A host name can resolve to a loopback address on its own machine, so it yields the unspecified address here.
  std::error_code not_numeric;
  const auto address = asio::ip::make_address_v4(layout.hosts.at(rank / layout.ranks_per_host), not_numeric);
  tcp::acceptor acceptor(context_, {address, static_cast<uint16_t>(layout.first_port + rank)});
  if (rank > 0) {
    connect_to(layout, 0);
  }
  if (rank > 1) {
    connect_to(layout, rank - 1);
  }
  const uint32_t last_peer = rank == 0 ? rank_count_ - 1 : std::min(rank + 1, rank_count_ - 1);
  for (uint32_t peer = rank + 1; peer <= last_peer; ++peer) {
    accept_peer(acceptor);
  }
  for (auto& [peer, socket] : sockets_) {
    socket.set_option(tcp::no_delay(true));
  }
}

void TcpCommunicator::connect_to(const TcpLayout& layout, uint32_t peer) {
  const std::string& host = layout.hosts.at(peer / layout.ranks_per_host);
  const auto endpoints = tcp::resolver(context_).resolve(tcp::v4(), host, std::to_string(layout.first_port + peer));
  const auto deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  tcp::socket socket(context_);
  std::error_code error;
  for (asio::connect(socket, endpoints, error); error; asio::connect(socket, endpoints, error)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::system_error(error, "connect to " + host);
    }
    std::this_thread::sleep_for(kConnectRetryDelay);
  }
  asio::write(socket, asio::buffer(&rank_, sizeof(rank_)));
  sockets_.emplace(peer, std::move(socket));
}

void TcpCommunicator::accept_peer(tcp::acceptor& acceptor) {
  tcp::socket socket(context_);
  std::error_code error = asio::error::timed_out;
  acceptor.async_accept(socket, [&error](std::error_code result) { error = result; });
  context_.restart();
  context_.run_for(kConnectTimeout);
  if (error) {
    throw std::system_error(error, "accept a higher rank");
  }
  uint32_t peer = 0;
  asio::read(socket, asio::buffer(&peer, sizeof(peer)));
  sockets_.emplace(peer, std::move(socket));
}

void TcpCommunicator::exchange_halos(std::span<double> band, size_t row_length) {
  const auto start_exchange = [&](uint32_t peer, const double* own_row, double* halo_row) {
    asio::async_write(sockets_.at(peer), asio::buffer(own_row, row_length * sizeof(double)), throw_on_error);
    asio::async_read(sockets_.at(peer), asio::buffer(halo_row, row_length * sizeof(double)), throw_on_error);
  };
  double* const end = band.data() + band.size();
  if (rank_ > 0) {
    start_exchange(rank_ - 1, band.data(), band.data() - row_length);
  }
  if (rank_ + 1 < rank_count_) {
    start_exchange(rank_ + 1, end - row_length, end);
  }
  for (context_.restart(); !context_.stopped();) {
    is_polling_ ? context_.poll() : context_.run();
  }
}

void TcpCommunicator::sum_values(std::span<double> values) {
  std::vector<double> sums(values.begin(), values.end());
  sums.push_back(0);  // A barrier needs a message too.
  if (rank_ == 0) {
    std::vector<double> addends(sums.size());
    for (auto& [peer, socket] : sockets_) {
      asio::read(socket, asio::buffer(addends));
      std::ranges::transform(sums, addends, sums.begin(), std::plus());
    }
    for (auto& [peer, socket] : sockets_) {
      asio::write(socket, asio::buffer(sums));
    }
  } else {
    asio::write(sockets_.at(0), asio::buffer(sums));
    asio::read(sockets_.at(0), asio::buffer(sums));
  }
  std::copy_n(sums.begin(), values.size(), values.begin());
}

void TcpCommunicator::copy_to_root(uint32_t rank, std::span<std::byte> bytes) {
  if (rank_ == 0) {
    asio::read(sockets_.at(rank), asio::buffer(bytes.data(), bytes.size()));
  } else {
    asio::write(sockets_.at(0), asio::buffer(bytes.data(), bytes.size()));
  }
}

}  // namespace floe::bench
