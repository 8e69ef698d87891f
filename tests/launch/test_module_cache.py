"""A rank loads its modules from one file, and never gets other code than their sources have."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import gridlink
from tests.harness import PATIENCE

REFRESH = "from gridlink.util.module_cache_writer import refresh; refresh()"
OPENED = """
import sys
sys.addaudithook(lambda event, given: event == "open" and print(given[0]))
import gridlink
gridlink.join
"""
MARK = "import gridlink.client.frame as frame; print(getattr(frame, 'MARK', None))"


class Installation:
    """A copy of the package, with a cache of its own."""

    def __init__(self, path):
        self.path, self.source = path, path / "lib/gridlink/client/frame.py"
        shutil.copytree(Path(gridlink.__file__).parent, path / "lib/gridlink", symlinks=True)

    def python(self, *words, **variables):
        own = {"PYTHONPATH": f"{self.path}/lib", "XDG_CACHE_HOME": f"{self.path}/cache"}
        how = {"cwd": self.path, "env": os.environ | own | variables, "timeout": PATIENCE}
        return subprocess.check_output([sys.executable, *words], text=True, **how).split()

    def rank(self, program):
        return self.python("-c", program, GRIDLINK_RUN="run")

    def opens_numpy(self):
        return any("/numpy/" in path for path in self.rank(OPENED))

    @property
    def cache(self):
        (file,) = (self.path / "cache/gridlink").iterdir()
        return file


@pytest.fixture
def cached(tmp_path):
    installation = Installation(tmp_path)
    installation.python("-c", REFRESH)
    return installation


def test_once_a_run_is_up_its_ranks_open_only_a_few_modules(tmp_path):
    installation = Installation(tmp_path)
    (tmp_path / "run.toml").write_text(
        '[components.ocean]\nranks = 1\noutputs.o = { every = 1, fields = ["x"] }'
    )
    assert len(installation.rank(OPENED)) > 200
    try:
        installation.python("-m", "gridlink", "up", "run.toml", "--dir", "run")
        assert len(installation.rank(OPENED)) < 15
    finally:
        installation.python("-m", "gridlink", "down", "--dir", "run")


def test_a_cache_that_is_up_to_date_is_not_written_again(cached):
    before = cached.cache.stat().st_ino
    cached.python("-c", REFRESH)
    assert cached.cache.stat().st_ino == before


def test_a_rank_sees_a_source_that_was_installed_anew(cached):
    text = cached.source.read_text()
    cached.source.unlink()
    cached.source.write_text(text + "MARK = 1\n")
    assert cached.rank(MARK) == ["1"]
    assert not cached.opens_numpy()


def test_a_source_edited_in_place_is_seen_by_commands_and_by_the_next_job(cached):
    with open(cached.source, "a") as file:
        file.write("MARK = 1\n")
    assert cached.python("-c", MARK) == cached.rank(f"import gridlink.cli; {MARK}") == ["1"]
    cached.python("-c", REFRESH)
    assert cached.rank(MARK) == ["1"]
    assert not cached.opens_numpy()


def test_a_module_earlier_on_the_path_comes_first(cached):
    (cached.path / "xxhash.py").write_text("MARK = 1")
    assert cached.rank("import gridlink, xxhash; print(xxhash.MARK)") == ["1"]


def test_a_cached_module_still_shows_its_source(cached):
    program = "import gridlink, inspect; print(inspect.getsource(gridlink.Frame))"
    assert "class" in cached.rank(program)


@pytest.mark.parametrize("fault", ["rot", "cut short", "empty", "open to others"])
def test_a_cache_that_cannot_be_trusted_is_passed_over_and_then_replaced(cached, fault):
    content = bytearray(cached.cache.read_bytes())
    content[len(content) // 2] ^= fault == "rot"
    cached.cache.write_bytes(content[: {"cut short": 1000, "empty": 0}.get(fault)])
    cached.cache.chmod(0o666 if fault == "open to others" else 0o600)
    assert cached.opens_numpy()
    cached.python("-c", REFRESH)
    assert not cached.opens_numpy()


def test_a_job_begins_with_nowhere_to_keep_the_cache(tmp_path):
    installation = Installation(tmp_path)
    (tmp_path / "cache").touch()
    installation.python("-c", REFRESH)
    assert installation.opens_numpy()


def test_a_patch_counts_though_no_new_cache_can_be_written(cached):
    with cached.source.open("a") as file:
        file.write("MARK = 1\n")
    cached.python("-c", f"import os; os.access = lambda *_: False; {REFRESH}")
    assert cached.rank(MARK) == ["1"]
