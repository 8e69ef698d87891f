"""A seat moves by a commit in the one store, and no leftover disk undoes that."""

import re
import shutil

import pytest

import gridlink
from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd.seat import read_note
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, results, wait_until
from tests.support import stored
from tests.support.etcd.seats import outvoted, restart_of, restore, restored
from tests.support.etcd.seeded import Seeded, seeded  # noqa: F401
from tests.support.etcd.seeds import etcd_or_skip, lone_etcd
from tests.support.etcd.voters import Job, voters
from tests.support.launch import moved_voters
from tests.support.launch.jobs_apart import Job as Brokers
from tests.support.launch.jobs_apart import start
from tests.support.launch.runs import coupled, free_seeds, start_machine
from tests.support.stories import GRID, pair, put, read


@pytest.fixture(autouse=True)
def _etcd():
    etcd_or_skip()


def racks(run, seeds, *indices, options=lambda index: (), domains="aaabc"):
    """The seeds are in one rack."""
    return [
        start_machine(run, seeds, i, f"{i}/{len(domains)}", "--domain", domains[i], *options(i))
        for i in indices or range(len(domains))
    ]


def test_a_run_with_an_etcd_of_the_users_gives_nobody_a_seat(start_run, tmp_path):
    run = start_run(coupled(), up=False)
    with lone_etcd(tmp_path) as url:
        results(
            racks(run, free_seeds(), options=lambda i: ("--etcd", url) * (i < 3), domains="aaabcd")
        )


def test_what_was_recorded_before_the_last_machine_came_outlasts_the_spread(start_run):
    text = coupled() + '[components.viewer]\nranks = 1\ninputs.sea = "ocean.state"\n'
    run, seeds = start_run(text, up=False), free_seeds()
    (run.path / "hold-ocean-0").touch()
    racks(run, seeds, 0, 1, 2, 3)
    folder = RunFolder(run.path / "disk0")
    wait_until(lambda: folder.card("m0"))
    admin.detach(folder, "viewer", PATIENCE)
    racks(run, seeds, 4)
    wait_until(lambda: any(run.path.glob("*.held")))
    assert voters(folder.path) == {"m0", "m3", "m4"}
    assert [c.name for c in admin.status(folder, PATIENCE).components if c.detached] == ["viewer"]


def test_a_leftover_folder_is_named_and_leaves_no_trace_in_a_new_run(start_run):
    run = start_run(coupled().replace("60s", "30s"), up=False)
    results(racks(run, free_seeds()))
    for index in range(4):
        shutil.rmtree(run.path / f"disk{index}")
    machines = racks(run, free_seeds())
    assert all(machine.wait() for machine in machines)
    assert "disk4/data/m4" in machines[0].output
    shutil.rmtree(run.path / "disk4")
    results(racks(run, free_seeds()))


def test_a_drained_voters_seat_has_a_vote_again_when_the_command_returns(seeded):  # noqa: F811
    admin.drain(RunFolder(seeded.folder(4)), "m0")
    assert seeded.brokers[0].wait() == 0
    seeded.kill(1)
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        put(ocean, 20), ocean.checkpoint(30)
        read(air, 0, 10, 20)


def test_voters_may_be_listed_as_seeds_in_other_places_than_their_seats(seeded):  # noqa: F811
    folder, run = RunFolder(seeded.folder(4)), seeded.run
    for name in "m1", "m0":
        admin.drain(folder, name), voters(folder.path, without=[name])
    admin.stop(folder)
    results(seeded.brokers.values())
    port = free_seeds().rpartition(":")[2]
    seeded.seeds = ",".join(f"127.0.0.{index + 1}:{port}" for index in (3, 4, 2))
    seeded.start(2, 3, 4)
    with gridlink.join("air", grid=GRID, run=run.path / "disk4") as air:
        read(air, 0, 10)


@pytest.mark.parametrize("is_alone", [False, True], ids=["all at once", "one at first"])
def test_a_voter_of_an_undone_job_does_not_undo_the_restore(start_run, is_alone):
    job, seeds = restored(start_run, ["m0"]), free_seeds()
    order = (3, 2) if is_alone else (3, 0, 1, 2)
    brokers = {index: start(job.run, seeds, index) for index in order}
    wait_until(lambda: job.folder.card("m2").pid == brokers[2].pid)
    if is_alone:
        wait_until(lambda: re.search("as after a restore|resuming from disk", brokers[2].output))
        start(job.run, seeds, 0), start(job.run, seeds, 1)
    assert voters(job.folder.path) == {"m0", "m1", "m2"}
    assert restart_of(job) == (10, 10)


def test_restored_voters_that_come_one_by_one_keep_their_disks_beside_a_leftover(start_run):
    job, seeds = restored(start_run, ["m0", "m1"]), free_seeds()
    start(job.run, seeds, 4)
    first = start(job.run, seeds, 0)
    wait_until(lambda: re.search("as after a restore|no longer a voter", first.output))
    assert "no longer a voter" not in first.output
    start(job.run, seeds, 1)
    wait_until(lambda: "serving" in first.output)
    last = start(job.run, seeds, 2)
    wait_until(lambda: job.folder.card("m2").pid == last.pid)
    assert voters(job.folder.path) == {"m0", "m1", "m2"}
    assert restart_of(job) == (10, 10)


def test_two_voters_of_an_undone_job_leave_once_the_restore_is_plain(start_run):
    job, seeds = restored(start_run, ["m0", "m1"]), free_seeds()
    brokers = outvoted(job, seeds)
    brokers += [start(job.run, seeds, index) for index in (0, 1)]
    for leftover in brokers[1:3]:
        assert leftover.wait() == 1 and "restored from a backup" in leftover.output
    for broker in brokers[0], *brokers[3:]:
        broker.kill()
    restore(job.run.path / f"disk{index}" for index in range(3))
    assert restart_of(Brokers(job.run, 3)) == (10, 10)


def marked(job, *indices):
    for index in indices:
        done = cli("adopt", "--restored", "--dir", job.run.path / f"disk{index}")
        assert done.returncode == 0, done.stderr
    return job


def assert_it_leaves(leftover):
    assert leftover.wait() == 1 and "was restored from a backup" in leftover.output


def test_voters_of_an_undone_job_leave_as_soon_as_one_marked_voter_has_come(start_run):
    job, seeds = marked(restored(start_run, ["m0", "m1"]), 0, 1, 2), free_seeds()
    first, *leftovers = [start(job.run, seeds, index) for index in (2, 3, 4)]
    for leftover in leftovers:
        assert_it_leaves(leftover)
    start(job.run, seeds, 0)
    wait_until(lambda: "serving" in first.output)
    assert restart_of(job) == (10, 10)
    start(job.run, seeds, 1)  # The others are no longer just restored, and take it for their own.
    assert voters(job.folder.path) == {"m0", "m1", "m2"}


def test_so_do_they_if_the_same_backup_is_restored_a_second_time(start_run):
    job = Brokers(marked(restored(start_run, []), 0, 1, 2).run, 4)
    disks = [job.run.path / f"disk{index}" for index in range(3)]
    job.folder = RunFolder(disks[2])
    voters(disks[2]), admin.drain(job.folder, "m0"), voters(disks[2], without=["m0"])
    with job.join("ocean", 2) as ocean:
        put(ocean, 10), ocean.checkpoint(20)
    job.stop()
    restore(disks)
    marked(job, 0, 1, 2, 2)
    seeds = free_seeds()
    start(job.run, seeds, 2)
    assert_it_leaves(start(job.run, seeds, 3))
    start(job.run, seeds, 0), start(job.run, seeds, 1)
    assert restart_of(job) == (10, 10)


def test_a_backup_in_which_a_seat_had_moved_is_restored_with_those_voters(start_run):
    job = Brokers(run := start_run(pair(ocean={"checkpoint_every": 10}, max_behind=8), up=False))
    disks = [run.path / f"disk{index}" for index in range(4)]
    job.folder = RunFolder(disks[2])
    with job.join("ocean", 2) as ocean:
        put(ocean, 0), ocean.checkpoint(10)
    voters(disks[2]), admin.drain(job.folder, "m0"), voters(disks[2], without=["m0"])
    job.stop()
    for disk in disks:
        shutil.make_archive(disk, "tar", disk)
    restore(disks)
    marked(job, 0, 1, 2, 3)
    for _ in range(2):
        job = Brokers(run)
        assert voters(disks[2]) == {"m1", "m2", "m3"} and restart_of(job) == (10, 10)
        job.stop()


def test_a_seed_that_was_not_restored_leaves_and_may_come_back_empty(start_run):
    job, seeds = restored(start_run, []), free_seeds()
    later = Brokers(job.run, 3)
    with later.join("ocean", 2) as ocean:
        put(ocean, 10), ocean.checkpoint(20)
    later.stop()
    restore(job.run.path / f"disk{index}" for index in (1, 2))
    start(marked(job, 1, 2).run, seeds, 2)
    assert_it_leaves(start(job.run, seeds, 0))
    shutil.rmtree(job.run.path / "disk0")
    brokers = [start(job.run, seeds, index) for index in (0, 1)]
    wait_until(lambda: "serving" in brokers[1].output)
    assert voters(job.folder.path) == {"m0", "m1", "m2"} and restart_of(job) == (10, 10)


def test_a_restored_seed_that_is_not_marked_catches_up_once_the_others_have_a_quorum(start_run):
    job, seeds = marked(restored(start_run, []), 1, 2), free_seeds()
    brokers = [start(job.run, seeds, index) for index in (1, 2)]
    notes = [job.run.path / f"disk{index}/data/m{index}" for index in (1, 2)]
    wait_until(lambda: not any(read_note(each).is_just_restored for each in notes))
    brokers.append(start(job.run, seeds, 0))
    assert voters(job.folder.path) == {"m0", "m1", "m2"} and restart_of(job) == (10, 10)
    assert all(broker.alive for broker in brokers)


def from_the_release(story, start_run, tmp_path):
    def start(text, up=False):
        stored.unpack("moved_voters_0.6.0.tar.xz", unpacked := tmp_path / "unpacked")
        path = (unpacked / story).rename(tmp_path / "run0")
        shutil.rmtree(unpacked)
        shutil.copy(path / "disk1/token", path / "secret")
        return start_run(moved_voters.portable(path, text), up=up)

    return start


def test_a_run_whose_voters_0_6_0_spread_goes_on(start_run, tmp_path):
    job = Job(from_the_release("spread", start_run, tmp_path))
    assert job.voters() == {"m0", "m3", "m7"}
    (job.run.path / "hold-ocean-6").unlink()
    results(job.machines.values())
    assert (job.run.path / "ocean.0.reads").read_text().split() == [*map(str, range(4, 12))]


def test_a_run_in_which_0_6_0_replaced_a_voter_goes_on(start_run, tmp_path):
    brokers = Seeded(from_the_release("replaced", start_run, tmp_path)(moved_voters.REPLACED))
    assert voters(brokers.folder(4)) == {"m1", "m2", "m3"}
    with brokers.join("ocean") as ocean, brokers.join("air") as air:
        assert ocean.restart_time == 20
        read(air, 0, 10)


def test_a_seed_in_anothers_seat_votes_and_can_be_recovered_from(seeded):  # noqa: F811
    folder = RunFolder(seeded.folder(4))
    for index in 3, 0:
        admin.drain(folder, f"m{index}")
        assert seeded.brokers[index].wait() == 0
    seeded.start(0)
    back = seeded.brokers[0].pid, "up"
    wait_until(lambda: back in [(b.pid, b.state) for b in admin.status(folder, PATIENCE).brokers])
    admin.drain(folder, "m1")
    assert seeded.brokers[1].wait() == 0
    assert voters(folder.path, without=["m1"]) == {"m0", "m2", "m4"}
    seeded.kill(0, 2, 4)
    for index in 2, 4:
        shutil.rmtree((disk := seeded.folder(index) / f"data/m{index}") / "etcd")
        (disk / "voters.json").unlink()
    seeded.start(*range(5))
    recovery = cli("recover", "--dir", seeded.folder(0))
    assert recovery.returncode == 0, recovery.stderr
    with seeded.join("air") as air:
        read(air, 0, 10)


def test_a_voter_that_never_heard_of_a_move_can_be_recovered_from(seeded):  # noqa: F811
    """As if all had crashed just after the commit, before the newcomer had a member's disk."""
    before = (note := seeded.folder(2) / "data/m2/voters.json").read_bytes()
    admin.drain(RunFolder(seeded.folder(4)), "m0")
    assert seeded.brokers[0].wait() == 0
    assert voters(seeded.folder(4)) == {"m1", "m2", "m3"}
    seeded.kill(1, 2, 3, 4)
    note.write_bytes(before)
    for index in 1, 3:
        shutil.rmtree(seeded.folder(index) / f"data/m{index}/etcd")
    seeded.start(1, 2, 3, 4)
    wait_until(lambda: "as after a restore" in seeded.brokers[2].output)
    recovery = cli("recover", "--dir", seeded.folder(2), "--go-back")
    assert recovery.returncode == 0, recovery.stderr
    with seeded.join("air") as air:
        read(air, 0, 10)
