"""The consumer's end of the holder path, for one coupling at a shard's tail.

It forwards the ranks' cursors, pulls bundles for all its ranks at once, and hands each rank its
delivery when every shard that the rank needs has answered for exactly that read.
"""

from collections.abc import Mapping
from typing import Any

from gridlink.broker.holding import Holding
from gridlink.broker.lull import Lull
from gridlink.broker.mandate import Mandate
from gridlink.broker.planning import Task
from gridlink.broker.procurement import Loaded, Procurement
from gridlink.broker.progress import Progress
from gridlink.broker.read import Read
from gridlink.broker.registry import Registry
from gridlink.broker.sessions import Session, Waiting
from gridlink.broker.sounding import Soundings
from gridlink.broker.subscription import Subscription
from gridlink.config.coupling import Coupling
from gridlink.plan import codec
from gridlink.plan.delivery import is_patient, is_relayed
from gridlink.plan.schedule import Intake
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.report import Failure
from gridlink.wire.segment import Segment

_LEISURE = 0.25
"""Cursors wait for the shard to be quiet so long, unless a producer may be short of credit."""
_LONGEST_WAIT = 1.5


class Inlet:
    def __init__(self, holding: Holding, registry: Registry, coupling: Coupling) -> None:
        self._holding, self.coupling = holding, coupling
        task = Task(coupling, holding.shard)
        self.procurement = Procurement(holding, registry, task, self._subscribe, self._fail_all)
        self._intake: Intake | None = None
        self._subscriptions: dict[str, Subscription] = {}
        self._senders: Mapping[str, Subscription | Mandate] = {}
        """Whom bundles are pulled from: the shards of the subscriptions, or else the deputies."""
        self._shards_of: dict[int, list[str]] = {}
        self._asking: dict[int, tuple[Session, m.Ask]] = {}
        self._pushing: dict[int, tuple[Session, int]] = {}
        """The reads that puts have asked for, and that are to be delivered unbidden."""
        self._advanced: dict[int, tuple[Session | None, int]] = {}
        self.progress = Progress(holding.ledger, coupling)
        self._soundings = Soundings()
        self._position: dict[int, int] = {}
        """The read that each rank is expected to need next."""
        self._reported: dict[int, int] = {}
        self._front, self._front_since = 0, holding.env.now()
        self._slack = _LEISURE
        """From the start of one exchange to well before the next, going by the last step."""
        self._reads: dict[int, Read] = {}
        self._pull_alarm = holding.alarm(self._pull_asked)
        self._report_alarm = holding.alarm(self._report)
        self._lull = Lull(holding, self._report)

    def review(self) -> None:
        view, coupling = self._holding.view, self.coupling
        if coupling.key not in view.couplings:
            return
        for component in (coupling.consumer, coupling.producer):
            if failure := view.failure(component):
                return self._fail_all(failure)
        if self._intake:
            self._renew()
        else:
            self.procurement.review()

    def end(self, failure: Failure) -> None:
        self._fail_all(failure)
        self._pull_alarm.cancel()
        self._report_alarm.cancel()
        self._lull.cancel()
        self.procurement.given_up = failure

    def ask(self, rank: int, session: Session | None, ask: m.Ask) -> None:
        given_up = session is not None and ask.ticket == session.cancelled
        if not given_up or ask.time > self._position.get(rank, -1):
            self._move(rank, ask.time)
        self._pushing.pop(rank, None)
        self._advanced.pop(rank, None)  # If this get is given up, the next put asks anew.
        self._report_in_lull()
        if session is None or given_up:
            return
        if not ask.fetch:
            return session.peer.send(m.Okay(ask.ticket))
        now = self._holding.env.now()
        session.waiting = Waiting(ask.ticket, "get", ask.input, ask.time, now)
        self._asking[rank] = session, ask
        if self._intake is None:
            self.procurement.given_up = None
            self.review()
        else:
            self._serve(rank, ask.time)

    def ask_in_advance(
        self, rank: int, session: Session | None, time: int, segment: Segment | None, word: int
    ) -> None:
        if self._advanced.get(rank) == (session, time):
            return
        self._advanced[rank] = session, time
        self.progress.asked_in_advance(rank, time, segment, word)
        self._passed(rank, time)
        if session is None or segment is None:
            return
        if self._intake is None:
            session.peer.send(m.Pushed(self.coupling.name, time))
        elif not self._intake.parts[rank].lanes:
            self._pushing[rank] = session, time
            self._serve(rank, time)

    def done(self, rank: int, time: int) -> None:
        self._passed(rank, time + self.coupling.input.every)

    def _passed(self, rank: int, unread: int) -> None:
        spec = self.coupling.input
        self._move(rank, unread)
        if not self._has_sources(rank):
            return
        if unread > self._front:
            now = self._holding.env.now()
            self._slack = min(_LONGEST_WAIT, 0.6 * (now - self._front_since))
            self._front, self._front_since = unread, now
        unreported = (unread - self._reported.get(rank, 0)) // spec.every
        if 2 * unreported >= spec.max_behind:
            self._report_alarm.set()
        else:
            self._report_in_lull()

    def _has_sources(self, rank: int) -> bool:
        """A rank with none, as over land, may run far ahead. That concerns no other rank."""
        return self._intake is None or bool(self._shards_of[rank])

    def _report_in_lull(self) -> None:
        self._lull.expect(min(_LEISURE, self._slack), self._slack)

    def tick(self) -> None:
        """Notice progress that came with no message for this input."""
        if self._intake and not self._lull.pending:
            quiet = self._holding.env.now() - self._front_since > _LEISURE
            if quiet and self.progress.unread() != self._reported:
                self._report_in_lull()

    def members_changed(self) -> None:
        self.progress.forget_closed()
        self._report_alarm.set()

    def probe(self, session: Session, probe: m.Probe) -> None:
        time = self.progress.members[session.rank].cursors[probe.input].unread
        session.waiting = Waiting(probe.ticket, "get", probe.input, time, self._holding.env.now())
        self._soundings.begin(session, probe.ticket)
        self.procurement.given_up = None
        self.review()

    def is_sounding(self, rank: int) -> bool:
        return self._intake is not None and self._soundings.missing(rank) is not None

    def awaited(self, session: Session) -> tuple[list[str], bool]:
        """The shards that a waiting rank has not heard from, and whether there is a plan."""
        if self._intake is None:
            return self.procurement.unanswered, False
        if (missing := self._soundings.missing(session.rank)) is not None:
            return missing, True
        read = self._reads.get(session.waiting.time) if session.waiting else None
        unheard = sorted(read.missing.get(session.rank, ())) if read else []
        if unheard and self._senders is not self._subscriptions:
            unheard += self._shards_of[session.rank]  # A deputy may be waiting for any of them.
        return unheard, True

    def receive(self, message: Any, body: Body | None) -> None:
        """A bundle, a refusal, or the answer to a sounding."""
        if type(message) is m.Sounded:
            return self._soundings.answer(message)
        read = self._reads.get(message.time)
        if read is None:
            return
        if type(message) is m.Refusal:
            for rank in message.ranks:
                read.missing.pop(rank, None)
                if self._asks_for(rank, message.time):
                    session, ask = self._asking.pop(rank)
                    session.fail(ask.ticket, message.failure)
                elif self._wants(rank, message.time):
                    self._pushing.pop(rank)[0].peer.send(m.Pushed(self.coupling.name, message.time))
            return
        assert body is not None
        complete = [rank for rank in read.add(message, body) if self._wants(rank, message.time)]
        # The ranks that came last are the slowest, and so the ones that the run waits for.
        for rank in reversed(self._asking | self._pushing) if complete else ():
            if rank in complete:
                self._deliver(rank, message.time, read)

    def _asks_for(self, rank: int, time: int) -> bool:
        if rank not in self._asking:
            return False
        session, ask = self._asking[rank]
        return ask.time == time and bool(session.waiting and session.waiting.ticket == ask.ticket)

    def _wants(self, rank: int, time: int) -> bool:
        pushing = self._pushing.get(rank)
        return pushing[1] == time if pushing else self._asks_for(rank, time)

    def _serve(self, rank: int, time: int) -> None:
        read = self._reads.get(time)
        if read is None or rank not in read.missing:
            self._pull_alarm.set()
        elif not read.missing[rank]:
            self._deliver(rank, time, read)

    def _move(self, rank: int, position: int) -> None:
        if self._position.get(rank) != position:
            self._position[rank] = position
            self._forget_reads()

    def _forget_reads(self) -> None:
        for time in self._reads.keys() - self._position.values():
            del self._reads[time]

    def _deliver(self, rank: int, time: int, read: Read) -> None:
        """The read is kept for now, since an ask may have crossed a push."""
        assert self._intake is not None
        delivery = Body(read.tray.take(rank))
        self._holding.stirred_at = self._holding.env.now()
        self._position[rank] = time + self.coupling.input.every
        if rank in self._pushing:
            session, _ = self._pushing.pop(rank)
            return session.peer.send(m.Pushed(self.coupling.name, time), delivery)
        session, ask = self._asking.pop(rank)
        session.waiting, session.last_call = None, self._holding.env.now()
        part = self._intake.parts[rank]
        if ask.schedule:
            session.peer.send(m.Schedule(ask.ticket, ask.input), Body.of(codec.encode(part)))
        addresses = {producer: read.addresses[producer] for producer in part.lanes}
        session.peer.send(m.Delivery(ask.ticket, addresses), delivery)

    def _pull_asked(self) -> None:
        asked: dict[int, list[int]] = {}
        for rank, time in self._position.items():
            if self._wants(rank, time):
                asked.setdefault(time, []).append(rank)
        for time, ranks in asked.items():
            self._pull(time, ranks)

    def _pull(self, time: int, ranks: list[int]) -> None:
        """On a bundled schedule, the ranks that will need this read later share the pull."""
        if self._intake is None:
            return
        if not self._intake.direct and (not ranks or any(map(self._has_sources, ranks))):
            ranks = [rank for rank, position in self._position.items() if position <= time]
        read = self._reads.get(time)
        if read is None:
            self._forget_reads()
            read = self._reads[time] = Read(self.coupling, self._intake)
        if ranks := read.expect(ranks):
            for sender in self._senders.values():
                sender.pull(time, ranks)
        for rank in ranks:
            if not read.missing[rank] and self._wants(rank, time):
                self._deliver(rank, time, read)

    def _report(self) -> None:
        """Forward the cursors, and leave a standing request for each next read."""
        if self._intake is None:
            return
        self._forget_reads()
        members, self._reported = self.progress.members, self.progress.unread()
        for subscription in self._subscriptions.values():
            subscription.report(members, self._reported)
        if not self._intake.direct:
            readers = (r for r in self._position if self._has_sources(r) and not members[r].closed)
            for time in {self._position[rank] for rank in readers}:
                self._pull(time, [])

    def _subscribe(self, loaded: Loaded) -> None:
        holding, coupling = self._holding, self.coupling
        intake, followed, offers, commissions = loaded
        self._intake = intake
        self._shards_of = {rank: [] for rank in intake.parts}
        shards = len(holding.view.components[coupling.consumer].shards)
        relayed = is_relayed(coupling, intake, shards)
        patient = is_patient(intake)
        for shard in holding.view.producers_for(coupling, holding.shard):
            table = followed.get(shard)
            self._subscriptions[shard] = Subscription(
                holding, coupling, shard, table, intake.direct, relayed, offers.get(shard), patient
            )
            for rank in table.needs if table else ():
                self._shards_of[rank].append(shard)
        self._senders = {
            shard: Mandate(holding, coupling.key, shard, intake.tables[shard], commission)
            for shard, commission in commissions.items()
        } or self._subscriptions
        for rank, member in self.progress.members.items():
            self._position.setdefault(rank, member.cursors[coupling.name].unread)
        self._renew()
        self._pull_asked()

    def _renew(self) -> None:
        members, unread = self.progress.members, self.progress.unread()
        for subscription in self._subscriptions.values():
            if subscription.renew_head(members, unread):
                self._soundings.ask_again(subscription)
        for shard, sender in self._senders.items():
            if sender.renew_tail():
                for time, read in self._reads.items():
                    sender.pull(time, read.waiting_for(shard))
        for rank in self._soundings.unasked():
            subscriptions = [self._subscriptions[shard] for shard in self._shards_of[rank]]
            for subscription in subscriptions:
                subscription.report(members, unread)  # Its cursor then holds what it is told of.
            self._soundings.ask(rank, subscriptions)

    def _fail_all(self, failure: Failure) -> None:
        for rank, (session, ask) in self._asking.items():
            if self._asks_for(rank, ask.time):
                session.fail(ask.ticket, failure)
        self._soundings.fail(failure)
        for session, time in self._pushing.values():
            session.peer.send(m.Pushed(self.coupling.name, time))
        self._asking, self._pushing = {}, {}
