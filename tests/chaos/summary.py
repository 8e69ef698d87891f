"""What a chaos run did, how long each kind of fault stalled it, and its breaches."""

from collections import Counter
from itertools import pairwise
from statistics import median

import numpy as np

from tests.chaos.allowance import allowance
from tests.chaos.workload import OUTPUT


def report(history, breaches):
    """Print it, and return the exit status."""
    calls = _print_counts(history)
    if any(fault.copied for fault in history.faults):
        _print_failovers(history, calls)
    else:
        _print_stalls(history)
    for name, found in breaches.items():
        print(f"\nBREACH of {name}, {len(found)} times:", *found[:6], sep="\n  ")
    print("\nFAILED" if breaches else "\nEvery promise held.")
    return int(bool(breaches))


def verdict(history, breaches):
    """As `report`, in about 1,200 characters at most."""
    _print_counts(history)
    if len(gaps := _steps(history)[1]):
        usual, stalls = median(gaps), gaps[gaps > 1 + 3 * median(gaps)]
        print(f"A step takes {usual:.2f} s. {len(stalls)} stalled, at worst {gaps.max():.1f} s")
    kinds = Counter(fault.kind for fault in history.faults)
    print(", ".join(f"{kind} {count}" for kind, count in kinds.most_common())[:260])
    lines = [f"BREACH {name} x{len(found)}: {found[0]}" for name, found in breaches.items()]
    for line in lines[:4]:
        print(line[: 600 // min(len(lines), 4)])
    print(f"FAILED {len(lines)} checks" if breaches else "Every promise held.")
    return int(bool(breaches))


def _print_counts(history):
    lives = [life for found in history.lives.values() for life in found]
    calls = [call for life in lives for call in life.calls]
    made = Counter(call.call for call in calls if call.returned)
    errors = Counter(call.error for call in calls if call.error)
    print(f"\n{len(history.faults)} faults, {history.end} steps, {len(lives)} lives of ranks")
    print(f"{made['put']} puts, {made['get']} gets, {made['checkpoint']} checkpoints")
    native = Counter(call.call for call in calls if call.returned and call.native)
    print(f"Of those, {native['put']} puts and {native['get']} gets were native")
    if lost := _count_lost_puts(history):
        print(f"Later lives found {lost} acknowledged puts unsaved")
    if cut := Counter(call.call for call in calls for _ in range(call.interrupts)):
        print(f"Interrupted, and made again: {cut['put']} puts, {cut['get']} gets")
    print("Errors:", ", ".join(f"{count} {name}" for name, count in errors.items()) or "none")
    for k, where in enumerate(("in memory", "on disk")):
        kept = max((fault.stored[k] for fault in history.faults), default=0)
        most = allowance(history.workload)[k]
        if kept:
            print(f"At most {kept / 1e6:.1f} MB were {where}, of the {most / 1e6:.1f} MB allowed")
    return calls


def _count_lost_puts(history):
    """The checker says whether a power cut was entitled to them."""
    count = 0
    for lives in (lives for name in history.producers() for lives in history.of(name)):
        for last, life in pairwise(lives):
            saved = (call.step for call in last.made("put") if call.returned)
            count += sum(step >= life.join.next[OUTPUT] for step in saved)
    return count


def _print_failovers(history, calls):
    """Ranks' work is uneven, so a failover shows more sharply in the longest put than in a step.

    Puts that begin once two copies are back can only be waiting for consumers.
    """
    puts = np.array([(c.began, c.ended) for c in calls if c.call == "put" and c.returned]).T
    ends, gaps = _steps(history)
    kinds = {}
    for fault in (fault for fault in history.faults if fault.settled):
        during = puts[:, (fault.began < puts[1]) & (puts[0] < fault.copied)]
        began, ended = during[:, (during[1] - during[0]).argmax()]
        step = gaps[(fault.began < ends) & (ends < fault.settled)].max()
        row = ended - began, ended - fault.began, step, fault.copied - fault.began
        kinds.setdefault(fault.kind, []).append(row)
    print(f"\nA usual step takes {median(gaps):.2f} s, and a put {median(puts[1] - puts[0]):.3f} s")
    titles = "longest put", "its end", "longest step", "two copies"
    print(f"{'Seconds; median and worst':27}", *(f"{title:>15}" for title in titles))
    for kind, rows in kinds.items():
        print(f"{kind:27}", *(f"{_spread(column):>15}" for column in zip(*rows, strict=True)))


def _steps(history):
    """When the ocean as a whole got a step further, and how long that took."""
    reached = {}
    for rank, lives in enumerate(history.of("ocean")):
        for call in (call for life in lives for call in life.made("put") if call.returned):
            by_rank = reached.setdefault(call.step, {})
            by_rank[rank] = min(call.ended, by_rank.get(rank, np.inf))
    moments = np.sort([max(by_rank.values()) for by_rank in reached.values()])
    return moments[1:], np.diff(moments)


def _print_stalls(history):
    """A stall is the longest step."""
    ends, gaps = _steps(history)
    print(f"\n{'Seconds; median and worst':27} {'count':>5} {'stall, alone':>15} {'recovery':>15}")
    for kind, count in sorted(Counter(fault.kind for fault in history.faults).items()):
        faults = [fault for fault in history.faults if fault.kind == kind and fault.settled]
        stalls = [
            gaps[(fault.began < ends) & (ends < fault.settled)].max(initial=0)
            for fault in faults
            if fault.alone
        ]
        recoveries = [fault.settled - fault.undone for fault in faults]
        print(f"{kind:27} {count:5} {_spread(stalls):>15} {_spread(recoveries):>15}")


def _spread(seconds):
    return f"{median(seconds):6.2f} {max(seconds):6.2f}" if seconds else ""
