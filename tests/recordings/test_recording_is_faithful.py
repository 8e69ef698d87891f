"""A recording has every frame that the model got, and a replay gives what the run gave."""

import errno
import os
import pickle
import shutil
import sys
from contextlib import contextmanager, nullcontext
from datetime import timedelta

import numpy as np
import pytest
import xarray

import gridlink
from gridlink import ConfigError, DataLost, EndOfStream, Grid
from gridlink.client.offline import recording_file
from gridlink.edits.handover import carry_over
from gridlink.util.outside import manifest
from gridlink.wire import widening
from tests.harness import PATIENCE, results
from tests.support.archive.adoption import adopt
from tests.support.edits.editing import edit
from tests.support.recordings.tape import tape  # noqa: F401
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, globe, model, pair, put, read, values

NORTHERN_SEA = globe(6, 4, INDEX >= 12)


@contextmanager
def failing_store(monkeypatch, *errors):
    store, errors = recording_file.RecordingFile.store, list(errors)

    def failing(*arguments):
        if errors:
            raise errors.pop()
        store(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(recording_file.RecordingFile, "store", failing)
        yield
    assert not errors


def after_one_read(story, tape):  # noqa: F811
    run = story(pair())
    put(run.link("ocean"), 0, 10, 20)
    read(air := tape.record(run), 0)
    return run, air


def test_a_get_outwaits_a_full_disk(story, tape, monkeypatch):  # noqa: F811
    _, air = after_one_read(story, tape)
    with failing_store(monkeypatch, OSError(errno.ENOSPC, "No space")):
        read(air, 10)
    read(tape.replay(), 0, 10)


@pytest.mark.parametrize("error", [OSError(errno.EIO, "I/O error"), KeyboardInterrupt()])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_get_whose_frame_was_not_written_is_unread(story, tape, monkeypatch, error, restarts):  # noqa: F811
    run, air = after_one_read(story, tape)
    raised = pytest.raises((gridlink.GridlinkError, KeyboardInterrupt))
    with failing_store(monkeypatch, error), raised:
        air.get("ocean", 10)
    if restarts:
        air.abort()
        air = tape.record(run)
    assert air.next_time("ocean") == 10
    read(air, 10, 20)
    read(tape.replay(), 0, 10, 20)


def test_a_read_that_returned_is_not_offered_to_the_next_life(story, tape):  # noqa: F811
    run, air = after_one_read(story, tape)
    air.abort()
    assert tape.record(run).next_time("ocean") == 10


def test_a_frame_is_synced_before_its_get_returns(story, tape, monkeypatch):  # noqa: F811
    (_, air), synced, sync = after_one_read(story, tape), [], os.fsync
    monkeypatch.setattr(os, "fsync", lambda file: (sync(file), synced.append(os.fstat(file))))
    read(air, 10)
    (frames,) = (file.stat() for file in tape.path.glob("ocean/*.frames"))
    assert (frames.st_ino, frames.st_size) in [(each.st_ino, each.st_size) for each in synced]


@pytest.mark.parametrize("cells", [1, 24])
def test_a_field_whose_cover_is_nan_is_replayed(story, tape, cells):  # noqa: F811
    text = pair(fields=["x"]).replace('fields = ["x"]', 'fields.x.weight_by = "cover"')
    run = story(text.replace("fields.x = {", "fields.cover = {}\nfields.x = {"))
    run.link("ocean").put("out", 0, {"x": values(0), "cover": np.where(cells > INDEX, np.nan, 1)})
    live, again = (link.get("ocean", 0) for link in (tape.record(run), tape.replay()))
    np.testing.assert_array_equal(again["x"].data, live["x"].data)


def test_a_run_with_the_same_token_is_refused(story, tape):  # noqa: F811
    first, _ = after_one_read(story, tape)
    second = story(pair(), up=False)
    second.dir.mkdir()
    shutil.copy(first.folder.token_file, second.dir)
    with pytest.raises(ConfigError, match="from another run"):
        tape.record(second.up())


def test_a_restored_backup_sets_aside_the_frames_that_followed_it(story, tape, tmp_path):  # noqa: F811
    run = story(pair())
    run.down()
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    put(run.up().link("ocean"), 0, 10, 20)
    read(tape.record(run), 0, 10, 20)
    run.down()
    shutil.rmtree(run.dir)
    (tmp_path / "backup").rename(run.dir)
    adopt(run, tape.path)
    put(ocean := run.up().link("ocean"), 0)
    ocean.put("out", 10, {"x": values(99)})
    air = tape.record(run)
    air.get("ocean", 0), air.get("ocean", 10)
    read(replay := tape.replay(), 0)
    np.testing.assert_allclose(replay.get("ocean", 10)["x"], values(99))
    with pytest.raises(EndOfStream):
        replay.get("ocean", 20)


def test_a_restored_backup_sets_aside_the_frames_of_other_ranks_too(story, tape, tmp_path):  # noqa: F811
    run = story(pair())
    run.down()
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    put(run.up().link("ocean"), 0, 10, 20)
    read(tape.record(run), 0, 10, 20)
    run.down()
    shutil.rmtree(run.dir)
    (tmp_path / "backup").rename(run.dir)
    adopt(run, tape.path)
    run = edit(run, model("ocean", puts=True) + model("air", ranks=2, reads={"ocean": {}})).up()
    halves = [tape.record(run, rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH))]
    put(ocean := run.link("ocean"), 0)
    ocean.put("out", 10, {"x": values(99)})
    for air in halves:
        air.get("ocean", 0), air.get("ocean", 10)
    read(replay := tape.replay(), 0)
    np.testing.assert_allclose(replay.get("ocean", 10)["x"], values(99))
    with pytest.raises(EndOfStream):
        replay.get("ocean", 20)


def test_the_frames_of_another_input_are_not_taken_for_its_own(story, tape):  # noqa: F811
    reads = {"ocean": {}, "late": {"source": "ocean", "lag": 10}}
    run = story(model("ocean", puts=True) + model("air", reads=reads))
    put(run.link("ocean"), 0, 10)
    read(air := tape.record(run), 0, 10)
    air.get("late", 10)
    shutil.copy(next(tape.path.glob("late/*.frames")), tape.path / "ocean")
    with pytest.raises(DataLost):
        tape.replay().get("ocean", 10)


def test_a_run_that_begins_late_has_a_short_recording(story, tape):  # noqa: F811
    late = 10**13
    run = story(f"run.begin = {late}\n" + pair())
    put(run.link("ocean"), late)
    read(air := tape.record(run), late)
    cover = air.coverage("ocean")
    read(replay := tape.replay(), late)
    assert np.array_equal(replay.coverage("ocean"), cover)
    assert sum(file.stat().st_size for file in tape.path.glob("*/*")) < 10_000


def test_frames_go_on_in_further_files_and_are_cut_off_there_too(story, tape, monkeypatch):  # noqa: F811
    monkeypatch.setattr(recording_file, "_FILE_BYTES", 1000)
    run, times = story(pair(max_behind=9)), range(0, 50, 10)
    put(run.link("ocean"), *times)
    read(air := tape.record(run), *times)
    assert len(list(tape.path.glob("ocean/*.frames*"))) == 3
    read(replay := tape.replay(), *times)
    with pytest.raises(EndOfStream):
        replay.get("ocean", 50)
    recording_file.take_back(tape.path, air.couplings["ocean"], 10)
    read(replay := tape.replay(), 0)
    with pytest.raises(EndOfStream):
        replay.get("ocean", 10)


def test_it_does_not_go_on_with_another_normalize_if_it_has_budgets(story, tape):  # noqa: F811
    run = story(pair(budget=True))
    tape.record(run).close()
    run.down()
    edit(run, pair(budget=True, normalize="cell")).up()
    with pytest.raises(ConfigError, match="change its budgets"):
        tape.record(run)


@pytest.mark.parametrize("angle", [None, 90.0])
def test_nor_with_a_vector_that_would_rename_its_earlier_frames(story, tape, angle):  # noqa: F811
    text = """
        components.air = { ranks = 1, inputs.ocean = "ocean.out" }
        [components.ocean]
        ranks = 1
        [components.ocean.outputs.out]
        every = 10
        fields = { u.standard_name = "eastward_wind", v.standard_name = "northward_wind" }
    """
    grid = gridlink.Grid.rectilinear([0, 1], [0, 1], angle=angle and [[angle]])
    tape.record(run := story(text), grid=grid).close()
    run.down()
    edit(run, text + 'vectors = [["u", "v"]]').up()
    with pytest.raises(ConfigError, match="other axes") if angle else nullcontext():
        tape.record(run, grid=grid).close()


def test_its_label_has_nobodys_environment(story, tape):  # noqa: F811
    text = pair().replace("ranks = 1", 'ranks = 1\ncommand = "true"\nenv.PASSWORD = "swordfish"')
    tape.record(story(text))
    assert "swordfish" not in (tape.path / "recording.json").read_text()


def test_a_replay_may_be_left_by_exit_0(story, tape):  # noqa: F811
    after_one_read(story, tape)
    with pytest.raises(SystemExit), tape.replay():
        sys.exit(0)


def test_cells_that_hold_the_fill_number_are_no_part_of_a_replays_budget(story, tape):  # noqa: F811
    text = pair(budget=True, normalize="cell") + "fields.x.fill = 7.0\nfields.y.from = 'x'\n"
    run = story(text)
    put(run.link("ocean", grid=NORTHERN_SEA), 0)
    live, again = (link.get("ocean", 0) for link in (tape.record(run), tape.replay()))
    assert live["x"][0, 0] == 7
    assert again.budget("x") == pytest.approx(live.budget("x"))


def test_a_fraction_is_the_models_to_change(story, tape):  # noqa: F811
    run = story(pair())
    put(run.link("ocean"), 0)
    live, again = (link.get("ocean", 0) for link in (tape.record(run), tape.replay()))
    for frame in live, again, pickle.loads(pickle.dumps(live)):
        frame.fraction("x")[...] = 0
        assert frame.fraction("x").all()


def test_a_rank_over_land_that_stopped_reading_is_not_the_end_of_a_replay(story, tape):  # noqa: F811
    run = story(pair(air={"ranks": 2}))
    put(run.link("ocean", grid=NORTHERN_SEA), 0, 10)
    land, sea = (tape.record(run, rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH)))
    land.get("ocean", 0)
    read(sea, 0, 10, cells=NORTH)
    (whole := tape.replay()).get("ocean", 0)
    with pytest.raises(DataLost, match="no sources"):
        whole.get("ocean", 10)
    read(north := tape.replay(cells=NORTH), 0, 10, cells=NORTH)
    land.get("ocean", 10)
    assert whole.get("ocean", 10)["x"].count() == NORTH.size
    for link in whole, north:
        with pytest.raises(EndOfStream):
            link.get("ocean", 20)


def test_a_rank_over_land_that_made_no_get_is_not_the_end_of_a_replay(story, tape):  # noqa: F811
    run = story(pair(air={"ranks": 2}))
    put(run.link("ocean", grid=NORTHERN_SEA), 0)
    land, sea = (tape.record(run, rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH)))
    assert not land.coverage("ocean").any()
    read(sea, 0, cells=NORTH)
    with pytest.raises(DataLost, match="recorded decomposition"):
        tape.replay().get("ocean", 0)
    read(north := tape.replay(cells=NORTH), 0, cells=NORTH)
    with pytest.raises(EndOfStream):
        north.get("ocean", 10)


def test_a_replay_ends_at_once_if_only_a_rank_with_no_sources_has_read(story, tape):  # noqa: F811
    run = story(pair(air={"ranks": 2}))
    with run.link("ocean", grid=NORTHERN_SEA):
        land, _ = (tape.record(run, rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH)))
        land.get("ocean", 0)
    with pytest.raises(EndOfStream):
        tape.replay().get("ocean", 0)


def test_a_replay_knows_which_ranks_had_sources(story, tape):  # noqa: F811
    run, bands = story(pair(air={"ranks": 2})), (SOUTH, NORTH)
    put(run.link("ocean", grid=NORTHERN_SEA), 0)

    def answers(links):
        before = [link.has_sources("ocean") for link in links]
        for link in links:
            link.get("ocean", 0, timeout=PATIENCE)
        return before + [link.has_sources("ocean") for link in links]

    live = answers([tape.record(run, rank, cells=cells) for rank, cells in enumerate(bands)])
    assert live == [None, None, False, True]
    assert answers([tape.replay(cells=cells) for cells in bands]) == live


@pytest.mark.parametrize("keys", [{}, {"budget": True}, {"delivery": "bundled"}])
def test_a_replay_on_more_ranks_knows_which_have_sources(story, tape, keys):  # noqa: F811
    run = story(pair(**keys))
    put(run.link("ocean", grid=NORTHERN_SEA), 0)
    tape.record(run).get("ocean", 0, timeout=PATIENCE)
    links = [tape.replay(cells=cells) for cells in (SOUTH, NORTH)]
    for link in links:
        link.get("ocean", 0)
    assert [link.has_sources("ocean") for link in links] == [False, True]


def test_a_replay_has_the_sources_that_ranks_gained_by_an_edit(story, tape):  # noqa: F811
    run = story(pair(air={"ranks": 2}))
    put(ocean := run.link("ocean", grid=NORTHERN_SEA), 0)
    links = [tape.record(run, rank, cells=cells) for rank, cells in enumerate((SOUTH, NORTH))]
    for link in links:
        link.get("ocean", 0, timeout=PATIENCE)
    for link in (ocean, *links):
        link.close()
    run.down()
    run, rows = edit(run, pair(air={"ranks": 4}, fill="nearest")).up(), INDEX.reshape(4, 6)
    put(run.link("ocean", grid=NORTHERN_SEA), 10)
    for link in [tape.record(run, rank, cells=cells) for rank, cells in enumerate(rows)]:
        link.get("ocean", 10, timeout=PATIENCE)
        assert link.has_sources("ocean")
    (replay := tape.replay(cells=rows[0])).get("ocean", 0)
    assert replay.has_sources("ocean")


def test_a_grid_of_which_each_rank_knows_its_own_cells_must_be_the_same(story, tape):  # noqa: F811
    def own(west):
        lon = west + 60.0 * np.arange(6)[:, None] + [0, 60, 60, 0]
        lat = np.tile([0.0, 0, 30, 30], (6, 1))
        return Grid.polygons(lon, lat, cells=np.arange(6), shape=(6,))

    run = story(pair())
    put(run.link("ocean"), 0)
    live = tape.record(run, grid=own(0), cells=range(6)).get("ocean", 0)
    assert np.array_equal(tape.replay(own(0), cells=range(6)).get("ocean", 0)["x"], live["x"])
    with pytest.raises(ConfigError, match="another grid"):
        tape.replay(own(180), cells=range(6))


def test_a_replay_has_the_outputs_of_the_last_job_that_was_recorded(story, tape):  # noqa: F811
    run = story(pair())
    tape.record(run).close()
    run.down()
    tape.record(edit(run, pair(air={"puts": True})).up())
    assert "out" in tape.replay().spec.outputs


def test_what_the_model_does_with_its_arrays_is_not_recorded(story, tape):  # noqa: F811
    run, scratch = (
        story(pair() + "fields.x = {}\nfields.y = { from = 'x', units = '%' }\n"),
        np.zeros(GRID.shape),
    )
    put(run.link("ocean"), 0)
    air = tape.record(run)
    with pytest.raises(gridlink.UsageError, match='get\\("ocean", t=0\\)'):
        air.get("ocean", 0, out={"x": np.zeros(3)})
    air.get("ocean", 0, out={"x": scratch}, deliver=lambda _: scratch.fill(-1))
    read(tape.replay(), 0)


@pytest.mark.parametrize("begin", [0, 10])
def test_a_replay_begins_with_the_first_read_that_the_model_made(story, tape, tmp_path, begin):  # noqa: F811
    xarray.Dataset({"x": (("j", "i"), values(0))}).to_netcdf(tmp_path / "first.nc")
    run = story(pair(lag=10, initial=str(tmp_path / "first.nc")))
    put(run.link("ocean"), 0)
    tape.record(run).get("ocean", begin)
    assert tape.replay().next_time("ocean") == begin


def test_an_initial_read_whose_frame_was_not_written_is_unread(story, tape, tmp_path, monkeypatch):  # noqa: F811
    xarray.Dataset({"x": (("j", "i"), values(0))}).to_netcdf(tmp_path / "first.nc")
    air = tape.record(story(pair(lag=20, initial=str(tmp_path / "first.nc"))))
    for t in (0, 10):
        with failing_store(monkeypatch, KeyboardInterrupt()), pytest.raises(KeyboardInterrupt):
            air.get("ocean", t)
        assert air.next_time("ocean") == t
        air.get("ocean", t)


def test_a_signal_handler_that_closes_during_the_write_leaves_the_read(story, tape, monkeypatch):  # noqa: F811
    run, air = after_one_read(story, tape)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(recording_file.RecordingFile, "store", lambda *_: (air.close(), sys.exit(0)))
        air.get("ocean", 10)
    assert tape.record(run).next_time("ocean") == 10


def test_no_frames_are_added_once_the_models_mask_has_widened(story, tape):  # noqa: F811
    run = story(pair())
    put(run.link("ocean"), 0)
    tape.record(run, grid=NORTHERN_SEA).get("ocean", 0, timeout=PATIENCE)
    run.down()
    carry_over(run.spec, run.folder, new_cells=True)
    widening.note(run.dir, NORTHERN_SEA.digest, GRID.digest)
    with pytest.raises(gridlink.ConfigError, match="Record into another folder"):
        tape.record(run.up())
    assert tape.replay(NORTHERN_SEA).get("ocean", 0)["x"].count() == 12


def without_notes_of_sources(tape):  # noqa: F811
    """As 0.4.0 recorded."""
    for note in list(tape.path.rglob("*.sourceless")):
        note.unlink()


@pytest.mark.parametrize("source, end", [(NORTHERN_SEA, DataLost), (GRID, EndOfStream)])
def test_without_notes_only_a_rank_that_had_fractions_ends_a_replay(story, tape, source, end):  # noqa: F811
    run = story(pair(air={"ranks": 2}))
    put(run.link("ocean", grid=source), 0, 10)
    south, north = (tape.record(run, r, cells=cells) for r, cells in enumerate((SOUTH, NORTH)))
    south.get("ocean", 0, timeout=PATIENCE)
    read(north, 0, 10, cells=NORTH)
    without_notes_of_sources(tape)
    (whole := tape.replay()).get("ocean", 0)
    with pytest.raises(end):
        whole.get("ocean", 10)


def test_without_notes_a_rank_has_sources_once_a_frame_shows_them(story, tape):  # noqa: F811
    run = story(pair())
    (ocean := run.link("ocean")).put("out", 0, {"x": np.ma.masked_all(GRID.shape)})
    put(ocean, 10)
    (air := tape.record(run)).get("ocean", 0, timeout=PATIENCE), read(air, 10)
    without_notes_of_sources(tape)
    link = tape.replay()
    for t, answer in (0, None), (10, True):
        link.get("ocean", t)
        assert link.has_sources("ocean") is answer


def test_a_recorded_get_takes_the_timeouts_that_any_other_does(story, tape):  # noqa: F811
    air = tape.record(run := story(pair()))
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 0, timedelta(milliseconds=100))
    with pytest.raises(gridlink.UsageError, match=r'get\("ocean", t=0\): timeout is a number'):
        air.get("ocean", 0, "1s")
    put(run.link("ocean"), 0)
    got = air.get("ocean", 0, timedelta(minutes=1))["x"].tolist()
    assert tape.replay().get("ocean", 0, timedelta(minutes=1))["x"].tolist() == got


def test_a_replay_of_0_4_0_knows_which_ranks_had_sources(story, tape):  # noqa: F811
    run = story(pair())
    put(run.link("ocean", grid=NORTHERN_SEA), 0)
    tape.record(run).get("ocean", 0, timeout=60)
    (note,) = tape.path.rglob("*.sourceless")
    note.unlink()  # That release wrote none.
    (south := tape.replay(cells=SOUTH)).get("ocean", 0)
    assert not south.has_sources("ocean"), "a rank over land has sources"


def test_many_ranks_that_begin_at_once_note_one_start(story, tape):  # noqa: F811
    def record(rank):
        os.environ["GRIDLINK_RECORD"] = str(tape.path)
        with gridlink.join("air", rank, grid=GRID, cells=INDEX.ravel()[rank::12]) as air:
            air.get("ocean", 0)

    run = story(pair(air={"ranks": 12}))
    put(run.link("ocean"), 0)
    results([run.spawn(record, rank) for rank in range(12)])
    assert len(manifest.read(tape.path, "ocean").stretches) == 1
    read(tape.replay(rank=0), 0)
