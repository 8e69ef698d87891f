"""The rule for stale files, on a table of histories. A file's time is the day that it ends."""

import pytest

from gridlink.util.outside.stretches import EARLIER, Facts, Progress, Stretch, judge
from gridlink.util.starts import Past, Start


def past_of(text, seal="own"):
    """`a` is a clean start, `a!2` an unclean one with its last cut, and `a<2` a rewind."""
    starts, rewinds = [], []
    for word in text.split():
        kind = {"": "clean", "!": "unclean", "<": "rewind"}[word[1:2]]
        rewinds += [int(word[2:])] if kind == "rewind" else []
        starts.append(Start(word[0], kind, int(word[2:] or 0), len(rewinds)))
    return Past(seal, tuple(starts), tuple(rewinds))


def wrote(start, first, last, rewinds=0, lag=1, seal="own", **more):
    return Stretch(start, seal, rewinds, first, last, lag, **more)


def months_after(t, months):
    return t + 3 * months


def days(stretches):
    return [day for each in stretches for day in range(each.first, each.last + 1)]


A, B = wrote("a", 1, 4), wrote("b", 5, 8)
AFTER_A_REWIND = [wrote("a", 1, 2), wrote("c", 3, 6, rewinds=1)]
RESTORED = wrote("a", 1, 4, seal="before the restore")
OLD = [wrote(f"{EARLIER}known", 1, 2), wrote(f"{EARLIER}trial", 3, 4), wrote(EARLIER, 5, 6)]

HISTORIES = {
    "a chain of jobs": ([A, B], "a b c", {}, []),
    "a backup from between them": ([A, B], "a x", {}, [5, 6, 7, 8]),
    "another run": ([A, B], "x", {}, [1, 2, 3, 4, 5, 6, 7, 8]),
    "a rewind into the last job": ([A, B], "a b r<6", {}, [7, 8]),
    "a rewind into the first": ([A, B], "a b r<2", {}, [3, 4, 5, 6, 7, 8]),
    "a rewind to the end": ([A, B], "a b r<8", {}, []),
    "the same, if a file has the put at its end": ([wrote("a", 1, 4, lag=0)], "a r<4", {}, [4]),
    "the earliest of several rewinds": ([A], "a r<3 b s<1 c t<2", {}, [2, 3, 4]),
    "a rewind that the files have heeded": (AFTER_A_REWIND, "a r<2 c d", {}, []),
    "a later rewind to a later cut": (AFTER_A_REWIND, "a r<2 c s<4", {}, [5, 6]),
    "a backup from before that rewind": (AFTER_A_REWIND, "a x", {}, [3, 4, 5, 6]),
    "a backup that is rewound in its turn": (AFTER_A_REWIND, "a s<1", {}, [2, 3, 4, 5, 6]),
    "a power cut": ([A], "a b!2", {"progress": Progress("a", 4)}, []),
    "a backup from mid-job": ([A], "a b!2", {"progress": Progress("a", 3)}, [4]),
    "one from before that job's first file": (
        [A, wrote("b", 5, 8, is_noted=True)],
        "a b c!4",
        {"progress": Progress("a", 4)},
        [5, 6, 7, 8],
    ),
    "one from before any file": ([wrote("a", 1, 4, is_noted=True)], "a b!2", {}, [3, 4]),
    "one whose writer was behind its cut": ([A], "a b!2", {"progress": Progress("a", 1)}, [3, 4]),
    "a crash of a guest that may not note": ([A, B], "a b c!4", {"progress": Progress("a", 4)}, []),
    "a rewind to between two puts": ([wrote("a", 1, 8, lag=4)], "a r<2", {}, [6, 7, 8]),
    "the same in months": ([wrote("a", 1, 8, lag_months=1)], "a r<2", {}, [5, 6, 7, 8]),
    "a crash that a writer has gone on from": ([A, B], "a b!2 c", {"is_guest": True}, []),
    "a guest's machine after a power cut": ([A], "a b!2", {"is_guest": True}, []),
    "a guest's machines, restored from mid-job": (
        [RESTORED],
        "a b!2 c",
        {"is_guest": True},
        [3, 4],
    ),
    "the same, restored after a stop": ([RESTORED], "a b", {"is_guest": True}, []),
    "the same for a component, which compares": ([RESTORED], "a b!2", {}, []),
    "an earlier release's trial": (OLD, "a", {}, [3, 4]),
    "its rewind": ([wrote(EARLIER, 1, 6, rewinds=1)], "r<2", {"heeded": (2,)}, []),
    "a backup's other one": ([wrote(EARLIER, 1, 4, rewinds=1)], "r<2", {"heeded": (4,)}, [3, 4]),
    "a backup from before it": ([wrote(EARLIER, 1, 4, rewinds=1)], "a", {"heeded": (2,)}, [3, 4]),
    "a machine that missed it": (
        [wrote(EARLIER, 1, 4, rewinds=1)],
        "a",
        {"heeded": (2,), "is_apart": True},
        [],
    ),
    "and a rewind after the upgrade": (OLD, "a r<5", {}, [3, 4, 6]),
}


@pytest.mark.parametrize("history", HISTORIES)
def test_which_files_a_history_lacks(history):
    stretches, starts, facts, stale = HISTORIES[history]
    facts = Facts(lambda start: "trial" not in start, months_after, **facts)
    verdict = judge(stretches, past_of(starts), facts)
    assert days(verdict.stale) == stale
    assert days(verdict.kept) == [day for day in days(stretches) if day not in stale]
    assert [day for day in days(stretches) if not verdict.keeps(day)] == stale


def test_a_long_chain_is_judged_in_time_that_grows_with_its_length():
    class Counted(tuple):
        def __iter__(self):
            looks.append(len(self))
            return super().__iter__()

    looks, jobs = [], 5000
    starts = Counted(Start(str(n), "unclean", n, 0) for n in range(jobs))
    stretches = [wrote(str(n), n, n) for n in range(jobs + 1)]
    assert days(judge(stretches, Past("own", starts), Facts(bool, months_after)).stale) == [jobs]
    assert sum(looks) < 10 * jobs
