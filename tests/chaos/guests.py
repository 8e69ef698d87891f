"""The checks of what only guests are promised. Their values are checked as any consumer's."""

from itertools import pairwise
from math import inf

from tests.chaos.record import CLOCKS


def guests_begin_with_the_next_window(history):
    """A new guest's first read is the first whole window that was put after it attached."""
    for guest, name, use in history.inputs(guest=[True]):
        puts = [_puts(lives) for lives in history.of(use.producer)]
        names, since = set(), None
        for life in history.lives[guest, 0]:
            since = since or life.birth.began
            if not (join := life.join):
                continue
            first, power_cuts = join.next[name], life.birth.power_cuts
            if passed := use.window(first - use.every):
                begun = (call.began for by_step in puts for _, call in by_step.get(passed[0], ()))
                if min(begun, default=inf) > join.ended + CLOCKS:
                    yield f"{life} begins {name} at {first}, but {passed[0]} had not been put"
            saved = (_saved_at(by_step, use.window(first)[0], power_cuts) for by_step in puts)
            if join.name not in names and max(saved) < since - CLOCKS:
                yield f"{life} begins {name} at {first}, which was put before it attached"
            names.add(join.name)
            since = None


def guests_get_every_step(history):
    """Also across a death, if the next life takes the place of the last."""
    for guest, name, use in history.inputs(guest=[True]):
        (lives,) = history.of(guest)
        for life in lives:
            first = life.join.next[name]
            steps = [call.step for call in life.made("get", name) if call.returned]
            if steps != list(range(first, first + len(steps) * use.every, use.every)):
                yield f"{life} began {name} at {first}, and read {steps}"
        for last, life in pairwise(lives):
            made = (
                call.step + use.every
                for call in last.made("get", name)
                if call.returned
                or (not call.ended and history.could_read(last, name, call.step, life.join.ended))
            )
            unread, first = max(made, default=last.join.next[name]), life.join.next[name]
            if last.join.name == life.join.name and not last.made("close") and first > unread:
                yield f"{life} takes the place of one that had not read {name} at {unread}"


def guests_keep_their_place(history):
    """One that comes back within `lost` is not dropped, unless the whole run has started anew."""
    anew = [f for f in history.faults if f.kind.startswith(("down", "power", "kill_job"))]
    for guest in {guest for guest, _, _ in history.inputs(guest=[True])}:
        for last, life in pairwise(history.of(guest)[0]):
            began = (c.began for c in last.calls if c.began < life.birth.began)
            left, back = max(began, default=last.birth.began), life.join.ended
            dropped = back - left > history.workload.lost - CLOCKS or any(
                fault.began < back and left < (fault.settled or inf) for fault in anew
            )
            if last.join.name != life.join.name and not (dropped or last.made("close")):
                yield f"{life} is {life.join.name}, {back - left:.1f} s after {last.join.name} died"


def guests_hold_their_producers(history):
    """From its first read until its last call or its successor, a guest counts as any other."""
    for guest, name, use in history.inputs(guest=[True]):
        (lives,), (needs,) = history.of(guest), history.answers(guest, name, 0).needs
        made = history.first_made(guest, name, 0, 0)
        producers = [life for rank in needs for life in history.of(use.producer)[rank]]
        puts = [(life, call) for life in producers for call in life.made("put") if call.returned]
        successions = [*(life.birth.began for life in lives[1:]), inf]
        for life, replaced in zip(lives, successions, strict=False):
            joined, left = life.join, min(life.calls[-1].began, replaced)
            for producer, put in (p for p in puts if joined.began < p[1].ended < left - CLOCKS):
                due = use.due_before(put.step)
                if due >= joined.next[name] and made.get(due, inf) > put.ended + CLOCKS:
                    yield f"{producer} put {put.step} before {life} read {name} at {due}"


def _puts(lives):
    """One rank's, by step, each with the power cuts before it."""
    found = {}
    for life in lives:
        for call in life.made("put"):
            found.setdefault(call.step, []).append((life.birth.power_cuts, call))
    return found


def _saved_at(puts, step, power_cuts):
    calls = (call for cuts, call in puts.get(step, ()) if cuts == power_cuts and call.returned)
    return min((call.ended for call in calls), default=inf)
