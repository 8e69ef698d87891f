"""What a gain in the run file, or an upgrade, still does to reads that had begun."""

import netCDF4
import pytest

from gridlink import ConfigError, Grid, ReplayMismatch
from gridlink.launch import local
from tests.harness import cli
from tests.support import stored
from tests.support.edits import gains as gain
from tests.support.edits import gains_in_a_replay as replay
from tests.support.edits.editing import edit
from tests.support.edits.initial_file import initial_file
from tests.support.edits.redecompose import refused, resume
from tests.support.stories import NORTH, SOUTH, globe, model, pair, put, read
from tests.support.upgrade import archive as archived
from tests.support.upgrade import between_checkpoints as upgrade
from tests.support.upgrade import choice_of_weights as choice
from tests.support.upgrade import power_cut
from tests.support.upgrade import weights_of_0_5_0 as rounded
from tests.support.upgrade.half_planned import unpacked
from tests.support.verdict import open_bug, outcome, promised


def test_a_half_planned_input_mixes_no_weights_without_a_shared_folder(start_run, monkeypatch):
    monkeypatch.setattr(local, "carry_over", lambda *_: None)  # No launcher then sees the shards.
    got = outcome(lambda: choice.read(unpacked(start_run).up(), "sea", 1, 1))
    promised(isinstance(got, ConfigError) or got == [[], [25.71]], got)


def test_a_gain_in_the_upgrade_from_0_3_0_waits_for_a_consumer_that_is_no_archiver(start_run):
    text = archived.GAINED.replace("ranks = 2", 'ranks = 2\ncommand = "python analysis.py"')
    stored.unpack("archive_0.3.0.tar.gz", (run := start_run(text, up=False)).dir)
    promised(isinstance(outcome(run.up), ConfigError), "it is taken with a read half made")


def test_a_model_that_has_read_ahead_of_its_puts_gains_no_checkpoints(story):
    text = pair(max_behind=8) + '[components.air.outputs.out]\nevery = 10\nfields = ["x"]\n'
    run = story(text)
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20, 30, 40), read(air, 0, 10, 20, 30), put(air, 0)
    gain.await_release(run, "ocean 0 out 10"), run.down()
    gained = text.replace("[components.air]", "[components.air]\ncheckpoint_every = 40")
    refused(run, gained, "only some of its calls are at t=10")
    put(resume(run, text).link("air"), 10, 20, 30), run.down()
    _, air = resume(run, gained).link("ocean"), run.link("air")
    read(air, air.restart_time)


def test_a_model_that_puts_at_the_end_of_its_step_gains_checkpoints_there(story):
    run = story(pair({}, {"puts": True}))
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20, 30), read(air, 0, 10), put(air, 0, 10, 20)
    run.down(), resume(run, pair({}, {"puts": True, "checkpoint_every": 40}))
    _, air = run.link("ocean"), run.link("air")
    got = outcome(air.get, "ocean", air.restart_time)
    promised(not isinstance(got, Exception), str(got))


def test_a_new_input_has_its_initial_records_once_its_producer_is_not_ahead(story, tmp_path):
    cuts = {"checkpoint_every": 20}
    run, file = story(pair(cuts, cuts)), str(initial_file(tmp_path, [-1, -2]))
    with run.link("ocean") as ocean, run.link("air", grid=globe(2, 2)) as air:
        put(ocean, 0, 10), air.get("ocean", 0), air.get("ocean", 10)
        ocean.checkpoint(20), air.checkpoint(20), put(ocean, 20)
    reads = {"ocean": {}, "new": {"source": "ocean", "lag": 20, "initial": file}}
    text = model("ocean", puts=True, **cuts) + model("air", reads=reads, **cuts)
    run.down(), refused(run, text, "rewind, or finish the job")
    cli("rewind", "--dir", run.dir), run.up()
    got = outcome(run.link("air", grid=globe(2, 2)).get, "new", 20)
    promised(not isinstance(got, ConfigError), str(got))


def test_an_edit_keeps_a_cut_that_only_an_unread_rank_lacks(story):
    def text(delivery):
        cuts = {"checkpoint_every": 20}
        return pair(cuts | {"ranks": 2}, cuts, lag=10, delivery=delivery)

    run = story(text("direct"))
    air = run.link("air", grid=Grid.rectilinear([0, 10, 20], [50, 60]))
    south, north = run.link("ocean", 0, cells=SOUTH), run.link("ocean", 1, cells=NORTH)
    put(north, 0, 10, cells=NORTH), put(south, 0, 10, cells=SOUTH), air.get("ocean", 10)
    south.checkpoint(20), put(south, *range(20, 300, 10), cells=SOUTH)
    north.checkpoint(20), air.checkpoint(20)
    gain.await_release(run, "ocean 0 out 200"), run.down(), resume(run, text("bundled")).down()
    done = cli("rewind", "--dir", run.dir, "--to", "20")
    promised(done.returncode == 0, done.stderr)


def test_the_old_weights_end_though_no_job_ends_at_a_checkpoint(start_run):
    upgrade.job(run := upgrade.unpacked(start_run), 5)
    promised((got := upgrade.job(run, 7))[-1] == 26, got)


@pytest.mark.parametrize("key", replay.EDITS)
def test_an_edit_that_is_taken_does_not_break_an_exact_replay(start_run, key):
    replay.job(run := start_run(replay.TEXT, up=False), 3)
    got = outcome(replay.job, edit(run, replay.EDITS[key]), 5)
    promised(not isinstance(got, ReplayMismatch), got)


def test_an_edit_after_half_the_replay_of_a_power_cut_of_0_4_0_changes_no_read(start_run):
    power_cut.job(run := power_cut.unpacked(start_run), power_cut.TEXT, 30)
    got = outcome(power_cut.job, run, power_cut.DOUBLED, 40)
    promised(isinstance(got, ConfigError) or got == [20, 30], got)


@open_bug("changeover/08")
def test_a_refused_map_can_be_mended_without_a_shared_folder(start_run, tmp_path, monkeypatch):
    monkeypatch.setattr(local, "carry_over", lambda *_: None)
    stored.unpack("lossy_map_0.5.0.tar.gz", tmp_path)
    run = start_run(rounded.text("lossy_map", tmp_path), up=False)
    stored.unpack("lossy_map_0.5.0.tar.gz", run.dir)
    with netCDF4.Dataset(tmp_path / "map.nc", "a") as file:
        file.map_method = "Conservative"
    promised(not isinstance(got := outcome(run.up), ConfigError), got)
