#pragma once

#include <sys/mman.h>

#include <new>

#include "solvers.h"

namespace floe::bench {

/// One rank of a program with private memory, whose ranks own consecutive bands of rows.
class MessagePassingCommunicator : public Communicator {
 public:
  /// Copies `bytes` of `rank`, which is not 0, into `bytes` of rank 0. Only those two ranks call it.
  virtual void copy_to_root(uint32_t rank, std::span<std::byte> bytes) = 0;
};

/// Returns zero-filled addresses for the whole grid. Only the rows that a rank touches get memory.
inline void* reserve_memory(size_t size) {
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  return memory;
}

/// Runs the Solver that `arguments` describe.
inline void run_solver(Communicator& communicator, std::span<char*> arguments) {
  Solver solver(arguments);
  auto* values = static_cast<double*>(reserve_memory(solver.get_value_count() * sizeof(double)));
  for (uint64_t step_index = 0; solver.run_step(communicator, values, step_index); ++step_index) {
  }
}

}  // namespace floe::bench
