"""The plan of one output's usual puts, and what `native/put.h` calls back."""

from contextlib import suppress

import numpy as np

from gridlink.client.calls.turns import Turns
from gridlink.client.native import _calls
from gridlink.client.native.lent import Rank, Wire, template
from gridlink.client.net.pending_call import PendingCall
from gridlink.client.net.session import LATE
from gridlink.client.putting.output import SEND_FROM_FILE, USUAL_WAIT, Output
from gridlink.client.stopwatch import Stopwatch
from gridlink.regrid import _apply
from gridlink.util import signals
from gridlink.wire import messages as m

_MOST_ROWS = 256
"""Sets of rows in one put. C writes its message on the stack."""
LEAST_KEPT = 128 << 10
"""A shorter piece takes no longer to send than the progress thread takes to wake."""
_PATIENCE_FOR_CREDIT = 0.5
"""Python asks anew after that, and hears why the put is held."""


class Flight:
    """What the receipt of a native put knows. The put is saved unless its plan still has this, or
    Python has adopted it."""

    adopted: PendingCall[m.PutAck] | None = None


class PutPlan(_calls.Put):
    rank: Rank
    receipt: Flight | None

    @staticmethod
    def can_serve(flow: Output) -> bool:
        """Months, checks of ranges, and packets that are not made in the put's own pass are left to
        Python."""
        routes, rows = flow.routes, flow.slot_layout.row_plans
        reads = [(each.every, each.lag) for each in rows] + [(r.every, r.lag) for r in routes]
        periods = [flow.period, *(period for read in reads for period in read)]
        return (
            all(type(period) is int for period in periods)
            and all(route.is_piece or route.order for route in routes)
            and all(len(route.caller.routes) == 1 for route in routes)
            and len(rows) <= _MOST_ROWS
            and not (flow.writer.checks_ranges or flow.has_closing_put)
        )

    def __init__(
        self,
        rank: Rank,
        turns: Turns,
        stopwatch: Stopwatch,
        output: str,
        flow: Output,
        may_keep: bool,
    ) -> None:
        """With `may_keep`, a long put that does not wait is sent only once the model computes."""
        self.rank, self._turns, self._stopwatch = rank, turns, stopwatch
        self._output, self._flow = output, flow
        self._layout, self._routes = flow.slot_layout, list(flow.routes)
        self._adopted: PendingCall[m.PutAck] | None = None
        self._is_finishing = False
        self.time = self.unreturned = self.slot = -1
        assert isinstance(flow.period, int)
        self.period, self.until, self.credit_word = flow.period, flow.end, flow.credit_word
        self.patience, self.patience_for_credit = USUAL_WAIT + LATE, _PATIENCE_FOR_CREDIT
        self.receipt = self.kept = None
        self.least_kept = LEAST_KEPT if may_keep else m.ANY

        self.write = _apply.write
        self.names, self.program, self.form = flow.writer.arguments
        self.spares, self.prepared = rank.segment.allocator.spares(self._layout.size), {}
        self.extent = self._layout.extent
        places = zip(self._layout.row_plans, self._layout.row_starts, strict=True)
        rows = [(each.every, each.lag, each.plan, at) for each, at in places]
        rows += [(route.every, route.lag, 0, 0) for route in self._routes]
        self.rows = np.array(rows, np.int64).tobytes()
        self.lanes = self.wires = tuple(Wire(route.connection) for route in self._routes)
        for wire, route in zip(self.wires, self._routes, strict=True):
            wire.packet = template(m.Packet(0, route.lane), "time")
            if route.order:
                wire.buffer = route.order[0]
            if route.ring:
                wire.ring, (_, (file, _)) = route.ring, next(route.ring)
                wire.file_descriptor = file.descriptor if wire.channel.SENDS_FILES else -1

        session, far = rank.session, rank.far
        put = session.addressed(m.Put(output, 0, extent=self.extent, commits=True))
        self.put = template(put, "time", "slot", "size", "digest", "rows", "ticket")
        self.stored = template(m.Stored(0), "ticket")
        write = session.addressed(m.WritePut(output, 0, 0, 0, b""))
        self.write_put = template(write, "time", "slot", "size", "digest", "ticket")
        ask = session.addressed(m.RequestCredit(output, 0))
        self.request_credit = template(ask, "time", "ticket")
        self.credit = template(m.Credit(0, 0), "ticket", "held_from")[:2]
        self.doorbell = template(session.addressed(m.Committed()))
        self.least_in_file, self.least_judged = m.ANY, SEND_FROM_FILE
        if far.channel.SENDS_FILES:
            self.file, self.least_in_file = rank.segment.memory.file, SEND_FROM_FILE
            self.descriptor = rank.segment.memory.file.descriptor

    def is_current(self) -> bool:
        flow = self._flow
        return (
            flow.slot_layout is self._layout
            and flow.routes == self._routes
            and all(len(route.caller.routes) == 1 for route in self._routes)
        )

    def renew(self) -> None:
        flow = self._flow
        self.time = flow.unsaved if flow.is_usual and self.is_current() else -1
        self.held_from = flow.held_from

    def release_kept(self) -> None:
        """Leave it to Python to send a piece that has been kept back."""
        if self.kept:
            self.rank.far.unsent += self.kept
            self.rank.far.is_stuck, self.kept = True, None

    def take_in(self) -> None:
        flow = self._flow
        self.time -= self.period * (self.slot >= 0)
        if self.time > flow.unsaved:
            flow.passed(self.time - self.period)
        flow.repeatable = self.unreturned if self.unreturned >= 0 else None
        if self.slot >= 0:
            self._adopt()
        self.unreturned = self.slot = -1
        self.receipt = self.packets = None
        self.is_used = False

    def _adopt(self) -> None:
        for wire, route in zip(self.wires, self._routes, strict=True):
            route.order, route.source = getattr(wire, "place", (route.order, route.source))
        put = self.rank.segment.adopt(self.slot, self._layout.size, self.extent, self.record_size)
        call = self._flow.adopt(put, self.sizes, self.is_stored)
        if self.receipt:
            self.receipt.adopted = call
        if self.unreturned == put.time:
            self._adopted = call

    def end_requests(self) -> None:
        """Once all the plans have been taken in."""
        session = self.rank.session
        if self.asked:
            session.tell_both(m.Cancel(ticket=self.asked))
        if self.is_cut_off:
            session.end_attachment()
        self.asked, self.is_cut_off = 0, False

    def give_up_unreturned(self) -> None:
        """As after any interrupt, if the put's own call has not returned and does not go on."""
        if self._adopted and not self._is_finishing:
            self._flow.give_up(self._adopted)
            self._adopted = None

    def prepare(self) -> None:
        """Make sure that there is a spare slot, and that the last one has its views."""
        layout, segment = self._layout, self.rank.segment
        with signals.held, suppress(OSError):  # At the process's limits, Python sends the put.
            segment.allocator.give_back(slot := segment.allocator.take(layout.size))
            piece, orders = layout.views(segment, slot)
            record = segment.memory.view(slot + layout.extent, layout.size - layout.extent)
            self.prepared[slot] = piece, record, [*orders, *(each.order for each in self._routes)]

    def judge_link(self, size: int) -> None:
        """Before each long piece, until the link to far has been found fast or congested."""
        far = self.rank.far.connection
        with signals.held:
            if not far.allows_file(size):
                self.least_in_file = m.ANY
            if far.congestion is None or far.congestion.is_judged:
                self.least_judged = m.ANY

    def account(self, began: float, time: int) -> None:
        with signals.held:
            self._stopwatch.account(began, time)

    def finish(self, time: int) -> bool:
        """See a put through that was late, or has met anything unusual. It has the turn still."""
        with signals.held, self._turns.naming("put", self._output, time):
            if not self.rank.is_granted:  # A handler has used the link.
                return self.time > time
            self._is_finishing, waits = True, self.receipt is None
            try:
                self._turns.plans.revoke()
            finally:
                call, self._adopted, self._is_finishing = self._adopted, None, False
            if call and waits:
                self._flow.finish_adopted(call, self.rank.session.poller.now() - self.sent)
            self._stopwatch.account(self.began, time)
            self._turns.plans.grant()
            return True
