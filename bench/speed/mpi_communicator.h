#pragma once

#include <mpi.h>

#include <array>

#include "message_passing.h"

namespace floe::bench {

class MpiCommunicator : public MessagePassingCommunicator {
 public:
  MpiCommunicator() {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }
  MpiCommunicator(const MpiCommunicator&) = delete;
  MpiCommunicator& operator=(const MpiCommunicator&) = delete;
  ~MpiCommunicator() override { MPI_Finalize(); }

  uint32_t get_rank() const override { return rank_; }
  uint32_t get_rank_count() const override { return rank_count_; }

  void exchange_halos(std::span<double> band, size_t row_length) override {
    const int previous = rank_ == 0 ? MPI_PROC_NULL : rank_ - 1;
    const int next = rank_ == rank_count_ - 1 ? MPI_PROC_NULL : rank_ + 1;
    const auto count = static_cast<int>(row_length);
    double* const end = band.data() + band.size();
    std::array<MPI_Request, 4> requests{};
    MPI_Irecv(band.data() - count, count, MPI_DOUBLE, previous, 0, MPI_COMM_WORLD, &requests.at(0));
    MPI_Irecv(end, count, MPI_DOUBLE, next, 0, MPI_COMM_WORLD, &requests.at(1));
    MPI_Isend(band.data(), count, MPI_DOUBLE, previous, 0, MPI_COMM_WORLD, &requests.at(2));
    MPI_Isend(end - count, count, MPI_DOUBLE, next, 0, MPI_COMM_WORLD, &requests.at(3));
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
  }

  void sum_values(std::span<double> values) override {
    if (values.empty()) {
      MPI_Barrier(MPI_COMM_WORLD);
    } else {
      MPI_Allreduce(MPI_IN_PLACE, values.data(), static_cast<int>(values.size()), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }
  }

  void copy_to_root(uint32_t rank, std::span<std::byte> bytes) override {
    const auto size = static_cast<int>(bytes.size());
    if (rank_ == 0) {
      MPI_Recv(bytes.data(), size, MPI_BYTE, static_cast<int>(rank), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else {
      MPI_Send(bytes.data(), size, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    }
  }

 private:
  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace floe::bench
