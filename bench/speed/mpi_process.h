#pragma once

#include <mpi.h>
#include <sys/mman.h>

#include <array>
#include <cstddef>
#include <span>

namespace floe::bench {

/// One rank of an MPI program whose ranks own consecutive bands of rows.
class MpiProcess {
 public:
  MpiProcess() {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }
  MpiProcess(const MpiProcess&) = delete;
  MpiProcess& operator=(const MpiProcess&) = delete;
  ~MpiProcess() { MPI_Finalize(); }

  int get_rank() const { return rank_; }
  int get_rank_count() const { return rank_count_; }

  /// Returns zero-filled addresses for the whole grid. Only the rows that this rank touches get memory.
  static void* reserve_memory(size_t size) {
    void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) {
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    return memory;
  }

  /// Sends the first and last rows of `band` to the neighbours, and receives the rows on either side of it.
  void exchange_halos(std::span<double> band, size_t row_length) const {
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

 private:
  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace floe::bench
