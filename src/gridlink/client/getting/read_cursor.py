"""How far a rank has read one input, which read may come next, and how its holders learn of it.

Nothing else in the rank keeps a position. `broker.state.cursor` is the holders' side. Each part of
a merge has a cursor, and the last part's is also the merge's own.
"""

from math import inf
from typing import Any

from gridlink.client.net.pending_call import PendingCall
from gridlink.client.net.poll import Poll
from gridlink.client.net.session import Session
from gridlink.config.coupling import Coupling
from gridlink.errors import StepReleased, UsageError
from gridlink.wire import messages as m
from gridlink.wire.segment import ALARM, RETURNED, RankSegment

ReadReceipt = tuple[Any, int, int]
"""The words, the place and the value by which a get says that it returns."""


class ReadCursor:
    """A life begins at any read from `kept` to `reach`, or at one of the `initial` file. From then
    on it may make only the read at `next`.

        kept <= unread <= reach

    Without checkpoints, `reach` is `unread`: a read that is in doubt is made again. A model with
    checkpoints may have a restart file from just after that read.

    A get may return without an answer from near only if near has `next`, by the log or a note.
    """

    until = m.ANY
    """Of a lost member's part: the first read that is no longer made."""

    def __init__(
        self,
        session: Session,
        coupling: Coupling,
        joined: m.Joined,
        word: int,
        guest_begin: int | None,
    ) -> None:
        """A guest has no read before `guest_begin`, even on a rank that has no sources."""
        self._session, self.coupling, self.word = session, coupling, word
        name, first = coupling.name, coupling.first
        self._name, self._every = name, coupling.input.every
        self.next: int | None = None
        """This life's next read, once it has made one."""
        self._kept, self._unread, self._reach = joined.inputs.get(name, (first, first, first))
        self.early = joined.early.get(name, 0)
        """Earlier lives have made the `initial` file's reads before this."""
        self.may_be_past_early = name in joined.begun and bool(coupling.checkpoint_every)
        made = self._unread if self._unread > first else self.early
        self.served_earlier = self._unread + self._every if name in joined.noted else made
        """Earlier lives are known to have had the rows of the reads before this."""
        self.offered = max(made, joined.offered.get(name, 0))
        """Earlier lives may have got the reads before this."""
        self._standing = self.offered
        """Those of them that no restart from a checkpoint has undone."""
        if coupling.checkpoint_every:
            self._standing = min(self.offered, coupling.round_up(session.restart_time))
        self.finished = joined.finished.get(name, 0)
        self.skipped_to = 0
        self.is_detached = name not in joined.inputs
        self._ended_at = joined.ended.get(name, first)
        self._begin = guest_begin or 0
        self._may_have_gaps = guest_begin is not None or joined.resumed
        """Whether reads after `unread` may have been released."""
        self._reached = joined.reached.get(name, 0)
        self._lost: list[int] | None = None
        """As in `OldestRead`, once it has asked."""
        self.is_initial = True
        """This life has made no read, or only those of the `initial` file."""
        self.carrier: PendingCall[Any] | None = None
        """The call of this attachment that tells the holders of `next`."""
        self.noted_in: RankSegment | None = None
        """The segment whose note of the last read does that instead."""
        self._noted = m.Noted(name, 0)
        self.receipt: ReadReceipt = [0], 0, 0
        self._unseen = False
        """Whether the holders cannot see that receipt, and have yet to be told of it."""
        self._taken_back: int | None = None
        session.on_attach.append(self._attached)
        if first < self._unread <= self._reach:  # Far may not know yet.
            self.tell(self._unread)
        if self._kept == self._unread < self._reach:  # The last life may have died in that get.
            self._taken_back = self._unread
            self._tell_taken_back(sure=self.offered <= self._unread)
        if coupling.input.read_every:  # `ModelCursor` says which of the model's gets may come.
            return
        if not coupling.checkpoint_every:
            self._reach = self._unread
        elif joined.offered.get(name, -1) >= self._unread:  # Older files have no offers.
            self._reach = min(self._reach, self._first_never_got())

    def _first_never_got(self) -> int:
        """The holders' `reach` is past a read that was asked for, even if it never came."""
        return max(self.offered, self.coupling.unread_at(self._session.restart_time))

    @property
    def made_before(self) -> int:
        """Reads before this time are known to have been made."""
        if self.is_detached:
            return m.ANY
        made = self._reach if self.is_initial else max(self.next or 0, self._unread)
        return made if made < self.until else m.ANY

    @property
    def last_read(self) -> int:
        """Of any life. It is negative if there has been none."""
        return max(self.next or 0, self._standing) - self._every

    @property
    def oldest_kept(self) -> int:
        coupling, restart_time = self.coupling, self._session.restart_time
        oldest = coupling.first_at(restart_time) if coupling.checkpoint_every else m.ANY
        return min(oldest, coupling.needed_with(self._kept))

    def oldest_held(self) -> int:
        """With `between`, the first read that an earlier life may have held, and that is kept."""
        held = self.coupling.needed_with(self._kept)
        return max(held, self._oldest(inf)) if self._may_have_gaps else held

    def next_time(self) -> int:
        """Until this life has made a read: the first of a put that is unread and still kept."""
        if self.next is not None:
            return self.next
        if self._may_have_gaps and (oldest := self._oldest(inf)) > self._unread:
            self.skip_to(oldest)
        return max(self._unread, self._ended_at)

    def can_repeat(self, time: int) -> bool:
        """Whether that is the last read of an earlier life, and is still kept."""
        is_last = self.next is None and self._kept <= time == self._unread - self._every
        return is_last and not (self._may_have_gaps and time < self._oldest(inf))

    def check_next(self, time: int) -> None:
        if self.next not in (None, time):
            raise UsageError(f"gets go in order, and the next is at t={self.next}.")

    def check_exists(self, time: int) -> None:
        coupling = self.coupling
        if not coupling.exists(time):
            if time >= coupling.first and not time % coupling.input.every:
                raise UsageError(f"it needs a put at or after run.end, t={coupling.output.end}.")
            first, every = coupling.first, coupling.input.every
            raise UsageError(
                f"this input is read at {first}, {first + every}, {first + every + every} and so "
                "on. link.due(input, t) says when."
            )

    def check(self, time: int, deadline: float) -> None:
        """Raises unless this life may now make that read of a put."""
        session = self._session
        self.check_exists(time)
        if self.is_detached:
            return  # The holders refuse any read, and say why.
        self.check_next(time)
        if time < (oldest := self.oldest_kept):
            text = f"this read is no longer kept; the oldest is at t={oldest}."
            raise StepReleased(text, session.component, session.rank, time)
        if time > self._reach and not (
            self._may_have_gaps and time <= self._oldest(deadline, session.poll(self._name, time))
        ):
            raise self.would_skip(self._unread)
        self.check_losses(time)
        self.tell_receipt()

    def check_losses(self, time: int) -> None:
        if (put := self.lost_before(time)) is not None:
            raise UsageError(
                f"a power cut, or the loss of two brokers, took {self.coupling.producer}'s puts "
                f"from t={put} on, and this rank may have read them. Their replay may have other "
                f"values. Begin at link.restart_time, t={self._session.restart_time}."
            )

    def lost_before(self, time: int) -> int | None:
        """A lost put that the rank read after its checkpoint, and would keep if it began here.

        It may ask the holders, once in a life. No timeout cuts that short, or polls could fail.
        """
        coupling = self.coupling
        if self.is_detached or not (self.is_initial and coupling.rereads):
            return None
        since = coupling.puts_before(self._session.restart_time)
        until = coupling.puts_read_before(min(time, self._reached))
        if until > since and self._lost is None:
            self._oldest(inf)
        return next((put for put in self._lost or () if since <= put < until), None)

    def would_skip(self, unread: int) -> UsageError:
        """The error for a first get that is past this read."""
        text = f"it would skip the read at t={unread}, which is not"
        if unread >= self.offered:
            return UsageError(f"{text} made yet.")
        return UsageError(
            f"{text} known to have been made. Begin at link.next_time(input). Drop a frame that "
            "has `repeated` set only if your own record shows that you have it."
        )

    def _oldest(self, deadline: float, poll: Poll | None = None) -> int:
        call = self._session.submit(m.GetOldestRead(self._name), m.OldestRead)
        reply = self._session.wait(call, deadline, poll=poll)
        self._lost = reply.lost
        return max(self._begin, reply.time)

    def bound_offers(self, unmade: int) -> None:
        """The reads before this may have been got before a power cut."""
        self.offered = max(self.offered, unmade)
        if unmade < m.ANY:
            self._session.submit(m.ReadDone(self._name, unmade, False, bounds=True), m.Okay)

    def is_saved(self) -> bool:
        carrier, session = self.carrier, self._session
        if session.segment is None or session.segment is self.noted_in:
            return session.segment is not None
        return bool(carrier and carrier.reply and carrier.attachment == session.attachment)

    def note(self, time: int) -> bool:
        """Note the read in shared memory, if there is any. False if the rank's word is closed."""
        segment, unread = self._session.segment, time + self._every
        if segment is None:
            self.receipt, self._unseen = ([0], 0, unread), True
        elif segment.note_read(self.word, unread):
            self.receipt, self._unseen = (segment.words, self.word + RETURNED, unread), False
        else:
            return False
        return True

    def passed(self, time: int) -> None:
        """Move past a read. Far hears now: the model may compute for hours while near is lost."""
        session, segment = self._session, self._session.segment
        self.next = time + self._every
        self.carrier, self.is_initial = None, False
        if segment is None or session.is_synced or session.has_aborted:
            self.noted_in, session.has_aborted = None, False
            return self.send()
        self.noted_in, self._noted.time = segment, time
        session.tell_noted(self._noted)

    def passed_natively(self, unread: int) -> None:
        """A plan has noted the reads before this one, and has told the holders."""
        assert self.noted_in is not None
        self.next, self.carrier, self._unseen = unread, None, False
        self._noted.time = unread - self._every
        self.receipt = self.noted_in.words, self.word + RETURNED, unread

    def heed_alarm(self) -> None:
        """Near hears of the last note only if it has asked to, and once nothing is pinned."""
        segment, holders = self.noted_in, self._session.holders
        if segment and holders and (self.next or 0) >= segment.words[self.word + ALARM]:
            holders[0].send(self._noted)

    def passed_initial(self, receipt: ReadReceipt) -> None:
        if self.is_initial:  # A merge's get that failed may have taken this part further.
            self.next, self.receipt, self._unseen = receipt[2], receipt, True

    def skip_to(self, time: int) -> None:
        """No producer is to wait for reads that cannot be made."""
        if self.next is not None:
            self.next, self.carrier, self.noted_in = time, None, None
        self._kept = self._unread = self.skipped_to = time
        self._reach = max(self._reach, time)  # A power cut may bring older reads back.
        self._session.submit(m.ReadDone(self._name, time, False, skips=True), m.Okay)

    def take_back(self, time: int) -> None:
        """Its get was broken off. The holders still keep the read."""
        if time >= self.until:
            return
        if time >= self.coupling.first:
            self._taken_back = time
        elif not self.is_initial:
            return
        if self.next is not None and self.next > time:
            if self.carrier:  # The next attachment would repeat it, after the taking back.
                self._session.calls.pop(self.carrier.message.ticket, None)
            self.next, self.carrier, self.noted_in = time, None, None

    def send(self) -> None:
        if self.carrier is None and not self.is_initial and self._session.attached:
            assert self.next is not None
            self.carrier = self.tell(self.next, notes=self._session.segment is not None)

    def tell(self, unread: int, notes: bool = False, early: bool = False) -> PendingCall[m.Okay]:
        told = m.ReadDone(self._name, unread, notes, early=early, sure=self._has_returned())
        return self._session.submit(told, m.Okay)

    def tell_last(self) -> PendingCall[m.Okay] | None:
        """Before a detach, after which the holders hear of no read."""
        return None if self.next is None else self.tell(self.next, early=self.is_initial)

    def tell_receipt(self) -> None:
        if self._unseen and self.next is not None and self._has_returned():
            self.tell(self.next, early=self.is_initial)
            self._unseen = False

    def _has_returned(self) -> bool:
        """Whether the get before `next` has."""
        words, at, unread = self.receipt
        return unread != self.next or bool(words[at] >= unread)

    def _tell_taken_back(self, sure: bool = False) -> None:
        """It is `sure` if no earlier life has got that read either."""
        if (time := self._taken_back) is not None and (self.is_initial or self.next == time):
            told = m.ReadDone(self._name, time, False, takes_back=True, sure=sure)
            self._session.submit(told, m.Okay)

    def _attached(self) -> None:
        self.noted_in = None
        self._tell_taken_back()
        if not self.is_initial:
            self.carrier, self._unseen = None, not self._has_returned()
            self.send()
