"""Each function takes one rule of the step out of the production code, as in `mutations`.

C cannot be patched. A rule that it has too is undone around it, at the points of `NativeSystem`.
"""

from unittest.mock import patch

from greenlet import getcurrent

from gridlink.broker.exchange.bundle_server import BundleServer
from gridlink.broker.exchange.cursors import CursorReporter
from gridlink.broker.exchange.flow_control import FlowControl
from gridlink.broker.exchange.pins import Pins
from gridlink.broker.exchange.read_server import ReadServer
from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.near import NearHolder
from gridlink.broker.replication.state_transfer import Joiner
from gridlink.broker.state.cursor import Cursor
from gridlink.broker.state.shard_state import ShardState
from gridlink.client.getting.bundled import BoardSource
from gridlink.client.getting.confirmation import Confirmation
from gridlink.client.getting.input import Input
from gridlink.client.getting.read_cursor import ReadCursor
from gridlink.client.net.session import Session
from gridlink.client.putting.output import Output
from gridlink.wire import messages as m
from gridlink.wire.courier.core import Lane
from gridlink.wire.segment import _VALUE, COMMITS, RankSegment, Segment, read_word
from tests.simulator.memory import _Words
from tests.simulator.mutations import around
from tests.simulator.native import NativeSystem
from tests.simulator.port import Channel
from tests.simulator.scenario import INPUT


@around(FarHolder, "_put")
def far_answers_repeats_directly(real, far, peer, put, piece):
    session = far._caller(peer)
    if session and put.commits and put.time < session.member.streams[put.output].next:
        peer.send(m.Stored(put.ticket))
    else:
        real(far, peer, put, piece)


def _plans():
    return getcurrent().process.link._plans


def no_usual_puts(monkeypatch):
    monkeypatch.setattr(Output, "is_usual", False)


@around(NativeSystem, "committing")
def _native_commit_looks_and_then_stores(real, system, before):
    words = _plans()._rank.words.view("i8")
    found = words[COMMITS]
    real(system, before)
    if before == "swap":
        words[COMMITS] = found


def commit_looks_and_then_stores(monkeypatch):
    _commit_looks_and_then_stores(monkeypatch)
    _native_commit_looks_and_then_stores(monkeypatch)


@around(RankSegment, "commit")
def _commit_looks_and_then_stores(real, segment, put):
    words = segment.words

    def look_and_store(at, old, new):
        if is_open := words[at] == old:
            words[at] = new
        return is_open

    with patch.object(words, "swap", look_and_store):
        return real(segment, put)


@around(Channel, "flush")
def commit_trusts_a_dead_holder(real, channel):
    channel.take_parts()  # C may have queued the doorbell.
    is_doorbell = any(isinstance(message, m.Committed) for message, _ in channel.unsent)
    try:
        return real(channel)
    except BrokenPipeError:
        if not is_doorbell:
            raise
        channel.unsent.clear()
        return True


@around(Output, "begin")
def _packets_go_at_once(real, output, time, fields):
    call = real(output, time, fields)
    output._sender.send(output._packets, True)
    output._packets = []
    return call


def packets_go_before_the_commit(monkeypatch):
    no_usual_puts(monkeypatch)
    _packets_go_at_once(monkeypatch)


@around(BundleServer, "hide")
def show_what_is_not_on_disk(real, *_):
    pass


@around(FarHolder, "attached")
def far_pins_nothing(real, *_):
    pass


@around(NearHolder, "_entry")
def _entries_take_no_commits(real, near, *entry):
    with patch.object(near, "_take_commits"):
        real(near, *entry)


@around(Lane, "put_off")
def _no_ring_is_put_off(real, *_):
    """Or an earlier put's ring may happen to bring the commit in."""


def entries_overtake_commits(monkeypatch):
    _entries_take_no_commits(monkeypatch)
    _no_ring_is_put_off(monkeypatch)


@around(ShardState, "wire")
def guest_begins_where_each_holder_is(real, state, wire):
    real(state, m.SetCouplings(wire.couplings, wire.departed, []))


@around(NearHolder, "seal")
def seal_leaves_words_open(real, near):
    with patch.object(Segment, "close"):
        real(near)


@around(NearHolder, "_close_word")
def seal_takes_commits_and_then_closes(real, near, rank):
    if rank in near._open:
        session, segment = near._open.pop(rank)
        near._take_commits(session, segment)
        segment.close()


@around(Joiner, "__init__")
def newcomer_merges(real, joiner, context, placement, store, old, seeded, *more):
    def merged(state):
        for component, rank, member in state.everyone():
            if own := old and old.member(component, rank):
                for name, stream in own.streams.items():
                    if stream.next > member.streams[name].next:
                        member.streams[name] = stream
        seeded(state)

    real(joiner, context, placement, store, old, merged, *more)


@around(NativeSystem, "reading")
def _native_get_ignores_its_word(real, system, before):
    real(system, before)
    if before == "swap":
        _plans()._rank.words.view("i8")[read_word([INPUT], INPUT)] &= _VALUE


def get_ignores_its_word(monkeypatch):
    _get_ignores_its_word(monkeypatch)
    _native_get_ignores_its_word(monkeypatch)


@around(_Words, "swap")
def _get_ignores_its_word(real, words, at, old, new):
    return real(words, at, old, new) or at == read_word([INPUT], INPUT)


def no_usual_gets(monkeypatch):
    monkeypatch.setattr(Input, "is_usual", False)


def get_does_not_wait_for_the_last_cursor(monkeypatch):
    """Nor for far's confirmation, which comes behind that cursor."""
    no_usual_gets(monkeypatch)
    monkeypatch.setattr(ReadCursor, "is_saved", lambda cursor: cursor._session.segment is not None)
    monkeypatch.setattr(Confirmation, "wait", lambda *_: None)


@around(Cursor, "passed")
def release_takes_the_last_read(real, cursor, unread, notes):
    real(cursor, unread, notes)
    cursor.kept = cursor.unread


@around(CursorReporter, "report")
def release_follows_the_notes(real, cursors, unread):
    own = {rank: member.cursors[cursors._coupling.name] for rank, member in cursors.members.items()}
    kept = {rank: cursor.kept for rank, cursor in own.items()}
    for rank, cursor in own.items():
        cursor.kept = max(cursor.kept, unread[rank] - cursor.every)
    real(cursors, unread)
    for rank, cursor in own.items():
        cursor.kept = kept[rank]


@around(CursorReporter, "unread")
def _cursors_ignore_the_notes(real, cursors):
    with patch.object(cursors, "watched", {}):
        return real(cursors)


def credit_ignores_the_notes(monkeypatch):
    """In both kinds of report: each rank's cursor, and the least receipt."""
    _cursors_ignore_the_notes(monkeypatch)
    monkeypatch.setattr(ReadServer, "_report_least", lambda _: None)


@around(FlowControl, "_release")
def credit_overtakes_its_release(real, flow, floors, limits):
    real(flow, floors, {})
    flow._grant(limits)


def tag_is_not_read_again(monkeypatch):
    """C finds the tag that it first saw, which is put on the board for just that look."""
    seen = {}

    @around(NativeSystem, "reading")
    def show_the_first_tag(real, system, before):
        plan = _plans().gets[INPUT]
        board = plan.board.view("i8")
        at = plan.time // plan.every % plan.lines * plan.width + plan.tag_in_line
        if before in ("line", "word"):
            board[at] = seen.pop((system, "true"), board[at])
            seen[system] = board[at]
        real(system, before)
        if before == "is_intact" and board[at] != seen[system]:
            seen[system, "true"], board[at] = board[at], seen[system]

    show_the_first_tag(monkeypatch)
    monkeypatch.setattr(BoardSource, "is_intact", lambda _: True)


@around(Pins, "spare")
def near_ignores_pins(real, *_):
    pass


@around(ShardState, "halt")
def halting_leaves_the_log_index(real, state):
    pass


@around(NearHolder, "_changed")
def any_close_ends_the_present_attachment(real, near, entry, session):
    if isinstance(entry.write, m.Close):
        near._close_word(rank := (entry.component, entry.rank))
        near._segments.pop(rank, None)
    real(near, entry, session)


@around(Session, "unanswered_slots")
def unanswered_slots_are_reused(real, session):
    return []


@around(ReadCursor, "_attached")
def a_failover_forgets_the_note(real, cursor):
    cursor.carrier = None


@around(ReadCursor, "__init__")
def a_new_life_s_word_vouches_for_old_reads(real, *arguments):
    tell = ReadCursor.tell
    with patch.object(ReadCursor, "tell", lambda cursor, unread: tell(cursor, unread, True)):
        real(*arguments)


@around(Input, "_from_source")
def _build_in_any_attachment(real, flow, source, time, until, deadline):
    frame = real(flow, source, time, until, deadline)
    if frame is None and flow._session.segment and (rows := source.await_rows(time, 0)):
        return flow._build(source, time, rows)
    return frame


def a_read_is_noted_in_any_word(monkeypatch):
    no_usual_gets(monkeypatch)
    _build_in_any_attachment(monkeypatch)


def _freeing_no_slot(real, *arguments):
    with patch.object(Segment, "free_slots"):
        real(*arguments)


def slots_are_freed_only_by_commits(monkeypatch):
    around(NearHolder, "_put")(_freeing_no_slot)(monkeypatch)
    around(FlowControl, "_publish")(_freeing_no_slot)(monkeypatch)


@around(FlowControl, "_hold_until_room")
def first_credit_goes_by_the_near_floor(real, *_):
    pass


@around(CursorReporter, "take_notes")
def a_seal_drops_the_notes(real, cursors):
    pass


@around(Channel, "queue")
def a_cursor_waits_for_the_next_call(real, channel, message, body=None):
    if not isinstance(message, m.Noted):
        real(channel, message, body)


@around(NearHolder, "_when_safe")
def cursors_are_answered_before_the_sync(real, near, entry, answer):
    if isinstance(entry.write, m.Get | m.ReadDone | m.ConfirmLife):
        answer()
        answer = int
    real(near, entry, answer)


@around(CursorReporter, "_is_held_past")
def a_held_put_vouches_for_nothing(real, *_):
    return False
