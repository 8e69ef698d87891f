"""What a shard records so that its readers can be judged after an unclean end.

A *horizon* is the last read of one input that one rank may have got. Both holders' disks have it
before that get returns. A *loss* says where a shard's puts ended when it came back from its disks.
A reader has read a lost step if its horizon reaches into a loss of a later generation.
"""

from collections.abc import Callable, Iterable

from msgspec import Struct

from gridlink.config.coupling import Coupling

_UNBOUNDED = 1 << 62
ACCEPT_LOSSES = 'lost_reads = "accept"'
"""It follows the reader's name in a refusal. No restart of that reader can help."""

Gets = dict[str, int]
"""A read's time, by `gets_name`."""
LostFrom = tuple[int, int, int]
"""A producer rank's first put that a loss lacked, that loss's generation, and the rank."""


def output_name(component: str, rank: int, output: str) -> str:
    return f"{component} {rank} {output}"


def gets_name(component: str, rank: int, input: str) -> str:
    return f"{component} {rank} {input}"


class Loss(Struct, array_like=True):
    generation: int
    """The one that began without the puts."""
    saved: dict[str, int]
    """By `output_name`, the first put that the disks lacked. They had none of any other output."""


class Horizons(Struct, omit_defaults=True):
    """Merging is the only way that they rise, so the holders need not agree on an order."""

    ahead: Gets = {}
    """Of the readers that never wait for a disk. These run ahead of their gets."""
    exact: dict[str, tuple[int, int]] = {}
    """Of the others: the generation of the last get, and the latest read whose rows have come.

    The read is -1 once the rank has accepted its losses.
    """
    unknown: tuple[int, int] = (0, 0)
    """A generation that found no disk with whole horizons, and the put before which any may have
    been read by then."""

    @property
    def are_unknown(self) -> bool:
        """Whether horizons were lost, and no rewind has bounded the reads since."""
        return self.unknown[1] == _UNBOUNDED

    def give_up(self, generation: int) -> None:
        self.unknown = generation, _UNBOUNDED

    def merge(self, other: "Horizons") -> None:
        self.ahead |= {n: t for n, t in other.ahead.items() if t > self.ahead.get(n, -1)}
        self.exact |= {n: e for n, e in other.exact.items() if e > self.exact.get(n, (0, -1))}
        self.unknown = max(self.unknown, other.unknown)

    def with_reads(self, reads: Gets, generation: int) -> "Horizons":
        """The news that ranks have the rows of these reads. Their earlier reads still count."""
        last = {name: max(t, self.exact.get(name, (0, -1))[1]) for name, t in reads.items()}
        return Horizons(exact={name: (generation, time) for name, time in last.items()})

    def last_reads(self) -> Gets:
        exact = {name: time for name, (_, time) in self.exact.items() if time >= 0}
        return exact | {name: max(t, exact.get(name, t)) for name, t in self.ahead.items()}

    def may_be_refused(self, name: str, generation: int) -> bool:
        """Whether the rank may have read something, and has made no get in this generation."""
        got_in, time = self.exact.get(name, (0, -1))
        return got_in < generation and (time >= 0 or got_in < self.unknown[0])

    def first_lost(
        self, name: str, coupling: Coupling, losses: Iterable[LostFrom]
    ) -> LostFrom | None:
        """The earliest of these losses that took a put which the rank may have read."""
        (got_in, time), (unknown_in, before) = self.exact.get(name, (0, -1)), self.unknown
        last = coupling.puts_in(time)[1] if time >= coupling.first else -1

        def was_read(put: int, generation: int) -> bool:
            return got_in < generation and (put <= last or (got_in < unknown_in and put < before))

        return min((each for each in losses if was_read(*each[:2])), default=None)

    def rewind(self, cut: int, coupling_of: Callable[[str], Coupling | None]) -> None:
        """Forget the reads that are to be made again. `coupling_of` takes a coupling's key."""
        self.ahead, self.unknown = {}, (self.unknown[0], min(self.unknown[1], cut))
        for name, (generation, time) in self.exact.items():
            component, _, input = name.split()
            if coupling := coupling_of(f"{component}.{input}"):
                kept = coupling.first_after(cut) - coupling.input.every
                self.exact[name] = generation, min(time, kept if kept >= coupling.first else -1)
