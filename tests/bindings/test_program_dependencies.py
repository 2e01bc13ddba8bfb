"""A job does not resume with a library or a module that has changed."""

import subprocess

import pytest

from harness import wait_until


def test_changed_module_of_a_package_keeps_the_job_paused(cluster, jobs):
    cluster.create(1)
    package = jobs.directory / "physics"
    package.mkdir()
    (package / "__init__.py").write_text("from . import (  # All parts.\n    constants as values,\n)\n")
    (package / "constants.py").write_text("GRAVITY = 9.81\n")
    jobs.start_job("job", "--tasks=1", step="import physics")
    cluster.run("pause", "job")
    (package / "constants.py").write_text("GRAVITY = 1.625\n")
    assert "constants.py has changed" in cluster.run("resume", "job", exit_code=1).stderr
    (package / "constants.py").replace(package / "__init__.py")
    cluster.run("resume", "--accept-program", "job")
    jobs.wait_for_progress("job")


def test_large_package_does_not_displace_a_module_of_the_script(cluster, jobs):
    cluster.create(1)
    names = [f"part{index}" for index in range(300)]
    jobs.create_files("solver.py", *(f"{name}.py" for name in names))
    (jobs.directory / "library.py").write_text(f"import {', '.join(names)}\n")
    jobs.start_job("job", "--tasks=1", setup="import library, solver")
    cluster.run("pause", "job")
    (jobs.directory / "solver.py").write_text("VERSION = 2\n")
    assert "solver.py has changed" in cluster.run("resume", "job", exit_code=1).stderr


@pytest.mark.parametrize("setup", [
    "__import__('physics')",
    'import importlib; module = importlib.import_module(\n    "physics")',
    "__import__('PHYSICS'.lower())",
])
def test_module_that_is_loaded_by_name_keeps_the_job_paused(cluster, jobs, setup):
    cluster.create(1)
    (jobs.directory / "physics.py").write_text("GRAVITY = 9.81\n")
    jobs.start_job("job", "--tasks=1", setup=setup)
    cluster.run("pause", "job")
    (jobs.directory / "physics.py").write_text("GRAVITY = 1.625\n")
    assert "physics.py has changed" in cluster.run("resume", "job", exit_code=None).stderr


@pytest.mark.parametrize("name, step", [
    ("plugin.so", "__import__('ctypes').CDLL('./PLUGIN.SO'.lower())"),
    ("helper", "os.system('env -i ./helper')"),
    ("packages/site-packages/physics.py", "sys.path.append('packages/site-packages'); __import__('PHYSICS'.lower())"),
], ids=["dlopen", "program", "package"])
def test_code_that_a_step_loads_keeps_the_restored_job_paused(cluster, jobs, name, step):
    def write_code(version):
        path = jobs.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"VERSION = {version}\n")
        if path.suffix != ".py":
            flags = ["-shared", "-fPIC"] if path.suffix == ".so" else ["-static"]
            source = f"int version = {version}; int main(void) {{ return 0; }}"
            subprocess.run(["cc", "-xc", "-", *flags, "-o", path], input=source, text=True, check=True)

    cluster.create(1)
    write_code(1)
    jobs.start_job("job", "--tasks=1", step=step)
    cluster.run("freeze")
    cluster.cut_power()
    write_code(2)
    cluster.power_on()
    wait_until(lambda: jobs.get_states()["job"] == "paused", "the job pauses")
    assert f"{name} has changed" in cluster.get_job("job")["reason"]
    cluster.run("resume", "--accept-program", "job")
    jobs.wait_for_progress("job")


@pytest.mark.parametrize("wrapper", [[], ["env", "A=1", "nice"]], ids=["direct", "wrapped"])
def test_changed_library_pauses_the_restored_job(cluster, tmp_path, wrapper):
    def compile_source(source, *options):
        subprocess.run(["cc", "-xc", "-", *options], input=source, text=True, cwd=tmp_path, check=True)

    def build_library(seconds):
        compile_source(f"int get_seconds(void) {{ return {seconds}; }}", "-shared", "-fPIC", "-olibphysics.so")

    cluster.create(1)
    build_library(600)
    source = "#include <unistd.h>\nint get_seconds(void);\nint main(void) { return sleep(get_seconds()); }"
    compile_source(source, "-omodel", "-L.", "-lphysics", "-Wl,-rpath,$ORIGIN")
    cluster.run("run", "--name=job", "--tasks=1", "--background", "--", *wrapper, tmp_path / "model")
    wait_until(lambda: cluster.run_json("tasks", "job")["tasks"][0]["pid"], "the job's process starts")
    cluster.run("checkpoint")
    build_library(700)
    cluster.run("restore")
    wait_until(lambda: cluster.get_job("job")["state"] == "paused", "the job pauses")
    assert "libphysics.so has changed" in cluster.get_job("job")["reason"]
