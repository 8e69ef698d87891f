"""An input that is read between its output's puts, at one rank.

The brokers serve an ordinary input, with one read for each put. The rank holds the frames of the
two puts around the model's time, and makes the model's frames from those.
"""

from collections.abc import Mapping
from functools import partial

import numpy as np

from gridlink.client.frame import Frame
from gridlink.client.frame_pool import FramePool
from gridlink.client.getting.confirmation import Confirmation
from gridlink.client.getting.input import Input, deadline_of
from gridlink.client.getting.merged_input import MergedInput
from gridlink.client.getting.read_cursor import ReadCursor, ReadReceipt
from gridlink.client.getting.stacked_input import StackedInput
from gridlink.client.net.pending_call import PendingCall
from gridlink.client.net.session import Session
from gridlink.config.bearings import bearings_as_got
from gridlink.config.coupling import BetweenCoupling
from gridlink.config.times.between import Line
from gridlink.grids.arrays import Floats
from gridlink.regrid.float_mode import in_standard_mode
from gridlink.upgrade.directions import earlier_line
from gridlink.wire import messages as m


class ModelCursor(ReadCursor):
    """Counts the model's gets. The holders note them as they do those of an `initial` file."""

    def __init__(self, session: Session, coupling: BetweenCoupling, served: ReadCursor) -> None:
        first = coupling.first
        unbegun = m.Joined(0, {}, {coupling.name: (first, first, first)}, False, False)
        super().__init__(session, coupling, unbegun, served.word, None)
        self._served, self._gets, self.early = served, coupling, served.early
        self.offered = self.served_earlier = self.early
        self.heed_offers()
        self.finished = served.finished
        self._told: PendingCall[m.Okay] | None = None

    def heed_offers(self) -> None:
        """A life that had a get's puts may have made it, and died before the holders heard."""
        coupling, offered = self._gets, self._served.offered
        unhad = coupling.first_needing(offered - coupling.input.lag) if offered < m.ANY else m.ANY
        self.offered = max(self.offered, min(offered, coupling.first), unhad)

    @property
    def made_before(self) -> int:
        if self.next is not None:
            return max(self.next, self.early)
        known = max(self.early, self._session.restart_time)
        return max(self._served.made_before, self.coupling.round_up(known))

    @property
    def oldest_kept(self) -> int:
        return self._served.oldest_kept

    def next_time(self) -> int:
        if self.next is not None:
            return self.next
        if self._served.next is None:
            known = max(self.early, self._session.restart_time, self._served.oldest_held())
            self._unread = max(self.coupling.first, self.coupling.round_up(known))
        return self._unread

    def check(self, time: int, deadline: float) -> None:
        """An earlier life may have died as a get returned. `served` checks what is still kept."""
        reached = max(self._served.made_before, self.early, self._session.restart_time)
        first = self.coupling.first
        if self.next is None and reached == first and (time <= first or self.next_time() == first):
            return super().check(time, deadline)
        self.check_exists(time)
        self.check_next(time)
        if self.next is None and reached != m.ANY:
            unread = self.next_time()
            in_doubt = self._served.may_be_past_early and unread == self.early
            if time > unread + self._every * in_doubt:
                raise self.would_skip(unread)
        self.check_losses(time)
        self.tell_receipt()

    def lost_before(self, time: int) -> int | None:
        if self.next is not None or time <= max(self.coupling.first, self._session.restart_time):
            return None
        _, last = self._gets.served_reads(time - self._every)
        return self._served.lost_before(last + self._served.coupling.input.every)

    def begin_at(self, time: int) -> None:
        """This life's first get has taken a put."""
        self._unread = time
        self.tell(time, early=True)

    def tell(self, unread: int, notes: bool = False, early: bool = False) -> PendingCall[m.Okay]:
        self._told = super().tell(unread, notes, early)
        return self._told

    def await_holders(self, read: int, deadline: float) -> None:
        """Until both have this position, which is all that a new life and a cut go by."""
        if (told := self._told) is not None and told.reply is None:
            poll = self._session.poll(self._name, read)
            self._session.wait_until(told, None, deadline, poll=poll, keeps=True)

    def take_back(self, time: int) -> None:
        self.next = self.next and min(self.next, time)


class BetweenInput:
    def __init__(
        self, session: Session, coupling: BetweenCoupling, served: Input, cells: tuple[int, ...]
    ) -> None:
        self._session, self.coupling, self.served = session, coupling, served
        self.cursor = ModelCursor(session, coupling, served.cursor)
        self.cursors: list[ReadCursor] = [self.cursor]
        self.next_time, self.reached = self.cursor.next_time, served.reached
        self._confirmation = Confirmation(session)
        self._specs, self._turns = coupling.fields, bearings_as_got(coupling)
        self._rules = {name: field.between for name, field in coupling.input.fields.items()}
        self._pool = FramePool(self._specs, cells, self._specs)
        self._held: dict[int, Frame] = {}
        """The last two served reads. The model never sees their arrays, which it might change."""
        self._lines: dict[str, Line] = {}
        self._plain_until = -1
        """An earlier release may have made the gets that need no served read past this one."""

    @property
    def wants_building(self) -> bool:
        return self.served.wants_building

    @property
    def has_sources(self) -> bool | None:
        return self.served.has_sources

    @property
    def waited(self) -> float:
        return self.served.waited

    @waited.setter
    def waited(self, seconds: float) -> None:
        self.served.waited = seconds

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        """The served reads stay made, even if this get does not return."""
        session, name, served = self._session, self.coupling.name, self.served
        self.cursor.check(time, deadline := deadline_of(began, timeout))
        before, last = self.coupling.served_reads(time)
        for read in sorted({before, last} - self._held.keys()):
            self.cursor.await_holders(read, deadline)  # To ask for a read releases an earlier one.
            frame = served.fetch(read, began, timeout)
            if served.assembler and served.assembler.has_plain_bearings:
                self._plain_until = read
            self.cursor.heed_offers()
            words, at, unread = served.commit(read)
            words[at] = unread
            if self.cursor.next is None and not self._held:
                self.cursor.begin_at(time)
            self._held = {t: each for t, each in self._held.items() if t >= before} | {read: frame}
            self._lines = {}
        self._confirmation.ask_by(m.ReadDone(name, time, False, early=True, begins=True))
        frame = self._frame(time, before)
        self._confirmation.wait(began, deadline, session.poll(name, last))
        session.polls.pop(name, None)
        return frame

    def commit(self, time: int) -> ReadReceipt:
        self.cursor.passed_initial(receipt := ([0], 0, time + self.coupling.input.every))
        return receipt

    @in_standard_mode
    def _frame(self, time: int, before: int) -> Frame:
        after = before + self.served.coupling.input.every
        share, fields = (time - before) / (after - before), self._pool.take().fields
        one, other = self._held[before], self._held.get(after, self._held[before])
        used = {"hold": (one,), "next": (other,), "linear": (one, other) if share else (one,)}
        sources = {name: used[str(rule)] for name, rule in self._rules.items()}
        for name, field in fields.items():
            values, missing, frames = np.asarray(field), vars(field)["_mask"], sources[name]
            if len(frames) == 1:
                values[...], missing[...] = frames[0][name], vars(frames[0][name])["_mask"]
                continue
            if (line := self._lines.get(name)) is None:
                ends = np.asarray(one[name]), np.asarray(other[name])
                if after > self._plain_until:
                    line = Line(*ends, self._turns.get(name, 0))
                else:
                    line = earlier_line(self._specs[name], *ends)
                self._lines[name] = line
            line.at(share, values)
            np.logical_or(vars(one[name])["_mask"], vars(other[name])["_mask"], missing)
        fraction = partial(_fraction, sources, share)
        return Frame(time, self.coupling.window(time), fields, fraction, None, self._specs)


AnyInput = Input | MergedInput | StackedInput | BetweenInput


@in_standard_mode
def _fraction(sources: Mapping[str, tuple[Frame, ...]], share: float, name: str) -> Floats:
    if len(sources[name]) == 1:
        return sources[name][0].fraction(name)
    one, other = sources[name]
    fraction = Line(one.fraction(name), other.fraction(name)).at(share)
    return np.where(one[name].mask | other[name].mask, 0.0, fraction)
