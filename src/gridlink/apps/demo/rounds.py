"""The order in which coupled steps take turns with steps that lack only the coupler.

A round has four coupled steps in a row and one step of each control, in random order. The coupled
steps leave work behind in brokers and consumers, so settling steps follow them until it is done.
Whatever it adds to those steps counts as coupling. See journal/measuring-overhead.md.
"""

import random
from enum import IntEnum

COUPLED_STEPS = 4
"""In a row, so that a checkpoint and the writing ahead of it are as close as in a real run."""
KNOWN_SHARE = 0.02


class Arm(IntEnum):
    FREE = 0
    NULL = 1
    """The same as a free step, so it should show no overhead."""
    KNOWN = 2
    """It has `KNOWN_SHARE` more work."""
    SETTLING = 3
    COUPLED = 4


def round_of(step: int) -> int:
    """Step 0 is the set-up, and is in no round."""
    return (step - 1) // COUPLED_STEPS


def steps_of(number: int, last: int) -> range:
    return range(number * COUPLED_STEPS + 1, min((number + 1) * COUPLED_STEPS, last) + 1)


def order(number: int) -> list[Arm]:
    """The same in every rank. The first controls come first, to show the coupler at rest."""
    arms = random.Random(number).sample([Arm.FREE, Arm.NULL, Arm.KNOWN, Arm.COUPLED], 4)
    return arms if number else sorted(arms)
