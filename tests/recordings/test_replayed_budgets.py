"""A replay's budgets on a ring of 14 columns, of which the last two repeat the first two."""

from contextlib import suppress

import numpy as np
import pytest
import xarray
import xxhash

from gridlink import DataLost, Grid
from gridlink.client.offline import recording_file
from gridlink.plan import codec
from gridlink.plan.registration import owned_cells
from tests.support.recordings.own_corners import columns, first_frames, forget_received
from tests.support.recordings.tape import tape
from tests.support.stories import pair, put

__all__ = ["tape"]
RING = Grid.rectilinear(30.0 * np.arange(15), np.linspace(-90, 90, 7))


def whole(*owned):
    """Each rank holds all cells, and owns these columns."""
    part = columns(0, 14, width=14)
    return [part | {"halo": ~np.isin(part["cells"] % 14, each)} for each in owned]


def split(*edges, halo=()):
    parts = [columns(*cut, width=14) for cut in zip((0, *edges), (*edges, 14), strict=True)]
    return [part | {"halo": np.isin(part["cells"] % 14, halo)} for part in parts]


def on_the_ring(parts):
    return [part | {"grid": RING} for part in parts]


LAYOUTS = {
    "one rank": whole(range(14)),
    "halves": whole(range(1, 7), range(7, 13)),
    "rank 0 owns every place": whole(range(2, 14), range(2)),
    "that rank alone": whole(range(2, 14)),
    "no halos": split(7),
    "outer halos": split(7, halo=(0, 13)),
    "western halos": split(7, halo=(0, 1)),
    "three ranks": split(3, 9),
}


def recorded(story, tape, parts):
    run = story(pair(air={"ranks": len(parts)}, budget=True))
    put(run.link("ocean"), 0)
    frames = first_frames(tape.record(run, rank, **part) for rank, part in enumerate(parts))
    return [frame.budget("x") for frame in frames]


def replayed(tape, parts, processes=0, gives_rank=True, t=0):
    """With `processes`, as under a launcher that has started so many."""
    frames = []
    for rank, part in enumerate(parts):
        with pytest.MonkeyPatch.context() as patch:
            if processes:
                patch.setenv("PMI_RANK", str(rank))
                patch.setenv("PMI_SIZE", str(processes))
            frames += first_frames([tape.replay(rank=rank if gives_rank else None, **part)], t)
    return frames


def budgets(frames):
    return [frame.budget("x") for frame in frames]


@pytest.mark.parametrize("given", [list, on_the_ring], ids=["own corners", "whole grid"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_total_is_the_runs_on_any_ranks_and_halos(story, tape, layout, given):
    live = recorded(story, tape, given(LAYOUTS[layout]))
    total = pytest.approx(np.sum(live, 0), 1e-14)
    assert live[0].received > 0
    for parts in map(given, LAYOUTS.values()):
        assert np.sum(budgets(replayed(tape, parts)), 0) == total
        assert np.sum(budgets(replayed(tape, parts, len(parts), gives_rank=False)), 0) == total
    parts = given(LAYOUTS[layout])
    assert budgets(replayed(tape, parts, len(parts))) == live, "each rank's share, to the bit"


def test_other_programs_under_the_launcher_are_not_taken_for_ranks(story, tape):
    live = recorded(story, tape, split(3, 9))
    with pytest.raises(DataLost, match="other cells"):
        budgets(replayed(tape, split(7), processes=3))
    assert np.sum(budgets(replayed(tape, split(7), 4)), 0) == pytest.approx(np.sum(live, 0))


@pytest.mark.parametrize("layout", ["no halos", "outer halos", "rank 0 owns every place"])
def test_an_old_recording_gives_frames_and_refuses_only_a_doubtful_budget(story, tape, layout):
    total = pytest.approx(np.sum(recorded(story, tape, LAYOUTS[layout]), 0))
    west, middle, east = replayed(tape, split(3, 9))
    forget_received(tape)
    frames = replayed(tape, split(3, 9))
    assert [f["x"].tolist() for f in frames] == [f["x"].tolist() for f in (west, middle, east)]
    for frame in frames[::2]:
        with pytest.raises(DataLost, match="replay on one rank"):
            frame.budget("x")
    assert frames[1].budget("x").received == pytest.approx((middle["x"] * RING.area[:, 3:9]).sum())
    assert [*replayed(tape, split())[0].budget("x")] == total
    assert [*replayed(tape, split(halo=(0, 13)), gives_rank=False)[0].budget("x")] == total


def note_owners(tape, parts):
    """Make it like a recording of 0.7.0, which noted the cells that each rank owned."""
    forget_received(tape)
    for rank, part in enumerate(parts):
        owned = codec.encode(owned_cells([tape.replay(rank=rank, **part)._shares[""]]))
        (tape.path / f"ocean/{rank}.{xxhash.xxh3_128_hexdigest(owned)}.owned").write_bytes(owned)


@pytest.mark.parametrize("given", [list, on_the_ring], ids=["own corners", "whole grid"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_recording_with_noted_owners_has_the_budgets_of_its_ranks_and_no_wrong_one(
    story, tape, layout, given
):
    live = recorded(story, tape, same := given(LAYOUTS[layout]))
    note_owners(tape, same)
    assert np.allclose(budgets(replayed(tape, same, len(same), gives_rank=False)), live, 1e-14, 0)
    for parts in map(given, [*LAYOUTS.values(), whole(range(2, 7), range(7, 14))]):
        for processes in 0, len(parts):
            with suppress(DataLost):
                found = budgets(replayed(tape, parts, processes))
                assert np.sum(found, 0) == pytest.approx(np.sum(live, 0), 1e-14)


def test_noted_owners_that_repeat_no_cell_allow_any_ranks_with_the_same_halo(story, tape):
    live = recorded(story, tape, parts := split(7, halo=(0, 13)))
    note_owners(tape, parts)
    found = budgets(replayed(tape, split(3, 9, halo=(0, 13))))
    assert np.sum(found, 0) == pytest.approx(np.sum(live, 0), 1e-14)


def test_one_without_corners_refuses_every_budget_of_several_ranks(story, tape, monkeypatch):
    recorded(story, tape, split(7))
    forget_received(tape)
    monkeypatch.setattr(recording_file, "_geometry", lambda _: None)
    for frame in replayed(tape, split(7)):
        with pytest.raises(DataLost, match="replay on one rank"):
            frame.budget("x")


@pytest.mark.parametrize("rank", [0, 1])
def test_a_damaged_share_is_not_added(story, tape, rank):
    total = pytest.approx(np.sum(recorded(story, tape, split(7)), 0))
    file = tape.path / f"ocean/received-{rank}"
    file.write_bytes(file.read_bytes()[:-2] + b"??")
    for processes in 0, 2:
        with pytest.raises(DataLost, match="budget"):
            budgets(replayed(tape, split(7), processes))
    assert [*replayed(tape, split(), gives_rank=False)[0].budget("x")] == total


def test_an_initial_reads_budget_is_recorded_though_the_model_never_asked(story, tape, tmp_path):
    xarray.Dataset({"x": (("j", "i"), np.ones((6, 14)))}).to_netcdf(file := tmp_path / "first.nc")
    run = story(pair(air={"ranks": 2}, budget=True, lag=10, initial=str(file)))
    put(run.link("ocean"), 0)
    links = [tape.record(run, rank, **part) for rank, part in enumerate(split(7))]
    for t in 0, 10:
        first_frames(links, t)
    assert np.sum(budgets(replayed(tape, split(3, 9))), 0) == pytest.approx([4 * np.pi] * 2)
