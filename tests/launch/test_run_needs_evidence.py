"""`run` and `broker --share` exit with 0 only if every rank has finished, and leave no process."""

import os
import signal
from functools import partial
from itertools import product

import psutil
import pytest

from gridlink.client import admin
from gridlink.launch.local import is_alive
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, results, wait_until
from tests.support.disks.native_writes import NATIVE_WRITES
from tests.support.launch.lagging import LAGGING, only_the_viewer_is_left
from tests.support.launch.runs import (
    EVERY_STEP,
    STEPS,
    coupled,
    free_seeds,
    reads,
    start_machine,
)
from tests.support.launch.supervising import held_at, supervise

FAILS_TO_WRITE = (
    NATIVE_WRITES
    + """
import errno, os

def pwritev(*arguments, real=os.pwritev):
    if os.path.exists(os.path.dirname(__file__) + "/failing"):
        raise OSError(errno.ESTALE, "Stale file handle")
    return real(*arguments)

os.pwritev = pwritev
"""
)


def test_a_component_that_swallows_an_outside_stop_has_not_finished(start_run):
    run = start_run(LAGGING.replace(f"viewer {STEPS}", f"viewer {STEPS} || true"), up=False)
    (hold := run.path / "hold-viewer-6").touch()
    supervisor = supervise(run)
    only_the_viewer_is_left(run)
    run.down()
    hold.unlink()
    assert supervisor.wait() == 1
    assert "The run was stopped from outside" in supervisor.output


def test_components_that_had_closed_before_an_outside_stop_may_still_finish(start_run):
    linger = "&& touch viewer.done && until [ -e run/stopped ]; do sleep 0.1; done"
    run = start_run(LAGGING.replace(f"viewer {STEPS}", f"viewer {STEPS} {linger}"), up=False)
    supervisor = supervise(run)
    only_the_viewer_is_left(run)
    run.down()
    assert "All components finished" in supervisor.result()


@pytest.mark.parametrize("ending", ["lost", "given up", "crash", "down"])
def test_no_machine_exits_with_0_if_the_last_rank_never_finishes(start_run, ending):
    run, seeds = start_run(LAGGING, up=False), free_seeds()
    (hold := run.path / "hold-viewer-6").touch()
    shares = ["0/4", "1/4", "2/4", "3/4"]
    *others, last = [
        start_machine(run, seeds, *each, "--restarts", 0) for each in enumerate(shares)
    ]
    only_the_viewer_is_left(run)
    first = run.path / "disk0"
    if ending == "crash":
        (run.path / "crash-viewer-0-7").touch()
        hold.unlink()
    elif ending == "down":
        assert cli("down", "--dir", first).returncode == 0
        hold.unlink()
    else:
        last.destroy()
    if ending == "given up":
        wait_until(
            lambda: (
                cli("drain", "m3", "--lost", "--dir", first).returncode == 0 or not others[0].alive
            )
        )
    assert [machine.wait() for machine in others] == [1 if ending in ("crash", "down") else 75] * 3
    assert ending == "down" or all("failed on machine m3" in each.output for each in others)


@pytest.fixture
def lingering(start_run, tmp_path):
    """The viewer's process stays after its close. Disks fail while there is a file `failing`."""
    linger = f"viewer {STEPS} && touch viewer.held && while [ -e viewer.held ]; do sleep 0.1; done"
    run = start_run(LAGGING.replace(f"viewer {STEPS}", linger), up=False)
    (tmp_path / "sitecustomize.py").write_text(FAILS_TO_WRITE)
    run.start = partial(run.start, env={"PYTHONPATH": str(tmp_path)})
    return run


def test_a_job_whose_down_failed_fails_though_the_next_has_begun(lingering, tmp_path):
    supervisor = supervise(run := lingering, "--simulate-machines")
    only_the_viewer_is_left(run)
    (tmp_path / "failing").touch()
    assert run.start(gridlink_command("down", "--dir", run.dir)).wait() == 1
    (tmp_path / "failing").unlink()
    run.up()
    (run.path / "viewer.held").unlink()
    assert supervisor.wait() == 1 and "NotSaved" in supervisor.output
    assert all(broker.state == "up" for broker in run.status().brokers)


@pytest.mark.parametrize("how", ["run", "share"])
def test_a_job_fails_if_all_brokers_die_between_its_closes_and_its_last_exit(lingering, how):
    run, seeds = lingering, free_seeds()
    run.file.write_text(run.file.read_text().replace('"8s"', '"60s"'))
    if how == "run":
        folder, launchers = run.folder, [supervise(run, "--simulate-machines")]
    else:
        folder = RunFolder(run.path / "disk0")
        launchers = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    only_the_viewer_is_left(run)
    brokers = admin.status(folder, PATIENCE).brokers
    for blow, broker in product((signal.SIGSTOP, signal.SIGKILL), brokers):
        os.kill(broker.pid, blow)
    (run.path / "viewer.held").unlink()
    assert all(each.wait() == 1 for each in launchers)
    assert any("all the brokers stopped at once" in each.output for each in launchers)


@pytest.mark.parametrize("recover", ["alone", "together"])
@pytest.mark.parametrize("viewer", ["has closed", "still reads"])
@pytest.mark.parametrize("how", ["run", "share"])
def test_a_finished_model_with_checkpoints_puts_again_after_all_brokers_die(
    lingering, how, viewer, recover
):
    run, seeds = lingering, free_seeds()
    text = run.file.read_text().replace('"8s"', f'"60s"\nstorage.recover = "{recover}"')
    takers = 2 if recover == "together" else 1
    run.file.write_text(text.replace("ranks =", "checkpoint_every = 4\nranks =", takers))
    if viewer == "still reads":
        (run.path / "hold-viewer-6").touch()
    if how == "run":
        folder, launchers = run.folder, [supervise(run, "--simulate-machines")]
    else:
        folder = RunFolder(run.path / "disk0")
        launchers = [start_machine(run, seeds, index, f"{index}/4") for index in range(4)]
    only_the_viewer_is_left(run)
    brokers = admin.status(folder, PATIENCE).brokers
    for done in run.path.glob("*.done"):
        done.unlink()
    for blow, broker in product((signal.SIGSTOP, signal.SIGKILL), brokers):
        os.kill(broker.pid, blow)
    (run.path / "hold-viewer-6").unlink(missing_ok=True)

    def has_ended():
        (run.path / "viewer.held").unlink(missing_ok=True)
        return not any(each.alive for each in launchers)

    wait_until(has_ended)
    results(launchers)
    assert len(list(run.path.glob("*.done"))) == 3
    assert sorted(set(reads(run, "viewer"))) == EVERY_STEP


def test_no_machine_exits_with_0_if_the_last_steps_cannot_be_saved(lingering, tmp_path):
    run, seeds = lingering, free_seeds()
    machines = [start_machine(run, seeds, index, f"{index}/4") for index in range(4)]
    only_the_viewer_is_left(run)
    (tmp_path / "failing").touch()
    (run.path / "viewer.held").unlink()
    assert [each.wait() for each in machines] == [1] * 4
    assert all("NotSaved" in each.output for each in machines)


def test_a_machine_starts_no_rank_before_its_broker_is_admitted(start_run):
    run, seeds = start_run(LAGGING, up=False), free_seeds()
    (run.path / "hold-viewer-6").touch()
    for index in range(4):
        start_machine(run, seeds, index, f"{index}/4")
    only_the_viewer_is_left(run)
    twin = start_machine(run, seeds, 4, "3/4", "--name", "m3")
    assert twin.wait() == 1 and "refused" in twin.output
    assert not list((run.path / "disk4/logs").glob("viewer*"))
    ranks = admin.status(RunFolder(run.path / "disk0"), PATIENCE).ranks
    assert [(r.life, r.state) for r in ranks if r.component == "viewer"] == [(1, "running")]


def test_a_rank_under_timeout_gets_sigterm_and_is_not_left_behind(start_run):
    rank = "trap 'touch told' TERM; echo $$ > pid; while :; do sleep 0.1; [ -e told ] && exit; done"
    run = start_run('[components.a]\nranks = 1\ncommand = "timeout 600 sh rank; true"', up=False)
    (run.path / "rank").write_text(rank)
    supervisor = supervise(run)
    pid = wait_until(lambda: (run.path / "pid").exists() and (run.path / "pid").read_text())
    process = psutil.Process(int(pid))
    os.kill(supervisor.pid, signal.SIGTERM)
    assert supervisor.wait() == 128 + signal.SIGTERM
    if left := is_alive(process):
        process.kill()
    assert not left and (run.path / "told").exists()


def test_output_that_the_terminal_cannot_show_does_not_end_the_run(start_run):
    run = start_run("[components.a]\nranks = 1\ncommand = '''printf '18 \\260C\\n' '''", up=False)
    command = gridlink_command("run", run.file, "--dir", run.dir)
    assert "18 ?C" in run.start(command, env={"PYTHONIOENCODING": "latin-1"}).result()


def test_a_detached_consumer_that_fails_does_not_end_the_run(start_run):
    run = start_run(coupled(viewer=True), up=False)
    (hold := run.path / "hold-viewer-1").touch()
    supervisor = supervise(run)
    wait_until(lambda: len(list(run.path.glob("viewer.*.held"))) == 2)
    assert cli("detach", "viewer", "--dir", run.dir).returncode == 0
    wait_until(lambda: reads(run, "atmosphere") == EVERY_STEP)
    hold.unlink()
    assert "It was detached, so the run goes on without it" in supervisor.result()


def test_the_run_goes_on_without_a_broker_that_cannot_start(start_run):
    run = start_run(coupled(), up=False)
    supervisor = held_at(run, 5)
    run.holders("ocean")
    card = run.dir / "brokers/b2.json"
    card.unlink()
    card.mkdir()
    run.kill_broker("b2")
    wait_until(lambda: "died 11 times" in supervisor.output)
    (run.path / "hold-ocean-5").unlink()
    assert "The run goes on without it" in supervisor.result()
    assert reads(run, "atmosphere") == EVERY_STEP
