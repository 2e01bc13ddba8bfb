#include "client/tasks/mpi_progress.h"

#include <array>

#include "client/interception/loaded_libraries.h"

namespace floe {
namespace {

/// MPI_COMM_SELF in the ABI of MPICH. That of Open MPI has the address of a variable.
constexpr uintptr_t kMpichSelfCommunicator = 0x44000001;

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
      progress = [probe, communicator = own_address == 0 ? kMpichSelfCommunicator
                                        : address != 0   ? address
                                                         : own_address] {
        int flag = 0;
        std::array<uint64_t, 8> status{};
        probe(0, 0, communicator, &flag, status.data());
      };
    }
  });
  return progress;
}

}  // namespace floe
