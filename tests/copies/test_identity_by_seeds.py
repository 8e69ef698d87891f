"""Whether a run is a copy does not depend on which seed is elected, or on when it was stamped."""

import shutil
import subprocess
from itertools import permutations

import pytest
from msgspec.structs import replace

from gridlink.cluster.admission import identity_by_seeds, why_foreign
from gridlink.wire import stamp
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.identity import UNNAMED, Identity
from tests.support.launch.jobs_apart import Job, stopped
from tests.support.stories import pair, read


def unstamp_seeds(run):
    """As a kill leaves seeds that held no shard, just after the coordinator let them in."""
    for index in range(3):
        disk = run.path / f"disk{index}/data/m{index}"
        stamp.write(disk, replace(stamp.read(disk), identity=Identity()))


def test_a_copy_of_seeds_that_were_not_yet_stamped_is_another_run(start_run):
    run, branch = stopped(start_run), start_run(pair(), up=False)
    unstamp_seeds(run)
    subprocess.run(["cp", "-a", *run.path.glob("disk?"), branch.path], check=True)
    copied = {file: file.read_bytes() for file in branch.path.glob("disk[012]/data/*/stamp.json")}
    jobs = Job(branch), Job(run)
    with jobs[0].join("air") as theirs, jobs[1].join("air") as ours:
        assert theirs.run_id != ours.run_id == run.id
        read(theirs, 0)
    jobs[0].stop()
    assert {stamp.read(file.parent).identity for file in copied} == {Identity(theirs.run_id)}


def test_a_seed_whose_folder_alone_was_copied_stays_in_its_run(start_run):
    run = stopped(start_run)
    (run.path / "disk0").rename(run.path / "old0")
    shutil.copytree(run.path / "old0", run.path / "disk0", ignore=shutil.ignore_patterns("*:0"))
    with Job(run).join("air") as air:
        assert air.run_id == run.id
        read(air, 0)


DISKS = {
    "own": Identity("now"),
    "own, unstamped since it branched": Identity("", ("before",)),
    "empty": Identity(),
    "copy": Identity("", ("now",)),
    "early copy": Identity("", (UNNAMED + "1",)),
}


@pytest.mark.parametrize(
    ("disks", "branches"),
    [
        (("copy", "copy", "copy"), True),
        (("empty", "copy", "early copy"), True),
        (("empty", "empty", "copy"), True),
        (("copy", "own", "own"), False),
        (("early copy", "own, unstamped since it branched", "empty"), False),
        (("empty", "empty", "empty"), False),
    ],
)
def test_the_seeds_come_to_one_verdict_in_any_order(disks, branches):
    recorded = Identity("now", ("before",))
    cards = [
        BrokerInfo(name=f"m{n}", life=n, address="", machine="", identity=DISKS[disk])
        for n, disk in enumerate(disks)
    ]
    for order in permutations(cards):
        verdicts = (
            identity_by_seeds(recorded, order[0], {c.name: c for c in order[:heard]}, False)
            for heard in (1, 2, 3)
        )
        identity = next(filter(None, verdicts))
        assert (identity != recorded) == branches
        assert not any(why_foreign(card, identity) for card in cards)
