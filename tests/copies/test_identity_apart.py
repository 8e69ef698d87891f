"""Machines that share no folder, and use one token for every run, still tell their runs apart."""

import re
import shutil
import subprocess

import pytest

import gridlink
from gridlink.apps.archive import hooks
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, results, wait_until
from tests.support.copies.folders import contents
from tests.support.launch.jobs_apart import Job, start, stopped
from tests.support.launch.runs import coupled, free_seeds, start_machine, token_file
from tests.support.stories import GRID, pair, read, values


def test_a_machine_left_from_another_run_with_the_same_token_is_refused(start_run):
    first, second = stopped(start_run, offset=1000), stopped(start_run)
    assert first.id and first.id != second.id
    shutil.rmtree(second.path / "disk3")
    shutil.move(first.path / "disk3", second.path / "disk3")
    before = contents(disk := second.path / "disk3/data/m3")
    job = Job(second, machines=3)
    stranger = start(second, job.seeds, 3)
    assert stranger.wait() == 1 and f"{disk} belongs to another run" in stranger.output
    assert contents(disk) == before and len(before) > 1
    shutil.rmtree(disk)
    job.brokers.append(start(second, job.seeds, 3))
    with job.join("air") as air:
        assert air.run_id == second.id
        read(air, 0)


def test_seeds_that_have_all_lost_their_disks_begin_no_run_beside_the_old_one(start_run):
    run = stopped(start_run)
    for seed in range(3):
        shutil.rmtree(run.path / f"disk{seed}")
    before = contents(disk := run.path / "disk3/data/m3")
    run.file.write_text(run.file.read_text() + '\n[timeouts]\nlost = "4s"\n')  # It waits so long.
    job = Job(run, machines=3)
    assert start(run, job.seeds, 3).wait() == 1
    with pytest.raises(gridlink.ConfigError, match="on m3 has those of an earlier run"):
        job.join("ocean")
    assert contents(disk) == before


def test_nor_do_they_start_their_shares_before_the_machine_with_the_old_run_has_come(start_run):
    run, seeds = start_run(coupled(checkpoints=True), up=False), free_seeds()
    results([start_machine(run, seeds, index, f"{index}/4") for index in range(4)])
    for seed in range(3):
        shutil.rmtree(run.path / f"disk{seed}")
    run.file.write_text(run.file.read_text().replace('"60s"', '"8s"'))
    new = [start_machine(run, seeds, index, f"{index}/4") for index in range(3)]
    wait_until(lambda: re.search("begins at|--share 3/4 has not come", new[0].output))
    new.append(start_machine(run, seeds, 3, "3/4"))
    assert new[3].wait() == 1 and "has those of an earlier run" in new[3].output
    assert all(each.wait() == 1 and "begins at" not in each.output for each in new)


def test_nor_does_a_rank_begin_one_before_all_the_machines_have_come(start_run):
    run, seeds = stopped(start_run), free_seeds()
    for seed in range(3):
        shutil.rmtree(run.path / f"disk{seed}")
    run.file.write_text(run.file.read_text() + '\n[timeouts]\nlost = "6s"\n')
    for index in range(3):
        start(run, seeds, index, "--machines", 4)
    wait_until((folder := RunFolder(run.path / "disk0")).cards)
    wait_until(lambda: len(admin.status(folder, PATIENCE).brokers) == 3)
    with pytest.raises(gridlink.PeerStalled, match="only 3 of --machines 4 have come"):
        gridlink.join("ocean", grid=GRID, run=folder.path)
    assert start(run, seeds, 3, "--machines", 4).wait() == 1
    with pytest.raises(gridlink.ConfigError, match="on m3 has those of an earlier run"):
        gridlink.join("ocean", grid=GRID, run=folder.path)


def test_a_rank_is_told_which_machines_it_waits_for_though_it_has_asked_again(start_run):
    """A waiting rank asks on a new connection every 2 s, and keeps only its last three."""
    run, seeds = start_run(pair() + '\n[timeouts]\nlost = "12s"\n', up=False), free_seeds()
    for index in range(3):
        start(run, seeds, index, "--machines", 4)
    wait_until((folder := RunFolder(run.path / "disk0")).cards)
    wait_until(lambda: len(admin.status(folder, PATIENCE).brokers) == 3)
    with pytest.raises(gridlink.PeerStalled, match="only 3 of --machines 4 have come"):
        gridlink.join("ocean", grid=GRID, run=folder.path)


def test_a_new_run_begins_once_its_last_machine_has_come_and_later_jobs_do_not_wait(start_run):
    run, seeds = start_run(pair(), up=False), free_seeds()
    brokers = [start(run, seeds, index, "--machines", 4) for index in range(3)]
    wait_until((folder := RunFolder(run.path / "disk0")).cards)
    wait_until(lambda: len(admin.status(folder, PATIENCE).brokers) == 3)
    assert "only 3 of --machines 4" in admin.status(folder, PATIENCE).causes[0].text
    brokers.append(start(run, seeds, 3, "--machines", 4))
    with gridlink.join("ocean", grid=GRID, run=folder.path) as ocean:
        ocean.put("out", 0, {"x": values(0)})
    admin.stop(folder), results(brokers)
    seeds = free_seeds()
    brokers = [start(run, seeds, index, "--machines", 5) for index in range(4)]
    wait_until(lambda: folder.card("m0").pid == brokers[0].pid)
    with gridlink.join("air", grid=GRID, run=folder.path) as air:
        read(air, 0)


def test_the_run_keeps_its_seal_name_for_as_long_as_one_seed_is_intact(start_run):
    def past_after_restoring(*indices):
        for disk in (run.path / f"disk{index}" for index in indices):
            subprocess.run(["cp", "-a", disk.rename(aside := run.path / "aside"), disk], check=True)
            shutil.rmtree(aside)
        live = hooks.past(gridlink.RunHandle((job := Job(run)).folder), PATIENCE)
        job.stop()
        assert hooks.past(gridlink.RunHandle(run.path / "disk3")) == live
        return live

    first = hooks.past(gridlink.RunHandle((run := stopped(start_run)).path / "disk0"))
    kept, drawn = past_after_restoring(0, 1, 3), past_after_restoring(0, 1, 2)
    assert "" != first.seal == kept.seal != drawn.seal
    assert drawn.starts[: len(first.starts)] == first.starts != drawn.starts


def test_a_new_run_gives_a_late_machine_as_long_as_a_late_rank(start_run):
    run, seeds = start_run(coupled().replace('"60s"', '"12s"'), up=False), free_seeds()
    early = [start_machine(run, seeds, index, f"{index}/4", "--restarts", 0) for index in range(3)]
    wait_until(lambda: early[0].output.count("has not come") > 1)
    results([*early, start_machine(run, seeds, 3, "3/4")])


def test_status_names_the_machine_that_a_new_run_waits_for(start_run):
    run, seeds = start_run(coupled().replace('"60s"', '"8s"'), up=False), free_seeds()
    early = [start_machine(run, seeds, index, f"{index}/4") for index in range(3)]
    wait_until(lambda: "has not come" in early[0].output)
    said = " ".join(cli("status", "--dir", run.path / "disk0").stdout.split())
    assert "--share 3/4 has not come" in said and "Nobody is held up" not in said


def test_a_machine_that_cannot_write_as_it_starts_names_the_file(start_run):
    run = start_run(coupled(), up=False)
    command = gridlink_command(
        *("broker", run.file, "--dir", run.path / "disk0", "--seeds", free_seeds()),
        *("--token-file", token_file(run), "--machine", "m0", "--share", "0/3"),
    )
    done = subprocess.run(["prlimit", "--fsize=0", *command], capture_output=True, text=True)
    assert done.returncode == 1 and f"File too large: '{run.path}/disk0/" in done.stderr


def test_a_seed_starts_no_etcd_on_the_disk_of_another_run(start_run):
    first, second = stopped(start_run, offset=1000), stopped(start_run)
    shutil.rmtree(disk := second.path / "disk1/data/m1")
    shutil.move(first.path / "disk1/data/m1", disk)
    before = contents(disk)
    stranger = start(second, free_seeds(), 1)
    assert stranger.wait() == 1 and f"{disk} belongs to another run" in stranger.output
    assert contents(disk) == before


def test_a_copy_of_every_machine_s_folder_goes_on_as_another_run(start_run):
    run, branch = stopped(start_run), start_run(pair(), up=False)
    subprocess.run(["cp", "-a", *run.path.glob("disk?"), branch.path], check=True)
    jobs = Job(branch), Job(run)
    with jobs[0].join("air") as theirs, jobs[1].join("air") as ours:
        assert theirs.run_id != ours.run_id == run.id
        read(theirs, 0)
        read(ours, 0)
    jobs[0].stop()
    with Job(branch).join("air") as again:
        assert again.run_id == theirs.run_id


def test_a_copy_of_a_live_machine_s_folder_is_refused(start_run):
    run, other = start_run(pair(), up=False), start_run(pair(), up=False)
    job = Job(run)
    subprocess.run(["cp", "-a", run.path / "disk3", other.path], check=True)
    copy = start(other, job.seeds, 3)
    assert copy.wait() == 1 and "whose broker is running" in copy.output
    assert job.brokers[3].alive
