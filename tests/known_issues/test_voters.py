"""What three voters cannot know or survive."""

import shutil

from gridlink import GridlinkError
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.cluster.test_seats_and_stops import Cluster
from tests.harness import cli, gridlink_command, wait_until
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.launch.test_lost_quorum import _STAYS_A_LEARNER, seeded  # noqa: F401
from tests.launch.test_voters import voters
from tests.runs.stories import put


@open_bug("voters/19")
def test_recover_asks_before_it_goes_back_to_a_voter_that_was_cut_off(seeded):  # noqa: F811
    """Behind a partition, three machines would keep the files that they have when all crash."""
    seeded.kill(*range(5))
    for index in 2, 3, 4:
        shutil.make_archive(seeded.folder(index), "tar", seeded.folder(index))
    seeded.start(*range(5))
    with seeded.join("ocean") as ocean:
        put(ocean, 20), ocean.checkpoint(30)
    seeded.kill(*range(5), emptied=True)
    for index in 2, 3, 4:
        shutil.unpack_archive(
            kept := seeded.folder(index).with_suffix(".tar"), seeded.folder(index)
        )
        kept.unlink()
    seeded.start(*range(5))
    done = cli("recover", "--dir", seeded.folder(2))
    assert not done.returncode or "--go-back" in done.stderr, done.stderr
    promised(done.returncode, done.stderr)


@open_bug("voters/20")
def test_a_voter_may_be_lost_while_a_sound_ones_seat_changes_hands(seeded, tmp_path):  # noqa: F811
    (tmp_path / "sitecustomize.py").write_text(_STAYS_A_LEARNER)
    seeded.kill(3)
    seeded.start(3, env={"PYTHONPATH": str(tmp_path)})
    folder, pid = RunFolder(seeded.folder(4)), seeded.brokers[3].pid
    wait_until(
        lambda: any(b.pid == pid and b.state == "up" for b in admin.status(folder, 60).brokers)
    )
    assert voters(folder.path) == {"m0", "m1", "m2"}
    seeded.run.start(gridlink_command("drain", "m0", "--dir", folder.path))
    wait_until(lambda: "rejoining as a learner" in seeded.brokers[3].output)
    seeded.kill(1)
    found = outcome(admin.detach, folder, "air", 15)
    promised(not isinstance(found, GridlinkError), found)


@open_bug("voters21/02")
def test_a_seat_is_soon_taken_back_from_a_newcomer_whose_etcd_does_not_start():
    cluster = Cluster("aabc")
    cluster.mute = {"m3"}
    cluster.settle(5)
    promised(len(voting := cluster.settle(31)) == 3, voting)
