"""A run's list of its starts and rewinds, by which a file outside its folder is known as its own.

A backup or a copy of the folder lacks the starts that came after it was made.
"""

from typing import Literal

from msgspec import Struct


class Start(Struct, frozen=True, array_like=True):
    """One start of the run's brokers, or one rewind."""

    id: str
    """No other start has it, in this run or in any copy."""
    kind: Literal["clean", "unclean", "rewind"]
    """A clean start follows an orderly stop, and so abandons nothing. An unclean one follows
    anything else. The ranks may outlive it, as they do when only the coordinator has restarted."""
    time: int
    """A rewind's cut. For any other start it is the run's last cut, or its beginning."""
    rewinds: int
    """How many the run has had, with this one."""


class Past(Struct, frozen=True):
    """All that a run knows of how it came to be where it is."""

    seal: str = ""
    """The seal's name. It is empty if the folder was written anew and has not started since."""
    starts: tuple[Start, ...] = ()
    """In order. Those of a release that kept no such list are missing."""
    rewinds: tuple[int, ...] = ()
    """The cut of every rewind, whichever release made it."""
    earlier: tuple[str, ...] = ()
    """The names that such a release gave its latest starts."""
