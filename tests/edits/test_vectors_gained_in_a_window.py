"""Two fields become a vector while their mean is half added up. That window ends as it began."""

import numpy as np
import pytest

from tests.support.edits.redecompose import resume
from tests.support.rewind.jobs import rewind
from tests.support.stories import INDEX

TEXT = """
[components.ocean]
ranks = 2
checkpoint_every = 2
outputs.out = { every = 1, fields = ["u", "v"] }
[components.air]
ranks = 1
inputs.in = { from = "ocean.out", every = 4, lag = 1, reduce = "mean" }
"""
GAINED = TEXT.replace('"mean"', '"mean", vectors = ["u", "v"]')


def put(run, *times):
    """v is the time. In a window's last put, u is invalid."""
    ranks = run.spec.components["ocean"].ranks
    links = [run.link("ocean", r, cells=cells) for r, cells in enumerate(INDEX.reshape(ranks, -1))]
    for t in times:
        v = np.full(INDEX.size // ranks, float(t))
        for link in links:
            link.put("out", t, {"u": np.ma.array(v, mask=t % 4 == 3), "v": v})
        for link in links * (t % 2):
            link.checkpoint(t + 1)


def means_of_v(run, *times):
    air = run.link("air")
    return pytest.approx([air.get("in", t, timeout=60)["v"].mean() for t in times])


@pytest.mark.parametrize("edit", ["none", "before", "with it", "after"])
def test_only_later_windows_are_a_vectors(story, edit):
    put(run := story(TEXT), 0, 1)
    one_rank = GAINED.replace("ranks = 2", "ranks = 1")
    jobs = {
        "none": [GAINED, GAINED],
        "before": [TEXT.replace("ranks = 2", "ranks = 1"), one_rank],
        "with it": [one_rank],
        "after": [GAINED, one_rank],
    }
    for text in jobs[edit]:
        run.down(), resume(run, text)
    put(run, *range(2, 8))
    assert means_of_v(run, 4, 8) == [1.5, 5]


@pytest.mark.parametrize("cut, means", [(0, [1, 5]), (2, [1.5, 5]), (4, [1.5, 5])])
def test_after_a_rewind_the_gain_holds_from_the_cut(story, cut, means):
    put(run := story(TEXT), *range(4))
    run.down(), resume(run, GAINED).down()
    rewind(run, "--to", cut)
    put(run.up(), *range(cut, 8))
    assert means_of_v(run, 4, 8) == means
