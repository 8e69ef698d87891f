"""A merged get takes all parts or none, wherever among its parts the rank is struck."""

import random
import signal
from functools import partial
from itertools import count
from unittest.mock import patch

import pytest

import gridlink
from tests.harness import cli, wait_until
from tests.support.mishaps import cut_power
from tests.support.stories import INDEX, check, model, put, table

PARTS = "sea", "ice", "land"
FAULTS = "crash", "near", "far", "close", "down", "redecompose", "power cut"


def merged(delivery):
    text = "".join(model(name, puts=True) for name in PARTS) + model("air", puts=True)
    text += f'[components.air.inputs.all]\ndelivery = "{delivery}"\n'
    return text + "".join(f'merge.{name} = {{ from = "{name}.out" }}\n' for name in PARTS)


@pytest.mark.parametrize(("durability", "delivery"), [("memory", "direct"), ("disk", "bundled")])
def test_no_read_is_skipped_or_lost(story, durability, delivery):
    run = story(table("storage", durability=durability) + merged(delivery), brokers=4)
    t, cells = 0, INDEX

    def join():
        parts = [run.link(name, broker="b1") for name in PARTS]
        return parts, run.link("air", broker="b3", cells=cells)

    parts, air = join()
    for turn, fault in enumerate(FAULTS[: None if durability == "disk" else -1]):
        for _ in range(3):
            for part in parts:
                put(part, t)
            put(air, t, cells=cells)
            check(air.get("all", t), t, cells)
            t += 10
        for part in parts[: 1 + turn % 2]:
            put(part, t)
        with pytest.raises(gridlink.Timeout):
            air.get("all", t, timeout=0.5)
        air.close() if fault == "close" else air.abort()
        if fault in ("near", "far"):
            run.kill_broker(run.holders("air")[fault == "near"])
        elif fault == "power cut":
            cut_power(run, parts)
        elif fault in ("down", "redecompose"):
            run.down()
        if fault == "redecompose":
            cells = cells[::-1]
            again = "--redecompose", "--brokers", 4, "--simulate-machines"
            assert cli("up", run.file, "--dir", run.dir, *again).returncode == 0
        run.up()
        parts, air = join()
        assert air.next_time("all") in (t - 10, t), fault


class Interrupt(BaseException):
    pass


@pytest.mark.timeout(method="thread")
@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_an_interrupted_get_is_made_again_whole(story, delivery):
    run, chance, frames = story(merged(delivery)), random.Random(1), {}
    *parts, air = map(run.link, (*PARTS, "air"))

    def interrupt(_, frame):
        if frame.f_code.co_filename != __file__:
            raise Interrupt

    before = signal.signal(signal.SIGALRM, interrupt)
    try:
        for t in range(0, 2000, 10):
            for link in (*parts, air):
                put(link, t)
            signal.setitimer(signal.ITIMER_REAL, 1e-5 * 150 ** chance.random())
            try:  # noqa: SIM105 (`suppress` could itself be interrupted)
                frames[t] = air.get("all", t)
            except Interrupt:
                pass
            signal.setitimer(signal.ITIMER_REAL, 0)
            assert air.next_time("all") == t + 10 * (t in frames)
            check(frames.pop(t) if t in frames else air.get("all", t), t)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)


@pytest.mark.parametrize("fault", [None, "crash", "near", "far"])
@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_parts_that_plans_have_read_are_held_until_the_get_returns(story, delivery, fault):
    run, times = story(merged(delivery), brokers=4), count(0, 10)
    parts, air = [run.link(name, broker="b1") for name in PARTS], run.link("air", broker="b3")
    broken_off = []

    def is_broken_off_after_the_native_parts():
        before, t = air._native_calls[1], next(times)
        for link in (*parts, air):
            put(link, t)
        with patch.object(air, "_general_get", side_effect=Interrupt), pytest.raises(Interrupt):
            air.get("all", t)
        if air._native_calls[1] == before + len(PARTS) - 1:
            broken_off.append(t)
        else:
            check(air.get("all", t), t)
        return broken_off

    wait_until(is_broken_off_after_the_native_parts, 60)
    [t] = broken_off
    for part in parts:
        put(part, t + 10)
    with pytest.raises(gridlink.UsageError):
        air.get("all", t + 10)
    if fault in ("near", "far"):
        run.kill_broker(run.holders("air")[fault == "near"])
    if fault:
        air.abort()
        air = run.link("air", broker="b3")
    first = air.next_time("all")
    assert first in ((t - 10, t) if fault else (t,))
    for each in range(first, t + 20, 10):
        check(air.get("all", each), each)


def test_next_time_after_a_power_cut_is_a_read_that_every_part_still_has(story):
    """The reader's shard was saved during a get, and its first part has gone on since."""
    text = "".join(model(name, puts=True, checkpoint_every=50) for name in PARTS)
    text += model("air", lost_reads="accept")
    text += "[components.air.inputs.all]\nmax_behind = 1\n"
    text += "".join(f'merge.{name} = {{ from = "{name}.out" }}\n' for name in PARTS[:2])
    run = story(text, brokers=4)

    def join():
        homes = zip((*PARTS, "air"), ("b0", "b1", "b3", "b3"), strict=True)
        return [run.link(name, broker=home) for name, home in homes]

    def take_the_sea_s_part(t):
        with pytest.raises(gridlink.Timeout):
            air.get("all", t, timeout=0.1)
        return air._inputs["all"].parts["sea"].cursor.next == t + 10

    sea, ice, neighbour, air = links = join()
    put(sea, 0)
    for t in (0, 10, 20, 30):
        wait_until(partial(take_the_sea_s_part, t))
        put(sea, t + 10)  # It waits until the reads before `t` are released.
        if t == 20:
            neighbour.checkpoint(50)
        if t < 30:
            put(ice, t), check(air.get("all", t), t)
    sea.checkpoint(50)
    cut_power(run, links)
    run.up()
    _, ice, _, air = join()
    assert air.next_time("all") == 30
    put(ice, *range(ice.next_time("out"), 40, 10))
    check(air.get("all", 30), 30)
