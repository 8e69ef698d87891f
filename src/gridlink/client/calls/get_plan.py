"""The plan of one input's usual gets, and what `native/get.h` calls back."""

from functools import partial

import msgspec

from gridlink.client.calls.handover import Handover
from gridlink.client.calls.turns import Turns
from gridlink.client.direct import DirectSource
from gridlink.client.frame import Deliver, Frame, Keep, Out, unchanged
from gridlink.client.frame_pool import FrameBuffer
from gridlink.client.getting.bundled import BoardSource
from gridlink.client.getting.input import Input
from gridlink.client.native import _calls
from gridlink.client.native.lent import Rank, Wire, template
from gridlink.client.out.arrays import OutArrays, OutForms
from gridlink.client.stopwatch import Stopwatch
from gridlink.errors import ConfigError
from gridlink.regrid import _apply
from gridlink.util import signals
from gridlink.wire import messages as m
from gridlink.wire.body import Buffer
from gridlink.wire.segment import ALARM, ARRIVED, RETURNED, SECURED


class GetPlan(_calls.Get):
    rank: Rank

    @staticmethod
    def can_serve(flow: Input) -> bool:
        """Months, frames that are built ahead, and lanes that share a socket are left to Python."""
        spec, source = flow.coupling.input, flow.source
        periods = spec.every, spec.lag, flow.coupling.output.every
        if flow.builds_ahead or not all(type(period) is int for period in periods):
            return False
        if isinstance(source, DirectSource):
            return source.has_own_connections()
        return isinstance(source, BoardSource) and source.segment is flow.cursor.noted_in

    def __init__(
        self,
        rank: Rank,
        turns: Turns,
        stopwatch: Stopwatch,
        flow: Input,
        forms: OutForms,
        last: Frame,
    ) -> None:
        """Just after the get of the `last` frame."""
        assert flow.source and flow.assembler and isinstance(flow.coupling.input.every, int)
        self.rank, self._turns, self._stopwatch = rank, turns, stopwatch
        self._flow, self._forms, self._name = flow, forms, flow.coupling.name
        self._source, self._assembler = flow.source, flow.assembler
        self._labels = {"_tile": last._tile, "_renamed": last._renamed}
        self.time = self.unreturned = -1
        self.every, self.patience = flow.coupling.input.every, flow.source.patience
        self.note_word = word = flow.cursor.word
        self.receipt_word, self.alarm_word = word + RETURNED, word + ALARM
        self.awaits_disks, self.own_words = flow.securing.is_needed, rank.segment.words
        self.arrived_word, self.secured_word = word + ARRIVED, word + SECURED
        self.arrival_alarm_word = word + ARRIVED + ALARM

        addressed = rank.session.addressed
        self.confirm = template(addressed(m.ConfirmLife(self._name, 0)), "time", "ticket")
        self.noted = template(addressed(m.Noted(self._name, 0)), "time")
        self.label = msgspec.msgpack.encode(self._name)
        self.unchanged, self.forms = unchanged, dict(forms.fields)
        self.builds_in_place = flow.assembler.builds_in_place
        self._plan_rows()
        self._plan_frames()

    def _plan_rows(self) -> None:
        source = self._source
        routes = source.routes if isinstance(source, DirectSource) else []
        self._lanes = [route.lane for route in routes if route.lane]
        self.lanes = self.wires = tuple(Wire(lane.connection) for lane in self._lanes)
        for wire, route, lane in zip(self.wires, routes, self._lanes, strict=True):
            wire.route, wire.packet = route, template(m.Packet(0, lane.number), "time")
        self.board = None
        if isinstance(source, BoardSource):
            place, self.inbox, self.board_words = source.place, source.inbox, source.words
            self.board = source.inbox.view(place.offset, 8 * place.lines * place.width)
            self.lines, self.width, self.tag_in_line = place.lines, place.width, place.tag
            self.bundles = tuple(place.bundles)

    def _plan_frames(self) -> None:
        self.program = None
        if group := self._assembler.only_group:
            self.finish, self.fingerprint = _apply.finish, _apply.fingerprint
            self.program, self.conversion = group.programs[self._flow.layout], group.conversion
            self.pool, self.planes = group.pool, tuple(group.planes)
            self.fraction_of = partial(partial, group.fraction)
            like = self._assembler.plain_frame(0, {}, None)
            self.frame_type, self.frame_state = Frame, vars(like) | self._labels
            self.window_first, self.window_last = like.window

    def is_current(self) -> bool:
        flow, source = self._flow, self._source
        is_same = flow.source is source and flow.assembler is self._assembler
        if is_same and isinstance(source, DirectSource):
            lanes = [route.lane for route in source.routes]
            is_same = lanes == self._lanes and source.has_own_connections()
        return is_same and self.rank.segment is self.rank.session.segment

    def renew(self) -> None:
        flow = self._flow
        is_polled = self._name in self.rank.session.polls  # Python's get ends that poll.
        is_ready = flow.is_usual and self.is_current() and not is_polled
        is_ready = is_ready and all(wire.channel.is_between_frames() for wire in self.wires)
        self.time = flow.cursor.next if is_ready and flow.cursor.next is not None else -1
        self.expected = -1

    def take_in(self) -> None:
        flow, cursor = self._flow, self._flow.cursor
        if flow.awaited[0] != self.awaited:
            flow.awaited = self.awaited, self.began
        if self.time != cursor.next:
            cursor.passed_natively(self.time)
            self._source.passed(self.time - self.every)
        if self.unreturned >= 0:
            handover = Handover()
            handover.begin(flow.cursors, self._turns.handovers)
            handover.time, handover.broken_off = self.unreturned, True
        self.unreturned, self.is_used = -1, False

    def take_buffer(self) -> FrameBuffer:
        with signals.held:
            buffer: FrameBuffer = self.pool.take()
        return buffer

    def build(self, time: int, rows: list[Buffer], into: Out | None) -> Frame | None:
        with signals.held:
            try:
                frame = self._assembler.frame(time, self._flow.layout, rows, into)
            except (ValueError, ConfigError):
                return None  # If the rows were sound, the general get raises it again.
            vars(frame).update(self._labels)
        return frame

    def check(self, frame: Frame, out: Out | None, keep: Keep) -> tuple[Frame, OutArrays | None]:
        """Before the read is noted."""
        with signals.held, self._turns.naming("get", self._name, frame.time):
            arrays = None if out is None else OutArrays(out, self._forms)
            frame = keep(frame)
            if arrays:
                arrays.check(frame)
        return frame, arrays

    def fill(self, frame: Frame, arrays: OutArrays | None, deliver: Deliver) -> None:
        """After it is."""
        with signals.held, self._turns.naming("get", self._name, frame.time):
            if arrays:
                arrays.fill(frame)
            deliver(frame)

    def account(self, began: float, time: int) -> None:
        with signals.held:
            self._stopwatch.account(began, time)
