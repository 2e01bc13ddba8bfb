#include "client/tasks/mpi_progress.h"

#include <array>

#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

/// MPI_COMM_WORLD in the ABI of MPICH, whose version 4.2 makes no progress in a probe of MPI_COMM_SELF. Open MPI's
/// communicators are the addresses of variables.
constexpr uintptr_t kMpichWorldCommunicator = 0x44000000;
/// Valid in every implementation, and rarely used. A probe that finds a message need not make progress.
constexpr int kProbeTag = 32761;

bool query_mpi_flag(void* library, const char* function_name) {
  int (*query)(int* flag) = nullptr;
  int flag = 0;
  return find_function(library, function_name, query) && query(&flag) == 0 && flag != 0;
}

}  // namespace

std::function<void()> find_mpi_progress_function() {
  std::function<void()> progress = [] {};
  visit_loaded_libraries([&](void* library) {
    int (*probe)(int source, int tag, uintptr_t communicator, int* flag, void* status) = nullptr;
    if (find_function(library, "PMPI_Iprobe", probe) && query_mpi_flag(library, "PMPI_Initialized") &&
        !query_mpi_flag(library, "PMPI_Finalized") && query_mpi_flag(library, "PMPI_Is_thread_main")) {
      const auto address = reinterpret_cast<uintptr_t>(::dlsym(RTLD_DEFAULT, "ompi_mpi_comm_self"));
      // A program that names the variable has the copy that the library uses.
      const auto own_address = reinterpret_cast<uintptr_t>(::dlsym(library, "ompi_mpi_comm_self"));
      progress = [probe, communicator = own_address == 0 ? kMpichWorldCommunicator
                                        : address != 0   ? address
                                                         : own_address] {
        int flag = 0;
        std::array<uint64_t, 8> status{};
        probe(0, kProbeTag, communicator, &flag, status.data());
      };
    }
  });
  return progress;
}

}  // namespace floe
