// An MPI program that appends each step to a C++ stream that it never flushes, until the file `stop` exists.
#include <floe/restart.h>
#include <mpi.h>
#include <unistd.h>

#include <fstream>
#include <string>

int main() {
  MPI_Init(nullptr, nullptr);
  const std::string path = std::getenv("FLOE_RESTART_DIRECTORY") + std::string("/step");
  uint64_t step = 0;
  std::ifstream(path) >> step;
  for (std::ofstream history("history.txt", std::ios::app); ::access("stop", F_OK) != 0; ++step) {
    if (floe_should_save(step) != 0) {
      std::ofstream(path) << step;
      floe_complete_save(1);
    }
    history << step << '\n';
    ::usleep(5000);
  }
  MPI_Finalize();
}
