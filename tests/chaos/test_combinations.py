"""One generated run file, and a wrong answer that must be noticed. `make promises` runs more."""

import subprocess
import sys

from tests.harness import REPOSITORY


def generate(*words):
    command = [sys.executable, *words, "--first", "6", "--jobs", "2"]
    return subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)


def test_every_read_is_what_numpy_gives():
    outcome = generate("-m", "tests.chaos.combinations")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr


def test_a_read_from_the_step_before_is_a_breach(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    stale = (
        "from tests.chaos.combinations import oracle; read = oracle.read\n"
        "oracle.read = lambda *a: read(*a[:-1], a[-1] + a[2]['every'])\n"
        "import tests.chaos.combinations.__main__"
    )
    outcome = generate("-c", stale)
    assert outcome.returncode == 1 and "Not equal to tolerance" in outcome.stdout
