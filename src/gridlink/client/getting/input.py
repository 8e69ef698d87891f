"""One input of one rank: the general way of a get, in two halves, `fetch` and `commit`.

The rows come from the input's `Source` if they can, and otherwise in a delivery from the holders.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from math import inf

import numpy as np

from gridlink.client.direct import DirectSource
from gridlink.client.frame import Frame
from gridlink.client.getting import ahead
from gridlink.client.getting.assembler import FrameAssembler, Layout
from gridlink.client.getting.bundled import BoardSource
from gridlink.client.getting.confirmation import Confirmation
from gridlink.client.getting.read_cursor import ReadCursor, ReadReceipt
from gridlink.client.getting.securing import Securing
from gridlink.client.getting.source import Source
from gridlink.client.getting.unit_conversion import assembler_for
from gridlink.client.getting.versions import of_its_time
from gridlink.client.net.poll import Delivered, Poll
from gridlink.client.net.session import Session
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools
from gridlink.plan import codec
from gridlink.plan.field_groups import field_groups
from gridlink.plan.registration import Registration
from gridlink.plan.schedule import AssemblyPlan, RankSchedule
from gridlink.upgrade.weights import is_fault_of_grids
from gridlink.wire import messages as m
from gridlink.wire.body import Buffer
from gridlink.wire.segment import RankSegment

log = logging.getLogger(__name__)

LEAST_TIMEOUT = 0.1
"""Time to ask the holders, without which polling with no timeout would never find a read."""


def deadline_of(began: float, timeout: float | None) -> float:
    return inf if timeout is None else began + max(timeout, LEAST_TIMEOUT)


class Input:
    _is_whole = True
    """It is no part of a merged input."""

    def __init__(
        self, session: Session, cursor: ReadCursor, registration: Registration, most_ranks: int
    ) -> None:
        self._session, self.coupling, self._registration = session, cursor.coupling, registration
        self._name, self._now, self._most_ranks = self.coupling.name, session.poller.now, most_ranks
        self.cursor, self.cursors, self.next_time = cursor, [cursor], cursor.next_time
        self.assembler: FrameAssembler | None = None
        self._served: tuple[int, int] | None = None
        """As `RankSchedule.reads`."""
        self._direct: DirectSource | None = None
        self.source: Source | None = None
        self.layout: Layout = "bundles"
        self.builds_ahead = self.wants_building = False
        self.next_frame: Frame | None = None
        self._confirmation = Confirmation(session)
        self.securing = Securing(session, self._name)
        self._unconfirmed: tuple[int, Frame] | None = None
        """An attachment, and the frame of a get that timed out on it for want of only that."""
        self._note_in: RankSegment | None = None
        """The only segment in which the read that was fetched may be noted."""
        self.awaited = -1, 0.0
        """A read, and when its first get began. An interrupt must not renew the source's time."""
        self.waited = 0.0
        self.has_sources: bool | None = None
        self._finishes: list[AssemblyPlan] = []

    @property
    def is_usual(self) -> bool:
        """Whether a plan may make the reads after the one that has just been made."""
        cursor = self.cursor
        return bool(
            self.source
            and not self._session.old_grid
            and (not self.securing.is_needed or self.securing.is_watched(cursor.word))
            and cursor.noted_in
            and cursor.noted_in is self._session.segment
            and (cursor.next or 0) >= cursor.offered
            and not (self.coupling.input.versions or (self._served and self._served[1] < m.ANY))
        )

    def reached(self) -> Bools:
        """For each of the rank's cells, whether it has a source. Once a get has had its frame."""
        groups = zip(field_groups(self.coupling), self._finishes, strict=True)
        rows = [np.diff(finish.operator.starts) for group, finish in groups if not group.budget]
        return np.asarray(np.any(rows, axis=0))

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        """The read is still unread, until `commit`."""
        if self._served and not self._served[0] <= time < self._served[1]:
            self._forget_schedule()
        session, source, frame = self._session, self.source, None
        deadline = deadline_of(began, timeout)
        if time != self.cursor.next or self.cursor.is_initial:
            self.cursor.check(time, deadline)
        self._confirmation.ask(self._name, time)
        if self._unconfirmed is not None:
            (attachment, built), self._unconfirmed = self._unconfirmed, None
            frame = built if (attachment, built.time) == (session.attachment, time) else None
        if frame is None and source is not None and session.fatal is None:
            if self.awaited[0] != time:
                self.awaited = time, began
            until = self.awaited[1] + source.patience
            if timeout is not None and timeout / 2 < source.patience:
                until = began + timeout / 2
            frame = self._from_source(source, time, until, deadline)
        if frame is None:
            lately, alone = began - session.patience, session.poller.is_only_thread
            session.poll(self._name, time).begin_get(timeout, session.polls, lately, alone)
            frame = self._from_holders(time, deadline)
        self._unconfirmed, built_at = (session.attachment, frame), self._now()
        poll = session.poll(self._name, time)
        try:
            if self.securing.is_needed:
                self.securing.wait(time, deadline, poll)
            self._confirmation.wait(began, deadline, poll)
        finally:
            self.waited += self._now() - built_at
        self.next_frame = self._unconfirmed = None
        poll.timed_out = -inf
        read = self.coupling.input
        return of_its_time(frame, read) if read.versions and self._is_whole else frame

    def commit(self, time: int) -> ReadReceipt:
        """If the attachment has ended since `fetch`, the next one must have the read on record."""
        session, cursor, segment = self._session, self.cursor, self._note_in
        while not (session.attached and session.segment is segment and cursor.note(time)):
            session.wait(session.submit(m.Get(self._name, time), m.Okay))
            segment = session.segment
        if self.source is not None:
            self.source.passed(time)
        cursor.passed(time)
        cursor.heed_alarm()
        session.polls.pop(self._name, None)
        self.wants_building = self.builds_ahead
        return cursor.receipt

    def build_ahead(self) -> None:
        assembler, source, time = self.assembler, self.source, self.cursor.next
        if self.wants_building and assembler and source and time is not None:
            self.next_frame = ahead.build(assembler, self.layout, source, time)
            self.wants_building = self.next_frame is None

    def try_to_build(self, time: int, rows: list[Buffer]) -> Frame | None:
        assert self.assembler is not None
        try:
            return self.assembler.frame(time, self.layout, rows)
        except (ValueError, ConfigError):
            return None  # If the rows were sound, a delivery raises it again.

    def _from_source(
        self, source: Source, time: int, until: float, deadline: float
    ) -> Frame | None:
        """The short way. A rank with no word must still have each read on record, by the log."""
        session, began = self._session, self._now()
        segment = session.segment
        if segment is None and source is not self._direct:
            return None
        try:
            if segment is None or not self._await_cursor(until, deadline):
                call = session.submit(m.Get(self._name, time), m.Okay)
                session.wait(call, deadline, poll=session.poll(self._name, time))
            rows = source.await_rows(time, until)
        finally:
            self.waited += self._now() - began
        if rows is None or session.segment is not segment:
            return None
        return self._build(source, time, rows)

    def _await_cursor(self, until: float, deadline: float) -> bool:
        """Whether the read may be made with no word from the near holder."""
        session, cursor = self._session, self.cursor
        if cursor.is_saved():
            return True
        until = max(until, min(self._now() + LEAST_TIMEOUT / 2, deadline))
        while cursor.carrier is not None and cursor.carrier.message.ticket in session.calls:
            if (left := until - self._now()) <= 0 or session.fatal:
                break
            session.poller.wait(left)
        return cursor.is_saved()

    def _build(self, source: Source, time: int, rows: list[Buffer]) -> Frame | None:
        """None if the rows have changed under it, or the rank's attachment is over.

        A holder that is dead or frozen closes no word. The news is then in the rank's sockets.
        """
        session, frame = self._session, self.next_frame
        segment = session.segment
        if frame is None or frame.time != time:
            frame = self.try_to_build(time, rows)
        session.poller.wait(0)
        if session.fatal or session.segment is not segment or not source.is_intact():
            return None
        self._note_in = segment
        return frame if segment is None or segment.is_open(self.cursor.word) else None

    def _from_holders(self, time: int, deadline: float) -> Frame:
        """The holders may point back to the source."""
        direct = self._direct
        arrived = (lambda: direct.has(time) and self.cursor.is_saved()) if direct else None
        delivery = self._ask_holders(time, deadline, arrived, board=True)
        if delivery is None and (source := self.source) is not None:
            rows = source.await_rows(time, 0)
            frame = None if rows is None else self._build(source, time, rows)
            if frame is not None:
                return frame
        if delivery is None:
            delivery = self._ask_holders(time, deadline, None, board=False)
        assert self.assembler is not None and delivery is not None
        self._note_in = self._session.segment
        return self.assembler.frame(time, "delivery", [delivery])

    def _ask_holders(
        self,
        time: int,
        deadline: float,
        arrived: Callable[[], bool] | None,
        board: bool,
    ) -> Buffer | None:
        session, began = self._session, self._now()
        poll = session.poll(self._name, time)
        if not board:  # Those that are still to come would have no rows.
            poll.forget_answers()
        try:
            delivered = self._await_delivery(poll, deadline, arrived, board)
        finally:
            self.waited += self._now() - began
        if delivered is None:
            return None
        reply, body, attachment = delivered
        if reply.unmade:
            self.cursor.bound_offers(reply.unmade)
        if self.assembler is None:
            schedule = codec.decode(session.schedules[self._name].data, RankSchedule)
            self._take_schedule(schedule)
        if self._direct is not None:
            self._direct.connect(reply.addresses)
        elif reply.board and session.inbox and attachment == session.attachment:
            every, word = self.coupling.input.every, self.cursor.word
            with suppress(OSError):  # At the process's limits, the holders deliver.
                self.source = BoardSource(session, session.inbox, reply.board, every, word)
        return body.data if body else None

    def _await_delivery(
        self, poll: Poll, deadline: float, arrived: Callable[[], bool] | None, board: bool
    ) -> Delivered | None:
        """The answer to this get, or to an earlier one that timed out."""
        session = self._session

        def has_late() -> bool:
            return poll.late is not None and session.attached and not session.fatal

        if poll.late is not None:
            session.poller.wait(0)  # This life may have been replaced since.
        deadline += poll.extra_time()
        get = m.Get(self._name, poll.time, True, self.assembler is None, board, poll.is_brief)
        get.may_go_on, get.others = poll.may_go_on, poll.others
        call = session.submit(get, m.Delivery)
        session.wait_until(
            call, lambda: has_late() or bool(arrived and arrived()), deadline, poll=poll
        )
        late, poll.late = poll.late if has_late() else None, None
        if call.reply is None:
            session.drop(call)
            return late
        own = Delivered(call.reply, call.body, call.attachment)
        return late if late and own.body is None else own

    def _take_schedule(self, schedule: RankSchedule) -> None:
        part = schedule.part
        if is_fault_of_grids(part.fault):
            self._session.old_grid = f"{self.coupling.key} {part.fault}"
            log.warning("%s", self._session.old_grid)
        self._served = schedule.reads
        self.has_sources = schedule.will_have_sources or any(each.size for each in part.finishes)
        self._finishes = part.finishes
        if part.lanes:
            self._direct = DirectSource(self._session, self.coupling, part.lanes, self._most_ranks)
            self.source, self.layout = self._direct, "packets"
        self.assembler = self._assembler_type()(self.coupling, schedule, self._registration)
        self.builds_ahead = ahead.pays(self.assembler)
        del self._session.schedules[self._name]

    def _forget_schedule(self) -> None:
        """The read has other weights. As for a first get, the holders send its schedule."""
        if self._direct is not None:
            self._direct.close()
        self._served = self.assembler = self.source = self._direct = self.next_frame = None
        self._unconfirmed, self.layout = None, "bundles"

    def _assembler_type(self) -> type[FrameAssembler]:
        return assembler_for(self.coupling.input)
