"""An installed copy of Floe outside the checkout, and programs built against it as a user would build them."""

import shutil
import subprocess
import sys
from pathlib import Path
from typing import Optional

from harness.processes import COMMAND_TIMEOUT_SECONDS, Argument, CommandError, get_build_directory, make_environment

CHECKOUT = Path(__file__).resolve().parents[2]
PYTHON_PREAMBLE = "import gc, os, subprocess, sys, threading, time\nimport numpy as np, pytest\nimport floe\n"


class Installation:
    """Installs Floe, and a virtual environment with its Python package, under `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.prefix = directory / "prefix"
        self.python = directory / "venv" / "bin" / "python3"
        self.environment = make_environment({"PKG_CONFIG_PATH": str(self.prefix / "lib" / "pkgconfig")})
        self.environment["PATH"] = f"{self.prefix}/bin:{self.environment['PATH']}"
        self.run("cmake", "--install", get_build_directory(), "--prefix", self.prefix)
        # pip builds in the source directory, which concurrent tests must not share.
        source = shutil.copytree(CHECKOUT / "bindings" / "python", directory / "python")
        self.run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", directory / "venv")
        self.run(self.python, "-m", "pip", "install", "--no-index", "--no-build-isolation", source)

    def run(
        self, *command: Argument, socket: Optional[Path] = None, exit_code: Optional[int] = 0
    ) -> "subprocess.CompletedProcess[str]":
        """Runs `command` in `directory`, with the installed `floe` on PATH. Checks its exit code as `run_floe` does."""
        result = subprocess.run(
            [str(argument) for argument in command],
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            cwd=self.directory,
            env={**self.environment, **({"FLOE_SOCKET": str(socket)} if socket else {})},
        )
        if exit_code is not None and result.returncode != exit_code:
            raise CommandError(result)
        return result

    def run_job(
        self, cluster_directory: Path, *arguments: Argument, exit_code: Optional[int] = 0
    ) -> "subprocess.CompletedProcess[str]":
        return self.run("floe", "--cluster", cluster_directory, "run", *arguments, exit_code=exit_code)

    def compile_program(self, source: Path, *flags: str) -> Path:
        """Builds a C, C++ or Fortran source file with pkg-config, and returns the program."""
        compilers = {".c": ["cc"], ".cc": ["c++", "-std=c++20"], ".f90": ["gfortran", "-std=f2018"]}
        command = [*compilers[source.suffix], "-O2", "-Wall", "-Wextra", "-Werror"]
        if source.suffix == ".f90":
            command += self.run("pkg-config", "--variable=fortran_source", "floe").stdout.split()
        program = self.directory / source.name.replace(".", "_")
        libraries = self.run("pkg-config", "--cflags", "--libs", "floe").stdout.split()
        self.run(*command, source, *flags, *libraries, "-o", program)
        return program

    def build_project(self, source_directory: Path) -> Path:
        """Builds a copy of a CMake project that calls find_package(floe), and returns its build directory."""
        copy = Path(shutil.copytree(source_directory, self.directory / source_directory.name))
        self.run("cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={self.prefix}")
        self.run("cmake", "--build", copy / "build")
        return copy / "build"
