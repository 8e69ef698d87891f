"""Replays of ranks that give only their own corners, and of budgets that fractions do not give."""

import pickle

import numpy as np
import pytest
import xarray

from gridlink import ConfigError, DataLost, Grid
from gridlink.client.offline import recording_file
from tests.support.recordings.own_corners import columns, first_frames, forget_received
from tests.support.recordings.tape import tape
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, pair, put

__all__ = ["tape"]


@pytest.mark.parametrize("halo", ["masked", "wrapped"])
def test_a_halo_may_differ_from_its_owners_cells(story, tape, halo):
    run = story(pair(air={"ranks": 2}))
    put(run.link("ocean"), 0)
    halves = [columns(0, 6, halo), columns(6, 12, halo)]
    live = first_frames(tape.record(run, rank, **half) for rank, half in enumerate(halves))
    again = first_frames(tape.replay(rank=rank, **half) for rank, half in enumerate(halves))
    assert [each["x"].tolist() for each in again] == [each["x"].tolist() for each in live]
    owned = np.ma.hstack([each["x"][:, 1:-1] for each in live])
    for start, stop in ((0, 12), (3, 9)):
        (other,) = first_frames([tape.replay(**columns(start, stop, halo))])
        assert other["x"][:, 1:-1].tolist() == owned[:, start:stop].tolist()
    with pytest.raises(ConfigError, match="another grid"):
        tape.replay(**columns(0, 6, halo, west=5))


def test_without_recorded_corners_only_a_lone_rank_has_a_budget(story, tape, monkeypatch):
    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    halves = [columns(0, 7, width=14), columns(7, 14, width=14)]
    live = first_frames(tape.record(run, rank, **half) for rank, half in enumerate(halves))
    monkeypatch.setattr(recording_file, "_geometry", lambda _: None)
    forget_received(tape)
    half, whole = first_frames(tape.replay(**c) for c in (halves[1], columns(0, 14, width=14)))
    assert half["x"].tolist() == live[1]["x"].tolist()
    with pytest.raises(DataLost, match="replay on one rank"):
        pickle.loads(pickle.dumps(half)).budget("x")
    assert np.sum([each.budget("x") for each in live], 0) == pytest.approx([*whole.budget("x")])


def test_it_does_in_an_initial_read_too_which_waits_for_no_other_rank(story, tape, tmp_path):
    xarray.Dataset({"x": (("j", "i"), np.ones((6, 14)))}).to_netcdf(file := tmp_path / "first.nc")
    run = story(pair(air={"ranks": 2}, budget=True, lag=10, initial=str(file)))
    halves = [columns(0, 7, width=14), columns(7, 14, width=14)]
    live = [tape.record(run, r, **half).get("ocean", 0) for r, half in enumerate(halves)]
    live[0]["x"][:] = 5
    again = first_frames(tape.replay(rank=rank, **half) for rank, half in enumerate(halves))
    for frames in live, again:
        assert np.sum([each.budget("x") for each in frames], 0) == pytest.approx([4 * np.pi] * 2)


@pytest.mark.parametrize("reduce", ["max", "min"])
def test_a_cell_that_was_valid_at_any_put_counts_in_full(story, tape, reduce):
    run = story(pair(budget=True, reduce=reduce, every=20))
    ocean = run.link("ocean")
    for t in (0, 10, 20):
        ocean.put("out", t, {"x": np.ma.masked_array(1.0 + INDEX, (INDEX > 5) & (t == 10))})
    (live,) = first_frames([tape.record(run)], 20)
    again = first_frames((tape.replay(rank=r, cells=c) for r, c in enumerate((SOUTH, NORTH))), 20)
    assert np.sum([each.budget("x") for each in again], 0) == pytest.approx([*live.budget("x")])


def test_a_get_that_raises_leaves_out_as_it_was(story, tape):
    def interrupted(frame):
        raise KeyboardInterrupt

    run, out = story(pair()), {"x": np.full(GRID.shape, -1.0)}
    put(run.link("ocean"), 0)
    for make in (lambda: tape.record(run), tape.replay):
        with pytest.raises(KeyboardInterrupt):
            make().get("ocean", 0, out=out, keep=interrupted)
        assert (out["x"] == -1).all()


def test_a_replays_budget_counts_the_column_that_another_ranks_halo_repeats(story, tape):
    def received(link):
        frames = first_frames(link(rank=rank, **half) for rank, half in enumerate(halves))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    halves = [columns(0, 7, width=14), columns(7, 14, width=14)]
    for half in halves:
        half["halo"] = np.isin(half["cells"] % 14, (0, 13))
    live = received(lambda **options: tape.record(run, **options))
    assert received(tape.replay) == pytest.approx(live, 1e-14)


@pytest.mark.parametrize("cuts", [[(0, 14)], [(0, 7), (7, 14)]])
def test_a_replay_may_own_the_other_copy_of_a_column(story, tape, cuts):
    def received(link, halo):
        parts = [columns(*cut, width=14) for cut in cuts]
        parts = [part | {"halo": np.isin(part["cells"] % 14, halo)} for part in parts]
        frames = first_frames(link(rank=rank, **part) for rank, part in enumerate(parts))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": len(cuts)}, budget=True))
    put(run.link("ocean"), 0)
    live = received(lambda **options: tape.record(run, **options), (0, 13))
    assert received(tape.replay, (12, 13)) == pytest.approx(live, 1e-14)


@pytest.mark.parametrize("halo", [(0, 13), (0, 1), (12, 13), ()])
@pytest.mark.parametrize("has_own_corners", [True, False])
def test_one_rank_replays_the_budget_of_two_whatever_its_halos(story, tape, halo, has_own_corners):
    def received(link, cuts, halo):
        parts = [columns(*cut, width=14) for cut in cuts]
        parts = [part | {"halo": np.isin(part["cells"] % 14, halo)} | whole for part in parts]
        frames = first_frames(link(rank=rank, **part) for rank, part in enumerate(parts))
        return sum(frame.budget("x").received for frame in frames)

    ring = Grid.rectilinear(30.0 * np.arange(15), np.linspace(-90, 90, 7))
    whole = {} if has_own_corners else {"grid": ring}
    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    live = received(lambda **options: tape.record(run, **options), [(0, 7), (7, 14)], (0, 13))
    assert received(tape.replay, [(0, 14)], halo) == pytest.approx(live, 1e-14)


def test_so_do_two_ranks_that_each_have_all_cells(story, tape):
    def received(link):
        whole, owned = columns(0, 14, width=14), (range(1, 7), range(7, 13))
        parts = [whole | {"halo": ~np.isin(whole["cells"] % 14, each)} for each in owned]
        frames = first_frames(link(rank=rank, **part) for rank, part in enumerate(parts))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    live = received(lambda **options: tape.record(run, **options))
    assert received(tape.replay) == pytest.approx(live, 1e-14)


@pytest.mark.parametrize(
    "owned", [(range(2), range(2, 14)), (range(2, 14), range(2)), (range(1, 13), [13])]
)
def test_a_rank_that_owns_a_copy_of_every_place_may_not_be_alone(story, tape, owned):
    def received(link):
        whole = columns(0, 14, width=14)
        parts = [whole | {"halo": ~np.isin(whole["cells"] % 14, each)} for each in owned]
        frames = first_frames(link(rank=rank, **part) for rank, part in enumerate(parts))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    live = received(lambda **options: tape.record(run, **options))
    assert received(tape.replay) == pytest.approx(live, 1e-14)
