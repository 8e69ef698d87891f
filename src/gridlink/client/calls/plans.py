"""Plans, by which C makes a rank's usual puts and gets, each in one call.

A plan follows a call that Python has served, and ends with its attachment. While the plans are
*granted*, they count the rank's puts, reads, tickets and slots, and the sockets are theirs. So
whatever else takes the link's lock begins with `revoke`, and ends with `grant`.

A native call gives up as soon as anything is unusual or late. Python then makes the same get, or
finishes the put. See journal/native-calls.md.
"""

from collections.abc import Container
from math import inf

from gridlink.client.calls.get_plan import GetPlan
from gridlink.client.calls.put_plan import PutPlan
from gridlink.client.calls.turns import Turns
from gridlink.client.frame import Frame
from gridlink.client.getting.input import Input
from gridlink.client.native.lent import Rank
from gridlink.client.net.poller import Connection
from gridlink.client.net.progress_thread import ProgressThread
from gridlink.client.net.session import Session
from gridlink.client.out.arrays import OutForms
from gridlink.client.putting.output import Output
from gridlink.client.stopwatch import Stopwatch
from gridlink.config.spec import RunSpec


def _is_lagged(run: RunSpec, component: str, output: str) -> bool:
    """Whether no model needs this output's puts in the step that makes them."""
    models = (spec for spec in run.components.values() if spec.outputs)
    reads = (read for spec in models for read in spec.inputs.values())
    own = [read for read in reads if (read.producer, read.output) == (component, output)]
    return all(read.lag and not read.read_every for read in own)


class Plans:
    progress: ProgressThread

    def __init__(self, run: RunSpec, session: Session, turns: Turns, stopwatch: Stopwatch) -> None:
        self._run = run
        self._session, self._turns, self._stopwatch = session, turns, stopwatch
        self.puts: dict[str, PutPlan] = {}
        self.gets: dict[str, GetPlan] = {}
        self.parts: dict[str, GetPlan] = {}
        """For the parts of merged and stacked inputs. Far is not told to expect their reads."""
        self._rank: Rank | None = None
        self._callers: Container[Connection] = ()

    def follow_put(self, output: str, flow: Output) -> None:
        """Plan the puts after the last that has been saved, if they are usual."""
        self._callers, plan = flow.callers, self.puts.get(output)
        if not (plan and plan.is_current()):
            if plan:  # Another thread may be about to call it.
                self.puts.pop(output).time = -1
            if flow.is_usual and PutPlan.can_serve(flow) and (rank := self._attached_rank()):
                may_keep = _is_lagged(self._run, self._session.component, output)
                self.puts[output] = PutPlan(
                    rank, self._turns, self._stopwatch, output, flow, may_keep
                )

    def follow_get(self, input: str, flow: Input, forms: OutForms, last: Frame) -> None:
        """Plan the reads after the one that has just given this frame, if they are usual."""
        self._follow(self.gets, input, flow, forms, last)

    def follow_part(self, part: Input, forms: OutForms, last: Frame) -> None:
        """As `follow_get`."""
        self._follow(self.parts, part.coupling.name, part, forms, last)

    def _follow(
        self, plans: dict[str, GetPlan], name: str, flow: Input, forms: OutForms, last: Frame
    ) -> None:
        if not ((plan := plans.get(name)) and plan.is_current()):
            if plan:
                plans.pop(name).time = -1
            if flow.is_usual and GetPlan.can_serve(flow) and (rank := self._attached_rank()):
                plans[name] = GetPlan(rank, self._turns, self._stopwatch, flow, forms, last)

    def forget(self) -> None:
        """Until Python has served each flow again. The plans must have been revoked."""
        self.puts.clear()
        self.gets.clear()
        self.parts.clear()
        if self._rank:  # Each of those refers to it.
            self._rank.gets = ()
        self._rank = None

    def disown(self) -> None:
        """In a forked child, which must not touch what its parent has lent."""
        if self._rank:
            self._rank.is_granted = False
        self.forget()

    def grant(self) -> None:
        session, rank = self._session, self._rank
        if rank is None or rank.is_granted or not (self.puts or self.gets or self.parts):
            return
        if session.segment is not rank.segment:
            return self.forget()
        if session.calls or session.fatal or session.has_aborted or session.vouching.owed:
            return
        wires = rank.near, *rank.answering
        if session.poller.backlogs or not all(wire.channel.is_between_frames() for wire in wires):
            return
        for put in self.puts.values():
            put.renew()
        for get in *self.gets.values(), *self.parts.values():
            get.renew()
        rank.gets = tuple(self.gets.values())
        # Packets wait in their sockets. So does what a known consumer says, until Python looks.
        unwatched = {wire.connection for wire in rank.answering}, session.lanes, self._callers
        rank.others = session.poller.descriptors(*unwatched)
        rank.ticket = session.ticket
        rank.commits, rank.taken, rank.freed = rank.segment.counts
        rank.asked, rank.is_near_watched = 0, False
        rank.is_granted, rank.needs_python = True, False

    def attend(self) -> float | None:
        rank = self._rank
        return rank.attend() if rank else inf

    def revoke(self) -> None:
        """Take in what the plans have done. A put or get that they have left unreturned is void."""
        if (rank := self._rank) is None or not rank.is_granted:
            return
        rank.is_granted = False
        self._session.ticket = rank.ticket
        rank.segment.counts = rank.commits, rank.taken, rank.freed
        plans: list[PutPlan | GetPlan] = [*self.puts.values(), *self.gets.values()]
        plans += self.parts.values()
        if not (used := [plan for plan in plans if plan.is_used]):
            return
        flying, puts = rank.flying.copy(), [plan for plan in used if isinstance(plan, PutPlan)]
        rank.flying.clear()
        for put in flying:
            put.release_kept()
        for plan in used:
            plan.take_in()
        for put in puts:
            put.end_requests()
        for wire in *rank.answering, rank.near, *(lane for plan in used for lane in plan.wires):
            wire.hand_back()
        for put in puts:
            put.give_up_unreturned()
        if flying:
            self.progress.watch_if_busy()

    def _attached_rank(self) -> Rank | None:
        session = self._session
        if self._rank and self._rank.segment is not session.segment:
            self.forget()
        if self._rank is None and session.segment and not session.fatal:
            self._rank = Rank(session, self._turns, self._stopwatch, self.progress.waker)
        return self._rank
