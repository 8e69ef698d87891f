"""Shared memory that is spoilt, as by a model's stray write, or that changes while it is read.

A holder that finds nonsense in a segment may only report it. A rank that reads a board or a torn
bundle may only give up with ValueError, and then turns to its holders.
"""

import logging
import mmap
import os
import signal
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from gridlink.broker.replication.near import NearHolder
from gridlink.broker.state.blob import MemoryBudget
from gridlink.broker.state.cursor import Cursor
from gridlink.broker.state.rank_state import OutputState, RankState, Retention
from gridlink.broker.state.shard_state import ShardState
from gridlink.client.getting.bundled import BoardSource
from gridlink.wire import messages as m
from gridlink.wire import segment as layout
from gridlink.wire.inbox import ASK, READY, Board, Inbox, board_words
from gridlink.wire.segment import RankSegment, Segment
from gridlink.wire.shared_memory import SharedMemory
from tests.fuzz.data_plane import samples
from tests.fuzz.mutations import INTEGERS, spoil_bytes, spoil_encoded
from tests.support.plan.exchange import couple

_WORDS = (*INTEGERS, -(2**63), -(2**63) + 3, 4096, 1 << 20)


def _holder(coupling):
    """A near holder with one rank, and nobody to serve."""
    stream = OutputState(coupling.output.every, feeds={coupling.key: Retention(0)})
    member = RankState(None, {"out": stream}, {"in": Cursor(1, 0, 0, 0)}, False)
    near = NearHolder.__new__(NearHolder)
    near._state = ShardState(1, couplings={coupling.key: coupling}, members={"a": {0: member}})
    near._memory, near._inputs = MemoryBudget(1 << 30), {}
    near.epoch, near.bundles, near.flow, near._reducer = Mock(), Mock(), Mock(), Mock()
    return near, stream


def segments(_folder):
    logging.disable()
    coupling, session = couple(), SimpleNamespace(component="a", rank=0)

    def case(dice):
        rank = RankSegment(SharedMemory.create())
        held, (near, stream) = Segment(SharedMemory(rank.memory.file)), _holder(coupling)
        count = dice.choice((1, 3, 3, layout.SLOTS))
        for step in range(count):
            slot, time = rank.take_slot(512, ()), step * stream.period
            put = m.Put("out", time, slot, 128, 64, bytes(16), [(1, 64, 128)], True)
            assert rank.commit(put)
        entry = layout._COMMIT_RING + 4 * dice.randrange(count)
        at, size = rank.words[entry], rank.words[entry + 1]
        if dice.random() < 0.4:
            rank.words[dice.choice((layout.COMMITS, entry, entry + 1))] = dice.choice(_WORDS)
        else:
            spoil = dice.choice((spoil_bytes, spoil_encoded, spoil_encoded))
            record = spoil(dice, rank.memory.view(at, size).tobytes())[:384]
            rank.memory.view(at, len(record)).data[:] = record
            rank.words[entry + 1] = len(record)
        held.close()
        near._take_commits(session, held)
        assert not rank.commit(put), "a commit on a closed word"
        pieces = stream.feeds[coupling.key].reads.values()
        assert near._memory.used == sum(len(piece.data) for piece in pieces), "a false account"
        return "refused" if near.epoch.broken.called else "accepted"

    return case


def boards(_folder):
    """Between a rank's two looks at a tag, the broker does anything. Or the words are spoilt."""
    inbox = Inbox(SharedMemory.create())
    seen = SharedMemory(inbox.memory.file, writable=False)
    segment = RankSegment(SharedMemory.create())
    session = SimpleNamespace(segment=segment, poller=SimpleNamespace(now=lambda: 1))

    def case(dice):
        board, bundles, is_spoilt = Board(inbox, 10, 2, 2, 2), {}, dice.random() < 0.4
        source = BoardSource(session, seen, board.place(1, [0, 1]), 10, layout.read_word("a", "a"))

        def post(time):
            board.put_up(time)
            bundles[time] = [inbox.lend(64), inbox.lend(64)]
            for sender, bundle in enumerate(bundles[time]):
                bundle[:] = time + sender
                board.enter(time, sender, bundle)
            board.tag(time, 1, dice.choice((READY, READY, READY, ASK)))

        def drop(time):
            board.take_down(time)
            bundles.pop(time, None)

        def act(times):
            for _ in range(times):
                time = dice.choice((10, 20, 30))
                drop(time)
                if dice.random() < 0.7:
                    post(time)

        post(10)
        act(dice.randrange(3))
        if is_spoilt:
            words = board_words(inbox.memory, board.place(1, []))
            words[dice.randrange(7, 14)] = dice.choice(_WORDS)
        rows = source.await_rows(10, 0)
        act(dice.randrange(3))
        found = [set(row[:64].tolist()) for row in rows or ()]
        if rows is None or not source.is_intact():
            return "refused"
        assert is_spoilt or found == [{10}, {11}], "another read's bundles"
        return "accepted"

    return case


def _reads():
    """For each rank that reads a board: what builds its frame, and its bundles."""
    for exchange, put, pieces in samples():
        schedule, coupling = exchange.schedules["s0"], exchange.coupling
        whole = {} if schedule.direct else exchange.bundles(schedule, pieces, put)
        for rank, senders in schedule.senders.items() if whole else ():
            frame = partial(exchange.assemblers[rank].frame, coupling.first, "bundles")
            yield frame, [whole[sender] for sender in senders]


def _build(frame, rows):
    try:
        frame(rows)
    except ValueError:
        return "refused"
    return "accepted"


def _torn(dice, bundle, other):
    """Partly overwritten by another bundle, or by anything."""
    torn, start = bundle.copy(), dice.choice((0, 8, 16, dice.randrange(len(bundle))))
    if dice.random() < 0.5:
        part = other[dice.choice((0, start)) :][: dice.choice((8, 64, len(other)))]
    else:
        spoilt = spoil_bytes(dice, bundle[start:].tobytes(), dice.choice((32, 96, None)))
        part = np.frombuffer(spoilt, np.uint8)
    torn[start : start + len(part)] = part[: len(torn) - start]
    return torn


def torn_bundles(_folder):
    reads = list(_reads())

    def case(dice):
        frame, bundles = dice.choice(reads)
        sound = {name: values.tobytes() for name, values in frame(bundles).items()}
        rows, other = list(bundles), dice.choice(dice.choice(reads)[1])
        at = dice.randrange(len(rows))
        rows[at] = other if dice.random() < 0.1 else _torn(dice, rows[at], other)
        word = _build(frame, rows)
        assert sound == {name: v.tobytes() for name, v in frame(bundles).items()}, "a lasting mark"
        return word

    return case


def changing_bundles(_folder):
    """Another process rewrites a bundle all the while, so no check of it holds for long."""
    reads = list(_reads())

    def case(dice):
        frame, bundles = dice.choice(reads)
        rows, at = list(bundles), dice.randrange(len(bundles))
        others = [_torn(dice, rows[at], dice.choice(dice.choice(reads)[1])) for _ in range(3)]
        rows[at] = shared = np.frombuffer(mmap.mmap(-1, len(rows[at])), np.uint8)
        parent = os.getpid()
        if (child := os.fork()) == 0:
            while os.getppid() == parent:
                for other in others * 100:
                    shared[:] = other
                    shared[:] = bundles[at]
            os._exit(0)
        try:
            while not shared.any():
                os.sched_yield()
            words = [_build(frame, rows) for _ in range(200)]
        finally:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
        return words[-1]

    return case


TARGETS = {
    "segments": segments,
    "boards": boards,
    "torn-bundles": torn_bundles,
    "changing-bundles": changing_bundles,
}
