"""The native writer of a log of puts, on real files, and what is read back from them."""

import os
import threading
from random import Random

import pytest

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.put_log import Author, PutLog
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.lines import BLOCK, Grant, Lines, NamedFile
from gridlink.wire.shared_memory import SharedMemory
from tests.harness import PATIENCE, wait_until
from tests.simulator.lines import frame_of, messages_in

ORIGIN = 77, 0, 1
SLOT = 8192


def piece_of(time):
    return Body.of(Random(time).randbytes(Random(time).choice([1, 900, BLOCK, 300_000])))


class Holder:
    """Far's line has the pieces as bodies, and near's finds them in a segment."""

    def __init__(self, folder, is_near):
        self.log = PutLog(None, FolderDisk(folder, ".puts"), "s")
        self.path = folder / f"s.{next(self.log.numbers(1))}.puts"
        self.lines = Lines(os.eventfd(0))
        self.lines.room = lambda: 1 << 30
        self.writer = self.lines.writer(lambda then: then())
        self.thread = threading.Thread(target=self.writer.serve, daemon=True)
        self.thread.start()
        self.memory = SharedMemory.create() if is_near else None
        if self.memory:
            self.memory.grow(1 << 20)
        self.line = self.lines.open(lambda *_: None, pytest.fail)
        author = Author(ORIGIN, "ocean", 3).encode()
        self.line.write_with(self.writer, author, self.memory)
        call = self._call(0)[0]
        self.line.grant(Grant(call, m.Stored(0), *(() if is_near else (1, 1))))
        self.lines.take_in()
        self.answers = []

    def open(self, flags=os.O_WRONLY):
        self.writer.switch_to(NamedFile(self.path, flags | os.O_CREAT))

    def _call(self, time):
        piece = piece_of(time)
        size, digest = len(piece.data), piece.digest
        if self.memory:
            self.memory.write(SLOT, piece.data.tobytes())
            return m.WritePut("out", time, SLOT, size, digest, ticket=time + 1), None
        return m.Put("out", time, SLOT, size, size, digest, commits=True, ticket=time + 1), piece

    def feed(self, received=b""):
        self.answers += messages_in(self.line.native.feed(received))
        return self.answers

    def send(self, time):
        self.feed(frame_of(*self._call(time)))
        self.lines.take_in()

    def put(self, *times):
        for time in times:
            self.send(time)
            self.settle()
            assert self.feed()[-1] == m.Stored(time + 1)

    def settle(self):
        wait_until(lambda: not self.writer.progress()[1])

    def logged(self, origin=ORIGIN):
        found = list(self.log.read(origin))
        for put, piece in found:
            assert (put.component, put.rank, put.output) == ("ocean", 3, "out")
            assert piece.data.tobytes() == piece_of(put.time).data.tobytes()
        return [put.time for put, _ in found]


@pytest.fixture(params=["far", "near"])
def holder(request, tmp_path):
    yield (holder := Holder(tmp_path, request.param == "near"))
    holder.writer.close()
    holder.thread.join(PATIENCE)
    assert not holder.thread.is_alive()


def test_a_put_is_answered_only_once_it_is_written(holder):
    holder.send(0)
    assert holder.writer.progress() == (0, True, 0)
    assert not holder.feed()
    holder.open()
    holder.settle()
    assert holder.feed() == [m.Stored(1)]
    assert holder.logged() == [0]


def test_another_jobs_records_do_not_count(holder):
    holder.open()
    holder.put(0, 1)
    assert holder.logged((78, 0, 1)) == holder.logged((77, 1, 1)) == []


def test_a_file_that_is_written_over_gives_its_new_puts(holder):
    holder.open()
    holder.put(*range(8))
    holder.open()
    holder.put(8, 9)
    assert holder.logged()[:2] == [8, 9]


@pytest.mark.parametrize("fault", ["cannot write", "taken over", "renamed", "replaced"])
def test_a_failed_write_shuts_the_line_and_is_never_answered(holder, fault):
    holder.open(os.O_RDONLY if fault == "cannot write" else os.O_WRONLY)
    if fault == "taken over":
        holder.path.chmod(0o400)
    if fault in ("renamed", "replaced"):  # As by an heir, on a file system that keeps no modes.
        holder.path.rename(holder.path.with_suffix(".taken"))
    if fault == "replaced":
        holder.path.touch()
    holder.send(0)
    holder.settle()
    assert holder.writer.progress()[2] and holder.line.native.is_shut
    assert not holder.feed()


def test_a_torn_file_never_gives_other_bytes(holder):
    holder.open()
    holder.put(*range(12))
    whole, random, counts = holder.path.read_bytes(), Random(0), set()
    for _ in range(60):
        torn = bytearray(whole[: random.choice([len(whole), random.randrange(1, len(whole))])])
        at = random.randrange(len(torn)) // 512 * 512
        torn[at : at + 512] = bytes(len(torn[at : at + 512]))
        holder.path.write_bytes(torn)
        counts.add(len(holder.logged()))
    assert len(counts) > 2


def test_a_piece_that_changed_in_its_slot_does_not_hide_later_puts(tmp_path):
    holder = Holder(tmp_path, is_near=True)
    holder.send(0)
    holder.memory.write(SLOT, bytes([piece_of(0).data[0] ^ 1]))
    holder.open()
    holder.settle()
    holder.put(1)
    assert holder.logged() == [1]
    holder.writer.close()


def test_a_line_may_be_freed_while_its_put_waits(holder):
    holder.send(0)
    holder.line.retire()
    holder.lines._lines.clear()
    holder.line = None
    holder.open()
    holder.settle()
    assert holder.logged() == [0]
