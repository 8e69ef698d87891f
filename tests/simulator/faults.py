"""Every fault, as a function of the world. Those that take `seconds` heal by themselves."""

from contextlib import suppress
from functools import partial
from itertools import product
from math import inf

from greenlet import getcurrent

from gridlink import errors
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import freeze
from gridlink.broker.storage import shard_file
from gridlink.broker.storage.changes import replay
from gridlink.client import admin
from gridlink.wire.records import NEVER
from tests.simulator import audit
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.world import STORE


def _lasting(world, text, seconds, *undo):
    over = world.trouble(f"{text} for {seconds:.2f} s")
    for action in (*undo, over):
        world.clock.later(seconds, action)


def _machines(world):
    return list(dict.fromkeys(map(world.machine, world.brokers)))


def _lose(world, name):
    """Past the promise, only explicit errors and right values are demanded."""
    if not world.can_lose(name):
        world.beyond = True
        world.referee.amnesia.add(_generation(world))
        if world.scenario.durable and world.spoiled:
            world.referee.relent()


def _spoil(world, name, state):
    world.disks[name].become(state)
    world.rotted |= state == "corrupt"
    world.spoiled |= state in ("old", "corrupt")


def crash_broker(world, name, seconds, disk="good"):
    world.brokers[name].kill()
    _spoil(world, name, disk)
    _lose(world, name)
    _lasting(world, f"crash {name}, {disk} disk", seconds, partial(world.start_broker, name))


def destroy_broker(world, name):
    """It does not come back in this job, and its disk never does."""
    _lose(world, name)
    world.brokers[name].kill()
    _spoil(world, name, "empty")
    _lasting(world, f"destroy {name}", 0)


def terminate_broker(world, name, seconds):
    _lose(world, name)
    broker = world.brokers[name]
    broker.leaving = True
    broker.later(0, broker.node.terminate)
    _lasting(world, f"terminate {name}", seconds, broker.kill, partial(world.start_broker, name))


def crash_machine(world, name, seconds, disk="good"):
    """It goes silent, with its ranks."""
    machine = world.machine(name)
    partition(world, [machine], [m for m in _machines(world) if m != machine], seconds)
    crash_broker(world, name, seconds, disk)
    _cut_power(world, name, seconds)


def _cut_power(world, name, seconds):
    world.disks[name].lose_power()
    for key, rank in world.ranks.items():
        if rank.machine == world.machine(name) and rank.alive:
            crash_rank(world, key, seconds)


def abort_step(world, names, seconds, rebooted=()):
    """These brokers die at once, and start again in place. Only `rebooted` lose their ranks."""
    world.referee.certain.clear()  # Their cursors on disk are old.
    for name in names:
        world.brokers[name].kill()
        if name in rebooted:
            _cut_power(world, name, seconds)
        restart = partial(world.start_broker, name)
        _lasting(world, f"abort {name}", seconds if name in rebooted else seconds / 2, restart)


def rot(world, name):
    _spoil(world, name, "corrupt")
    world.rotten_writes += audit.writes(world.brokers[name]).values()
    _lose(world, name)
    _lasting(world, f"rot {name}", 0)


def pause(world, process, seconds):
    process.pause()
    _lasting(world, f"pause {process}", seconds, process.resume)


def partition(world, ones, others, seconds, one_way=False):
    pairs = list(product(ones, others)) + ([] if one_way else list(product(others, ones)))
    world.network.cut(pairs)
    text = f"{'one-way' if one_way else 'partition'} {ones} {others}"
    _lasting(world, text, seconds, partial(world.network.mend, pairs))


def store_outage(world, seconds):
    pairs = [(machine, STORE) for machine in _machines(world)]
    world.network.cut(pairs)
    _lasting(world, "outage of the store", seconds, partial(world.network.mend, pairs))


def reset(world, end):
    end.reset()
    _lasting(world, f"reset {end.process} > {end.other.process}", 0)


def delay(world, end, seconds):
    """One direction of one connection stands still, as after repeated losses."""
    end.held = True
    _lasting(world, f"delay {end.process} > {end.other.process}", seconds, end.release)


def suspect(world, name):
    """The coordinator takes a live broker for silent, until it next hears from it."""
    for broker in world.brokers.values():
        coordinator = broker.node.candidate and broker.node.candidate.coordinator
        if broker.running and coordinator and (found := coordinator._brokers.by_name.get(name)):
            found.silent = coordinator._brokers.changed = True
            broker.later(0, coordinator._review)
    _lasting(world, f"suspicion of {name}", 0)


def fill_disk(world, name, seconds):
    disk = world.disks[name]
    disk.full = True
    _lasting(world, f"full disk {name}", seconds, partial(setattr, disk, "full", False))


def slow_disk(world, name, seconds):
    disk = world.disks[name]
    disk.slowness = 60
    _lasting(world, f"slow disk {name}", seconds, partial(setattr, disk, "slowness", 1))


def crash_rank(world, key, seconds, differs=False):
    rank = world.ranks[key]
    rank.kill()
    _lasting(world, f"kill {rank}", seconds, partial(_replace, world, rank, differs))


def restart_later(world, rank, seconds):
    """It has ended, or is about to."""
    rank.returns = True
    _lasting(world, f"exit of {rank}", seconds, partial(_replace, world, rank, False))


def roll_back(world, component, seconds, differs=False):
    for key in world.ranks:
        if key[0] == component:
            crash_rank(world, key, seconds * world.random.random(), differs)


def zombie(world, key, seconds, differs=False):
    """A rank is taken for dead and replaced, and then wakes."""
    rank = world.ranks[key]
    rank.pause()
    _replace(world, rank, differs)
    _lasting(world, f"zombie {rank}", seconds, rank.resume)


def _replace(world, rank, differs):
    if world.ranks[rank.key] is rank:
        world.start_rank(rank.key, differs)


def add_broker(world):
    world.names.append(name := f"b{len(world.brokers)}")
    world.start_broker(name)
    _lasting(world, f"add {name}", 0)


def drain(world, name):
    """It takes as long as the command does. The broker is started again afterwards."""
    over, began = world.trouble(f"drain {name}"), world.clock.now
    try:
        admin.drain(world.folder, name, timeout=10)
        if not until(lambda: not world.brokers[name].alive, 1):
            world.brokers[name].exited = partial(_restart_drained, world, name)
    except (errors.Timeout, errors.ConfigError):
        pass
    except errors.PeerLost:  # A run that waits for a broker says so after `lost`.
        if world.clock.now - began < world.scenario.run.lost - 1 or not world.troubled(besides=1):
            raise
    world.start_broker(name)
    over()


def _restart_drained(world, name):
    """It was frozen, or cut off, when it was told to leave."""
    if not (world.brokers[name].leaving or world.records("run").run.stopping):
        _lasting(world, f"exit of {name}", 0, partial(world.start_broker, name))


def power_cut(world, seconds, spare_ranks=False, bad_disk=None, missing=None):
    """Every broker dies at once. `bad_disk` is a broker and what becomes of its disk.

    The machine of the broker `missing` does not come back.
    """
    over = world.trouble(f"power cut, spare_ranks={spare_ranks}, bad_disk={bad_disk}")
    _end_generation(world, spare_ranks)
    if bad_disk:
        _spoil(world, *bad_disk)
    _next_job(world, seconds, missing)
    over()


def end_uncleanly(world, crashed, seconds, bad_disk=None):
    """These brokers' machines lose power. After `seconds`, every other process is killed.

    That is how a job ends when it loses a node. The other kernels keep what they have not synced.
    """
    referee = world.referee
    is_single = world.scenario.in_job and len(crashed) == 1 and world.calm and not world.spoiled
    keeps_puts = is_single and (referee.keeps_puts or not referee.amnesia)
    over = world.trouble(f"unclean end of {crashed} after {seconds:.2f} s, bad_disk={bad_disk}")
    machines = list(dict.fromkeys(map(world.machine, crashed)))
    pairs = [(a, b) for a, b in product(_machines(world), repeat=2) if {a, b} & {*machines}]
    world.network.cut(pairs := [(a, b) for a, b in pairs if a != b])
    _end_processes(world, machines)
    sleep(seconds)
    _end_generation(world, spare_ranks=False, has_power=True)
    referee.keeps_puts = keeps_puts
    world.faults += ["single"] * keeps_puts
    world.network.mend(pairs)
    if bad_disk:
        _spoil(world, *bad_disk)
    _next_job(world, world.random.random(), None, differing=1)
    over()


def _end_processes(world, machines):
    for process in (*world.brokers.values(), *world.ranks.values()):
        if process.machine in machines:
            process.kill()
    for name in world.brokers:
        if world.machine(name) in machines:
            world.disks[name].lose_power()


def down_and_up(world, seconds, missing=None):
    over = world.trouble("down and up")
    world.fenced = inf
    try:
        _stop(world)
    except (errors.Timeout, errors.NotSaved, errors.PeerLost) as error:
        if len(world.faults) == 1:
            raise Breach("error", f"down failed with nothing wrong: {error}") from error
        _end_generation(world, spare_ranks=False)
    else:
        world.note("stopped")
        world.folder.stopped = True
        if any(p.synced and p.closed_at == NEVER for p in world.placements().values()):
            # Neither of its holders was there. Its disks have every put, as after a power cut.
            world.referee.amnesia.add(_generation(world))
        until(lambda: not any(broker.alive for broker in world.brokers.values()), 1)
        for process in (*world.brokers.values(), *world.ranks.values()):
            process.kill()
    world.fenced = _generation(world)
    _next_job(world, seconds, missing)
    over()


def _stop(world):
    """If it says nothing, each shard that it closed is on two disks. With one, nothing is lost."""
    try:
        admin.stop(world.folder, timeout=40)
    except errors.NotSaved as error:
        if "one copy" not in str(error) or len(world.faults) == 1:
            raise
        return
    for shard, placement in world.placements().items():
        if placement.closed_at != NEVER and placement.complete_in == _generation(world):
            indices = (_log_index(disk, shard) for disk in world.disks.values())
            if sum(index >= placement.closed_at for index in indices) < 2 and not world.spoiled:
                raise Breach("unsaved", f"down has succeeded with one copy of {shard}")


def _log_index(disk, shard):
    log = shard_file.read_log(disk, shard, disk.files().get(shard, {}))
    if not log:
        return 0, 0
    places = {digest for record in log for digest in record.places}
    blobs = freeze(replay(log, partial(Blob, MemoryBudget(0))))[1]
    return log[-1].state.log_index if all(blob.digest in places for blob in blobs) else (0, 0)


def _generation(world):
    return world.records("run").run.generation


def _end_generation(world, spare_ranks, has_power=False):
    world.referee.amnesia.add(generation := _generation(world))
    world.referee.keeps_puts = False
    if not world.scenario.durable:
        world.fenced = generation
    for name, broker in world.brokers.items():
        broker.kill()
        if not has_power:
            world.disks[name].lose_power()
    for rank in () if spare_ranks else world.ranks.values():
        rank.kill()


def _next_job(world, seconds, missing, differing=0.3):
    sleep(seconds)
    world.folder.stopped = False
    for name in world.random.sample(world.names, len(world.names)):
        if name != missing:
            world.start_broker(name)
        sleep(world.random.choice([0, 0, 0.1, 1]))
    for key, rank in world.ranks.items():
        if not rank.alive:
            world.start_rank(key, world.scenario.differing and world.random.random() < differing)
    if missing:
        until(world.whole, world.scenario.run.lost + 5, 0.1)
        if _awaited(world, missing):  # The operator does as the status says.
            world.disks[missing].become("empty")
            if world.random.random() < 0.5:
                admin.drain(world.folder, missing, lost=True)
            else:
                world.start_broker(missing)
            until(world.whole, 5, 0.1)


def _awaited(world, name):
    with suppress(errors.Timeout):
        return any(b.awaited for b in admin.status(world.folder).brokers if b.name == name)


def on_message(world, wanted, seconds=5.0):
    """Wait until a wanted message is sent. Returns its sending end, or None."""
    found, thread = [], getcurrent()

    def tap(end, message):
        if not found and wanted(end, message):
            found.append(end)
            thread.wake()

    world.network.taps.append(tap)
    until(lambda: found, seconds, seconds)
    world.network.taps.remove(tap)
    return found[0] if found else None
