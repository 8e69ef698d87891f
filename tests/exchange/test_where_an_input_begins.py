"""`next_time` names a read that can be made, and the reads from there come once and in order."""

import pytest

import gridlink
from tests.harness import wait_until
from tests.support.edits.redecompose import resume
from tests.support.exchange.early_puts import early  # noqa: F401
from tests.support.exchange.polling import poll, polled
from tests.support.interrupts import raising, signalling
from tests.support.stories import Pending, check, model, put

MERGE = {"all": {"merge": {name: {"from": f"{name}.out"} for name in ("sea", "ice")}}}


def test_reads_from_an_initial_file_come_once_and_in_order(early):  # noqa: F811
    _, air = early
    for t in range(0, 50, 10):
        assert air.next_time("ocean") == t
        for wrong in {0, 10, 20} - {t} if t else ():
            with pytest.raises(gridlink.UsageError, match=f"the next is at t={t}"):
                air.get("ocean", wrong)
        assert air.get("ocean", t)["x"][0, 0] == pytest.approx(250 if t < 20 else t - 20)


def test_a_later_life_is_not_given_the_initial_file_for_a_read_that_is_gone(early):  # noqa: F811
    run, air = early
    for t in range(0, 50, 10):
        air.get("ocean", t)
    air = run.link("air")
    assert air.next_time("ocean") == 50
    with pytest.raises(gridlink.StepReleased):
        air.get("ocean", 0)


@pytest.mark.parametrize("made", [1, 2])
def test_a_close_keeps_the_place_among_the_initial_reads(early, made):  # noqa: F811
    run, air = early
    for t in range(0, 10 * made, 10):
        air.get("ocean", t)
    air.close()
    assert run.link("air").next_time("ocean") == 10 * made


@pytest.mark.parametrize("made", [1, 2])
def test_a_crash_keeps_the_place_among_the_initial_reads(early, made):  # noqa: F811
    run, air = early
    with air._lock:  # Its progress thread has no time to send the last receipt.
        for t in range(0, 10 * made, 10):
            air.get("ocean", t)
        wait_until(lambda: air.restart_time == 0 and not air._session.calls)
        air._end()  # As a kill, which says nothing more.
    assert run.link("air").next_time("ocean") == 10 * (made - 1)


def test_an_initial_read_does_not_come_again_after_a_later_crash(early):  # noqa: F811
    run, air = early
    air.get("ocean", 0)
    with air._lock:
        air._between_calls()
        wait_until(lambda: air.restart_time == 0 and not air._session.calls)
        air._end()
    assert run.link("air").next_time("ocean") == 10


@pytest.mark.parametrize("leaving", ["abort", "_end"])
def test_an_interrupted_get_of_the_initial_file_is_unread(early, leaving):  # noqa: F811
    run, air = early
    air.get("ocean", 0)

    def at_its_end(name, event, _):
        return (name, event) == ("InitialReads.commit", "return")

    signalling(at_its_end, raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        air.get("ocean", 10)
    wait_until(lambda: air.restart_time == 0 and not air._session.calls)
    getattr(air, leaving)()
    assert run.link("air").next_time("ocean") == 10


def test_new_cells_keep_the_place_among_the_initial_reads(early):  # noqa: F811
    run, air = early
    air.get("ocean", 0), air.close()
    run.down()
    resume(run, redecompose=True).link("ocean")
    assert run.link("air").next_time("ocean") == 10


def test_a_replaced_life_reads_nothing_from_the_initial_file(early):  # noqa: F811
    run, air = early
    air.get("ocean", 0)
    run.link("air")
    with pytest.raises(gridlink.UsageError, match="has taken its place"):
        air.get("ocean", 10)


def test_nor_does_it_by_a_poll_while_it_is_cut_off(early, monkeypatch):  # noqa: F811
    run, air = early
    with air._lock, monkeypatch.context() as cut_off:
        cut_off.setattr(air._poller, "wait", lambda *_: False)
        run.link("air")
        assert not poll(air, 0)


def test_a_poll_of_the_initial_file_outlasts_a_frozen_holder(early):  # noqa: F811
    run, air = early
    run.pause_broker(far := run.holders("air")[1])
    assert not poll(air, 0)
    run.resume_broker(far)
    assert polled(air, 0)["x"][0, 0] == 250


def test_a_life_that_makes_the_initial_reads_again_skips_none_after_them(early):  # noqa: F811
    run, air = early
    for t in (0, 10, 20):
        air.get("ocean", t)
    air = run.link("air")
    air.get("ocean", 0), air.get("ocean", 10)
    assert air.next_time("ocean") == 20
    with pytest.raises(gridlink.UsageError, match="the next is at t=20"):
        air.get("ocean", 30)


@pytest.fixture
def uneven(story):
    """A guest's merge begins at t=60, where the sea is. The ice is at t=10."""
    run = story(model("sea", puts=True) + model("ice", puts=True))
    sea, ice = run.link("sea"), run.link("ice")
    put(sea, *range(0, 60, 10)), put(ice, 0)
    guest = run.guest("notebook", MERGE)
    assert guest.next_time("all") == 60
    return run, sea, ice, guest


def test_a_merge_holds_no_producer_for_reads_before_its_first(uneven):
    _, sea, ice, guest = uneven
    Pending(put, ice, *range(10, 70, 10)).result(30)
    put(sea, 60)
    check(guest.get("all", 60), 60)


def test_a_merge_s_next_life_begins_where_the_last_was_to(uneven):
    run, sea, ice, guest = uneven
    with pytest.raises(gridlink.Timeout):
        guest.get("all", 60, timeout=0.1)
    guest.abort()
    guest = run.guest("notebook", MERGE)
    assert guest.next_time("all") == 60
    Pending(put, ice, *range(10, 70, 10)), put(sea, 60)
    check(guest.get("all", 60, timeout=30), 60)


def test_next_time_does_not_spoil_a_merge_s_replay_whose_first_get_has_begun(story):
    text = model("sea", puts=True) + model("ice", puts=True) + model("air", checkpoint_every=100)
    text += '[components.air.inputs.all]\nmerge = { sea.from = "sea.out", ice.from = "ice.out" }\n'
    run = story(text)
    sea, ice, air = map(run.link, ("sea", "ice", "air"))
    for t in (0, 10, 20):
        put(sea, t), put(ice, t), air.get("all", t)
    air = run.link("air")
    first, last = air._inputs["all"].parts.values()

    def interrupted(*_):
        del last.fetch
        raise KeyboardInterrupt

    last.fetch = interrupted
    with pytest.raises(KeyboardInterrupt):
        air.get("all", 0)
    assert (first.cursor.next, air.next_time("all")) == (10, 0)
    check(air.get("all", 0), 0)


def test_a_later_life_cannot_pass_over_the_rest_of_the_initial_file(early):  # noqa: F811
    run, air = early
    air.get("ocean", 0), air.close()
    air = run.link("air")
    assert air.next_time("ocean") == 10
    with pytest.raises(gridlink.UsageError, match="would skip the read at t=10"):
        air.get("ocean", 20)
    assert [air.get("ocean", t)["x"][0, 0] for t in (10, 20)] == [250, 0]
