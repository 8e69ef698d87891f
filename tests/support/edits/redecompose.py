"""Resumes a run with other ranks and cells."""

import pytest

import gridlink
from gridlink.config.runfile import load
from gridlink.launch import local
from tests.support.stories import NORTH, SOUTH, pair, put


def resume(run, text=None, redecompose=False):
    if text:
        run.file.write_text(text)
        run.spec = load(run.file)
    local.up(run.spec, run.folder, redecompose=redecompose)
    return run


def halves(story, *times, ocean=None, **input):
    """A stopped run whose ocean's two ranks have put these steps."""
    run = story(pair({"ranks": 2, **(ocean or {})}, **input))
    run.link("air")
    for rank, cells in enumerate((SOUTH, NORTH)):
        put(run.link("ocean", rank, cells=cells), *times, cells=cells)
    run.down()
    return run


def refused(run, text, words):
    def files():
        kept = [run.folder.manifest_file, run.folder.store_file, *run.dir.glob("data/*/*")]
        return sorted(run.dir.glob("[dhi]*")), {path: path.read_bytes() for path in kept}

    before = files()
    with pytest.raises(gridlink.ConfigError, match=words):
        resume(run, text)
    assert files() == before
    assert not run.broker_processes()
