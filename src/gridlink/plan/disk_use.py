"""How far a shard's log may outgrow what it keeps. Holders go by these rules, and `plan` too."""

from math import ceil

BLOCK = 4096
PREALLOCATED = 256 << 10
"""The most zeros that are written ahead of a log's end."""
STEPS_A_FILE, MOST_FULL_FILES = 4, 10
"""Of a log of puts. With more files than that, the disks are behind, and puts wait for them."""
LOGGED_FILES = MOST_FULL_FILES + 2
LOGGED_STEPS = STEPS_A_FILE * LOGGED_FILES
LARGE_STEP = 1 << 20
"""A file of smaller steps ends only at a tick, or once it has as much as two of these."""
RANKS_A_WRITER = 32
_LEAST_SLACK, _MOST_SLACK, _SLACK_STEPS = 1 << 20, 32 << 20, 16
_LONGEST_LOG = 256 << 20


def slack(step: int) -> int:
    """Bytes that are not worth a new file to get back, where one step of the shard has `step`."""
    return min(max(_SLACK_STEPS * step, _LEAST_SLACK), _MOST_SLACK)


def most_logged(step: int, totals: int, ranks: int, tight: bool) -> int:
    """In a log of puts. Any of its files may have taken a base, with the means' `totals`."""
    least = 0 if tight else ceil(ranks / RANKS_A_WRITER) * STEPS_A_FILE * LARGE_STEP // 2
    return LOGGED_FILES * (max(STEPS_A_FILE * step, least) + totals)


def most_waste(kept: int, slack: int) -> int:
    """The bytes in older files that a snapshot leaves there, though it names none of them."""
    return max(kept // 8, slack)


def most_appended(kept: int, snapshot: int, slack: int) -> int:
    """The bytes that may follow a snapshot. They pay for the next one."""
    return max(min(kept // 8, _LONGEST_LOG), 3 * snapshot, slack)


def most_on_disk(kept: int, snapshot: int, spare: int) -> int:
    """Except while a snapshot is being written, beside the files that it will replace."""
    log = snapshot + most_appended(kept, snapshot, spare)
    return kept + most_waste(kept, spare) + log + 2 * PREALLOCATED
