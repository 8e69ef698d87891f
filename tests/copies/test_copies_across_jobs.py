"""A slow copy of a live run may have the records of one job, and the steps of another."""

from contextlib import closing

import msgspec
import pytest

from gridlink import ConfigError
from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.shard_file import read_log
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.folder.stored_run import StoredRun
from gridlink.launch.rewind import rewind
from gridlink.wire.records import Mark, Placement
from tests.harness import wait_until
from tests.support.copies.across_jobs import copy_over_many_jobs, job, read_disks_as_of_0_6_0
from tests.support.copies.backups import (
    CUTS,
    RECORDS,
    STEPS,
    copy,
    copy_live,
    goes_on_from,
    restore,
)
from tests.support.edits.owed_reads import edit
from tests.support.stories import exchange, pair


def copy_without_the_log(run):
    """The job ends between the two files, and its stop empties the log."""
    job(run, 40)
    job(run.up(), 80, ["cluster.sqlite", "run.json", "token"])
    copy(run, *STEPS, "stopped")


def copy_into_the_next_job(run):
    job(run, 40, RECORDS)
    job(run.up(), 80, STEPS)


@pytest.mark.parametrize("machines", [False, True], ids=["synced", "in memory"])
@pytest.mark.parametrize(
    ("back_up", "cut"),
    [(copy_without_the_log, 80), (copy_into_the_next_job, 40), (copy_over_many_jobs, 160)],
)
def test_it_goes_on_from_the_cut_that_its_user_names(story, back_up, cut, machines):
    back_up(run := story(pair(CUTS, CUTS), brokers=3, simulate_machines=machines))
    before = StoredRun(restore(run).folder).view.run
    with pytest.raises(ConfigError, match=r"records are older .* `gridlink rewind`"):
        run.up()
    with pytest.raises(ConfigError, match="add --to") as refusal:
        rewind(run.folder, None)
    assert int(str(refusal.value).split()[-1].rstrip(".")) >= cut
    assert StoredRun(run.folder).view.run == before
    rewind(run.folder, cut)
    with run.up().link("ocean") as ocean:
        assert ocean.restart_time == cut
    job(run, cut + 40)


def has_later_marks(run):
    """Whether the records know that a shard, if it is synced, has got further than its backup."""
    with closing(SqliteStore(run.folder.store_file)) as store:
        records = store.read_all()
    if not msgspec.msgpack.decode(records["placement/b0"], type=Placement).synced:
        return True
    found = records.get("marks/all")
    mark = found and msgspec.msgpack.decode(found, type=dict[str, Mark]).get("b0")
    disks = map(FolderDisk, run.path.glob("backup/data/*/"))
    logs = filter(None, (read_log(disk, "b0", disk.files().get("b0", {})) for disk in disks))
    return mark and (mark.epoch, mark.number) > max(log[-1].state.log_index for log in logs)


def steps_before_the_stop(run):
    with run.link("ocean") as ocean, run.link("air") as air:
        for cut in 40, 80:
            exchange(ocean, air, *range(cut - 40, cut, 10))
            ocean.checkpoint(cut), air.checkpoint(cut)
            copy_live(run, STEPS) if cut == 40 else None
        wait_until(lambda: has_later_marks(run))
    run.down()
    copy(run, *RECORDS, "stopped")


def steps_before_the_next_job(run):
    job(run, 40, STEPS)
    job(run.up(), 80, RECORDS)


def steps_before_many_jobs(run):
    job(run, 40)
    copy(run, *STEPS)
    job(run.up(), 80), job(run.up(), 120), job(run.up(), 160)
    copy(run, *RECORDS, "stopped")


def steps_before_a_rewind_to_a_later_cut(run):
    """With `recover = "together"`, a start of the copy that fails makes one."""
    steps_before_many_jobs(run)
    rewind(run.folder, 160)
    copy(run, *RECORDS)


@pytest.mark.parametrize("machines", [False, True], ids=["synced", "in memory"])
@pytest.mark.parametrize(
    "back_up",
    [
        steps_before_the_stop,
        steps_before_the_next_job,
        steps_before_many_jobs,
        steps_before_a_rewind_to_a_later_cut,
    ],
)
def test_steps_that_are_older_than_the_records_go_on_at_the_first_start(story, back_up, machines):
    back_up(run := story(pair(CUTS, CUTS), brokers=3, simulate_machines=machines))
    with pytest.raises(ConfigError, match="give them up with --to 40"):
        rewind(restore(run).folder, None)
    rewind(run.folder, 40)
    with run.up().link("ocean") as ocean:
        assert ocean.restart_time == 40
    job(run, 80)


def edited(run):
    edit(run, pair(CUTS, CUTS, delivery="bundled"))


def rewound(run):
    rewind(run.folder, 0), run.up()


@pytest.mark.parametrize("change", [edited, rewound])
def test_not_if_the_run_was_edited_or_rewound_meanwhile(story, change):
    job(run := story(pair(CUTS, CUTS)), 40, RECORDS)
    change(run), job(run, 80)
    copy(run, *STEPS, "stopped")
    with pytest.raises(ConfigError, match="records are older"):
        rewind(restore(run).folder, 80)


def test_steps_of_0_6_0_that_are_older_than_the_records_go_on_too(story, monkeypatch):
    steps_before_many_jobs(run := story(pair(CUTS, CUTS)))
    read_disks_as_of_0_6_0(monkeypatch)
    rewind(restore(run).folder, 40)
    with run.up().link("ocean") as ocean:
        assert ocean.restart_time == 40


@pytest.mark.parametrize("release", ["this", "0.6.0"])
@pytest.mark.parametrize("change", [edited, rewound])
def test_nor_from_steps_that_an_edit_or_a_rewind_has_left_behind(
    story, monkeypatch, change, release
):
    job(run := story(pair(CUTS, CUTS)), 40, STEPS)
    change(run), job(run, 80)
    copy(run, *RECORDS, "stopped")
    if release == "0.6.0":
        read_disks_as_of_0_6_0(monkeypatch)
    with pytest.raises(ConfigError, match="cannot go back"):
        rewind(restore(run).folder, 40)


def test_ranks_that_started_again_while_one_job_was_copied_can_join(story):
    run = story(pair(CUTS, CUTS))
    with run.link("ocean") as ocean, run.link("air") as air:
        exchange(ocean, air, 0, 10, 20, 30)
        ocean.checkpoint(40), air.checkpoint(40)
        copy_live(run, RECORDS)
    job(run, 80, STEPS)
    assert goes_on_from(restore(run)) == 80
