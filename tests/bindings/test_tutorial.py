"""Follows docs/tutorial.md: writes its files and runs its commands, in order, in one shell with an empty home."""

import re
import shutil
import subprocess

from harness import get_build_directory, run_floe
from harness.installation import CHECKOUT

BLOCK_PATTERN = re.compile(r"^(?:`([\w.]+)`:\n)?```\w+\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def test_tutorial(cluster):
    home = cluster.directory  # Short enough for the path of a socket.
    blocks = BLOCK_PATTERN.findall((CHECKOUT / "docs" / "tutorial.md").read_text())
    script = "".join(f"cat > {name} <<'END'\n{text}END\n" if name else text for name, text in blocks)
    shutil.copytree(CHECKOUT / "bindings", home / "checkout" / "bindings")
    (home / "checkout" / "build").symlink_to(get_build_directory())
    try:
        subprocess.run(
            ["bash", "-eux", "-o", "pipefail", "-c", script],
            check=True,
            cwd=home / "checkout",
            env={"HOME": str(home), "PATH": "/usr/bin:/bin"},
        )
    finally:
        run_floe("--cluster", home / "floe-tutorial" / "cluster", "down", "--force", exit_code=None)
    assert 30 < float((home / "floe-tutorial" / "expected.txt").read_text()) < 33  # 100 erfc(50 / sqrt(5000))
