"""What a shard knows of one rank. The fields' names are those of the shard's files.

A *member* is a rank, a *stream* is one of its outputs, and a *feed* is what a stream keeps for one
coupling.
"""

import msgspec
from msgspec import Struct

from gridlink.broker.state.blob import Blob
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import Period, count_due
from gridlink.wire import messages as m
from gridlink.wire.carryover import UNCHECKED

DIGEST = 8
"""The bytes that are kept of each step's digest."""


class Retention(Struct):
    """What one producer rank keeps for one coupling."""

    floor: int
    """The first read that is still kept."""
    reads: dict[int, Blob] = {}
    """By the time of the read: a piece, or the total of a whole window."""
    unfolded: dict[int, Blob] = {}
    """By the time of the put."""
    total: Blob | None = None
    through: int = 0
    """The last put in `total`."""
    grafts: dict[int, Blob] = {}
    """By the time of the put: rows that an earlier decomposition had folded that far."""
    cuts: dict[int, "Retention"] = {}
    """By the first put that each lacks: the feed as it was at a cut."""
    whole_from: int = 0
    """Reads before this may lack cells or planes, which were gone when the run was edited."""
    paired_from: dict[str, int] = {}
    """For each vector that the input has gained, the first read whose window began with it."""
    partial: bool = False
    """Whether this copy for a cut has invalid cells in place of some that nobody read."""

    def folded(self, coupling: Coupling, times: list[int], total: Blob) -> int | None:
        """The total now holds these puts too. Gives its read, if they end that read's window."""
        for copy in self.cuts.values():
            if times[-1] in copy.unfolded and times[0] == min(copy.unfolded):
                copy.folded(coupling, times, total)
        for time in times:
            del self.unfolded[time]
            self.grafts.pop(time, None)
        self.total, self.through = total, times[-1]
        read = times[-1] + coupling.input.lag
        if read % coupling.input.every:
            return None
        self.reads[read], self.total = total, None
        return read


class OutputState(Struct):
    """One output of one rank."""

    period: Period
    next: int = 0
    digests: bytearray = msgspec.field(default_factory=bytearray)
    """Of the last steps before `next`."""
    feeds: dict[str, Retention] = {}
    inherited: int = 0
    """The first put that was never made before today's weights."""

    def compare(self, time: int, digest: bytes) -> m.Outcome:
        start = len(self.digests) - count_due(self.period, time, self.next) * DIGEST
        if start < 0 or self.digests[start : start + DIGEST] == UNCHECKED:
            return "forgotten"
        return "same" if self.digests[start : start + DIGEST] == digest[:DIGEST] else "differs"


class Cursor(Struct):
    """One input of one rank. `kept` is `unread`, or the read before it."""

    every: Period
    kept: int
    """The latest read asked for. Without checkpoints, those before it may go."""
    unread: int
    reach: int
    """The last read at which a new life may begin; ANY if later reads may have been forgotten."""
    advance: int = 0
    """A read that the rank may have made with no further write."""
    early: int = 0
    """The read after the last that the `initial` file answered."""
    finished: int = 0
    """The first unread read when the rank last closed."""
    reached: int = 0
    """Earlier generations have made, or may have made, the read before this."""
    inherited: int = 0
    """The first read that cannot have had earlier weights; ANY if reads were forgotten."""
    in_doubt: bool = False
    """The get of the read before `unread` is not known to have returned."""
    offered: int = 0
    """Some life may have got the reads before this."""
    offered_to: int = 0
    """The only life that may have got the last of those, or 0."""

    @property
    def next_read(self) -> int:
        """Where a new life is told to begin."""
        return self.kept if self.in_doubt else self.unread

    def ask(self, time: int) -> None:
        """The last read, if it is asked for again, is unread again."""
        if time >= self.kept:
            self.kept, self.unread, self.in_doubt = time, time, False
        self.reach = self.kept + self.every

    def offer(self, time: int, life: int) -> None:
        """That life may get this read, with no further word to the holders."""
        if time + self.every > self.offered:
            self.offered, self.offered_to = time + self.every, life
        elif time + self.every == self.offered and life != self.offered_to:
            self.offered_to = 0

    def withdraw(self, time: int, life: int) -> None:
        """That life has not got this read, and cannot now."""
        if (self.offered, self.offered_to) == (time + self.every, life):
            self.offered, self.offered_to = time, 0

    def returned(self, unread: int) -> None:
        """The gets before `unread` have returned."""
        if unread >= self.unread:
            self.in_doubt = False

    def has_asked(self, time: int) -> bool:
        """Whether asking for this read would change nothing."""
        is_past = time < self.kept or time == self.kept == self.unread
        return is_past and self.reach == self.kept + self.every

    def passed(self, unread: int, notes: bool = True) -> None:
        """The rank has made the reads before `unread`. If it `notes`, it may make that one too."""
        if notes and unread > self.advance:
            self.advance = unread
        if unread > self.unread:
            self.unread, self.in_doubt = unread, True
            if unread - self.every > self.kept:
                self.kept = unread - self.every
            self.reach = self.kept + self.every

    def skip_to(self, unread: int) -> None:
        if unread > self.unread:
            self.kept = self.unread = self.reach = unread
            self.in_doubt = False

    def take_back(self, time: int) -> None:
        """The last get did not return. Its read is still kept."""
        if self.kept <= time < self.unread:
            self.unread, self.in_doubt = time, False

    def close(self, life: int) -> None:
        self.withdraw(self.unread, life)
        self.advance, self.finished, self.in_doubt = 0, self.unread, False
        if self.reach != m.ANY:  # A read that is in doubt from an earlier life stays so.
            self.reach = self.unread + self.every * (self.offered > self.unread)

    def last_start(self, watched: bool = False) -> int:
        """The last read at which a new life may begin, if the rank's word is `watched` or not."""
        past_advance = self.advance + self.every if self.advance and not watched else 0
        return max(self.reach, self.unread, past_advance)


class RankState(Struct):
    registration: Blob
    streams: dict[str, OutputState]
    cursors: dict[str, Cursor]
    checkpointing: bool
    """Whether it may replay from its own checkpoint."""
    life: int = 0
    generation: int = 0
    host: str = ""
    pid: int = 0
    address: str = ""
    closed: bool = False
    has_closed: bool = False
    recovered: bool = False
    """Its last calls may have been forgotten."""
    checkpoint: int = 0
    time: int | None = None
    marks: tuple[int, ...] = ()
    """The checkpoints that this life has taken, and does not know to be complete."""
    unwinding: bool = False
    """It closed while an exception was on its way through the model."""

    def note_inherited(self) -> None:
        """Before its first call under today's weights, so that no call moves their changeover."""
        for stream in self.streams.values():
            stream.inherited = stream.next
        for cursor in self.cursors.values():
            unrecorded = cursor.every * (cursor.finished != cursor.reached)
            cursor.inherited = m.ANY if cursor.reach == m.ANY else cursor.reached + unrecorded

    def end_job(self) -> None:
        """Its close counts no more. It may live on, in another history."""
        for cursor in self.cursors.values() if self.closed else ():
            cursor.finished = cursor.unread
        self.closed, self.address = False, ""
