"""Under `gridlink run`, the close of a life that is restarted or resumed costs no read."""

import re
import shlex

import pytest

from tests.harness import REPOSITORY, results, wait_until
from tests.support.launch.runs import free_seeds, reads, start_machine
from tests.support.launch.supervising import supervise
from tests.support.stories import cause

MODEL = f"python {shlex.quote(str(REPOSITORY / 'tests/support/launch/closing_model.py'))}"
STEPS = 24
AFTERMATH = re.compile("ocean 0 begins at [1-9]|RunFailed")
EVERY_STEP = list(range(STEPS))


def prepared(start_run, habit="finally", air="", steps=STEPS):
    text = f"""
        timeouts.lost = "60s"
        [components.ocean]
        ranks = 2
        command = "{MODEL} ocean {habit}"
        checkpoint_every = 4
        outputs.state = {{ every = 1, fields = ["x"] }}
        [components.air]
        ranks = 2
        command = "{MODEL} air {habit}"
        inputs.sea = "ocean.state"
        {air}
    """
    run = start_run(text, up=False)
    (run.path / "steps").write_text(str(steps))
    (run.path / "reads").write_text("99")
    return run


def launch(run, how):
    if how == "run":
        return [supervise(run)]
    seeds = free_seeds()
    return [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]


def await_files(run, pattern, count=2):
    wait_until(lambda: len(list(run.path.glob(pattern))) == count)


def has_read_all(run):
    return all(sorted(set(reads(run, "air", rank))) == EVERY_STEP for rank in range(2))


def cut_power(run, supervisor):
    supervisor.destroy()
    supervisor.wait()
    run.kill_broker(*run.broker_processes())
    for file in [*run.path.glob("linger-*"), *run.path.glob("*.held")]:
        file.unlink()
    (run.path / "steps").write_text(str(STEPS))
    (run.path / "reads").write_text("99")


@pytest.mark.parametrize("how", ["run", "share"])
def test_a_producer_that_closes_as_it_crashes_or_is_ended_keeps_its_readers(start_run, how):
    run = prepared(start_run)
    (run.path / "crash-ocean-1-6").touch()
    assert "Restarting air" not in "".join(results(launch(run, how)))
    assert reads(run, "air", 0) == reads(run, "air", 1) == EVERY_STEP


def crash_after_the_reader_has_ended(run, how, other_rank_goes_on=False):
    (run.path / "crash-ocean-1-6").touch()
    (linger := run.path / "linger-ocean").touch()
    (hold := run.path / "hold-ocean.0-7").touch()
    launchers = launch(run, how)
    await_files(run, "air.*.closed")
    if other_rank_goes_on:
        hold.unlink()
        cause(run, "closed")
    linger.unlink()
    wait_until(lambda: any("status 1. Restarting" in each.output for each in launchers))
    if not other_rank_goes_on:
        wait_until(lambda: any(AFTERMATH.search(each.output) for each in launchers))
        hold.unlink()
    return launchers


@pytest.mark.parametrize("how", ["run", "share"])
def test_a_reader_that_took_a_crashing_producer_s_close_for_the_end_starts_again(start_run, how):
    run = prepared(start_run, "plain")
    assert "Restarting air" in "".join(results(crash_after_the_reader_has_ended(run, how)))
    assert has_read_all(run)


def test_if_that_reader_cannot_start_again_the_run_fails_and_keeps_its_steps(start_run):
    run = prepared(start_run, "plain", 'outputs.wind = { every = 1, fields = ["x"] }')
    (supervisor,) = crash_after_the_reader_has_ended(run, "run")
    assert supervisor.wait() == 1
    assert "ocean rank 1 exited with status 1. It had closed its link" in supervisor.output
    supervise(run).result()
    assert has_read_all(run)


def test_that_reader_loses_no_step_though_another_rank_goes_on_meanwhile(start_run):
    run = prepared(start_run, "plain")
    results(crash_after_the_reader_has_ended(run, "run", other_rank_goes_on=True))
    assert has_read_all(run)


def test_a_reader_that_chose_to_stop_is_left_alone(start_run):
    run = prepared(start_run, "plain", "detach_on_close = true")
    (run.path / "reads").write_text("3")
    assert "Restarting air" not in results(crash_after_the_reader_has_ended(run, "run"))[0]


def await_a_wait_or_the_end(run, component):
    def settled():
        ranks = [rank for rank in run.status().ranks if rank.component == component]
        return all(rank.state == "waiting" for rank in ranks)

    wait_until(lambda: list(run.path.glob(f"{component}.*.closed")) or settled())


def test_a_producer_waits_while_its_consumer_is_restarted(start_run):
    run = prepared(start_run, air="checkpoint_every = 4")
    (hold := run.path / "hold-air-6").touch()
    supervisor = supervise(run)
    await_files(run, "air.*.held")
    (slow := run.path / "slow-air").touch()
    (run.path / "crash-air-1-6").touch()
    hold.unlink()
    wait_until(lambda: "Restarting all of air" in supervisor.output)
    await_a_wait_or_the_end(run, "ocean")
    slow.unlink()
    supervisor.result()
    assert has_read_all(run)


@pytest.mark.parametrize(("late", "early"), [("ocean", "air"), ("air", "ocean")])
def test_a_close_before_a_power_cut_does_not_count_in_the_next_job(start_run, late, early):
    run = prepared(start_run, air="checkpoint_every = 4", steps=6)
    (run.path / "reads").write_text("6")
    (run.path / "linger-ocean").touch()
    (run.path / "linger-air").touch()
    supervisor = supervise(run)
    await_files(run, "*.closed", 4)
    cut_power(run, supervisor)
    for file in run.path.glob("*.closed"):
        file.unlink()
    (slow := run.path / f"slow-{late}").touch()
    supervisor = supervise(run)
    await_files(run, f"{late}.*.held")
    await_a_wait_or_the_end(run, early)
    slow.unlink()
    supervisor.result()
    assert has_read_all(run)
