"""A chain of jobs that changes its rank counts and cells on the way."""

import shutil
import time
from pathlib import Path

import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from gridlink.client.net.session import Session
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.launch.rewind import rewind
from gridlink.wire import messages as m
from tests.harness import cli, results
from tests.support.edits.redecompose import halves, refused, resume
from tests.support.mishaps import cut_power
from tests.support.stories import (
    GRID,
    INDEX,
    NORTH,
    SOUTH,
    Pending,
    check,
    exchange,
    globe,
    model,
    pair,
    put,
    read,
    table,
)

GRIDS = {
    "ocean": globe(24, 12, mask=np.arange(288).reshape(12, 24) % 7 > 0),
    "air": globe(10, 7, west=13),
}
EVERY = 60
WEST, EAST = INDEX[:, :3], INDEX[:, 3:]


def coupled(ocean, air):
    from_ocean = {
        "ocean": {"lag": 10},
        "mean": {"source": "ocean", "reduce": "mean", "every": 100},
        "most": {"source": "ocean", "reduce": "max", "every": 70},
        "weighted": {"source": "ocean", "reduce": "mean", "every": 50},
    }
    from_air = {"air": {"lag": 20, "reduce": "sum", "every": 40}}
    text = table("timeouts", lost=10)
    text += model("ocean", ocean, puts=True, checkpoint_every=EVERY, reads=from_air)
    text += model("air", air, puts=True, checkpoint_every=EVERY, reads=from_ocean)
    more = 'fields.cover = { units = "1" }\nfields.y = { dtype = "float32", levels = 2 }\n'
    weighted = 'fields.y = {}\nfields.x = { weight_by = "cover" }\n'
    return text.replace("fields.x =", more + "fields.x =") + weighted


def blocks(size, ranks):
    return np.array_split(np.arange(size), ranks)


def shuffled(size, ranks):
    return np.array_split(np.random.default_rng(ranks).permutation(size), ranks)


def fields(t, cells, state):
    invalid = (cells < 40) & ((cells + t // 10) % 4 == 0)
    levels = np.ma.array([state / 3, -state], mask=[cells == 9, invalid])
    return {"x": np.ma.array(state, mask=invalid), "y": levels, "cover": state % 1 * (cells != 8)}


def job(link, cells, states, end):
    """Its state depends on every bit it has read. `states` are restart files of the whole grid."""
    start, size = link.restart_time, GRIDS[link.component].size
    state = states[start][cells] if start else np.cos(cells)
    for t in range(start, end, 10):
        if t % EVERY == 0:
            states.setdefault(t, np.empty(size))[cells] = state
            link.checkpoint(t)
        link.put("out", t, fields(t, cells, state))
        for input in link.couplings:
            if link.due(input, t):
                frame = link.get(input, t)
                state = 3 * state % 1 + frame["x"].filled(0.5) + frame["y"].filled(0.25).sum(0)
    states.setdefault("last", np.empty(size))[cells] = state
    return start


def join_all(run, deal):
    return [
        (run.link(name, rank, grid=grid, cells=cells), cells)
        for name, grid in GRIDS.items()
        for rank, cells in enumerate(deal(grid.size, run.spec.components[name].ranks))
    ]


def run_job(run, deal, states, end, ahead=False):
    """With `ahead`, the ocean's first rank makes one more put, and all are killed."""
    ranks = join_all(run, deal)
    jobs = [Pending(job, k, c, states.setdefault(k.component, {}), end) for k, c in ranks]
    starts = set(results(jobs))
    if ahead:
        link, cells = ranks[0]
        link.put("out", end, fields(end, cells, states["ocean"]["last"][cells]))
        time.sleep(0.5)  # for the holders to fold it
    for link, _ in ranks:
        link.abort() if ahead else link.close()
    run.down()
    return starts


def at_its_cut(run):
    with pytest.raises(gridlink.ConfigError, match="rewind, or finish the job"):
        resume(run, redecompose=True)
    rewind(run.folder, None)
    return run


def last(states):
    return {name: own["last"].tobytes() for name, own in states.items()}


@pytest.fixture
def unbroken(story):
    states = {}
    run_job(story(coupled(1, 1)), blocks, states, 400)
    return last(states)


def test_a_chain_on_other_ranks_and_cells_has_the_bits_of_an_unbroken_run(story, unbroken):
    run, states = story(coupled(2, 2)), {}
    assert run_job(run, blocks, states, 90) == {0}
    assert run_job(resume(at_its_cut(run), coupled(5, 1)), shuffled, states, 160) == {60}
    assert not run.folder.inheritance_dir.exists()
    assert run_job(resume(at_its_cut(run), redecompose=True), blocks, states, 250) == {120}
    assert run_job(resume(run), blocks, states, 280) == {240}
    assert run_job(resume(at_its_cut(run), coupled(3, 4)), shuffled, states, 400) == {240}
    assert last(states) == unbroken


@pytest.mark.parametrize("end", [100, 140, 200])
def test_ranks_killed_at_different_steps_go_on_from_the_checkpoint(story, unbroken, end):
    """The first rank alone has ended a window, or folded a batch, that began before it."""
    run, states = story(coupled(2, 2)), {}
    run_job(run, blocks, states, end, ahead=True)
    join_all(resume(at_its_cut(run), coupled(4, 3)), shuffled)
    run.down()
    run_job(resume(run, coupled(3, 1)), blocks, states, 400)
    assert last(states) == unbroken


@pytest.mark.parametrize("kill", ["a broker", "all brokers", "all brokers in a join"])
def test_a_kill_during_the_takeover_loses_nothing(story, unbroken, kill, monkeypatch):
    run, states = story(coupled(2, 2)), {}
    run_job(run, blocks, states, 150)
    resume(at_its_cut(run), coupled(3, 1))
    grid = GRIDS["ocean"]
    links = [run.link("ocean", 0, grid=grid, cells=shuffled(grid.size, 3)[0])]
    if kill == "a broker":
        run.kill_broker(run.holders("ocean")[0])
    else:
        if kill.endswith("join"):
            submit = Session.submit

            def die_at_join(session, message, *rest):
                if isinstance(message, m.Join):
                    raise InterruptedError
                return submit(session, message, *rest)

            with monkeypatch.context() as patch, pytest.raises(InterruptedError):
                patch.setattr(Session, "submit", die_at_join)
                run.link("air", grid=GRIDS["air"])
            run.holders("air")
        cut_power(run, links)
        run.up()
    assert run_job(run, shuffled, states, 400) == {120}
    assert last(states) == unbroken


@pytest.mark.parametrize("moves", range(4))
def test_a_launcher_killed_at_any_move_is_finished_by_the_next(story, monkeypatch, moves):
    run, left = halves(story, 0, 10), iter(range(moves))

    def dying(move):
        def or_die(path, target):
            if Path(target).parent == run.dir and next(left, None) is None:
                raise KeyboardInterrupt
            return move(path, target)

        return or_die

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Path, "rename", dying(Path.rename))
        patch.setattr(Path, "replace", dying(Path.replace))
        resume(run, pair())
    if moves:
        assert "was interrupted" in cli("broker", run.file, "--dir", run.dir).stderr
    assert resume(run).link("ocean").next_time("out") == 20
    read(run.link("air"), 0, 10)


def test_changed_cells_name_the_flag_and_kept_steps_are_still_compared(story):
    run = halves(story, 0, 10, 20, every=20)
    with pytest.raises(gridlink.ConfigError, match="--redecompose"):
        run.up().link("ocean", 0, cells=WEST)
    refused = cli("up", run.file, "--dir", run.dir, "--redecompose")
    assert "Stop them with `gridlink down` first" in refused.stderr
    run.down()
    assert cli("up", run.file, "--dir", run.dir, "--redecompose").returncode == 0
    west, east = run.link("ocean", 0, cells=WEST), run.link("ocean", 1, cells=EAST)
    put(west, 0, 10, 20, cells=WEST)
    put(east, 0, 10, cells=EAST)
    with pytest.raises(gridlink.ReplayMismatch):
        put(east, 20, cells=WEST)
    read(run.link("air"), 0, 20)


def test_a_component_that_keeps_its_cells_keeps_all_its_digests(story):
    run = halves(story, 0, 10, 20, every=20)
    with pytest.raises(gridlink.ReplayMismatch):
        put(resume(run, redecompose=True).link("ocean", 0, cells=SOUTH), 10, cells=NORTH)


def test_cells_that_no_consumer_needs_are_not_missed(story):
    run = story(pair({"ranks": 2}, reduce="mean", every=30) + model("ice", reads={"ocean": {}}))
    air, ice = run.link("air", cells=SOUTH[0]), run.link("ice", cells=SOUTH[0])
    ranks = [(run.link("ocean", r, cells=c), c) for r, c in enumerate((SOUTH, NORTH))]
    for t in range(0, 50, 10):
        for link, cells in ranks:
            put(link, t, cells=cells)
        if t < 20:
            read(ice, t, cells=SOUTH[0])
    air.get("ocean", 30)
    time.sleep(1)  # for the northern rank's steps to be released
    run.down()
    resume(run, pair(reduce="mean", every=30) + model("ice", reads={"ocean": {}}))
    producer = Pending(put, run.link("ocean"), *range(0, 70, 10))
    read(run.link("ice", cells=SOUTH[0]), 20, 30, 40, 50, cells=SOUTH[0])
    with pytest.raises(gridlink.ConfigError, match="cell 6 of the grid belonged to no rank"):
        run.link("air")
    check(run.link("air", cells=SOUTH[0]).get("ocean", 60), 50, SOUTH[0])
    producer.result()


def test_a_wrong_decomposition_can_be_corrected(story):
    run = resume(halves(story, 0, 10), redecompose=True)
    for rank in (0, 1):
        run.link("ocean", rank, cells=WEST)
    with pytest.raises(gridlink.ConfigError, match="belongs to both"):
        read(run.link("air"), 0)
    run.down()
    resume(run, redecompose=True)
    for rank, cells in enumerate((WEST, EAST)):
        run.link("ocean", rank, cells=cells)
    read(run.link("air"), 0, 10)


def test_an_old_rank_is_turned_away_and_a_detached_component_stays_so(story):
    run = story(pair())
    old = run.puppet("ocean")
    put(old, 0)
    old.pause()
    admin.detach(run.folder, "air")
    run.down()
    new = resume(run, redecompose=True).link("ocean")
    old.resume()
    with pytest.raises(gridlink.RunStopped):
        put(old, 10)
    put(new, *range(10, 200, 10))


@pytest.mark.parametrize("grid", [globe(6, 4, west=1), globe(6, 4, mask=INDEX != 3)])
def test_another_grid_or_mask_is_refused(story, grid):
    run = resume(halves(story, 0), pair())
    with pytest.raises(gridlink.ConfigError, match="the grid or its mask differs"):
        run.link("ocean", grid=grid)
    assert run.link("ocean").next_time("out") == 10


def test_ranks_that_know_only_their_own_cells_are_checked_cell_by_cell(story):
    def own(cells, shift=0):
        lon, lat = GRID.cells(cells).corner_degrees()
        grid = gridlink.Grid.polygons(lon + shift, lat, cells=cells.ravel(), shape=GRID.size)
        return {"grid": grid, "cells": cells}

    run = story(pair({"ranks": 2}))
    for rank, cells in enumerate((SOUTH, NORTH)):
        put(run.link("ocean", rank, **own(cells)), 0, cells=cells)
    before = run.link("air").get("ocean", 0)["x"]
    run.down()
    with pytest.raises(gridlink.ConfigError, match="the grid or its mask differs"):
        resume(run, redecompose=True).link("ocean", 0, **own(WEST, shift=1))
    for rank, cells in enumerate((WEST, EAST)):
        run.link("ocean", rank, **own(cells))
    assert run.link("air").get("ocean", 0)["x"].tobytes() == before.tobytes()


def test_a_run_that_was_not_stopped_cleanly_is_refused_until_it_is(story):
    text = pair({"checkpoint_every": 20})
    run = story(text)
    ocean = run.link("ocean")
    put(ocean, 0, 10)
    ocean.checkpoint(20)
    cut_power(run, [ocean])
    halved = pair({"checkpoint_every": 20, "ranks": 2})
    run.file.write_text(halved)
    assert "did not end with `gridlink down`" in cli("up", run.file, "--dir", run.dir).stderr
    resume(run, text).down()
    resume(run, halved)
    for rank, cells in enumerate((WEST, EAST)):
        assert run.link("ocean", rank, cells=cells).restart_time == 20
    read(run.link("air"), 0, 10)


def test_one_damaged_copy_is_passed_over_and_two_are_refused(story, tmp_path):
    run = halves(story, 0, 10)
    first, second = (path for path in run.dir.glob("data/*") if any(path.glob("b0.*.shard")))
    shutil.copytree(second, tmp_path / "sound")
    for file in (*first.glob("b0.*.shard"), *second.glob("b0.*.shard")):
        file.write_bytes(bytes(40) + file.read_bytes()[40:])
    refused(run, pair(), "the steps of the ranks on b0 are damaged")
    shutil.copytree(tmp_path / "sound", second, dirs_exist_ok=True)
    resume(run).link("ocean")
    read(run.link("air"), 0, 10)


def test_a_damaged_inheritance_is_named(story):
    run = resume(halves(story, 0), pair())
    for file in run.folder.inheritance_dir.glob("ocean/1*"):
        file.write_bytes(file.read_bytes()[:-1] + b"?")
    with pytest.raises(gridlink.DataLost, match=r"ocean/1.*damaged"):
        run.link("ocean")


@pytest.mark.parametrize("joined", [1, 2])
def test_producers_at_different_steps_without_checkpoints_are_refused(story, joined):
    run = story(pair({"ranks": 2}))
    links = [run.link("ocean", r, cells=c) for r, c in enumerate((SOUTH, NORTH)[:joined])]
    put(links[0], 0, 10, cells=SOUTH)
    run.down()
    refused(run, pair(), "some ranks of ocean .* rewind, or finish the job")


def test_consumers_at_different_reads_without_checkpoints_cannot_change_their_ranks(story):
    run = story(pair({"ranks": 2}, {"ranks": 2}))
    oceans = [run.link("ocean", r, cells=c) for r, c in enumerate((SOUTH, NORTH))]
    south, north = run.link("air", 0, cells=SOUTH), run.link("air", 1, cells=NORTH)
    for link, cells in zip(oceans, (SOUTH, NORTH), strict=True):
        put(link, 0, 10, 20, 30, cells=cells)
    read(south, 0, 10, 20, 30, cells=SOUTH)
    put(oceans[0], 40, 50, 60, cells=SOUTH)  # Their credit comes with the release.
    read(north, 0, 10, 20, cells=NORTH), put(oceans[1], 40, 50, 60, cells=NORTH)
    run.down()
    refused(run, pair(), 'only some ranks of air have made the read of "ocean"')


def test_a_run_whose_brokers_forgot_some_ranks_is_refused(story):
    run = story(table("timeouts", lost=3) + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    cut_power(run, [ocean, air])
    run.up().link("air")
    run.down()
    refused(run, table("timeouts", lost=3) + pair({"ranks": 2}), "forget some ranks of ocean")


def test_a_store_that_does_not_know_the_stored_steps_is_refused(story):
    run, other = halves(story, 0), story(pair())
    other.down()
    shutil.copy(other.folder.store_file, run.folder.store_file)
    refused(run, pair(), "cluster.sqlite belongs to another run")
    for file in run.dir.glob("cluster.sqlite*"):
        file.unlink()
    SqliteStore(run.folder.store_file).close()  # Without records, it names no run.
    refused(run, pair(), "knows nothing of the steps of the ranks on b0")


def test_a_change_of_the_runs_own_times_is_refused(story):
    refused(halves(story, 0), table("run", begin=10) + pair(), "begin was 0 and is now 10")
