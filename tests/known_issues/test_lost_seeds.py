"""What nobody can know, once all the seeds have lost their disks."""

import shutil

from gridlink import GridlinkError
from tests.harness import cli, wait_until
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.launch.test_identity_apart import Job, stopped
from tests.launch.test_rebuilt_records import advance, begun, kept, ocean


@open_bug("failures/07")
def test_no_rank_begins_a_new_run_before_the_machine_with_the_old_one_has_come(start_run):
    run = stopped(start_run)
    for seed in range(3):
        shutil.rmtree(run.path / f"disk{seed}")
    job = Job(run, machines=3)
    found = outcome(lambda: job.join("ocean").close())
    promised(isinstance(found, GridlinkError), "it has joined a new run")


@open_bug("rebuilding-the-records")
def test_recover_asks_before_it_goes_back_to_brokers_that_were_cut_off(start_run):
    """Behind a partition, the two would keep the files that they have when the voters crash."""
    seeded, links, air = begun(start_run, 'storage.durability = "disk"\n')
    wait_until(lambda: all(kept(seeded, i).components["ocean"].checkpoint for i in (3, 4)))
    seeded.kill(0, 1, 2)
    wait_until(lambda: all(kept(seeded, i).outlived for i in (3, 4)))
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
    assert not done.returncode or "--go-back" in done.stderr, done.stderr
    promised(done.returncode, done.stderr)
