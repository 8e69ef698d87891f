"""The courier's steps, one at a time, between real segments, sockets and boards."""

import socket
from itertools import permutations
from random import Random
from select import POLLIN, poll
from types import SimpleNamespace

import numpy as np
import pytest

from gridlink.regrid import _apply, blocks
from gridlink.regrid.sparse_operator import Arithmetic, Pick, SparseOperator
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.channel import Channel, Refused
from gridlink.wire.courier.core import Courier, Lane
from gridlink.wire.courier.landings import Landings
from gridlink.wire.courier.orders import FROM_PIECES, Order, Outlet, Recipe
from gridlink.wire.courier.watches import ReadWatch
from gridlink.wire.inbox import Board, Inbox, board_words
from gridlink.wire.segment import (
    ALARM,
    AWAITED,
    RETURNED,
    RING_FROM,
    RankSegment,
    Segment,
    read_word,
    rings,
)
from gridlink.wire.shared_memory import SharedMemory
from tests.fuzz.mutations import INTEGERS

TIME = 1 << 33


def block(first, rows=10):
    return blocks.write(blocks.Planes(first + np.arange(rows, dtype=float)[None], None, 1))


def backwards(*sizes):
    operator = SparseOperator.moving(np.arange(sum(sizes))[::-1])
    return operator.compile(sizes, [Pick(0, 8, 8)], Arithmetic())


def bundle(sender="b1", time=TIME, epoch=2, ranks=None):
    return m.Bundle("b0", epoch, sender, 300, "air.ocean", time, ranks, {})


def frame(message, data=None):
    channel = Channel(socket.socket())
    channel.queue(message, None if data is None else Body(data))
    with channel.sock:
        return b"".join(channel.unsent)


def is_readable(file):
    (looks := poll()).register(file, POLLIN)
    return bool(looks.poll(0))


@pytest.fixture
def ends():
    courier, (inner, outer), told = Courier(), socket.socketpair(), []
    lane = Lane(courier, inner, lambda: told.append("read"), lambda: told.append("flush"))

    def news():
        told.clear()
        while courier.step():
            pass
        courier.take_in()
        return told

    with inner, outer:
        token = courier.listen(lambda _: told.append("due"))
        yield SimpleNamespace(**locals())
        lane.close()


class Rank:
    def __init__(self, courier):
        self.own = RankSegment(SharedMemory.create())
        self.held, self.outlet = Segment(SharedMemory(self.own.memory.file)), Outlet(courier, "out")
        self.outlet.aim(self.held)

    def put(self, time, piece, rows=(), output="out"):
        """The rows are of plan 7."""
        data = blocks.join([piece, *rows])
        slot = self.own.take_slot(len(data) + 512, ())
        self.own.memory.view(slot, len(data))[:] = data
        named = [(6, 0, len(piece)), (7, len(piece), len(data))] if rows else []
        assert self.own.commit(m.Put(output, time, slot, len(data), len(piece), bytes(16), named))
        self.held.memory.map()


def ordered(ends, ranks, *programs, plan=FROM_PIECES, puts=range(TIME, TIME + 1), lag=0):
    ends.lane.allow_sending(True)
    recipe = Recipe(ends.lane.item, ("b0", 2, "b1", 300, "air.ocean"), lag, plan, programs)
    return Order(ends.courier, ends.token, puts, tuple(r.outlet.item for r in ranks), recipe)


def is_sent(given):
    return not given.withdraw()


def test_a_bundle_goes_when_the_last_rank_has_committed_that_very_put(ends):
    ranks, program = [Rank(ends.courier), Rank(ends.courier)], backwards(10, 10)
    given = ordered(ends, ranks, program)
    for step in (-1, 0, 1):
        ranks[0].put(TIME + step, block(step))
    ranks[1].put(TIME - 1, block(50))
    ranks[1].put(TIME, block(60), output="out2")
    assert not ends.news() and not is_readable(ends.outer)
    ranks[1].put(TIME, block(70))
    assert not ends.news() and is_sent(given)
    assert ends.outer.recv(9999) == frame(bundle(), _apply.combine(program, [block(0), block(70)]))


@pytest.mark.parametrize("read", [0, 127, 255, (1 << 16) - 1, (1 << 32) - 1])
def test_an_order_stands_for_its_range_of_puts_and_for_no_other(ends, read):
    """Each read's time is one byte, or more, longer than the last."""
    rank, program, first = Rank(ends.courier), backwards(10), read - (lag := min(read, 5))
    given = ordered(ends, [rank], program, puts=range(first, first + 4, 2), lag=lag)
    for step in range(6):
        rank.put(first + step, block(step))

    def frames(*steps):
        made = {step: _apply.combine(program, [block(step)]) for step in steps}
        return b"".join(frame(bundle(time=read + step), made[step]) for step in steps)

    assert not ends.news() and ends.outer.recv(9999) == frames(0, 2)
    assert not given.extend(range(first + 6, first + 8, 2))
    assert given.extend(range(first + 4, first + 8, 2)) and ends.courier.step()
    assert ends.outer.recv(9999) == frames(4) and [*given.withdraw()] == [first + 6]


def test_an_order_ends_at_a_put_that_came_by_the_log(ends):
    rank = Rank(ends.courier)
    given = ordered(ends, [rank], backwards(10), puts=range(TIME, TIME + 3))
    rank.put(TIME, block(0))
    rank.put(TIME + 2, block(2))
    assert ends.news() == ["due"] and ends.courier.counts.sent == 1
    assert given.withdraw() == range(TIME + 1, TIME + 3)


def test_each_field_group_is_made_from_its_own_block_of_the_rows(ends):
    rank, programs, rows = (
        Rank(ends.courier),
        [backwards(3), backwards(5)],
        [block(20, 3), block(40, 5)],
    )
    given = ordered(ends, [rank, rank], *programs, plan=7)
    rank.put(TIME, block(0), rows)
    assert not ends.news() and is_sent(given)
    made = [_apply.combine(each, [own]) for each, own in zip(programs, rows, strict=True)]
    assert ends.outer.recv(9999) == frame(bundle(), blocks.join(made))


@pytest.mark.parametrize("why", ["freed", "no rows", "logged", "other cells", "lane in use"])
def test_a_bundle_that_it_cannot_make_is_left_to_python(ends, why):
    ranks = [Rank(ends.courier), Rank(ends.courier)]
    plan = 7 if why == "no rows" else FROM_PIECES
    given = ordered(ends, ranks[::-1], backwards(10, 10), plan=plan)
    if why == "logged":
        ranks[0].outlet.known[0] = TIME
    else:
        ranks[0].put(TIME, block(0, 11 if why == "other cells" else 10))
    assert not ends.news()
    if why == "freed":
        ranks[0].held.pin(*ranks[0].held.commits())
        ranks[0].held.free_slots()
    ends.lane.allow_sending(why != "lane in use")
    ranks[1].put(TIME, block(0))
    assert ends.news() == ["due"]
    assert not is_sent(given) and not is_readable(ends.outer)


def two_large_bundles(ends):
    """The socket has room for a part of the first. Gives their frames."""
    rank, program, piece = Rank(ends.courier), backwards(500_000), block(0, 500_000)
    given = [ordered(ends, [rank], program) for _ in range(2)]
    rank.put(TIME, piece)
    assert not ends.news() and all(map(is_sent, given))
    return 2 * frame(bundle(), _apply.combine(program, [piece]))


def test_it_finishes_the_frames_that_the_socket_had_no_room_for(ends):
    frames, sent = two_large_bundles(ends), b""
    while is_readable(ends.outer):
        sent += ends.outer.recv(len(frames))
        assert not ends.news()
    assert sent == frames


def test_python_gets_the_unsent_bytes_before_it_sends_anything_itself(ends):
    frames = two_large_bundles(ends)
    sent = ends.outer.recv(len(frames))
    ends.news()
    rest = ends.lane.allow_sending(False)
    while not ends.news() and is_readable(ends.outer):
        sent += ends.outer.recv(len(frames))
    assert rest and sent + rest == frames


def test_python_is_told_when_the_unsent_bytes_meet_an_error(ends):
    two_large_bundles(ends)
    ends.outer.close()
    assert ends.news() == ["flush"] and ends.lane.allow_sending(False)


def test_only_a_full_batch_of_commits_or_another_message_wakes_python(ends):
    ring, rank = m.Committed(shard="b0", epoch=2), Rank(ends.courier)
    ends.lane.put_off(ring, rank.held, 3, lambda: ends.told.append("committed"))
    ends.lane.lend()
    for time, wakes in enumerate((True, False, False, True, False)):
        rank.put(time, block(0))
        assert (time + 1 >= rank.own.words[RING_FROM]) == wakes
        ends.outer.sendall(frame(ring))
        assert ends.news() == ["committed"] * wakes
    ends.outer.sendall(frame(ring) + frame(m.Ping()))
    assert ends.news() == ["read"] and ends.inner.recv(999) == frame(m.Ping())
    for _ in range(2):
        ends.courier.take_commits()
        assert ends.told == ["read", "committed"]


def test_an_order_asks_one_rank_at_a_time_to_ring(ends):
    ranks = [Rank(ends.courier) for _ in range(3)]
    given = ordered(ends, ranks, backwards(10, 10, 10))
    for late, awaited in (1, [0, 0, 1]), (2, [0, 0, 1]), (0, [1, 0, 1]):
        assert not ends.news() and [rank.own.words[AWAITED] for rank in ranks] == awaited
        ranks[late].put(TIME, block(0))
    assert not ends.news() and is_sent(given)


@pytest.fixture
def watched(ends):
    """Three ranks, watched until all have noted 2, or one has noted 4. `get` says if it rings."""
    ranks, word = [Rank(ends.courier) for _ in range(3)], read_word(["in"], "in")
    watch = ReadWatch(
        ends.courier, [r.held for r in ranks], word, lambda: ends.told.append("moved")
    )
    ends.lane.put_off(m.Committed(), ranks[0].held, 1, int)
    ends.lane.lend()
    watch.arm(2, [4, 4, 4])

    def get(rank, unread, returns=True):
        words = ranks[rank].own.words
        assert ranks[rank].own.note_read(word, unread)
        if rings := unread >= words[word + ALARM]:
            ends.outer.sendall(frame(m.Noted("in", unread - 1)))
        if returns:
            words[word + RETURNED] = unread
        return rings

    return SimpleNamespace(watch=watch, get=get)


@pytest.mark.parametrize("ranks", [*permutations(range(3))])
def test_a_watch_wakes_python_once_when_the_last_rank_has_read(ends, watched, ranks):
    assert not any(watched.get(rank, 1) for rank in ranks)
    rings = []
    for rank in ranks:
        assert not ends.news()
        rings.append(watched.get(rank, 2, returns=rank != 1))
    assert ends.news() == ["moved"] and rings[-1] and (rings[0] == (ranks[0] == 2))
    assert watched.watch.spread() == (1, 2, 2)


def test_a_watch_wakes_python_for_one_rank_that_has_used_up_its_slack(ends, watched):
    assert not watched.get(0, 3) and watched.get(0, 4)
    assert ends.news() == ["moved"] and watched.watch.spread() == (0, 0, 4)
    assert watched.get(0, 5) and not ends.news()
    watched.watch.arm(2, [5, 4, 4])
    assert ends.news() == ["moved"]


@pytest.fixture
def read(ends):
    """One group of ranks needs b1, and the other b1 and b10."""
    inbox = Inbox(SharedMemory.create())
    board, rooms = Board(inbox, 1, 2, 2, 2), {"b1": 200, "b10": 200}
    landings = Landings(
        ends.courier, inbox, ("b0", 2, "air.ocean"), rooms, {"b1": [0, 1], "b10": [1]}
    )
    board.put_up(TIME)
    landing = landings.begin(TIME, [1, 2], board.line(TIME))
    ends.lane.expect_bundles()
    ends.lane.lend()
    return SimpleNamespace(inbox=inbox, board=board, landing=landing)


def test_a_group_is_tagged_when_the_last_byte_of_its_last_bundle_has_landed(ends, read):
    stream = frame(bundle("b1"), block(1)) + frame(bundle("b10"), block(10))
    for part, ready in (stream[:-1], [True, False]), (stream[-1:], [True, True]):
        ends.outer.sendall(part)
        assert not ends.news()
        assert [read.board.is_ready(TIME, group) for group in (0, 1)] == ready
    place, memory = read.board.place(1, [0, 1]), read.inbox.memory
    shown = memory.views(board_words(memory, place), 0, place.bundles)
    np.testing.assert_equal(shown, [block(1), block(10)])


def test_after_a_take_over_it_tells_of_each_bundle_and_tags_nothing(ends, read):
    ends.outer.sendall(frame(bundle("b10"), block(10)) + (last := frame(bundle(), block(1)))[:-9])
    ends.news()
    taken = read.landing.take_over(lambda: ends.told.append("landed"))
    ends.outer.sendall(last[-9:])
    assert ends.news() == ["landed"] and not read.board.is_ready(TIME, 0)
    np.testing.assert_equal(
        taken + read.landing.take_over(int), [("b10", block(10)), ("b1", block(1))]
    )


def test_the_rest_of_a_bundle_for_an_ended_read_is_written_nowhere(ends, read):
    ends.outer.sendall((whole := frame(bundle(), block(1)))[:-40])
    ends.news()
    read.landing.end()
    before = read.inbox.memory.read(0, 4096)
    ends.outer.sendall(whole[-40:] + frame(m.Ping()))
    assert ends.news() == ["read"] and read.inbox.memory.read(0, 4096) == before
    assert ends.inner.recv(999) == frame(m.Ping())


@pytest.mark.parametrize(
    ("message", "rows"),
    [
        *(
            (each, 10)
            for each in (bundle("b2"), bundle(time=0), bundle(epoch=1), bundle(ranks=[0]))
        ),
        (bundle(), 100),
    ],
)
def test_a_bundle_with_no_place_stays_in_the_socket(ends, read, message, rows):
    ends.outer.sendall(sent := frame(message, block(1, rows)))
    assert ends.news() == ["read"] and not read.board.is_ready(TIME, 0)
    ends.lane.take_back()
    assert ends.inner.recv(9999) == sent


@pytest.mark.parametrize(("end", "error"), [(b"!", Refused), (b"", ConnectionResetError)])
def test_a_bundle_that_is_damaged_or_cut_short_ends_the_connection(ends, read, end, error):
    ends.outer.sendall(frame(bundle(), block(1))[:-1] + end)
    ends.outer.close()
    assert ends.news() == ["read"]
    assert not read.board.is_ready(TIME, 0) and not read.landing.take_over(int)
    with pytest.raises(error):
        ends.lane.take_back()


def test_a_model_s_stray_writes_in_its_segment_cannot_crash_or_hang_it(ends):
    dice, (_, ring, _), sent = Random(0), rings(), 0
    for _ in range(2000):
        rank = Rank(ends.courier)
        given, words = ordered(ends, [rank], backwards(3), plan=7), rank.own.words
        rank.put(TIME, block(0), [block(20, 3)])
        at, length, slot = (words[ring + k] for k in range(3))
        if dice.random() < 0.3:
            words[dice.choice((0, 1, *range(ring, ring + 4)))] = dice.choice(INTEGERS)
        else:
            rank.own.memory.write(dice.randrange(slot, at + length), dice.randbytes(2))
        rank.outlet.known[0] = TIME
        news, was_sent = ends.news(), is_sent(given)
        assert news == ([] if was_sent else ["due"])
        sent += was_sent and bool(ends.outer.recv(9999))
    assert 0 < sent < 2000
