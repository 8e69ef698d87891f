"""A model time in a message gets its date, and nothing else in it changes."""

from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import pytest

from gridlink.config.dated_messages import with_dates
from gridlink.config.spec import RunSpec
from gridlink.launch.crash_report import Crash, exit_of
from gridlink.launch.tasks import Task

RUN = RunSpec(components={}, start="2030-01-01 00:00:00")


@pytest.mark.parametrize(
    ("text", "dated"),
    [
        ("from t=108000.", "from t=108000 (2030-01-02 06:00)."),
        ('put("x", t=61): no', 'put("x", t=61 (2030-01-01 00:01:01)): no'),
        ("Rewound to t=86400 (1d).", "Rewound to t=86400 (2030-01-02 00:00)."),
        ("t=-60, t=60 (2d)", "t=-60 (2029-12-31 23:59), t=60 (2030-01-01 00:01) (2d)"),
    ],
)
def test_each_time_gets_its_date_once(text, dated):
    assert with_dates(text, RUN) == with_dates(dated, RUN) == dated
    assert with_dates(text, RunSpec(components={})) == text


@pytest.mark.parametrize(
    "text", ["dt=300", "t=1.5", "t=5h", 'it says "at t=5"', "It wrote:\n    t=5", f"t={1 << 62}"]
)
def test_what_is_no_model_time_of_gridlinks_stays(text):
    assert with_dates(text, RUN) == text


@pytest.mark.parametrize(
    "t",
    [
        datetime(2030, 1, 2, 6),
        np.datetime64("2030-01-02T06", "ns"),
        *(timedelta(hours=hours) for hours in (6, 30, 60)),
        *(np.timedelta64(3, unit) for unit in ("W", "D", "h", "m", "s", "ns")),
    ],
    ids=str,
)
def test_a_call_made_by_date_or_duration_is_quoted_as_it_was_made(t):
    assert with_dates(f'put("x", t={t}): the next is at t=60.', RUN) == (
        f'put("x", t={t}): the next is at t=60 (2030-01-01 00:01).'
    )


def test_the_date_is_of_the_runs_calendar():
    run = RunSpec(components={}, start="0001-02-01 06:00:00", calendar="360_day")
    assert with_dates(f"t={29 * 86400}", run) == "t=2505600 (0001-02-30 06:00)"


def test_the_supervisor_still_finds_the_time_of_a_fatal_call():
    words = with_dates('ReplayMismatch: a rank 0: put("x", t=60): it differs from t=0', RUN)
    crash = Crash(Task("a", 0, []), 1, words, Path())
    assert exit_of(crash, words).errors == [("ReplayMismatch", 60)]
