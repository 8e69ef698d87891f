"""A holder's log gives back the state that was written, whatever has befallen its end."""

import random

import msgspec
import pytest

from gridlink.broker.replication.backlog import BacklogCopy
from gridlink.broker.state.blob import Blob, MemoryBudget, Place
from gridlink.broker.state.shard_state import freeze
from gridlink.broker.storage import shard_file
from gridlink.broker.storage.changes import replay
from gridlink.broker.storage.shard_store import ShardStore
from gridlink.wire.body import Body
from gridlink.wire.records import DiskState
from tests.simulator.media import Disk
from tests.simulator.nemesis import simulate


def contents(state):
    return msgspec.msgpack.decode(freeze(state)[0], strict=False) | {"couplings": None}


@pytest.mark.parametrize("seed", range(12))
def test_each_record_brings_the_log_to_the_holders_state(monkeypatch, seed):
    add_changes, records = ShardStore._add_changes, []
    begin_copy, to_come = BacklogCopy.__init__, {}

    def noting(copy, epoch, finished, transfer):
        key = epoch.store, epoch.number
        to_come[key] = {b.digest for b in freeze(epoch.state)[1] if not b.is_at_hand}
        begin_copy(copy, epoch, lambda: (to_come.pop(key), finished()), transfer)

    def checked(store, batch, state):
        if (blobs := add_changes(store, batch, state)) is not None:
            log = [*store._log, *batch.records]
            found = replay(log, lambda digest, size: Blob(MemoryBudget(0), digest, size))
            assert contents(found) == contents(state)
            named = {b.digest for b in freeze(found)[1]} - to_come.get((store, state.epoch), set())
            assert named <= {d for r in log for d in r.places}
            records.append(log[-1])
        return blobs

    monkeypatch.setattr(BacklogCopy, "__init__", noting)
    monkeypatch.setattr(ShardStore, "_add_changes", checked)
    for attempt in range(seed, 1000, 12):
        simulate(attempt)
        if len(records) > 30:
            return
    pytest.fail("no shard appended to its log")


def written():
    """A disk with a log of three records, and where each begins and ends."""
    disk, offsets = Disk(random.Random(0)), [0]
    for number in range(3):
        blob, start = Body.of(b"piece %d" % number), offsets[-1]
        places = {blob.digest: Place(1, start + shard_file.BLOBS_AT)}
        record = shard_file.Record(DiskState((1, number), {}), b"x", places, {blob.digest: 7})
        chunks = shard_file.encode(record, [blob.data], Place(1, start), disk.block)
        disk.write("s", 1, start, chunks)
        offsets.append(len(disk.content["s", 1]))
    return disk, offsets


def numbers(disk, content, file=1):
    disk.content = {("s", file): content}
    return [
        record.state.log_index[1] for record in shard_file.read_log(disk, "s", disk.files()["s"])
    ]


def test_a_last_record_that_lacks_any_byte_is_passed_over():
    disk, offsets = written()
    whole = disk.content["s", 1]
    assert numbers(disk, whole + bytes(100)) == [0, 1, 2]
    for at in range(offsets[2], len(whole.rstrip(b"\0"))):
        assert numbers(disk, whole[:at]) == [0, 1]
        assert numbers(disk, whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]) == [0, 1]


@pytest.mark.parametrize("record", [0, 1])
def test_a_rotten_record_does_not_pass_for_the_end_of_the_log(record):
    disk, offsets = written()
    whole = disk.content["s", 1]
    blob = whole.index(b"piece %d" % record)
    for at in range(offsets[record], len(whole[: offsets[record + 1]].rstrip(b"\0"))):
        found = numbers(disk, whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert found == ([0, 1, 2] if blob <= at < blob + 7 else [])  # A blob is checked when read.


def test_a_log_under_another_number_is_no_log():
    disk, _ = written()
    assert numbers(disk, disk.content["s", 1], file=2) == []
