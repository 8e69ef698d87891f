"""How far each rank of a consumer shard has read one input, and telling its producers so.

A get notes its read in the rank's segment, and sends its cursor without waiting for the answer. So
credit can follow the note, but release follows only the cursor. If both are lost with their
machine, a new life may begin on either side of that one read.

Both come before the get returns. Only its *receipt*, in a second word, shows that it did. Without
that, the read is offered again, and marked as repeated unless it is known not to have returned.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.plan_loader import Loaded
from gridlink.broker.sessions import RankSession
from gridlink.broker.state.cursor import Cursor
from gridlink.broker.state.rank_state import RankState
from gridlink.config.coupling import Coupling
from gridlink.plan.succession import needs_in, needs_of_all
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.segment import Segment, read_word

_Report = tuple[list[int], list[int], list[bool]]


class CursorReporter:
    def __init__(self, epoch: ShardEpoch, coupling: Coupling) -> None:
        self._epoch, self._coupling = epoch, coupling
        inputs = (c.name for c in epoch.state.couplings.values() if c.consumer == coupling.consumer)
        self.word = read_word(inputs, coupling.name)
        self._origin = epoch.shard, epoch.number, coupling.key
        self.watched: dict[int, tuple[int, Segment]] = {}
        """For each rank: a read that it may make without a message, and where it would note
        that."""
        self._heard: dict[int, int] = {}
        """For each rank, the last life that has said where it is."""
        self._ended: dict[int, Segment] = {}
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
        self.final = False
        """Whether what `unread` last gave will stand until a rank sends a message."""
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
        self._ended.pop(session.rank, None)
        if session.segment is not None:
            self.watched[session.rank] = unread, session.segment
            self._awaiting_receipt.add(session.rank)
        else:  # The cursor now says where it is.
            self.watched.pop(session.rank, None)

    def pass_receipts(self) -> None:
        """So that no read is offered again, should this machine be lost."""
        awaited, self._awaiting_receipt, returned = self._awaiting_receipt, set(), {}
        epoch, coupling = self._epoch, self._coupling
        for rank in awaited & self.watched.keys():
            cursor = self.members[rank].cursors[coupling.name]
            if cursor.in_doubt and self.watched[rank][1].returned(self.word) >= cursor.unread:
                returned[rank] = cursor.unread
            elif cursor.in_doubt:
                self._awaiting_receipt.add(rank)
        if returned:
            input = epoch.shard, epoch.number, coupling.consumer, coupling.name
            epoch.context.peer(epoch.partner).send(m.Receipts(*input, returned))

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
        if rank not in self.watched:
            return cursor
        (unmade, segment), life = self.watched[rank], self._heard[rank]
        if noted := segment.noted(self.word):
            cursor.offer(noted - cursor.every, life)
            cursor.passed(noted, notes=False)
            cursor.returned(segment.returned(self.word))
            unmade = max(unmade, noted)
        if (read := self._died_in(rank)) is not None:
            cursor.take_back(unmade := read)
        cursor.withdraw(unmade, life)
        return cursor

    def left(self, session: RankSession) -> None:
        """Its connection has ended. One that is only frozen may yet return from its get."""
        _, watched = self.watched.get(session.rank, (None, None))
        if watched is not None and watched is session.segment:
            self._ended[session.rank] = watched

    def unnote(self, rank: int, read: int) -> None:
        """Its get did not return, and the cursor now says so."""
        _, watched = self.watched.get(rank, (None, None))
        if watched is not None and watched.noted(self.word) == read + self._coupling.input.every:
            del self.watched[rank]
            self._ended.pop(rank, None)

    def forget_segments(self) -> None:
        """The input is gone. Their files must not stay open until a garbage collection."""
        self.watched.clear()
        self._ended.clear()

    def _unreturned(self, rank: int) -> int | None:
        """The read of a get that has told of it, and has not returned."""
        _, segment = self.watched.get(rank, (None, None))
        if segment and segment.is_unreturned(self.word):
            return segment.noted(self.word) - self._coupling.input.every
        return None

    def _died_in(self, rank: int) -> int | None:
        ended = rank in self._ended and self._ended[rank] is self.watched[rank][1]
        return self._unreturned(rank) if ended else None

    def unread(self) -> dict[int, int]:
        """For each rank, the first read for which its producers wait.

        A cursor that a power cut set back moves only with the input's next get. Until then it is
        taken to be where the rank's other calls are, or a put held for it could starve them. But
        no read was made whose puts were not.
        """
        coupling, word, unread = self._coupling, self.word, {}
        self.final, self.some_returning = True, False
        for rank, member in self.members.items():
            cursor = member.cursors[coupling.name]
            known = cursor.unread
            if rank in self.watched:
                made = self.watched[rank][1].noted(word) > known
            else:
                made = known < cursor.last_start() < m.ANY and self._is_held_past(rank, known)
            if made:
                known += cursor.every  # No more, or credit would outrun the cursor and its release.
            # The get may yet be interrupted. But a successor goes on past a frozen life's.
            present = self._heard.get(rank) == member.life
            if (returning := (self._unreturned if present else self._died_in)(rank)) is not None:
                known, self.final, self.some_returning = min(known, returning), False, True
            if cursor.reach == m.ANY and member.time is not None:
                known = max(known, min(coupling.round_up(member.time), self._first_unmade(rank)))
            if not (made and rank in self.watched) or cursor.reach == m.ANY:
                self.final = False
            unread[rank] = known
        return unread

    def _first_unmade(self, rank: int) -> int:
        needed = (shard for shard, needs in self.needs.items() if needs.get(rank))
        return min((self.unmade.get(shard, 0) for shard in needed), default=m.ANY)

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
        closed = {rank: member.closed for rank, member in members.items()}
        if done := self.done:
            # Where all recover together, a rewind has the steps put again.
            beyond = dict.fromkeys(done if self._coupling.together else self.detached, m.ANY)
            unread, kept = {**unread, **beyond}, kept | beyond
            closed |= dict.fromkeys(done.difference(beyond), True)
        self._reports += 1
        ranks: list[int] = []
        report: _Report = [], [], []
        for shard, (peer, epoch) in self._endpoints.items():
            if (needing := list(self.needs[shard])) != ranks:  # On a dense schedule, all are alike.
                ranks = needing
                report = (
                    [*map(unread.__getitem__, ranks)],
                    [*map(kept.__getitem__, ranks)],
                    [*map(closed.__getitem__, ranks)],
                )
            if ranks and report != self._reported.get(shard):
                self._reported[shard] = report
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
        self._ended = {rank: each for rank, each in self._ended.items() if rank in self.watched}

    def restart(self, rank: int) -> Cursor:
        """The cursor as a new life is to see it."""
        time, segment = self.watched.get(rank, (None, None))
        if segment and (noted := segment.noted(self.word)):  # Its own words will replace these.
            own = self.members[rank].cursors[self._coupling.name]
            own.offer(noted - own.every, self._heard[rank])
            self._epoch.store.changes.touch(self._coupling.consumer, rank)
        return self._with_words(rank).for_new_life(time)
