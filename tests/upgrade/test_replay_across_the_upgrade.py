"""A job of 0.4.0 has ended between checkpoints, and today's weights differ from its own.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import os
import sys
import tempfile

import pytest

from gridlink import ConfigError
from tests.harness import Run, cli
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.upgrade.between_checkpoints import TEXT, job, unpacked

GET_COMES_FIRST = """
from gridlink.broker.planning.plan_loader import PlanLoader

review, asked = PlanLoader.review, []
PlanLoader.retry = lambda loader: asked.append(loader)
PlanLoader.review = lambda loader: review(loader) if loader in asked else None
"""
"""Asking for the last read again sets its cursor back, which may be before weights are chosen."""


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        assert job(run, 3) == [25.71] * 3
        stored.pack(run.dir, archive)


@pytest.mark.parametrize("order", ["", GET_COMES_FIRST], ids=["as it comes", "the get first"])
def test_the_replay_has_the_old_weights_and_the_next_read_todays(
    start_run, tmp_path, monkeypatch, order
):
    (tmp_path / "sitecustomize.py").write_text(order)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    assert job(run := unpacked(start_run), 3) == [25.71]
    assert job(run, 5) == [25.71, 26, 26]


def test_after_a_rewind_the_first_job_has_todays(start_run):
    assert cli("rewind", "--dir", (run := unpacked(start_run)).dir).returncode == 0
    assert job(run, 4) == [26] * 2


@pytest.mark.parametrize("jobs", [0, 1])
def test_an_edit_waits_for_a_checkpoint_or_a_rewind(start_run, jobs):
    run = unpacked(start_run)
    for _ in range(jobs):
        job(run, 3)
    with pytest.raises(ConfigError, match="rewind, or finish the job"):
        edit(run, TEXT.replace('"land.out"', '{ from = "land.out", delivery = "bundled" }')).up()
    assert cli("rewind", "--dir", run.dir).returncode == 0
    assert {*job(run, 6)} == {26}


def test_keep_first_lets_an_edit_through_while_an_old_read_is_replayed(start_run):
    text = TEXT.replace('"land.out"', '{ from = "land.out", delivery = "bundled" }')
    lenient = text.replace("ranks = 1", 'ranks = 1\nreplay = "keep-first"')
    assert job(edit(run := unpacked(start_run), lenient), 5) == [26] * 3
    assert job(edit(run, text), 7) == [26] * 3


if __name__ == "__main__":
    store(sys.argv[1])
