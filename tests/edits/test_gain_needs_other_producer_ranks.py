"""A field becomes extensive, and its new weights need a producer rank that let its steps go."""

import numpy as np
import pytest
from msgspec.structs import replace

import gridlink
from gridlink.launch.resume import resumed
from tests.harness import cli
from tests.support.edits.editing import edit
from tests.support.edits.gains import await_release

TEXT = """
[components.land]
ranks = 2
outputs.out = { every = 1, fields.x = { units = "1" } }
[components.sea]
ranks = 2
inputs.in = { from = "land.out", max_behind = 8, fields.x = { from = "x", method = "nearest" } }
"""
GAINED = TEXT.replace('"1"', '"1", extensive = true').replace("nearest", "conservative")
AVERAGED = GAINED.replace(", extensive = true", "")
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


def test_a_gain_that_needs_no_other_ranks_is_taken(start_run, monkeypatch):
    """Nobody needs the land's second rank, which lets its steps go."""
    monkeypatch.setitem(globals(), "SEA", gridlink.Grid.rectilinear([0, 4, 9], [0, 10]))
    job(run := start_run(AVERAGED), 3, (1, 1))
    await_release(run.up(), "land 1 out 1")
    run.down()
    assert job(edit(run, GAINED).up(), 3, (3, 3)) == pytest.approx([4, 4])


@pytest.mark.parametrize("more", ["", 'delivery = "bundled", '], ids=["alone", "in an edit"])
def test_a_gain_waits_for_a_read_that_only_some_ranks_have_made(start_run, more):
    """Or else that read's total would be 22, and not the 20 that were put."""
    job(run := start_run(AVERAGED), 3, (1, 2))
    run.file.write_text(gained := GAINED.replace("max_behind", more + "max_behind"))
    for command in "check", "up":
        assert "only some ranks of sea" in cli(command, run.file, "--dir", run.dir).stderr
    assert job(run.up(), 3, (2, 2)) == pytest.approx([10])
    assert job(edit(run, gained).up(), 3, (3, 3)) == pytest.approx([12])


def test_it_waits_in_a_run_that_0_3_0_began_too(start_run):
    job(run := start_run(AVERAGED), 3, (1, 2))
    run.folder.write_manifest(replace(run.folder.manifest(), has_unchecked_grids=True))
    with pytest.raises(gridlink.ConfigError, match="only some ranks of sea"):
        edit(run, GAINED).up()


def test_a_gain_that_changes_no_value_does_not_wait(start_run, monkeypatch):
    monkeypatch.setitem(globals(), "SEA", LAND)
    job(run := start_run(AVERAGED.replace('"1"', '"kg s-1"')), 3, (1, 2))
    edit(run, AVERAGED.replace('"1"', '"kg s-1", extensive = false'))
    assert job(run.up(), 3, (3, 3)) == pytest.approx([10, 10])


def test_a_machine_with_its_own_folder_takes_no_gain_and_no_other_order(start_run):
    (run := start_run(AVERAGED)).down()
    run.folder.store_file.unlink()
    land, head, sea = AVERAGED.partition("[components.sea]")
    for text in GAINED, head + sea + land:
        with pytest.raises(gridlink.ConfigError, match="a folder that all the machines share"):
            resumed(edit(run, text).spec, run.folder)
    said = edit(run, GAINED.replace("true", "false")).spec
    assert resumed(said, run.folder).components == said.components
