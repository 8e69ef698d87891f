"""All the seeds are lost with their disks, and `recover` rebuilds the records from the holders."""

import shutil

import pytest

import gridlink
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, results, wait_until
from tests.support.copies.folders import contents
from tests.support.etcd.recovery import TEXT, advance, begun, kept, ocean, recover
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.jobs_apart import Job, start, stopped
from tests.support.stories import GRID, NORTH, SOUTH, pair, put, read


def stop(seeded, *links):
    for link in links:
        link.close()
    admin.stop(RunFolder(seeded.folder(4)))
    results(seeded.brokers.values())
    for seed in range(3):
        shutil.rmtree(seeded.folder(seed))


def test_ranks_that_have_lived_on_go_on_with_their_puts(start_run):
    seeded, links, air = begun(start_run)
    seeded.kill(0, 1, 2, emptied=True)
    seeded.start(0, 1, 2)
    recover(seeded)
    advance(links, 30, checkpoint=40)
    read(air, 10, 20, 30)
    assert [link.restart_time for link in ocean(seeded)] == [40, 40]


def test_brokers_that_outlived_the_seeds_may_have_been_cut_off_so_recover_asks(start_run):
    seeded, links, air = begun(start_run)
    wait_until(lambda: all(kept(seeded, i).components["ocean"].checkpoint for i in (3, 4)))
    seeded.kill(0, 1, 2, emptied=True)
    seeded.start(0, 1, 2)
    refused = cli("recover", "--dir", seeded.folder(4))
    assert refused.returncode and "restart ocean at t=20" in refused.stderr, refused
    seeded.kill(*range(5))
    for link in (*links, air):
        link.abort()
    seeded.start(*range(5))
    assert "checkpoints: ocean at t=20." in recover(seeded)
    assert [link.restart_time for link in ocean(seeded)] == [20, 20]


def test_a_stopped_run_loses_nothing_however_often_its_seeds_are_lost(start_run):
    seeded, links, air = begun(start_run)
    run_id = air.run_id
    for machine, unread in (4, 10), (0, 20):
        stop(seeded, *links, air)
        seeded.start(*range(5))
        recover(seeded, machine)
        links, air = ocean(seeded, machines=(1, 1)), seeded.join("air")
        assert air.run_id == run_id and air.next_time("ocean") == unread
        assert [(link.restart_time, link.next_time("out")) for link in links] == [(20, 30)] * 2
        read(air, unread)


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_a_power_cut_that_also_takes_the_seeds_disks_is_as_any_other(start_run, durability):
    seeded, links, air = begun(start_run, f'storage.durability = "{durability}"\n')
    wait_until(lambda: all(kept(seeded, i).components["ocean"].checkpoint for i in (3, 4)))
    seeded.kill(*range(5))
    for seed in range(3):
        shutil.rmtree(seeded.folder(seed))
    for link in (*links, air):
        link.abort()
    (seeded.folder(3) / "data/m3/records").write_bytes(b"rot")
    seeded.start(*range(5))
    recover(seeded)
    links, air = ocean(seeded), seeded.join("air")
    assert [link.restart_time for link in links] == [20, 20]
    saved = 30 if durability == "disk" else 20
    assert [link.next_time("out") for link in links] == [saved] * 2
    with pytest.raises(gridlink.ReplayMismatch):
        links[0].put("out", saved - 10, {"x": SOUTH * 0.0})
    read(air, *range(air.next_time("ocean"), saved, 10))


def test_a_rank_whose_holders_were_both_seeds_keeps_its_shard_on_another_machine(start_run):
    etcd_or_skip()
    seeded = Seeded(start_run(TEXT, up=False))
    seeded.kill(3, 4)
    south = gridlink.join("ocean", rank=0, grid=GRID, cells=SOUTH, run=seeded.folder(0))
    seeded.start(3, 4)
    north = gridlink.join("ocean", rank=1, grid=GRID, cells=NORTH, run=seeded.folder(4))
    air = seeded.join("air")
    advance([south, north], 0)
    read(air, 0)
    wait_until(lambda: kept(seeded, 4).components["ocean"].registration == "sealed")
    seeded.kill(*range(5))
    for link in south, north, air:
        link.abort()
    for seed in range(3):
        shutil.rmtree(seeded.folder(seed))
    seeded.start(*range(5))
    recover(seeded)
    advance(ocean(seeded), 0)
    with pytest.raises(gridlink.DataLost, match="may have read them"):
        read(seeded.join("air"), 0)


def test_nothing_is_rebuilt_without_every_holder_or_without_a_copy_of_every_shard(start_run):
    seeded, links, air = begun(start_run)
    stop(seeded, *links, air)
    seeded.folder(3).rename(aside := seeded.run.path / "aside")
    before, folder = contents(seeded.folder(4) / "data/m4"), RunFolder(seeded.folder(4))

    def refusal():
        with pytest.raises(gridlink.PeerStalled) as refused:
            admin.recover(folder, PATIENCE)
        return str(refused.value)

    seeded.start(0, 1, 2, 4)
    wait_until(lambda: "m3 has not come" in refusal())
    seeded.start(3)
    wait_until(lambda: "the saved steps of the ranks on m3" in refusal())
    assert contents(seeded.folder(4) / "data/m4") == before
    recovery = seeded.run.start(gridlink_command("recover", "--dir", folder.path, "--go-back"))
    seeded.kill(3, emptied=True)
    aside.rename(seeded.folder(3))
    seeded.start(3)
    results([recovery])
    read(seeded.join("air"), 10, 20)


def test_disks_that_may_have_missed_a_job_are_gone_back_to_only_on_request(start_run):
    etcd_or_skip()
    run = start_run(pair(ocean={"checkpoint_every": 10}, max_behind=8), up=False)
    for machines, t in (4, 0), (3, 10):
        job = Job(run, machines)
        with job.join("ocean", machines - 1) as link:
            put(link, t), link.checkpoint(t + 10)
        job.stop()
    job, folder = with_new_seeds(run), run.path / "disk3"
    before = contents(folder / "data/m3")
    refused = cli("recover", "--dir", folder)
    assert refused.returncode and "restart ocean at t=10" in refused.stderr, refused
    assert contents(folder / "data/m3") == before
    assert cli("recover", "--dir", folder, "--go-back").returncode == 0
    with job.join("ocean") as link, job.join("air") as air:
        assert link.restart_time == 10
        read(air, 0)


def test_a_run_is_rebuilt_though_its_new_seeds_had_begun_another(start_run):
    etcd_or_skip()
    run = stopped(start_run)
    job = with_new_seeds(run, alone=True)
    with job.join("ocean") as link:
        assert link.run_id != run.id
    late = start(run, job.seeds, 3)
    assert late.wait() == 1 and "belongs to another run" in late.output
    job.stop()
    job = with_new_seeds(run)
    assert cli("recover", "--dir", run.path / "disk3", "--go-back").returncode == 0
    with job.join("air") as air:
        assert air.run_id == run.id
        read(air, 0)


def with_new_seeds(run, alone=False):
    for seed in range(3):
        shutil.rmtree(run.path / f"disk{seed}")
    job, folder = Job(run, machines=3), RunFolder(run.path / "disk3")
    if not alone:
        survivor = start(run, job.seeds, 3)
        wait_until(lambda: (card := folder.card("m3")) and card.pid == survivor.pid)
    return job
