// Runs a LayeredModel, or a Solver, as a Floe job whose tasks have blocks with ghost rows and call floe_exchange.
#include <cstdio>
#include <floe/floe.hpp>
#include <string_view>

#include "floe_communicator.h"
#include "layered_model.h"

namespace floe::bench {
namespace {

class ExchangeTransport : public LayeredTransport {
 public:
  void set_task(const Task& task) { task_ = &task; }

  void exchange_halos(std::span<const LayeredHalo> halos, double* values, bool /*is_synchronized*/) override {
    sends_.clear();
    receives_.clear();
    for (const LayeredHalo& halo : halos) {
      for (size_t piece = 0; piece < halo.sent_indexes.size(); ++piece) {
        sends_.push_back(make_transfer(halo.rank, std::span(values + halo.sent_indexes[piece], halo.piece_length)));
        receives_.push_back(
            make_transfer(halo.rank, std::span(values + halo.received_indexes[piece], halo.piece_length)));
      }
    }
    task_->exchange(sends_, receives_);
  }

  double sum_value(double value) override { return task_->allreduce(value); }

 private:
  const Task* task_ = nullptr;
  std::vector<floe_transfer> sends_;
  std::vector<floe_transfer> receives_;
};

class ExchangeCommunicator : public FloeCommunicator {
 public:
  explicit ExchangeCommunicator(const Task& task) : FloeCommunicator(task), task_(task) {}

  void exchange_halos(std::span<double> band, size_t row_length) override {
    const uint32_t rank = get_rank();
    const std::array sends{make_transfer(rank - 1, band.first(row_length)),
                           make_transfer(rank + 1, band.last(row_length))};
    const std::array receives{make_transfer(rank - 1, std::span(band.data() - row_length, row_length)),
                              make_transfer(rank + 1, std::span(band.data() + band.size(), row_length))};
    const size_t first = rank == 0 ? 1 : 0;
    const size_t count = (rank + 1 == get_rank_count() ? 1 : 2) - first;
    task_.exchange(std::span(sends).subspan(first, count), std::span(receives).subspan(first, count));
  }

 private:
  const Task& task_;
};

void run_layered_model(const Client& client, std::span<char*> arguments) {
  const auto [task_index, task_count] = client.get_task_identity();
  LayeredModel model(arguments, LayeredModel::Layout::kBlocks, task_index, task_count);
  const std::span<double> values = client.open_region<double>("layered", model.get_value_count());
  client.set_neighbors(model.list_neighbors());
  ExchangeTransport transport;
  client.run_task([&](const Task& task) {
    transport.set_task(task);
    return model.run_step(transport, values.data(), task.get_step_index()) ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
}

// Each task has the addresses of a whole grid, of which it touches its band and two ghost rows.
void run_solver(const Client& client, std::span<char*> arguments) {
  Solver solver(arguments);
  const auto [task_index, task_count] = client.get_task_identity();
  const size_t grid_length = (solver.get_value_count() / 512 + 1) * 512;
  double* values = &client.open_region<double>("solver", task_count * grid_length)[task_index * grid_length];
  const bool has_previous = task_index > 0 && std::string_view(arguments[0]) != "allreduce";
  client.set_neighbors(std::vector<uint32_t>(has_previous ? 1 : 0, task_index - 1));
  client.run_task([&](const Task& task) {
    ExchangeCommunicator communicator(task);
    return solver.run_step(communicator, values, task.get_step_index()) ? FLOE_STEP_NEXT : FLOE_STEP_DONE;
  });
}

}  // namespace
}  // namespace floe::bench

int main(int argc, char** argv) try {
  const floe::Client client;
  const std::span<char*> arguments = std::span(argv, argc).subspan(1);
  const bool is_layered = arguments.empty() || std::string_view(arguments[0]).find('=') != std::string_view::npos;
  is_layered ? floe::bench::run_layered_model(client, arguments) : floe::bench::run_solver(client, arguments);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "floe_exchange: %s\n", exception.what());
  return 1;
}
