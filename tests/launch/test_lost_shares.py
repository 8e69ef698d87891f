"""Machines of `gridlink broker --share` that are lost, or only seem to be."""

import os
import signal
from itertools import product

import psutil
import pytest
from msgspec.structs import replace

from gridlink.client import admin
from gridlink.launch.strays import send
from gridlink.wire.folder import RunFolder
from tests import harness
from tests.harness import PATIENCE, cli, results, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.etcd.voters import voters
from tests.support.launch.lagging import LAGGING, only_the_viewer_is_left
from tests.support.launch.runs import (
    EVERY_STEP,
    MODEL,
    STEPS,
    coupled,
    free_seeds,
    reads,
    start_machine,
)

UNPROMOTED_ONCE_TOLD = """
import os, sys

if any("embedded_etcd" in word for word in sys.orig_argv):
    from gridlink.cluster.store.etcd_http import Gateway

    def call(self, path, *more, real=Gateway.call, **keywords):
        is_held = path.endswith("/promote") and os.path.exists({!r})
        return {{}} if is_held else real(self, path, *more, **keywords)

    Gateway.call = call
"""


@pytest.fixture
def start(start_run):
    def start(text, shares, hold="hold-ocean-6"):
        etcd_or_skip()
        run, seeds = start_run(text.replace('"60s"', '"8s"'), up=False), free_seeds()
        (run.path / hold).touch()
        return run, seeds, [start_machine(run, seeds, *each) for each in enumerate(shares)]

    return start


def shares(count):
    return [f"{index}/{count}" for index in range(count)]


def at_step_6(run):
    """Gives the holders of the atmosphere's last rank."""

    def holders():
        ranks = admin.status(RunFolder(run.path / "disk0"), PATIENCE).ranks
        return all(len(rank.holders) == 2 for rank in ranks) and ranks[-1].holders

    wait_until(lambda: len(list(run.path.glob("*.held"))) == run.spec.components["ocean"].ranks)
    return wait_until(holders)


def test_a_job_ends_at_the_first_crash_for_a_machine_that_nobody_replaces(start):
    run, _, (*others, doomed) = start(coupled(True), shares(4))
    at_step_6(run)
    doomed.destroy()
    (run.path / "hold-ocean-6").unlink()
    assert [machine.wait() for machine in others] == [75, 75, 75]
    output = "".join(machine.output for machine in others)
    assert "m3, with --share 3/4, has not answered" in output, output
    assert output.count("begins at") == 3, output


def test_a_next_job_is_wanted_too_if_the_lost_ranks_have_no_checkpoints(start):
    run, _, (*others, doomed) = start(coupled(), shares(4))
    at_step_6(run)
    doomed.destroy()
    (run.path / "hold-ocean-6").unlink()
    assert [each.wait() for each in others] == [75] * 3, [each.output for each in others]


@pytest.mark.parametrize("keeps_coordinator", [True, False])
def test_a_job_that_loses_two_voters_says_so_and_the_next_goes_on(start, keeps_coordinator):
    run, seeds, machines = start(coupled(True), [*shares(4), "spare"])
    at_step_6(run), wait_until(lambda: "Standing by" in machines[4].output)
    brokers = admin.status(RunFolder(run.path / "disk0"), PATIENCE).brokers
    leader = next(int(each.name[1:]) for each in brokers if each.coordinator)
    kept = machines[(leader + (not keeps_coordinator)) % 3]
    doomed = [psutil.Process(each.pid) for each in machines[:3] if each is not kept]
    family = [each for parent in doomed for each in (parent, *parent.children(True))]
    for blow in signal.SIGSTOP, signal.SIGKILL:
        send(family, blow)
    for machine in kept, *machines[3:]:
        assert machine.wait() == 75 and "two of the three voters" in machine.output, machine.output
    (run.path / "hold-ocean-6").unlink()
    results([start_machine(run, seeds, *each) for each in enumerate(shares(4))])
    assert reads(run, "atmosphere", 1)[-8:] == EVERY_STEP[4:]


def test_a_job_that_loses_a_voter_beside_a_learner_says_so_and_the_next_goes_on(
    start, tmp_path, monkeypatch
):
    """The coordinator is left, and sees two seeds' brokers."""
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(UNPROMOTED_ONCE_TOLD.format(str(site / "told")))
    monkeypatch.setattr(harness, "REPOSITORY", f"{site}:{harness.REPOSITORY}")
    run, seeds, machines = start(coupled(True), shares(4))
    at_step_6(run), voters((folder := RunFolder(run.path / "disk3")).path)

    def seeds_now():
        found = [each for each in admin.status(folder, PATIENCE).brokers if each.name != "m3"]
        return sorted(found, key=lambda each: (each.coordinator, each.votes))

    (site / "told").touch()
    learner = int(seeds_now()[0].name[1:])
    (log,) = (run.path / f"disk{learner}/logs").glob(f"*m{learner}*")
    before, family = len(log.read_text()), psutil.Process(machines[learner].pid).children(True)
    send([each for each in family if each.name() == "etcd"], signal.SIGKILL)
    wait_until(lambda: "rejoining as a learner" in log.read_text()[before:])
    wait_until(lambda: not seeds_now()[0].votes and admin.losses(folder, PATIENCE).quorum)
    machines.pop(int(seeds_now()[1].name[1:])).destroy()
    (run.path / "hold-ocean-6").unlink()
    assert [each.wait() for each in machines] == [75] * 3, [each.output for each in machines]
    (site / "told").unlink()
    results([start_machine(run, seeds, *each) for each in enumerate(shares(4))])
    assert reads(run, "atmosphere", 1)[-4:] == EVERY_STEP[8:]


def test_all_machines_go_back_when_both_holders_of_a_shard_crash(start):
    run, _, machines = start(coupled(True, ranks=4), shares(8))
    names = at_step_6(run)
    pids = [RunFolder(run.path / f"disk{name[1:]}").card(name).pid for name in names]
    for blow, pid in product((signal.SIGSTOP, signal.SIGKILL), pids):
        os.kill(pid, blow)
    wait_until(lambda: any("Every component starts" in m.output or not m.alive for m in machines))
    wait_until(lambda: all("begins at 4" in m.output or not m.alive for m in machines))
    (run.path / "hold-ocean-6").unlink()
    results(machines)
    for name, rank in product(("ocean", "atmosphere"), range(4)):
        assert reads(run, name, rank)[-8:] == EVERY_STEP[4:]


def test_a_spare_takes_the_share_of_a_machine_that_never_comes(start):
    run, seeds, machines = start(coupled(True), [*shares(4)[:3], "spare"])
    at_step_6(run)
    late = start_machine(run, seeds, 4, "3/4")
    assert late.wait() == 1 and "m3 runs --share 3/4 already" in late.output, late.output
    (run.path / "hold-ocean-6").unlink()
    results(machines)
    assert reads(run, "atmosphere", 1) == EVERY_STEP


def test_the_last_rank_may_work_on_after_its_close_on_a_drained_machine(start):
    lingers = f"viewer {STEPS} && sleep 20"
    run, _, machines = start(
        LAGGING.replace(f"viewer {STEPS}", lingers), shares(4), "hold-viewer-6"
    )
    only_the_viewer_is_left(run)
    wait_until(lambda: cli("drain", "m3", "--dir", run.path / "disk0").returncode == 0)
    (run.path / "hold-viewer-6").unlink()
    results(machines)


def test_down_does_not_end_ranks_that_have_all_closed(start):
    lingers = f"viewer {STEPS} && touch closed && sleep 20 && touch written"
    run, _, machines = start(LAGGING.replace(f"viewer {STEPS}", lingers), shares(4), "no-hold")
    wait_until(lambda: (run.path / "closed").exists() and len([*run.path.glob("*.done")]) == 3)
    cli("down", "--dir", run.path / "disk0")
    machines[3].wait()
    assert (run.path / "written").exists()


@pytest.fixture
def moved(start, request):
    """The atmosphere's rank 1 keeps crashing on m3 after step 6, and has begun again on m4."""
    command = f"{MODEL} atmosphere {STEPS}"
    check = "case $GRIDLINK_RUN in */disk3) [ -e sick ] && exit 3;; esac"
    text = coupled(True).replace(command, f"{check}; exec {command}")
    run, seeds, machines = start(text, [*shares(4), "spare"])
    at_step_6(run), wait_until(lambda: "Standing by" in machines[4].output)
    if getattr(request, "param", None) == "stood down":  # Its broker had come second to m3's own.
        card = RunFolder(run.path / "disk3").card("m3")
        RunFolder(run.path / "disk4").post(replace(card, machine="m4", life=card.life ^ 1))
    for name in "sick", "crash-atmosphere-1-7", "hold-ocean-10":
        (run.path / name).touch()
    (run.path / "hold-ocean-6").unlink()
    wait_until(lambda: "atmosphere 1 begins at 4" in machines[4].output or not machines[3].alive)
    assert "Ranks keep failing on m3. A spare takes its ranks." in machines[3].output
    return run, seeds, machines


@pytest.mark.parametrize("moved", ["unused", "stood down"], indirect=True)
def test_a_sick_machines_ranks_move_to_a_spare(moved):
    run, _, machines = moved
    (run.path / "hold-ocean-10").unlink()
    results(machines)
    assert reads(run, "atmosphere", 1)[-8:] == EVERY_STEP[4:]
    assert reads(run, "ocean", 1) == EVERY_STEP


def test_the_next_job_needs_no_disk_of_that_spare(moved):
    run, seeds, machines = moved
    assert cli("down", "--dir", run.path / "disk0").returncode == 0
    (run.path / "hold-ocean-10").unlink(), (run.path / "sick").unlink()
    assert [machine.wait() for machine in machines] == [1] * 5
    assert not RunFolder(run.path / "disk4").cards()
    results([start_machine(run, seeds, *each) for each in enumerate(shares(4))])
    assert reads(run, "atmosphere", 1)[-4:] == EVERY_STEP[8:]


def test_the_loss_of_that_spare_asks_for_a_next_job(moved):
    _, _, (*others, spare) = moved
    spare.destroy()
    assert [machine.wait() for machine in others] == [75] * 4, others[0].output
    assert all("The run failed on machine m4, which is lost" in each.output for each in others)


def test_a_bug_that_follows_its_rank_to_a_spare_ends_the_run_on_all_machines(start):
    command = f"{MODEL} atmosphere {STEPS}"
    bug = "[ $GRIDLINK_RANK = 1 ] && { until [ -e go ]; do sleep 0.1; done; exit 3; }"
    text = coupled(True).replace(command, f"{bug}; exec {command}")
    run, _, machines = start(text, [*shares(4), "spare", "spare"])
    wait_until(lambda: all("Standing by" in each.output for each in machines[4:]))
    (run.path / "go").touch()
    assert [machine.wait() for machine in machines] == [1] * 6, machines[3].output
    assert sum("Taking over" in each.output for each in machines) == 1
