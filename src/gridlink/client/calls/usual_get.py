"""The usual get of one input, prepared once for an attachment.

A rank's caches are cold at each call, so a call costs what it touches (journal/the-usual-get.md).
So `_read` is steps 3 to 5 of docs/architecture.md in one stretch, with no helpers. If anything is
unusual or late it gives None, and `Link._general_get` makes the same read with `Input`.
"""

from collections.abc import Callable
from typing import Any

from gridlink.client.calls.handover import Handover
from gridlink.client.calls.turns import Turns, named
from gridlink.client.frame import Deliver, Frame, Keep, Out, unchanged
from gridlink.client.getting.input import Input
from gridlink.client.net.session import Session
from gridlink.client.out.arrays import OutArrays, OutForms, copy_back
from gridlink.errors import GridlinkError
from gridlink.util import signals
from gridlink.wire import messages as m
from gridlink.wire.segment import PINNED


class UsualGet:
    __slots__ = (
        *("_account", "_assembler", "_confirm", "_cursor", "_far", "_flow", "_forms", "_labels"),
        *("_layout", "_poller", "_segment", "_session", "_source", "_turns", "_words", "time"),
    )

    def __init__(
        self,
        session: Session,
        turns: Turns,
        flow: Input,
        forms: OutForms,
        last: Frame,
        account: Callable[[float, int], None],
    ) -> None:
        """For an input that `is_usual`, just after the get of the `last` frame."""
        assert session.holders and session.segment and flow.source and flow.assembler
        self._session, self._poller, self._turns = session, session.poller, turns
        self._flow, self._cursor, self._forms, self._account = flow, flow.cursor, forms, account
        self._source, self._assembler, self._layout = flow.source, flow.assembler, flow.layout
        self._far = session.holders[1]
        self._segment, self._words = session.segment, session.segment.words
        self._confirm = session.addressed(m.ConfirmLife(flow.coupling.name, 0))
        self._labels = last._tile, last._renamed
        self.time = flow.cursor.next
        """The read that it is ready for. It tries each only once."""

    def get(
        self,
        t: Any,
        timeout: float | None,
        out: Out | None,
        keep: Keep,
        deliver: Deliver,
        handover: Handover,
    ) -> Frame | None:
        """Of the read at `time`, which the model calls `t`. None if it is still unread."""
        turns = self._turns  # As a `Turn` does, but without making one or queueing.
        if turns.queue or not turns.lock.acquire(False):
            return None
        turns.depth += 1
        try:
            time, self.time = handover.time, None
            if turns.depth > 1 or turns.handovers or time != self._cursor.next:
                return None  # It is inside another call, or out of order.
            if self._cursor.noted_in is not self._segment or self._flow.next_frame is not None:
                return None  # The last read was not noted here, or this one is built already.
            if timeout is not None and not timeout >= 2 * self._source.patience:
                return None  # No time would be left to ask the holders.
            arrays = None if out is None else OutArrays(out, self._forms)
            return self._read(time, arrays, keep, deliver, handover)
        except GridlinkError as error:
            turns.on_error(named(error, turns.who, "get", self._confirm.input, t))
            raise
        finally:
            turns.depth -= 1
            turns.lock.release()

    def _read(
        self, time: int, arrays: OutArrays | None, keep: Keep, deliver: Deliver, handover: Handover
    ) -> Frame | None:
        session, poller, flow, source = self._session, self._poller, self._flow, self._source
        segment, words, cursor, began = self._segment, self._words, self._cursor, poller.now()
        if session.fatal or session.segment is not segment:
            return None

        # 3. Ask far to confirm the rank's life, and meanwhile wait for the rows.
        confirm, flow.awaited = self._confirm, (time, began)
        confirm.time = time
        confirm.ticket = session.unconfirmed = session.ticket = session.ticket + 1
        self._far.send(confirm)
        rows = source.await_rows(time, until := began + source.patience)
        flow.waited += poller.now() - began
        if rows is None:
            return None

        # 4. Build the frame. If that is to be done in `out`, only pin its rows until step 5.
        frame = into = None
        if arrays and keep is unchanged and self._assembler.builds_in_place:
            into = arrays.contiguous
        try:
            if into:
                words[PINNED] = time + 1
            elif (frame := flow.try_to_build(time, rows)) is None:
                return None
            if not source.is_intact():
                return None

            # 5. Wait for far's confirmation. Until the note, an error leaves the read unread.
            built = now = poller.now()
            poller.wait(until - now if session.unconfirmed and now < until else 0)
            while session.unconfirmed and session.segment is segment and not session.fatal:
                if (now := poller.now()) >= until:
                    break
                poller.wait(until - now)
            flow.waited += poller.now() - built
            if session.unconfirmed or session.fatal or session.segment is not segment:
                flow.next_frame = frame  # The general get need not build it again.
                return None
            if frame is not None:
                frame._tile, frame._renamed = self._labels
                if keep is not unchanged:
                    frame = keep(frame)
                if arrays:
                    arrays.check(frame)
            signals.run_handlers()

            # The note makes the read certain. Only then may `out` change.
            if session.fatal or not (cursor.noted_in is segment is session.segment):
                return None
            if not cursor.note(time):
                return None
            handover.receipt = cursor.receipt
            handover.begin(flow.cursors, self._turns.handovers)
            cursor.passed(time)
            if frame is None:
                frame = self._assembler.frame(time, self._layout, rows, into)
                frame._tile, frame._renamed = self._labels
                if into and deliver is unchanged:  # The model gets the frame, and may keep it.
                    copy_back(into, frame)
                if words[PINNED] < 0:  # Near has given this rank up, and spared nothing.
                    handover.broken_off = True
                    return None
            elif arrays:
                arrays.fill(frame)
        finally:
            if into:
                words[PINNED] = 0
        if deliver is not unchanged:
            deliver(frame)
        if source.keeps_rows:
            source.passed(time)
        self.time, flow.wants_building = cursor.next, flow.builds_ahead
        self._account(began, time)
        cursor.heed_alarm()
        return frame
