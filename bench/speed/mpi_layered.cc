// Runs a LayeredModel with one packed message for each halo.
#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <exception>

#include "layered_model.h"

namespace floe::bench {
namespace {

class MpiTransport : public LayeredTransport {
 public:
  void exchange_halos(std::span<const LayeredHalo> halos, double* values, bool /*is_synchronized*/) override {
    std::array<MPI_Request, 4> requests{};
    for (size_t side = 0; side < halos.size(); ++side) {
      const LayeredHalo& halo = halos[side];
      const size_t length = halo.sent_indexes.size() * halo.piece_length;
      received_[side].resize(std::max(length, received_[side].size()));
      sent_[side].resize(received_[side].size());
      const auto count = static_cast<int>(length);
      const auto rank = static_cast<int>(halo.rank);
      MPI_Irecv(received_[side].data(), count, MPI_DOUBLE, rank, 0, MPI_COMM_WORLD, &requests.at(2 * side));
      for (size_t piece = 0; piece < halo.sent_indexes.size(); ++piece) {
        std::copy_n(values + halo.sent_indexes[piece], halo.piece_length, &sent_[side][piece * halo.piece_length]);
      }
      MPI_Isend(sent_[side].data(), count, MPI_DOUBLE, rank, 0, MPI_COMM_WORLD, &requests.at(2 * side + 1));
    }
    MPI_Waitall(static_cast<int>(2 * halos.size()), requests.data(), MPI_STATUSES_IGNORE);
    for (size_t side = 0; side < halos.size(); ++side) {
      const LayeredHalo& halo = halos[side];
      for (size_t piece = 0; piece < halo.received_indexes.size(); ++piece) {
        std::copy_n(&received_[side][piece * halo.piece_length], halo.piece_length,
                    values + halo.received_indexes[piece]);
      }
    }
  }

  double sum_value(double value) override {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return value;
  }

 private:
  std::array<std::vector<double>, 2> sent_;
  std::array<std::vector<double>, 2> received_;
};

}  // namespace
}  // namespace floe::bench

int main(int argc, char** argv) try {
  using floe::bench::LayeredModel;
  MPI_Init(nullptr, nullptr);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  LayeredModel model(std::span(argv, argc).subspan(1), LayeredModel::Layout::kPrivate, rank, rank_count);
  std::vector<double> values(model.get_value_count());
  floe::bench::MpiTransport transport;
  for (uint64_t step_index = 0; model.run_step(transport, values.data(), step_index); ++step_index) {
  }
  MPI_Finalize();
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "mpi_layered: %s\n", exception.what());
  return 1;
}
