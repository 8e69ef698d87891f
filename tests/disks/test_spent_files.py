"""Files whose steps have all been read are removed, however small they are."""

from types import SimpleNamespace

from gridlink.broker.disk import FolderDisk
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import ShardState
from gridlink.broker.storage.shard_store import ShardStore, succeeds
from gridlink.wire.body import Body


def test_many_tiny_files_do_not_wait_for_the_next_snapshot(tmp_path):
    def settle():
        while timers:
            timers.pop()()

    timers, disk, memory = [], FolderDisk(tmp_path), MemoryBudget(1 << 30)
    env = SimpleNamespace(
        now=float,
        later=lambda _, action: timers.append(action),
        work=lambda _, job, done, failed: done(job()),
    )
    store = ShardStore(env, disk, memory, "b0", {})
    for number in range(11):
        store.spill([Blob.of(memory, Body.of(bytes([number])))], lambda: None)
        settle()
    assert len(disk.files()["b0"]) == 11
    store.shed(ShardState(1))
    settle()
    assert len(disk.files()["b0"]) == 1


def test_files_that_are_spent_without_a_release_go_within_ten_seconds(tmp_path):
    def shed(now):
        env.now = lambda: now
        store.shed(state)
        while timers:
            timers.pop()()
        return len(disk.files()["b0"])

    timers, disk, memory = [], FolderDisk(tmp_path), MemoryBudget(1 << 30)
    env = SimpleNamespace(
        now=float,
        later=lambda _, action: timers.append(action),
        work=lambda _, job, done, failed: done(job()),
    )
    store, state = ShardStore(env, disk, memory, "b0", {}), ShardState(1)
    for number in range(11):
        blob = state.schedules[str(number)] = Blob.of(memory, Body.of(bytes([number])))
        store.spill([blob], lambda: None)
        shed(0.0)
    assert shed(1.0) == 11
    state.schedules.clear()
    assert shed(2.0) == 11
    assert shed(11.0) == 1


def test_a_snapshot_is_written_though_a_crash_has_cut_the_removal_of_an_old_copy_short(tmp_path):
    """The old log is back, and names a file that is not. Those bytes have yet to be fetched."""

    def settle():
        while timers:
            timers.pop()()

    timers, disk, memory = [], FolderDisk(tmp_path), MemoryBudget(1 << 30)
    env = SimpleNamespace(
        now=float,
        later=lambda _, action: timers.append(action),
        work=lambda _, job, done, failed: done(job()),
    )
    store, state, saved = ShardStore(env, disk, memory, "b0", {}), ShardState(1), []
    blob = state.schedules["sea"] = Blob.of(memory, Body.of(b"weights"))
    store.spill([blob], lambda: store.save(state))
    settle()
    disk.remove("b0", [blob.place.file])
    store = ShardStore(env, disk, memory, "b0", disk.files()["b0"])
    store.save(store.load(), lambda: saved.append(True))
    settle()
    assert saved and not succeeds(store.reader(store.load().schedules["sea"]))
