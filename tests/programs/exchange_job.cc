// A job on a ring of tasks whose every step mixes its neighbours' columns and a global sum into its own block. It
// prints a checksum that depends on every message, and is the same for every placement.
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <bit>
#include <floe/floe.hpp>
#include <thread>

#include "base/hash.h"

namespace {

struct Options {
  uint64_t step_count = 100;
  size_t row_count = 100;
  bool has_neighbors = false;
  /// The tasks yield between their two exchanges of this step, until a new process takes them over.
  uint64_t yield_step = UINT64_MAX;
  /// What task 1 does to its sockets every 100 steps: close, block or corrupt.
  std::string socket_fault;
  /// The job runs on after `step_count` steps until this file exists.
  std::string end_file;
};

/// Column 0 and the last column are ghosts.
constexpr size_t kColumnCount = 6;

std::vector<int> list_tcp_sockets() {
  std::vector<int> sockets;
  for (int descriptor = 3; descriptor < 256; ++descriptor) {
    int protocol = 0;
    socklen_t size = sizeof(protocol);
    if (::getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_TCP) {
      sockets.push_back(descriptor);
    }
  }
  return sockets;
}

void damage_sockets(const std::string& fault) {
  for (const int socket : list_tcp_sockets()) {
    std::array<int, 2> pair{};
    if (fault == "close") {
      ::shutdown(socket, SHUT_RDWR);
    } else if (fault == "corrupt") {
      ::send(socket, "x", 1, MSG_NOSIGNAL);
    } else if (::socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0) {
      ::fcntl(socket, F_DUPFD, 256);  // The peer sees no end of the connection.
      ::dup2(pair[0], socket);
    }
  }
}

class RingModel {
 public:
  RingModel(const Options& options, const floe::Client& client) : options_(options) {
    const auto [index, count] = client.get_task_identity();
    const size_t block_size = (options.row_count * kColumnCount + 512) / 512 * 512;
    block_ = client.open_region<uint64_t>("ring", count * block_size).subspan(index * block_size, block_size);
    previous_ = (index + count - 1) % count;
    next_ = (index + 1) % count;
    if (options.has_neighbors) {
      client.set_neighbors(std::vector{next_});
    }
  }

  floe_step_result run_step(const floe::Task& task) {
    const uint64_t step_index = task.get_step_index();
    uint64_t& has_yielded = block_.back();
    if (has_yielded == 0) {
      advance_block(task, previous_, 1, next_, kColumnCount - 1);
    }
    if (step_index == options_.yield_step && has_run_step_) {
      while (!task.should_yield()) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
      has_yielded = 1;
      return FLOE_STEP_YIELD;
    }
    has_yielded = 0;
    has_run_step_ = true;
    advance_block(task, next_, kColumnCount - 2, previous_, 0);
    if (!options_.socket_fault.empty() && task.get_index() == 1 && step_index % 100 == 99) {
      damage_sockets(options_.socket_fault);
    }
    uint64_t checksum = 0;
    for (size_t row = 0; row < options_.row_count; ++row) {
      checksum += floe::mix_bits(block_[row * kColumnCount + 1]);
    }
    const bool must_wait = !options_.end_file.empty() && ::access(options_.end_file.c_str(), F_OK) != 0;
    std::array sums{1 / static_cast<double>(checksum % 1000003 + 1), must_wait ? 1.0 : 0.0,
                    static_cast<double>(count_final_sockets(step_index))};
    task.allreduce(sums);
    block_[1] += std::bit_cast<uint64_t>(sums[0]);
    if (step_index + 1 < options_.step_count || sums[1] > 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(must_wait ? 2 : 0));
      return FLOE_STEP_NEXT;
    }
    if (task.get_index() == 0) {
      std::printf("steps=%s checksum=%a sockets=%.0f\n", std::to_string(step_index + 1).c_str(), sums[0], sums[2]);
    }
    return FLOE_STEP_DONE;
  }

 private:
  size_t count_final_sockets(uint64_t step_index) const {
    return step_index + 1 >= options_.step_count ? list_tcp_sockets().size() : 0;
  }

  void advance_block(const floe::Task& task, uint32_t receiver, size_t sent_column, uint32_t sender,
                     size_t ghost_column) {
    task.exchange({floe::make_transfer(receiver, block_.subspan(sent_column, 1), options_.row_count, kColumnCount)},
                  {floe::make_transfer(sender, block_.subspan(ghost_column, 1), options_.row_count, kColumnCount)});
    for (size_t row = 0; row < options_.row_count; ++row) {
      uint64_t* cells = &block_[row * kColumnCount];
      for (size_t column = 1; column < kColumnCount - 1; ++column) {
        cells[column] = floe::mix_bits(cells[column] + cells[ghost_column] + row + column + task.get_index());
      }
    }
  }

  const Options& options_;
  std::span<uint64_t> block_;
  uint32_t previous_ = 0;
  uint32_t next_ = 0;
  bool has_run_step_ = false;
};

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app;
  app.add_option("--steps", options.step_count);
  app.add_option("--rows", options.row_count);
  app.add_flag("--neighbors", options.has_neighbors);
  app.add_option("--yield-step", options.yield_step);
  app.add_option("--socket-fault", options.socket_fault);
  app.add_option("--end-file", options.end_file);
  CLI11_PARSE(app, argc, argv);
  const floe::Client client;
  RingModel model(options, client);
  client.run_task([&](const floe::Task& task) { return model.run_step(task); });
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe-exchange-job: %s\n", exception.what());
  return 1;
}
