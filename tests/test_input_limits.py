"""Host and configuration files beyond their limits are refused with little memory."""

import subprocess

import pytest

from harness import get_program


def run_with_memory_limit(*arguments):
    return subprocess.run(["prlimit", f"--as={2 << 30}", get_program("floe"), *arguments],
                          capture_output=True, text=True, check=False, timeout=60)


def test_oversized_file_is_refused(tmp_path):
    path = tmp_path / "large"
    with path.open("wb") as file:
        file.truncate(4 << 30)
    for arguments in [("init", "--hosts", path, "--out", tmp_path / "out"), ("node", "--config", path)]:
        result = run_with_memory_limit(*arguments)
        assert result.returncode in (1, 2) and "larger than the limit of 1MiB" in result.stderr


@pytest.mark.parametrize("template", ["{} = 1", "[{}]", "seeds = {{ {} = 1 }}"])
def test_deeply_nested_key_is_refused(tmp_path, template):
    path = tmp_path / "node.toml"
    path.write_text("id = 0\n" + template.format("a." * 200_000 + "a"))
    result = run_with_memory_limit("node", "--config", path)
    assert result.returncode in (1, 2) and "node.toml:2: the line has more than 256 dots" in result.stderr
