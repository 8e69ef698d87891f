"""A field becomes extensive, and its new weights need a producer rank that let its steps go."""

import numpy as np
import pytest

import gridlink
from tests.harness import cli
from tests.runs.test_edits import edit

TEXT = """
[components.land]
ranks = 2
outputs.out = { every = 1, fields.x = { units = "1" } }
[components.sea]
ranks = 2
inputs.in = { from = "land.out", max_behind = 8, fields.x = { from = "x", method = "nearest" } }
"""
GAINED = TEXT.replace('"1"', '"1", extensive = true').replace("nearest", "conservative")
EXPR = TEXT.replace('from = "x"', 'expr = "2 * x", units = "1"')
LAND = gridlink.Grid.rectilinear([0, 10, 20], [0, 10])
SEA = gridlink.Grid.rectilinear([0, 12, 20], [0, 10])
"""Its first cell is nearest to the land's first, and overlaps both."""


def join(run, name, rank):
    return run.join(name, rank, grid=LAND if name == "land" else SEA, cells=np.array([rank]))


def job(run, puts, reads):
    """Gives what the sea's first rank got."""
    land, sea = ([join(run, name, rank) for rank in (0, 1)] for name in ("land", "sea"))
    for link in land:
        for t in range(link.next_time("out"), puts):
            link.put("out", t, {"x": np.full(1, 10.0)})
    got = [
        [link.get("in", t, timeout=60)["x"].filled(0)[0] for t in range(link.next_time("in"), end)]
        for link, end in zip(sea, reads, strict=True)
    ]
    for link in *sea, *land:
        link.close()
    run.down()
    return got[0]


@pytest.mark.parametrize(
    "before, after",
    [
        (TEXT, GAINED),
        (
            EXPR,
            EXPR.replace('"2 * x"', '"2 * x", extensive = true').replace("nearest", "conservative"),
        ),
    ],
    ids=["of a field", "of an expr"],
)
def test_it_is_refused_while_a_rank_has_yet_to_read_them(start_run, before, after):
    job(run := start_run(before), 3, (1, 3))
    run.file.write_text(after)
    for command in "check", "up":
        assert "only some ranks of sea" in cli(command, run.file, "--dir", run.dir).stderr
    assert job(run.up(), 3, (3, 3)) == [20 if before == EXPR else 10] * 2
    edit(run, after)
    assert job(run.up(), 4, (4, 4)) == pytest.approx([24 if before == EXPR else 12])


def test_it_is_taken_while_every_rank_has_kept_them(start_run):
    job(run := start_run(TEXT), 3, (1, 1))
    edit(run, GAINED)
    assert job(run.up(), 3, (3, 3)) == pytest.approx([12, 12])


def test_a_gain_that_needs_no_other_ranks_is_taken_after_a_crash(start_run):
    job(run := start_run(GAINED.replace(", extensive = true", "")), 3, (1, 3))
    run.kill_broker(*run.up().broker_processes())
    assert job(edit(run, GAINED).up(), 3, (3, 3)) == pytest.approx([12, 12])
