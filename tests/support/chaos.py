"""A fixture that starts chaos runs."""

import subprocess
import sys
from contextlib import suppress

import psutil
import pytest

from tests.harness import REPOSITORY, wait_until


@pytest.fixture
def chaos(tmp_path):
    """Starts a run. However that ends, it must leave no process."""
    started = []

    def start(*arguments):
        command = [sys.executable, "-m", "tests.chaos", "--dir", tmp_path, *arguments]
        started.append(subprocess.Popen(list(map(str, command)), cwd=REPOSITORY))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()
    wait_until(lambda: not processes_in(tmp_path))


def processes_in(path):
    found = []
    for process in psutil.process_iter():
        with suppress(psutil.Error):
            if any(f"{path}/" in word for word in (*process.cmdline(), process.cwd())):
                found.append(process)
    return found
