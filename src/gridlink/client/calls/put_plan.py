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


class PutPlan(_calls.Put):
    rank: Rank

    @staticmethod
    def can_serve(flow: Output) -> bool:
        """Months, checks of ranges, and packets that are large or not made in the put's own pass
        are left to Python."""
        routes, rows = flow.routes, flow.slot_layout.row_plans
        reads = [(each.every, each.lag) for each in rows] + [(r.every, r.lag) for r in routes]
        periods = [flow.period, *(period for read in reads for period in read)]
        return (
            all(type(period) is int for period in periods)
            and all(route.is_piece or (route.order and not route.ring) for route in routes)
            and all(len(route.caller.routes) == 1 for route in routes)
            and len(rows) <= _MOST_ROWS
            and not (flow.writer.checks_ranges or flow.has_closing_put)
        )

    def __init__(
        self, rank: Rank, turns: Turns, stopwatch: Stopwatch, output: str, flow: Output
    ) -> None:
        self.rank, self._turns, self._stopwatch = rank, turns, stopwatch
        self._output, self._flow = output, flow
        self._layout, self._routes = flow.slot_layout, list(flow.routes)
        self._adopted: PendingCall[m.PutAck] | None = None
        self._is_finishing = False
        self.time = self.unreturned = self.slot = -1
        assert isinstance(flow.period, int)
        self.period, self.until, self.credit_word = flow.period, flow.end, flow.credit_word
        self.patience = USUAL_WAIT + LATE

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

        session, far = rank.session, rank.far
        put = session.addressed(m.Put(output, 0, extent=self.extent, commits=True))
        self.put = template(put, "time", "slot", "size", "digest", "rows", "ticket")
        self.stored = template(m.Stored(0), "ticket")
        write = session.addressed(m.WritePut(output, 0, 0, 0, b""))
        self.write_put = template(write, "time", "slot", "size", "digest", "ticket")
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

    def take_in(self) -> None:
        flow, segment = self._flow, self.rank.segment
        if self.time > flow.unsaved:
            flow.passed(self.time - self.period)
        flow.repeatable = self.unreturned if self.unreturned >= 0 else None
        if self.slot >= 0:
            put = segment.adopt(self.slot, self._layout.size, self.extent, self.record_size)
            self._adopted = flow.adopt(put, self.sizes, self.is_stored)
        if self.is_cut_off:
            self.rank.session.end_attachment()
        self.unreturned = self.slot = -1
        self.is_used = self.is_cut_off = False

    def give_up_unreturned(self) -> None:
        """A put in flight is given up, as after any interrupt, unless its own call goes on."""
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
            self._is_finishing = True
            try:
                self._turns.plans.revoke()
            finally:
                call, self._adopted, self._is_finishing = self._adopted, None, False
            if call:
                self._flow.finish_adopted(call, self.rank.session.poller.now() - self.began)
            self._stopwatch.account(self.began, time)
            self._turns.plans.grant()
            return True
