"""MPI jobs. The launchers listen on every address, so their clusters run in a network namespace that has only `lo`."""

import contextlib
import os
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Optional

from harness.cluster import LocalCluster
from harness.processes import (
    COMMAND_TIMEOUT_SECONDS,
    Argument,
    CommandError,
    get_build_directory,
    get_program,
    make_environment,
)

CHECKOUT = Path(__file__).resolve().parents[2]
# The ranks of concurrent tests share the cores.
MPI_ENVIRONMENT = {
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
}


class IsolatedCluster(LocalCluster):
    """Its commands run with `environment` and in `working_directory`."""

    def __init__(self, working_directory: Path, environment: Optional[Mapping[str, str]] = None) -> None:
        super().__init__()
        self.working_directory = working_directory
        self.environment = {**MPI_ENVIRONMENT, **(environment or {})}
        is_root = os.geteuid() == 0
        command = ["unshare", *([] if is_root else ["--map-root-user"]), "--net", "sh", "-c"]
        self._holder = subprocess.Popen(
            [*command, "ip link set lo up && echo && read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert self._holder.stdout and self._holder.stdout.readline(), "cannot create a network namespace"
        user_options = [] if is_root else ["--preserve-credentials", "--user"]
        self.prefix = ["nsenter", *user_options, "--net", f"--target={self._holder.pid}"]

    def close(self) -> None:
        with self._holder:
            super().close()

    def run_program(
        self, *command: Argument, exit_code: Optional[int] = 0, timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> "subprocess.CompletedProcess[str]":
        result = subprocess.run(
            [*self.prefix, *map(str, command)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
            env=make_environment(self.environment),
            cwd=self.working_directory,
        )
        if exit_code is not None and result.returncode != exit_code:
            raise CommandError(result)
        return result

    def run(
        self, *arguments: Argument, exit_code: Optional[int] = 0, timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> "subprocess.CompletedProcess[str]":
        command: list[Argument] = [get_program("floe"), "--cluster", self.directory, *arguments]
        return self.run_program(*command, exit_code=exit_code, timeout=timeout)


def select_implementation(name: str, directory: Path) -> dict[str, str]:
    """Returns the environment in which `mpirun` is that of `name`: openmpi or mpich."""
    with contextlib.suppress(FileExistsError):
        (directory / "mpirun").symlink_to(f"/usr/bin/mpirun.{name}")
    return {"PATH": f"{directory}:{os.environ['PATH']}"}


def compile_mpi_program(compiler: str, sources: Sequence[Path], program: Path, *flags: str) -> Path:
    """Links the program with the libfloe of the build directory."""
    library_directory = get_build_directory() / "lib"
    floe_flags = [f"-I{CHECKOUT}/include", f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lfloe"]
    command = [compiler, "-O2", "-Wall", *map(str, sources), "-o", str(program), *flags, *floe_flags]
    subprocess.run(command, check=True, cwd=program.parent)
    return program
