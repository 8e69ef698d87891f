"""Which run a folder, a disk or a connection belongs to.

A copy of a run that is started becomes a run of its own. `seal.py` tells which folder is the copy.
"""

import os

from msgspec import Struct

UNNAMED = "unnamed-"
"""With a random end, it stands for the run of a disk that was copied before it was stamped."""
UNSTARTED = "an unstarted copy"
"""What such a folder greets with, so that no run obeys it."""


class Identity(Struct, frozen=True):
    run: str = ""
    """Random. Machines that share no folder have none until their coordinator gives them one."""
    copy_of: tuple[str, ...] = ()
    """The runs that this one branched from."""

    @property
    def lineage(self) -> tuple[str, ...]:
        """The run, or for a copy that has yet to be given one, those that it is known to be of."""
        named = (parent for parent in self.copy_of if not parent.startswith(UNNAMED))
        return (self.run,) if self.run else tuple(named)

    def is_related_to(self, other: "Identity") -> bool:
        """Whether the two are one run, or began as copies of one."""
        return bool({self.run, *self.copy_of} & {other.run, *other.copy_of} - {""})


def new_id() -> str:
    return os.urandom(16).hex()
