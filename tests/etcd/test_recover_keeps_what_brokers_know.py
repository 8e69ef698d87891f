"""`recover` loses nothing that a disk still knows, and never goes back unasked."""

import shutil

import pytest

import gridlink
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import cli, results, wait_until
from tests.support.etcd.recovery import advance, begun, kept, ocean, recover
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.stories import GRID, pair, put, read


@pytest.mark.parametrize("missed", ["its first join", "two later ones"])
def test_a_producer_goes_on_though_the_last_voter_missed(start_run, missed):
    etcd_or_skip()
    seeded = Seeded(start_run(pair(max_behind=8), up=False))

    def producer():
        return gridlink.join("ocean", rank=0, grid=GRID, run=seeded.folder(3))

    seeded.join("air").close()
    if missed == "two later ones":
        producer().close()
    seeded.kill(2)
    for t in 0, 10:
        with producer() as link:
            put(link, t)
    admin.stop(RunFolder(seeded.folder(4)))
    results(seeded.brokers[index] for index in (0, 1, 3, 4))
    for index in 0, 1:
        shutil.rmtree(seeded.folder(index) / f"data/m{index}/etcd")
    seeded.start(*range(5))
    recover(seeded, 2, options=())
    with producer() as link, seeded.join("air") as air:
        assert link.next_time("out") == 20
        read(air, 0, 10)
    assert all(broker.alive for broker in seeded.brokers.values())


def test_a_checkpoint_counts_that_one_rank_took_before_the_loss_and_one_after(start_run):
    seeded, links, _ = begun(start_run)
    links[0].checkpoint(30)
    seeded.kill(0, 1, 2, emptied=True)
    seeded.start(0, 1, 2)
    recover(seeded)
    links[1].checkpoint(30)
    assert [link.restart_time for link in ocean(seeded)] == [30, 30]


def test_recover_asks_before_it_goes_back_to_brokers_that_were_cut_off(start_run):
    """Behind a partition, the two would keep the files that they have when the voters crash."""
    seeded, links, air = begun(start_run, 'storage.durability = "disk"\n')
    wait_until(lambda: all(kept(seeded, i).components["ocean"].checkpoint for i in (3, 4)))
    seeded.kill(0, 1, 2)
    seeded.kill(3, 4)
    disks = (seeded.folder(i) / f"data/m{i}" for i in (3, 4))
    cut_off = {
        each: each.read_bytes() for disk in disks for each in disk.iterdir() if each.is_file()
    }
    for link in (*links, air):
        link.abort()
    seeded.start(*range(5))
    advance(links := ocean(seeded), 20, 30, checkpoint=40)
    seeded.kill(*range(5))
    for link in links:
        link.abort()
    for seed in range(3):
        shutil.rmtree(seeded.folder(seed))
    for each in seeded.run.path.glob("disk[34]/data/*/*"):
        if each.is_file():
            each.unlink()
    for each, content in cut_off.items():
        each.write_bytes(content)
    seeded.start(*range(5))
    done = cli("recover", "--dir", seeded.folder(4))
    assert done.returncode and "--go-back" in done.stderr, done.stderr
