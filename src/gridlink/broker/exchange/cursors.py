"""How far each rank of a consumer shard has read one input, and telling its producers so.

A get notes its read in the rank's segment once far has confirmed it, and tells far so without
waiting. So credit follows the note, and release spares the read that was noted. A synced shard's
release follows only the log. If the note is lost with its machine, a new life makes that one read
again. One with checkpoints may also begin just after it.

A note precedes the get's return. Only its *receipt*, in a second word, shows that. Without
one, the read is offered again, and marked as repeated unless it is known not to have returned.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.plan_loader import Loaded
from gridlink.broker.sessions import RankSession
from gridlink.broker.state.cursor import Cursor
from gridlink.broker.state.rank_state import RankState
from gridlink.config.coupling import BetweenCoupling, Coupling, as_got
from gridlink.plan.succession import needs_in, needs_of_all
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.segment import Segment, read_word

_Report = tuple[list[int], list[int], list[bool]]


@dataclass(slots=True, eq=False)
class Watch:
    """An attachment's words for one input. They stay readable once they are closed."""

    session: RankSession
    segment: Segment
    logged: int
    """The read that the log last gave as its next. It notes that one, and any later."""
    noted: int = 0
    """The last note that has been taken in."""
    passed_on: int = 0
    """The last receipt that far has been sent."""
    ended: bool = False
    """Its connection has. A rank that is only frozen may yet return from its get."""

    @property
    def life(self) -> int:
        return self.session.attachment[0]


class CursorReporter:
    def __init__(self, epoch: ShardEpoch, coupling: Coupling) -> None:
        self._epoch, self._coupling = epoch, coupling
        self._between = gets if isinstance(gets := as_got(coupling), BetweenCoupling) else None
        inputs = (c.name for c in epoch.state.couplings.values() if c.consumer == coupling.consumer)
        self.word = read_word(inputs, coupling.name)
        self._origin = epoch.shard, epoch.number, coupling.key
        self.watched: dict[int, Watch] = {}
        self._heard: dict[int, int] = {}
        """For each rank, the last life that has said where it is."""
        self._is_synced = epoch.placement.durable
        """Then every cursor comes by the log."""
        self._awaiting_receipt: set[int] = set()
        self.needs: dict[str, dict[int, list[int]]] = {}
        """For each producer shard that may expect cursors, the ranks' needs of it."""
        self._needed_from: dict[int, dict[int, int]] = {}
        """For each rank, as in `GetLowWatermark`."""
        self.unmade: dict[str, int] = {}
        """For each that has said so, a read that no rank can have made."""
        self._endpoints: dict[str, tuple[Peer, int]] = {}
        self._reported: dict[str, _Report] = {}
        self._reports = 0
        self.asking: set[str] = set()
        """The shards that hold a put for these cursors, and have had no report since."""
        self.final = False
        """Whether what `unread` last gave will stand until a message or an alarm."""
        self.some_returning = False
        """Whether it left out a read whose get had yet to return."""

    @property
    def members(self) -> dict[int, RankState]:
        return self._epoch.state.members[self._coupling.consumer]

    @property
    def detached(self) -> frozenset[int]:
        record = self._epoch.view.components.get(self._coupling.consumer)
        return record.detached_ranks if record else frozenset()

    @property
    def done(self) -> frozenset[int]:
        """The ranks that have said that they make no more gets, detached or not yet."""
        record, members = self._epoch.view.components.get(self._coupling.consumer), self.members
        if not (record and (asked := record.detaching)):
            return self.detached
        return self.detached | {
            rank for rank in members.keys() & asked.keys() if asked[rank].life == members[rank].life
        }

    def follow(self, plans: Sequence[Loaded]) -> None:
        """Producers keep steps for all the plans, which are in order of time.

        A shard without a table is only told that nothing of it is needed.
        """
        tables = plans[0].followed
        for plan in plans[1:]:
            had = needs_in(tables.values())
            for rank, producers in needs_in(plan.followed.values()).items():
                further = dict.fromkeys(sorted(producers - had.get(rank, set())), plan.reads.start)
                self._needed_from.setdefault(rank, {}).update(further)
            tables = needs_of_all(tables, plan.followed)
        for shard in self._epoch.view.producers_for(self._coupling, self._epoch.shard):
            self.needs[shard] = tables[shard].needs if shard in tables else {}

    def sources_of(self, rank: int) -> list[str]:
        """The producer shards that the rank needs."""
        return [shard for shard, needs in self.needs.items() if needs.get(rank)]

    def renew(self) -> list[str]:
        """The shards at a new place, or on a new connection, which know of no earlier request."""
        renewed = []
        for shard, needs in self.needs.items():
            endpoint = self._epoch.context.endpoint(shard, "near")
            if endpoint is not None and endpoint != self._endpoints.get(shard):
                self._endpoints[shard] = endpoint
                self._reported.pop(shard, None)
                endpoint[0].send(m.SubscribeCursors(shard, endpoint[1], *self._origin, needs))
                renewed.append(shard)
        if renewed:
            self.report(self.unread())
        return renewed

    def heard(self, session: RankSession, unread: int) -> None:
        if session.ended is not None:  # Its last call has come by way of the far holder.
            return
        self._heard[session.rank] = session.attachment[0]
        self._awaiting_receipt.add(session.rank)
        if session.segment is None:  # The cursor now says where it is.
            self.watched.pop(session.rank, None)
        elif (watch := self.watched.get(session.rank)) and watch.session is session:
            watch.logged = unread
        else:
            self.watched[session.rank] = Watch(session, session.segment, unread)
            session.segment.stop_alarm(self.word)

    def take_in(self, ranks: Iterable[int]) -> dict[int, int]:
        """Of those that have noted a read since the last look, the read that each needs next."""
        coupling, members, moved = self._coupling, self.members, {}
        for rank in ranks:
            watch = self.watched.get(rank)
            if watch and (noted := watch.segment.noted(self.word)) > watch.noted:
                watch.noted = noted
                self._awaiting_receipt.add(rank)
                if noted > watch.logged:
                    moved[rank] = noted
                    watch.session.has_read(coupling.name, noted)
                if not self._is_synced:
                    cursor = members[rank].cursors[coupling.name]
                    cursor.begin(noted - cursor.every, watch.life)
                    self._epoch.store.changes.touch(coupling.consumer, rank)
        return moved

    def pass_receipts(self) -> None:
        """So that no read is offered again, should this machine be lost."""
        awaited, self._awaiting_receipt, receipts = self._awaiting_receipt, set(), {}
        epoch, coupling = self._epoch, self._coupling
        for rank in awaited & self.watched.keys():
            watch, cursor = self.watched[rank], self.members[rank].cursors[coupling.name]
            returned = watch.segment.returned(self.word)
            if returned > max(watch.passed_on, cursor.next_read):
                watch.passed_on, receipts[rank] = returned, (returned, watch.session.attachment)
            if watch.segment.noted(self.word) > returned:
                self._awaiting_receipt.add(rank)
        if receipts:
            input = epoch.shard, epoch.number, coupling.consumer, coupling.name
            epoch.context.peer(epoch.partner).send(m.Receipts(*input, receipts))

    def take_notes(self) -> None:
        """For when the words are closed. A note counts as a write, so that this copy is the newer.

        Any earlier, a release would follow a cursor that the far holder lacks.
        """
        for rank in self.watched:
            cursors, name = self.members[rank].cursors, self._coupling.name
            before, cursors[name] = cursors[name], self._with_words(rank)
            self._epoch.state.number += cursors[name] != before

    def _with_words(self, rank: int) -> Cursor:
        """A copy of its cursor, with what its words add. They must be closed."""
        cursor = replace(self.members[rank].cursors[self._coupling.name])
        if (watch := self.watched.get(rank)) is None:
            return cursor
        if noted := watch.segment.noted(self.word):
            cursor.note(noted - cursor.every, watch.life)
            cursor.returned(watch.segment.returned(self.word))
        unmade = max(watch.logged, noted)
        if (read := self._died_in(rank)) is not None:
            cursor.take_back(unmade := read)
        cursor.withdraw(unmade, watch.life)
        return cursor

    def left(self, session: RankSession) -> None:
        if (watch := self.watched.get(session.rank)) and watch.session is session:
            watch.ended = session.peer.hung_up  # If near has dropped it, its get may yet return.

    def unnote(self, rank: int, read: int) -> None:
        """Its get did not return, and the cursor now says so."""
        watch = self.watched.get(rank)
        if watch and watch.segment.noted(self.word) == read + self._coupling.input.every:
            self.take_in([rank])  # Nothing else may show the reads before it.
            del self.watched[rank]

    def shut_out_detached(self) -> None:
        """Their next get then comes by the log, and is refused."""
        for rank in self.detached & self.watched.keys():
            self.watched[rank].segment.words.close(self.word)

    def forget_segments(self) -> None:
        """The input is gone, and its words are closed. The cursors keep what those say.

        Their files must not stay open until a garbage collection.
        """
        consumer = self._coupling.consumer
        for rank in self.watched.keys() & self._epoch.state.members.get(consumer, {}).keys():
            self.members[rank].cursors[self._coupling.name] = self._with_words(rank)
            self._epoch.store.changes.touch(consumer, rank)
        self.watched.clear()

    def _unreturned(self, rank: int) -> int | None:
        """The read of a get that has told of it, and has not returned."""
        if watch := self.watched.get(rank):
            noted = watch.segment.noted(self.word)
            if noted > watch.segment.returned(self.word):
                return noted - self._coupling.input.every
        return None

    def _died_in(self, rank: int) -> int | None:
        return self._unreturned(rank) if rank in self.watched and self.watched[rank].ended else None

    def unread(self) -> dict[int, int]:
        """For each rank, the first read for which its producers wait.

        A cursor that a power cut set back moves only with the input's next get. Until then, a rank
        with checkpoints is taken to be where its other calls are, or a put held for it could starve
        them. But it is no further on than it may begin, and no read was made whose puts were not.

        After a rewind, a reader between puts takes again the reads that it held at the cut. Its
        producers do not wait for that, or they would have less room than they had then.
        """
        coupling, word, unread = self._coupling, self.word, {}
        self.final, self.some_returning = True, False
        for rank, member in self.members.items():
            cursor = member.cursors[coupling.name]
            known = cursor.unread
            if rank in self.watched:
                made = self.watched[rank].segment.noted(word) > known
            else:
                may_pass = bool(coupling.checkpoint_every) and known < cursor.last_start() < m.ANY
                made = may_pass and self._is_held_past(rank, known)
            if made:
                known += cursor.every  # No more, or credit would outrun the cursor and its release.
            # The get may yet be interrupted. But a successor goes on past a frozen life's.
            present = self._heard.get(rank) == member.life
            if (returning := (self._unreturned if present else self._died_in)(rank)) is not None:
                known, self.final, self.some_returning = min(known, returning), False, True
            if coupling.checkpoint_every and cursor.reach == m.ANY and member.time is not None:
                most = min(max(cursor.known_start(), self._restart()), self._first_unmade(rank))
                known = max(known, min(coupling.round_up(member.time), most))
            if (gets := self._between) and cursor.early > gets.first:
                known = max(known, gets.unserved_at(cursor.early))
            if rank not in self.watched or (self._is_synced and not made) or cursor.reach == m.ANY:
                self.final = False
            unread[rank] = known
        return unread

    def bound_of_offers(self, rank: int) -> int:
        """For `Delivery.unmade`, if no horizon says which reads a power cut has left in doubt."""
        cursor = self.members[rank].cursors[self._coupling.name]
        if not cursor.forgot_offers or self._epoch.state.knows_horizons:
            return 0
        has_sources = any(needs.get(rank) for needs in self.needs.values())
        if self._coupling.checkpoint_every and not has_sources:  # Or else its gets' traces tell.
            return self._bound_without_puts()
        told = (time for shard, time in self.unmade.items() if self.needs.get(shard, {}).get(rank))
        return self._bound_without_puts() if (bound := min(told, default=0)) == m.ANY else bound

    def _bound_without_puts(self) -> int:
        """No producer knows which it had made. But nobody has read a put that had to wait."""
        state, coupling = self._epoch.state, self._coupling
        checkpoint = state.checkpoints_at_loss.get(coupling.consumer)
        if checkpoint is None or state.recovered_in != len(state.rewinds):
            return 0
        if coupling.checkpoint_every:
            return coupling.first_from(coupling.overdue_from(checkpoint))
        is_unknown = state.horizons.are_unknown or state.untraced in ("untold", "told")
        return m.ANY if is_unknown else 0  # Or else an earlier release has traced its gets.

    def _restart(self) -> int:
        """The first read that the consumer's checkpoint does not show to be made."""
        coupling = self._coupling
        if not coupling.checkpoint_every:
            return 0
        return coupling.unread_at(self._epoch.view.restart_time(coupling.consumer))

    def _first_unmade(self, rank: int) -> int:
        return min((self.unmade.get(shard, 0) for shard in self.sources_of(rank)), default=m.ANY)

    def _is_held_past(self, rank: int, read: int) -> bool:
        """The read's note may have been lost. A new life that is in a call for a later time has
        made it, and cannot say so with a get, since that call waits."""
        session = self._epoch.sessions.by_rank.get((self._coupling.consumer, rank))
        if session is None or self._heard.get(rank) == session.attachment[0]:
            return False
        waiting = session.waiting
        return waiting is not None and waiting.time > read and not waiting.only_asks

    def report(self, unread: Mapping[int, int]) -> None:
        name, members = self._coupling.name, self.members
        kept = {rank: member.cursors[name].kept for rank, member in members.items()}
        if self._is_synced and self._coupling.together:
            # Until the read that was asked for is made, no disk need know of the one before.
            for rank, member in members.items():
                if kept[rank] == member.cursors[name].unread > self._coupling.first:
                    kept[rank] -= self._coupling.input.every
        if self._coupling.input.read_every:
            kept = {rank: self._coupling.needed_with(read) for rank, read in kept.items()}
        closed = {rank: member.closed for rank, member in members.items()}
        if done := self.done:
            # Where all recover together, a rewind has the steps put again.
            beyond = dict.fromkeys(done if self._coupling.together else self.detached, m.ANY)
            unread, kept = {**unread, **beyond}, kept | beyond
            closed |= dict.fromkeys(done.difference(beyond), True)
        self._reports += 1
        ranks: list[int] = []
        report: _Report = [], [], []
        for shard in self._endpoints:
            if (needing := list(self.needs[shard])) != ranks:  # On a dense schedule, all are alike.
                ranks = needing
                report = (
                    [*map(unread.__getitem__, ranks)],
                    [*map(kept.__getitem__, ranks)],
                    [*map(closed.__getitem__, ranks)],
                )
            self._send(shard, report)

    def report_least(self, unread: int) -> None:
        """Report all the ranks as one. None has closed, and each has returned from the get before
        this read."""
        coupling, kept = self._coupling, unread - self._coupling.input.every
        kept = coupling.needed_with(kept) if coupling.input.read_every else kept
        self._reports += 1
        report: _Report = [unread], [kept], [False]
        for shard in self._endpoints:
            self._send(shard, report)

    def _send(self, shard: str, report: _Report) -> None:
        if self.needs[shard] and report != self._reported.get(shard):
            self._reported[shard], (peer, epoch) = report, self._endpoints[shard]
            self.asking.discard(shard)
            peer.send(m.Cursors(shard, epoch, *self._origin, self._reports, *report))

    def ask_low_watermark(self, shard: str, rank: int, ticket: int) -> None:
        if endpoint := self._endpoints.get(shard):
            asked = rank, ticket, self._needed_from.get(rank, {})
            endpoint[0].send(m.GetLowWatermark(shard, endpoint[1], *self._origin, *asked))

    def forget_closed(self) -> None:
        members = self.members
        self.watched = {
            rank: each for rank, each in self.watched.items() if not members[rank].closed
        }

    def restart(self, rank: int) -> Cursor:
        """The cursor as a new life is to see it."""
        self.take_in([rank])
        watch = self.watched.get(rank)
        if watch and (noted := watch.segment.noted(self.word)):  # Its own words will replace these.
            own = self.members[rank].cursors[self._coupling.name]
            own.offer(noted - own.every, watch.life)
            self._epoch.store.changes.touch(self._coupling.consumer, rank)
        cursor, state = self._with_words(rank), self._epoch.state
        if cursor.forgot_offers and state.recovered_in == len(state.rewinds):
            cursor.offered = max(cursor.offered, self._coupling.first)  # `initial` needs no put.
        return cursor.for_new_life(watch.logged if watch else None, self._restart())
