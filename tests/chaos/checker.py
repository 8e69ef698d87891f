"""Tests a folder of records against each promise: `python -m tests.chaos.checker RECORDS`.

Each check yields a sentence for each breach. None of them asks Gridlink anything. Up to 96 cells of
a frame are compared one by one, and all of them by their step, their number and their integral.
After each round, the brokers may hold what `gridlink plan` counts, and their schedules.
"""

import sys
from functools import cache, cached_property
from itertools import pairwise, product
from pathlib import Path

import numpy as np

from tests.chaos import record
from tests.chaos.allowance import allowance
from tests.chaos.answers import Answers
from tests.chaos.guests import (
    guests_begin_with_the_next_window,
    guests_get_every_step,
    guests_hold_their_producers,
    guests_keep_their_place,
)
from tests.chaos.record import CLOCKS, clock
from tests.chaos.workload import OUTPUT, STEP, Workload


class History:
    def __init__(self, workload, lives, faults, end):
        self.workload, self.faults, self.end = workload, faults, end
        self.lives = {rank: lives.get(rank, []) for rank in workload.ranks}
        self.joined = {r: [life for life in found if life.join] for r, found in self.lives.items()}
        self.layouts = sorted({life.birth.layout for found in lives.values() for life in found})
        dealt = cache(workload.dealt)
        self.answers = cache(lambda consumer, name, layout: Answers(dealt(layout), consumer, name))
        self.variants = cache(self._variants)

    @classmethod
    def load(cls, records):
        lives, faults = record.read_lives(records), record.read_faults(records)
        return cls(Workload.load(records), lives, faults, record.read_end(records))

    def of(self, component):
        """Each rank's lives that joined."""
        ranks = range(self.workload.components[component].ranks)
        return [self.joined[component, rank] for rank in ranks]

    def inputs(self, guest=(False, True)):
        for consumer, component in self.workload.components.items():
            for name, use in component.inputs.items() if component.guest in guest else ():
                yield consumer, name, use

    def producers(self):
        return [name for name, c in self.workload.components.items() if c.produces]

    def author(self, lives, step):
        """Of these lives of a rank, the one whose put stands: the last that found it unsaved."""
        return next((life for life in reversed(lives) if self._unsaved[id(life)] <= step), None)

    def _variants(self, producer, power_cuts, step):
        """Of each rank's put that stood between that power cut and the next."""
        ranks = self.of(producer)
        so_far = ([x for x in lives if x.birth.power_cuts <= power_cuts] for lives in ranks)
        authors = [self.author(lives, step) for lives in so_far]
        return np.array([life.birth.variant if life else -1 for life in authors])

    def first_made(self, consumer, name, rank, layout):
        """By step, the first moment at which a read can have been made.

        A get that failed has made none, and one that waits has yet to.
        """
        use, made = self.workload.components[consumer].inputs[name], {}
        needs = self.answers(consumer, name, layout).needs[rank]
        puts = [self._first_puts[use.producer, needed] for needed in needs]
        for call in (call for life in self.of(consumer)[rank] for call in life.made("get", name)):
            if call.interrupts or not call.error:
                last = use.window(call.step)[-1]
                moment = max([call.began, *(each.get(last, call.began) for each in puts)])
                made[call.step] = min(moment, made.get(call.step, np.inf))
        return made

    def reads(self, consumer, name):
        """The frames of an input, by the power cuts before them, their layout and their step."""
        found = {}
        for lives in self.of(consumer):
            for life in lives:
                for call in life.made("get", name):
                    if call.seen:
                        key = life.birth.power_cuts, life.birth.layout, call.step
                        found.setdefault(key, []).append((life, call))
        return found

    def could_read(self, life, name, step, moment):
        """Whether all the puts in a read had been begun by then."""
        consumer, rank = life.birth.component, life.birth.rank
        use = self.workload.components[consumer].inputs[name]
        last, producers = use.window(step)[-1], self.of(use.producer)
        return all(
            any(
                call.step >= last and call.began < moment + CLOCKS
                for producer in producers[needed]
                for call in producer.made("put")
            )
            for needed in self.answers(consumer, name, life.birth.layout).needs[rank]
        )

    @cached_property
    def _first_puts(self):
        """By rank and step, when the first of its puts began."""
        first = {rank: {} for rank in self.joined}
        for rank, lives in self.joined.items():
            for call in (call for life in lives for call in life.made("put")):
                first[rank][call.step] = min(call.began, first[rank].get(call.step, np.inf))
        return first

    @cached_property
    def _unsaved(self):
        lives = (life for found in self.joined.values() for life in found)
        return {id(life): life.join.next.get(OUTPUT) for life in lives}


def acknowledged_puts_survive(history):
    """A later life finds every acknowledged put saved. That also fences off earlier lives.

    A redecomposition keeps the steps that all ranks had put.
    """
    synced = history.workload.durability == "disk"
    for name in history.producers():
        ranks = history.of(name)
        saved, power_cuts = [0] * len(ranks), [0] * len(ranks)
        for layout in history.layouts:
            saved = [min(saved)] * len(ranks)
            for life in (x for lives in ranks for x in lives if x.birth.layout == layout):
                rank = life.birth.rank
                if life.birth.power_cuts > power_cuts[rank] and not synced:
                    saved[rank], power_cuts[rank] = life.join.restart, life.birth.power_cuts
                if (unsaved := life.join.next[OUTPUT]) <= (last := saved[rank] - 1):
                    yield f"{life} found step {unsaved} unsaved, but {last} was acknowledged"
                puts = [call.step + 1 for call in life.made("put") if call.returned]
                saved[rank] = max([unsaved, *puts])


def reads_hold_their_own_step(history):
    """Every cell of every level comes from the read's window, and from nothing else."""
    for consumer, name, use in history.inputs():
        for (_, _, step), reads in history.reads(consumer, name).items():
            window = use.window(step)
            stamp = sum(window) / len(window)
            for life, call in reads:
                if call.seen.window != (window[0] * STEP, window[-1] * STEP):
                    yield f"{life}: {name} at {step} gives the window {call.seen.window}"
                if any(
                    abs(found - stamp) > 1e-6 for found in call.seen.stamps if found is not None
                ):
                    yield f"{life}: {name} at {step} holds steps {call.seen.stamps}, not {stamp}"


def reads_hold_the_first_saved_values(history):
    """Values, missing cells and fractions are those of the puts that were saved first.

    Some cells are compared one by one, and all of them by their count and their integral.
    """
    for consumer, name, use in history.inputs():
        for (power_cuts, layout, step), reads in history.reads(consumer, name).items():
            answers = history.answers(consumer, name, layout)
            area = history.workload.components[consumer].mesh.area[answers.cells]
            window = {
                put: history.variants(use.producer, power_cuts, put) for put in use.window(step)
            }
            for field, dtype in history.workload.patterns.items():
                answer = answers.answer(field, dtype, window)
                tolerance, share = (1e-3, 1e-7) if dtype == np.float32 else (1e-8, 1e-11)
                for life, call in reads:
                    rows, span = answers.rows[life.birth.rank], answers.spans[life.birth.rank]
                    fault = _compare(answer, rows, call.seen, field, tolerance)
                    if fault := fault or _add_up(
                        answer, span, area, call.seen.totals[field], share
                    ):
                        yield f"{life}: {name} at {step}, at {clock(call.ended)}: {field} {fault}"


def _compare(answer, rows, seen, field, tolerance):
    value, fraction = np.frombuffer(seen.values[field]), np.frombuffer(seen.fractions[field])
    missing, low, high = value == np.inf, answer.low[rows], answer.high[rows]
    if (missing & answer.present[rows]).any():
        return "lacks a cell that has valid sources"
    if (~missing & answer.missing[rows]).any():
        return "has a value in a cell with no valid source"
    wrong = ~missing & ~((low - tolerance <= value) & (value <= high + tolerance))
    if wrong.any():
        at = wrong.argmax()
        return f"is {value[at]}, not {low[at]} to {high[at]}, in {wrong.sum()} cells"
    exact = answer.fraction is None or abs(fraction - answer.fraction[rows]).max() < 1e-9
    return None if exact and ((fraction == 0) == missing).all() else "has wrong fractions"


def _add_up(answer, span, area, totals, share):
    (count, integral), possible = totals, ~answer.missing[span]
    if not answer.present[span].sum() <= count <= possible.sum():
        return f"has {count} cells, not {answer.present[span].sum()} to {possible.sum()}"
    if answer.fraction is None:
        return None
    put = (answer.low[span] * answer.fraction[span] * area[span])[possible].sum()
    conserved = integral is not None and abs(integral - put) <= share * put
    return None if conserved else f"has the integral {integral}, not {put}"


def repeated_reads_have_the_same_bits(history):
    """Unless a power cut took one of their puts from memory, and it was put with other values.

    No power cut takes a put from a reader that prevents it.
    """
    workload = history.workload
    for consumer, name, use in history.inputs():
        synced = (
            workload.durability == "disk" or workload.components[consumer].lost_reads == "prevent"
        )
        first = {}
        for (power_cuts, layout, step), reads in history.reads(consumer, name).items():
            puts = () if synced else use.window(step)
            variants = np.array([history.variants(use.producer, power_cuts, put) for put in puts])
            for life, call in reads:
                key = life.birth.rank, layout, step, variants.tobytes()
                if first.setdefault(key, call.seen.digest) != call.seen.digest:
                    yield f"{life}: {name} at {step} differs from an earlier read of it"


def a_redecomposition_changes_no_bit(history):
    """A cell that is read again, perhaps by another rank, has the same value."""
    for consumer, name, _ in history.inputs():
        by_step = {}
        for (_, layout, step), reads in history.reads(consumer, name).items():
            by_step.setdefault(step, {})[layout] = reads
        for step, layouts in ((s, found) for s, found in by_step.items() if len(found) > 1):
            first = {}
            for life, call in (read for reads in layouts.values() for read in reads):
                answers = history.answers(consumer, name, life.birth.layout)
                cells = answers.cells[answers.rows[life.birth.rank]]
                columns = *call.seen.values.values(), *call.seen.fractions.values()
                rows = zip(cells, *(np.frombuffer(c, np.int64) for c in columns), strict=True)
                if changed := [row[0] for row in rows if first.setdefault(row[0], row) != row]:
                    yield f"{life}: {name} at {step} has other bits now in cell {changed[0]}"


def kept_frames_do_not_change(history):
    """Whatever is put or read later."""
    for life in (life for lives in history.lives.values() for life in lives):
        got = {(call.name, call.step): call.seen for call in life.made("get") if call.seen}
        for call in life.made("recall"):
            if call.seen.digest != got[call.name, call.step].digest:
                yield f"{life}: the frame of {call.name} at {call.step} has changed"


def no_read_is_skipped_or_doubled(history):
    """A read that was under way at a kill counts as made if Gridlink says so to the next life.

    It cannot have been made before its steps were put.
    """
    for consumer, name, use in history.inputs(guest=[False]):
        for rank, lives in enumerate(history.of(consumer)):
            made, begun = set(), set()
            for life in lives:
                passed = (step for step in begun if step < life.join.next.get(name, 0))
                made |= {s for s in passed if history.could_read(life, name, s, life.join.ended)}
                gets = life.made("get", name)
                steps = [call.step for call in gets if call.returned]
                for before, after in pairwise(steps):
                    if after != before + use.every:
                        yield f"{life} read {name} at {after} after {before}"
                made.update(steps)
                begun = (begun - made) | {call.step for call in gets[-1:] if call.ended is None}
            end = history.end or max(made, default=0)
            if gaps := [step for step in range(end) if use.window(step) and step not in made]:
                yield f"{consumer} rank {rank} never read {name} at {gaps[:5]}"


def a_read_that_comes_again_is_marked(history):
    """After a power cut too."""
    for consumer, name, _ in history.inputs(guest=[False]):
        for lives in history.of(consumer):
            made = set()
            for life in lives:
                for call in filter(lambda call: call.seen, life.made("get", name)):
                    if call.step in made and not call.seen.repeated:
                        yield f"{life} got {name} at {call.step} again, and was not told so"
                    made.add(call.step)


def a_reader_of_a_lost_step_is_refused(history):
    """Under the default `lost_reads`, no get returns once a power cut has taken a step it read."""
    for consumer, name, use in history.inputs(guest=[False]):
        fails = history.workload.components[consumer].lost_reads == "fail"
        for rank, lives in enumerate(history.of(consumer) if fails else ()):
            read = {}  # By the power cuts before them, the last put in its reads.
            for life in lives:
                steps = [call.step for call in life.made("get", name) if call.returned]
                if life.birth.accepts:
                    read.clear()
                elif steps:
                    cuts = life.birth.power_cuts
                    needs = history.answers(consumer, name, life.birth.layout).needs[rank]
                    sources = [x for needed in needs for x in history.of(use.producer)[needed]]
                    for source, (before, last) in product(sources, read.items()):
                        unsaved = source.join.next[OUTPUT]
                        if before < source.birth.power_cuts <= cuts and unsaved <= last:
                            yield f"{life} read {name} on, though {source} found {unsaved} lost"
                    read[cuts] = max(use.window(steps[-1])[-1], read.get(cuts, 0))


def a_replaced_life_reads_nothing(history):
    """A get that begins after a later life has joined returns no frame."""
    for lives in history.joined.values():
        for life in lives:
            own, joins = life.join, (other.join for other in lives)
            later = (x.ended for x in joins if x.name == own.name and x.began > own.ended + CLOCKS)
            replaced = min(later, default=np.inf) + CLOCKS
            for call in life.made("get"):
                if call.returned and call.began > replaced:
                    yield f"{life} read {call.name} at {call.step} after a later life had joined"


def replays_are_told_apart(history):
    """ReplayMismatch is raised exactly when the valid values differ from the saved ones.

    A put that a power cut took is not saved, so its replay raises nothing.
    """
    for name in history.producers():
        exact = history.workload.components[name].replay == "exact"
        for lives in history.of(name):
            for count, life in enumerate(lives, 1):
                for call in life.made("put"):
                    step, variant = call.step, life.birth.variant
                    if call.returned or call.error == "ReplayMismatch":
                        author = history.author(lives[:count], step)
                        differs = author is None or author.birth.variant != variant
                        if bool(call.error) != (exact and differs):
                            outcome = call.error or "no error"
                            yield f"{life}: the put at {step} gave {outcome}, after {author}"


def puts_wait_for_slow_consumers(history):
    """A step is saved only once all who need it can have made the read `max_behind` before."""
    for consumer, name, use in history.inputs(guest=[False]):
        needed_by = {}
        for rank, layout in product(range(len(history.of(consumer))), history.layouts):
            made = history.first_made(consumer, name, rank, layout)
            for producer in history.answers(consumer, name, layout).needs[rank]:
                needed_by.setdefault((producer, layout), []).append((rank, made))
        for producer, lives in enumerate(history.of(use.producer)):
            for life, call in ((x, c) for x in lives for c in x.made("put") if c.returned):
                due = use.due_before(call.step)
                readers = needed_by.get((producer, life.birth.layout), ())
                for rank, made in readers if use.window(due) else ():
                    if made.get(due, np.inf) > call.ended + CLOCKS:
                        yield f"{life} put {call.step} before {consumer} rank {rank} read {due}"


def storage_is_bounded(history):
    """However long the run, and however often its shards have moved."""
    limits = allowance(history.workload)
    for fault in history.faults:
        for where, kept, most in zip(("in memory", "on disk"), fault.stored, limits, strict=True):
            if kept > most:
                yield f"the brokers kept {kept} bytes {where} at {clock(fault.settled)}, not {most}"


def checkpoints_hold(history):
    """A rank restarts from the last checkpoint that was complete, and never from a later one."""
    for name, component in history.workload.components.items():
        if not component.checkpoint_every:
            continue
        begun, taken = {}, {}
        for rank, lives in enumerate(history.of(name)):
            births = [life.birth.began for life in history.lives[name, rank]]
            for life in lives:
                replaced = next((birth for birth in births if birth > life.birth.began), np.inf)
                for call in life.made("checkpoint"):
                    takers = begun.setdefault(call.step, {})
                    takers[rank] = min(call.began, takers.get(rank, np.inf))
                    if call.returned:
                        taken.setdefault(call.step, {})[rank] = call.ended, replaced
        complete = {}
        for step, spans in taken.items():
            ends, withdrawals = zip(*spans.values(), strict=True)
            if len(spans) == component.ranks and max(ends) + CLOCKS < min(withdrawals):
                complete[step] = max(ends) + CLOCKS
        for life in (life for lives in history.of(name) for life in lives):
            join = life.join
            least = max((step for step, at in complete.items() if at < join.began), default=0)
            takers = [at for at in begun.get(join.restart, {}).values() if at < join.ended + CLOCKS]
            if join.restart < least:
                yield f"{life} restarts from {join.restart}, but {least} was complete"
            if join.restart and len(takers) < component.ranks:
                yield f"{life} restarts from {join.restart}, which not all ranks had taken"


def errors_have_a_cause(history):
    """Within the fault model, a call fails only for the reasons that its error stands for."""
    for lives in history.lives.values():
        for life in lives:
            for call in life.calls:
                if call.error and not _is_warranted(history, lives, life, call):
                    yield f"{life} at {clock(call.ended)}: {call.error}: {call.text}"


def _is_warranted(history, lives, life, call):
    if call.error == "UsageError":
        replaced = life is not lives[-1] and _successor(lives, life).began < call.ended + CLOCKS
        return replaced and "taken its place" in call.text
    if call.error == "EndOfStream":
        use = history.workload.components[life.birth.component].inputs.get(call.name)
        return bool(history.end and use) and use.window(call.step)[-1] >= history.end
    if call.error == "DataLost":
        return _may_have_read_a_lost_step(history, lives, life, call)
    if call.error == "Timeout":
        return call.timeout is not None and call.ended - call.began >= call.timeout
    during = [f for f in history.faults if f.began < call.ended < (f.settled or np.inf)]
    if call.error == "RunStopped":
        return any(fault.kind.startswith("down") for fault in during)
    lost = history.workload.lost
    if call.error == "PeerLost" and _was_dead(history, call.culprit, call.ended - lost, call.began):
        return True
    if call.error in ("PeerLost", "NotSaved"):
        outages = [fault for fault in during if not fault.kind.startswith("abandon")]
        return any(fault.began < call.ended - lost + CLOCKS for fault in outages)
    return (call.call, call.error) == ("put", "ReplayMismatch")


def _may_have_read_a_lost_step(history, lives, life, call):
    """Only a power cut refuses a reader: before its first get, and for a put that it asked for."""
    component, cuts = history.workload.components[life.birth.component], life.birth.power_cuts
    if call.lost_from is None or history.workload.durability == "disk":
        return False
    use, gets = (
        component.inputs[call.name],
        ((x, c) for x in lives for c in x.made("get", call.name)),
    )
    before = [(x.birth.power_cuts, get) for x, get in gets if get.began < call.began]
    return not any(count == cuts and get.returned for count, get in before) and any(
        count < cuts and use.window(get.step)[-1] >= call.lost_from for count, get in before
    )


def _successor(lives, life):
    return next(other.birth for other in lives if other.birth.began > life.birth.began)


def _was_dead(history, rank, since, until):
    """Whether a life made its last call before `since`, and the next joined after `until`."""
    lives = history.joined.get(rank, [])
    if lives and history.workload.components[rank[0]].guest:
        return False
    return any(
        life.calls[-1].began < since + CLOCKS and (not after or after.join.ended > until - CLOCKS)
        for life, after in zip(lives, [*lives[1:], None], strict=False)
    )


def a_dead_producer_is_named(history):
    """A producer that stays dead makes calls fail with PeerLost, which names it."""
    calls = [c for found in history.lives.values() for life in found for c in life.calls]
    named = [(c.ended, "{}:{}".format(*c.culprit)) for c in calls if c.error == "PeerLost"]
    for fault in history.faults:
        if fault.kind == "abandon_rank":
            found = {culprit for at, culprit in named if fault.began < at < fault.undone}
            if found != {fault.target}:
                yield f"{fault.target} was dead at {clock(fault.began)}, and errors named {found}"


def every_rank_finishes(history):
    """It closes at the end. A consumer that reads on gets EndOfStream, unless nobody feeds it."""
    for (name, rank), lives in history.lives.items():
        component = history.workload.components[name]
        calls = lives[-1].calls if lives else []
        if not (calls and calls[-1].call == "close" and calls[-1].returned):
            last = f"{calls[-1].call} {calls[-1].name} {calls[-1].step}" if calls else "no call"
            yield f"{name} rank {rank} did not finish: it got to {last}"
        elif component.is_unfed(rank):
            if any(call.error == "EndOfStream" for call in calls):
                yield f"{name} rank {rank}, which nobody feeds, got EndOfStream"
        elif not component.produces and calls[-2].error != "EndOfStream":
            yield f"{name} rank {rank} read past the end without EndOfStream"


CHECKS = [
    acknowledged_puts_survive,
    reads_hold_their_own_step,
    reads_hold_the_first_saved_values,
    repeated_reads_have_the_same_bits,
    a_redecomposition_changes_no_bit,
    kept_frames_do_not_change,
    no_read_is_skipped_or_doubled,
    a_read_that_comes_again_is_marked,
    a_reader_of_a_lost_step_is_refused,
    a_replaced_life_reads_nothing,
    replays_are_told_apart,
    puts_wait_for_slow_consumers,
    storage_is_bounded,
    checkpoints_hold,
    errors_have_a_cause,
    a_dead_producer_is_named,
    every_rank_finishes,
    guests_begin_with_the_next_window,
    guests_get_every_step,
    guests_keep_their_place,
    guests_hold_their_producers,
]


def crashes(logs):
    """As `breaches` gives them."""
    crashed = [f"a traceback in {log}" for log in sorted(logs) if b"Traceback" in log.read_bytes()]
    return {"nothing_crashes": crashed} if crashed else {}


def breaches(history):
    """By the name of each check that failed."""
    return {check.__name__: found for check in CHECKS if (found := list(check(history)))}


if __name__ == "__main__":
    from tests.chaos.summary import report

    recorded = History.load(Path(sys.argv[1]))
    sys.exit(report(recorded, breaches(recorded)))
