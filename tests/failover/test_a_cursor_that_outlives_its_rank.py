"""A get sends its cursor by way of the far holder, so near may see the rank die first."""

import os
import signal

import gridlink
from gridlink.client.getting.read_cursor import ReadCursor
from tests.harness import wait_until
from tests.support.stories import GRID, pair, put, read


def dies_with_its_cursor_on_the_way(far):
    link = gridlink.join("air", rank=0, grid=GRID)
    read(link, 0, 10, 20)
    passed = ReadCursor.passed

    def pass_and_die(cursor, time):
        os.kill(far, signal.SIGSTOP)
        passed(cursor, time)
        os.kill(os.getpid(), signal.SIGKILL)

    ReadCursor.passed = pass_and_die
    link.get("ocean", 30)


def test_a_get_in_which_its_rank_is_killed_is_unread_though_its_cursor_comes_later(story):
    run = story(pair(max_behind=8))
    put(run.link("ocean"), 0, 10, 20, 30, 40)
    run.link("air", broker="b1").abort()
    far = run.broker_processes()[run.holders("air")[1]]
    air = run.spawn(dies_with_its_cursor_on_the_way, far.pid, broker="b1")
    assert air.wait() == -signal.SIGKILL
    far.resume()
    wait_until(lambda: [r.state for r in run.status().ranks if r.component == "air"] == ["lost"])
    assert run.link("air", broker="b1").next_time("ocean") == 30
