"""A broker with a twentieth of its core is found, however its turns fall."""

import resource
from types import SimpleNamespace

from gridlink.broker.health.speed_test import SpeedTester
from gridlink.broker.net.failed_dial import FailedDial
from gridlink.broker.server import _carried
from gridlink.cluster.slow_machines import Bar
from gridlink.wire import messages as m


def test_a_broker_that_reaches_its_goal_in_one_turn_is_still_seen_to_be_starved():
    now, timers, replies, carried = [0.0], [], [], [0]
    env = SimpleNamespace(
        now=lambda: now[0],
        later=lambda _, action: timers.append(action),
        dial=lambda _: SimpleNamespace(send=lambda *_: None, close=lambda: None),
    )
    tester = SpeedTester(SimpleNamespace(env=env, tell=replies.append), lambda: carried[0])
    tester.begin(m.TestSpeed(1, ["echo"], 1000))
    carried[0] = 1000
    for now[0] in (0.01, 0.21):
        timers and timers.pop()()
    assert replies == [m.TestSpeedReply(1, 1000, 0.01, True)]


def test_a_broker_at_its_limit_of_open_files_answers_a_speed_test():
    now, timers, replies = [0.0], [], []
    env = SimpleNamespace(
        now=lambda: now[0],
        later=lambda _, action: timers.append(action),
        dial=lambda _: FailedDial(),
    )
    tester = SpeedTester(SimpleNamespace(env=env, tell=replies.append), _carried)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        tester.begin(m.TestSpeed(1, ["echo"], 1000))
        now[0] = 1.0
        timers.pop()()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert replies == [m.TestSpeedReply(1, 0, 1.0, True)]


def test_steady_lateness_is_looked_into_again_soon_and_then_rarely():
    now, looks = [0.0], []
    bar = Bar(lambda: now[0])
    while now[0] < 1200:
        if bar.height <= 0.19:
            looks.append(now[0])
            bar.lift(0.19)
        now[0] += 0.4
    assert sum(time < 25 for time in looks) >= 4
    assert sum(time > 600 for time in looks) <= 10
