"""A run is rewound while its ranks are at work, and something fails at each message that follows.

Every put holds its time and the history in which it was made. So a frame shows whether all of it is
of the history that its reader belongs to.
"""

from contextlib import contextmanager, suppress
from itertools import count

import numpy as np
import pytest

from gridlink import errors
from gridlink.broker.state import cuts
from gridlink.client import admin
from gridlink.client.join import enter
from gridlink.client.net.discovery import RunLocator
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator.clock import Breach, Process, Thread, sleep, until
from tests.simulator.faults import on_message
from tests.simulator.port import Port
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Scenario, component
from tests.simulator.world import World

STEPS = 16
_QUIET = (m.Alive, m.Heartbeat, m.Pulse, m.PulseReply, m.Ping, m.Pong)
_TURNED_AWAY = (errors.RunStopped, errors.PeerLost, errors.DataLost, errors.NotSaved)


def value(time, rewinds):
    return time + 1000.0 * max((n + 1 for n, cut in enumerate(rewinds) if cut <= time), default=0)


class Model(Process):
    def __init__(self, world, key, _):
        self._home, self._world, self.key = world.scenario.homes[key], world, key
        super().__init__(world.clock, f"{key[0]}.{key[1]}", world.machine(self._home))
        self.history, self.time, self.finished = None, 0, False
        Thread(self, self._live)

    def _live(self):
        world, (name, number) = self._world, self.key
        spec, geometry = world.scenario.run.components[name], world.scenario.geometry
        where = geometry.grid(name), geometry.cells(name, spec.ranks, number), None
        locator = RunLocator(world.folder, world.folder.manifest(), self._home)
        port = Port(world.network, world.scenario.window)
        with suppress(*_TURNED_AWAY), enter(port, locator, name, spec, number, *where) as link:
            self._step_through(link, link.rewinds)
            self.finished = True
            sleep(1e9)  # A producer that closed would end the stream of a reader that restarts.
        self.kill(abruptly=False)

    def _step_through(self, link, rewinds):
        self.history, every = len(rewinds), link.spec.checkpoint_every
        for self.time in range(link.restart_time if every else link.next_time(INPUT), STEPS):
            time = self.time
            if every and not time % every:
                link.checkpoint(time)
            if link.spec.outputs:
                link.put(OUTPUT, time, {FIELD: np.full(link.cell_shapes[""], value(time, rewinds))})
            if link.due(INPUT, time):
                frame = link.get(INPUT, time)
                first, last = frame.window
                wanted = np.mean([value(put, rewinds) for put in range(first, last + 1)])
                if not np.allclose(frame[FIELD].filled(np.nan), wanted):
                    raise Breach("value", f"{self} in {rewinds} got {frame[FIELD]} at t={time}")
                self._world.seen[self.key, time] = wanted
            sleep(0.02)


def scenario(durability):
    components = {
        "ocean": component(2, "air", checkpoint_every=4, lag=2, delivery="direct"),
        "air": component(1, "ocean", checkpoint_every=2, every=3, reduce="mean", lag=1),
        "archive": component(1, "ocean", produces=False, every=5, reduce="mean"),
    }
    homes = {("ocean", 0): "b3", ("ocean", 1): "b0", ("air", 0): "b1", ("archive", 0): "b2"}
    return Scenario(
        RunSpec(components=components, durability=durability, lost=8.0, keep_checkpoints=4), homes
    )


def strike(world, fault, end):
    """The victim is the broker that the message is from or for."""
    names = {broker: name for name, broker in world.brokers.items()}
    victim = names.get(end.process) or names.get(end.other.process) or "b0"
    if fault == "pause":
        world.brokers[victim].pause()
        sleep(4)
        return world.brokers[victim].resume()
    for name in world.names if fault == "power cut" else [victim]:
        world.brokers[name].kill()
        world.disks[name].lose_power()
    for rank in world.ranks.values() if fault == "power cut" else ():
        rank.kill()
    sleep(3)
    for name in world.names:
        world.start_broker(name)


def supervise(world):
    """A rank that is turned away, or is of an earlier history, is started again."""
    history = world.records("run").run.history
    for key, rank in world.ranks.items():
        if not rank.alive or (rank.finished and rank.history < history):
            rank.kill()
            world.start_rank(key)
    return history and all(r.finished and r.history == history for r in world.ranks.values())


def play(fault, point, durability="auto"):
    def script(world):
        world.seen, messages = {}, count()
        world.start()
        until(lambda: 8 in world.records("component/").cuts(), 60, 0.01)
        until(lambda: world.ranks["ocean", 0].time >= 11, 60, 0.01)

        def rewind():
            while not world.records("run").run.history:
                with suppress(errors.Timeout):
                    admin.rewind(world.folder, 8 if point % 2 else 4, history=0)
            while True:
                sleep(0.1)
                supervise(world)

        Thread(Process(world.clock, "supervisor", "login"), rewind)
        on_message(world, lambda _, message: isinstance(message, m.Rewind))
        wanted = lambda _, message: not isinstance(message, _QUIET) and next(messages) == point  # noqa: E731
        if end := on_message(world, wanted):
            strike(world, fault, end)
        if not until(lambda: supervise(world), 200, 0.1):
            raise Breach("hang", f"{[r for r in world.ranks.values() if not r.finished]} wait")
        rewinds = world.records("run").run.rewinds
        assert rewinds == (8 if point % 2 else 4,)
        for read in (5, 10, 15):
            wanted = np.mean([value(put, rewinds) for put in range(read - 4, read + 1)])
            assert world.seen[("archive", 0), read] == wanted

    World(scenario(durability), point, model=Model).play(script)


@pytest.mark.parametrize("durability", ["auto", "disk"])
@pytest.mark.parametrize("fault", ["crash", "pause", "power cut"])
def test_no_fault_at_any_message_of_a_rewind_lets_two_histories_mix(fault, durability):
    for point in range(0, POINTS, STRIDE):
        play(fault, point, durability)


POINTS, STRIDE = 230, 13
"""The last rank has joined again within so many messages. Run this file for each of them."""


@contextmanager
def found(*kinds):
    with pytest.raises(Breach) as caught:
        yield
    assert any(kind in str(caught.value) for kind in kinds), caught.value


def test_a_shard_that_kept_the_abandoned_steps_would_be_noticed(monkeypatch):
    monkeypatch.setattr(cuts, "rewind", lambda *_: None)
    with found("value", "ReplayMismatch", "StepReleased"):
        play("pause", 1)


if __name__ == "__main__":
    STRIDE = 1
    for each in ("crash", "pause", "power cut"):
        for mode in ("auto", "disk"):
            test_no_fault_at_any_message_of_a_rewind_lets_two_histories_mix(each, mode)
            print(each, mode, "passed", flush=True)
