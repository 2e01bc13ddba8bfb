#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "cli/command_line.h"
#include "mpi/helper_programs.h"

int main(int argument_count, char** arguments) {
  // If the caller closed a standard stream, the next file to be opened must not take its place. Writes must still
  // fail, also through /dev/stdout.
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open(descriptor == STDIN_FILENO ? "/dev/null" : "/dev/full", O_RDONLY);
    }
  }
  // Threads of abandoned calls may still run, so no static destructor may.
  if (const std::optional<int> exit_code = floe::mpi::run_helper_program({arguments, arguments + argument_count})) {
    std::quick_exit(*exit_code);
  }
  std::quick_exit(static_cast<int>(floe::cli::run_command_line(argument_count, arguments)));
}
