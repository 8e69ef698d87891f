"""Brokers and models of a chain in months are killed on days that a seed chooses."""

import os
from random import Random

import pytest

from tests.harness import wait_until
from tests.support.almanac import CALENDARS, DAY, Almanac, starts_in
from tests.support.launch.calendar_run import assert_same_bits, ends_with, job, run_file

SEEDS = int(os.environ.get("MONTHS_SEEDS", 2))


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_chain_under_faults_has_the_bits_of_one_job(start_run, seed):
    random = Random(seed)
    start = random.choice(starts_in(calendar := random.choice(CALENDARS)))
    text = run_file(14, ("alone", "together")[seed % 2], start, calendar)
    run, unbroken = start_run(text, up=False), start_run(text, up=False)
    whole, months = job(unbroken), Almanac(start, calendar).months
    for first, status in [(0, 75), (7, 0)]:
        days = sorted(random.sample(range(months[first] // DAY + 2, months[first + 7] // DAY), 6))
        holds = sorted(random.sample(days, 3))
        for day in days:
            victim = f"crash-{random.choice(['ocean', 'atmosphere'])}-{random.randrange(2)}"
            (run.path / f"{'hold-ocean' if day in holds else victim}-{day}").touch()
        process = job(run, "--for", "7months", "--brokers", 4, "--simulate-machines")
        for day in holds:
            strike_a_broker(run, process, day, f"b{random.randrange(4)}")
        ends_with(status, process)
    ends_with(0, whole)
    assert_same_bits(run, unbroken)


def strike_a_broker(run, process, day, name):
    """Once the last fault is mended, so that there is one at a time."""

    def is_whole():
        status = run.status()
        are_up = all(broker.state == "up" for broker in status.brokers)
        return are_up and all(len(rank.holders) == 2 for rank in status.ranks)

    wait_until(lambda: (run.path / f"held-ocean-{day}").exists() or not process.alive)
    assert process.alive, process.output
    wait_until(is_whole)
    run.kill_broker(name)
    (run.path / f"hold-ocean-{day}").unlink()
