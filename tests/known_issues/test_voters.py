"""What three voters cannot know or survive."""

from gridlink import GridlinkError
from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd.hearsay import PATIENCE
from gridlink.wire.folder import RunFolder
from gridlink.wire.seating import Attendee, Seating
from tests.harness import gridlink_command, wait_until
from tests.support.etcd.coordinator import Cluster
from tests.support.etcd.seating import OURS, STRANGER, seed, told
from tests.support.etcd.seats import outvoted, restart_of, restored
from tests.support.etcd.seeded import _STAYS_A_LEARNER, seeded  # noqa: F401
from tests.support.etcd.voters import voters
from tests.support.launch.runs import free_seeds
from tests.support.verdict import open_bug, outcome, promised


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


@open_bug("voters/20")
def test_a_seat_is_soon_taken_back_from_a_newcomer_whose_etcd_runs_and_never_votes():
    cluster = Cluster("aabc")
    cluster.mute = {"m3"}
    cluster.settle(5)
    promised(len(voting := cluster.settle(31)) == 3, voting)


@open_bug("voters/21")
def test_no_rank_goes_on_from_an_undone_job_before_the_last_restored_voter_has_come(start_run):
    outvoted(job := restored(start_run, ["m0", "m1"]), free_seeds())
    found = outcome(restart_of, job)
    promised(isinstance(found, GridlinkError) or found == (10, 10), found)


@open_bug("tools40/03")
def test_restored_voters_keep_a_quorum_though_two_had_since_been_given_other_seats():
    """Each is alone with the leftover at first. One that yields puts its member's disk aside."""
    leftover, later = Attendee(STRANGER.voter, OURS, True), Seating()
    for seat, attendee in (0, leftover), (1, seed(0)), (2, seed(1)):
        later = later.giving({seat: attendee.voter}, "ours")
    kept = []
    for me in map(seed, range(3)):
        hearsay = told(me, later, sender=leftover)
        assert hearsay.latest.seating == later and hearsay.own.seating == Seating()
        hearsay.review(me, False, PATIENCE)
        kept += [me.voter.name] * (hearsay.own.seating == Seating())
    promised(len(kept) >= 2, f"only {kept} kept the backup's records")
