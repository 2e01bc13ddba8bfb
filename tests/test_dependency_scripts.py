"""Runs the scripts that install Debian packages, with stubs in place of the package manager and CMake."""

import subprocess

import pytest

from harness.installation import CHECKOUT

PRODUCT_PACKAGES = {"cmake", "g++", "libzstd-dev", "etcd-server", "ferret-datasets"}
DEVELOPMENT_PACKAGES = {"clang-19", "spin", "openmpi-bin", "nut-server", "gfortran", "libgtest-dev", "python3-pytest"}


@pytest.fixture
def run_script(tmp_path):
    """A function that runs a script with no package installed, and returns its exit code and the apt arguments."""
    log_path = tmp_path / "apt-arguments"
    log_path.touch()
    stubs = {
        "apt-get": 'echo "$@" >> "$APT_LOG_PATH"',
        "cmake": "exit 77",
        "dpkg-query": "exit 1",
        "invoke-rc.d": "true",
        "sudo": 'exec "$@"',
        "update-rc.d": "true",
    }
    for name, body in stubs.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)

    def run_with_stubs(name, *arguments):
        environment = {"PATH": f"{tmp_path}:/usr/bin:/bin", "APT_LOG_PATH": str(log_path)}
        exit_code = subprocess.run([CHECKOUT / "scripts" / name, *arguments], env=environment).returncode
        return exit_code, set(log_path.read_text().split())

    return run_with_stubs


def test_demo_installs_only_product_packages(run_script):
    exit_code, apt_arguments = run_script("demo")
    assert exit_code == 77  # The script has reached the stub of CMake.
    assert PRODUCT_PACKAGES <= apt_arguments
    assert not DEVELOPMENT_PACKAGES & apt_arguments


def test_all_packages_are_installed_by_default(run_script):
    exit_code, apt_arguments = run_script("install-dependencies")
    assert exit_code == 0
    assert PRODUCT_PACKAGES | DEVELOPMENT_PACKAGES <= apt_arguments


def test_unknown_option_installs_nothing(run_script):
    assert run_script("install-dependencies", "--minimum") == (2, set())
