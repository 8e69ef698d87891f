"""Runs that are rewound or edited, with a fault at one of the messages that follow.

Every put holds its time, its field, and the history in which it was made. So a frame shows whether
all of it is of the history that its reader belongs to, and on which side of an edit it began.
"""

import logging
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import count, product
from math import inf

import numpy as np
from msgspec.structs import replace

from gridlink import errors
from gridlink.client import admin
from gridlink.client.join import enter
from gridlink.client.net.discovery import RunLocator
from gridlink.config.spec import FieldSpec, OutputSpec, RunSpec
from gridlink.wire import messages as m
from tests.simulator.clock import Breach, Process, Thread, sleep, until
from tests.simulator.faults import on_message
from tests.simulator.port import Port
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Scenario, component
from tests.simulator.world import World

STEPS = 21
FAULTS = ["crash", "pause", "power cut"]
OTHER = "g"
_SHIFTS = {FIELD: 0, OTHER: 0.25}
_QUIET = (m.Alive, m.Heartbeat, m.Pulse, m.PulseReply, m.Ping, m.Pong)
_TURNED_AWAY = (errors.RunStopped, errors.PeerLost, errors.DataLost, errors.NotSaved)


def value(time, field, rewinds):
    history = max((n + 1 for n, cut in enumerate(rewinds) if cut <= time), default=0)
    return time + _SHIFTS[field] + 1000.0 * history


class Model(Process):
    def __init__(self, world, key, _):
        self._home, self._world, self.key = world.scenario.homes[key], world, key
        super().__init__(world.clock, f"{key[0]}.{key[1]}", world.machine(self._home))
        self.history, self.time, self.steps, self.finished = None, 0, 0, False
        Thread(self, self._live)

    def _live(self):
        world, (name, number) = self._world, self.key
        spec, geometry = world.scenario.run.components[name], world.scenario.geometry
        where = geometry.grid(name), geometry.cells(name, spec.ranks, number), None
        locator = RunLocator(world.folder, world.folder.manifest(), self._home)
        port, place = Port(world.network, world.scenario.window), world.carryovers.get(name)
        with (
            suppress(*_TURNED_AWAY),
            enter(port, locator, name, spec, number, *where, False, place) as link,
        ):
            self._step_through(link, link.rewinds)
            self.finished = True
            sleep(1e9)  # A producer that closed would end the stream of a reader that restarts.
        self.kill(abruptly=False)

    def _step_through(self, link, rewinds):
        world, self.history, every = self._world, len(rewinds), link.spec.checkpoint_every
        firsts = {n: link.restart_time if every else link.next_time(n) for n in link.spec.inputs}
        for self.time in range(min(firsts.values()), STEPS):
            time, shape = self.time, link.cell_shapes[""]
            if every and not time % every:
                link.checkpoint(time)
            if time == world.halt:
                sleep(1e9)
            if link.spec.outputs:
                fields = {name: np.full(shape, value(time, name, rewinds)) for name in _SHIFTS}
                link.put(OUTPUT, time, fields)
            for name, first in firsts.items():
                if time >= first and link.due(name, time):
                    self._check(name, link.get(name, time), rewinds)
            self.steps += 1
            sleep(0.02)

    def _check(self, name, frame, rewinds):
        world, (first, last) = self._world, frame.window
        run = world.before if first < world.edit_time(rewinds) else world.scenario.run
        read = run.components[self.key[0]].inputs.get(name)
        if not read or frame.keys() != read.fields.keys():
            raise Breach("fields", f"{self} in {rewinds} got {frame}")
        for field, own in read.fields.items():
            wanted = np.mean([value(put, own.source, rewinds) for put in range(first, last + 1)])
            if not np.allclose(frame[field].filled(np.nan), wanted, 0):
                raise Breach("value", f"{self} in {rewinds} got {frame[field]} at t={frame.time}")
        world.seen[self.key[0], name, frame.time] = value(last, FIELD, rewinds)


class Experiment(World):
    def __init__(self, durability, seed):
        super().__init__(_scenario(durability), seed, model=Model)
        self.seen, self.carryovers = {}, {}
        self.halt = None
        """A time at which the ranks stand still."""
        self.before, self.edited_at = self.scenario.run, inf
        """The run file of the first job, and the first time that nobody had put in it."""

    def edit_time(self, rewinds):
        """Rewinds come only after the edit."""
        return min([self.edited_at, *rewinds])

    def run_past_two_cuts(self):
        self.start()
        until(lambda: 8 in self.records("component/").cuts(), 60, 0.01)
        until(lambda: self.ranks["ocean", 0].time >= 11, 60, 0.01)

    def supervise(self):
        """A rank that is turned away, or is of an earlier history, is started again."""
        history = self.records("run").run.history
        for key, rank in self.ranks.items():
            if not rank.alive or (rank.finished and rank.history < history):
                rank.kill()
                self.start_rank(key)

    def in_background(self, cut=None):
        """Rewind if there is a cut, and supervise from then on."""

        def supervisor():
            while cut is not None and not self.records("run").run.history:
                with suppress(errors.Timeout):
                    admin.rewind(self.folder, cut, history=0)
            while True:
                sleep(0.1)
                self.supervise()

        Thread(Process(self.clock, "supervisor", "login"), supervisor)

    def strike_and_finish(self, fault, point, rewinds):
        """False if every rank has made a step in the last history before that message comes."""
        messages, ranks = count(), self.ranks.values()

        def is_over():
            return all(rank.history == len(rewinds) and rank.steps for rank in ranks)

        def wanted(_, message):
            return is_over() or (not isinstance(message, _QUIET) and next(messages) == point)

        end, struck = on_message(self, wanted, 60), not is_over()
        if struck:
            self._strike(fault, end)
        if not until(lambda: all(r.finished and r.history == len(rewinds) for r in ranks), 200):
            raise Breach("hang", f"{[rank for rank in ranks if not rank.finished]} wait")
        assert self.records("run").run.rewinds == rewinds
        for read in range(5, STEPS, 5):
            assert self.seen["archive", INPUT, read] == value(read, FIELD, rewinds)
        return struck

    def _strike(self, fault, end):
        """The victim is the broker that the message is from or for."""
        names = {broker: name for name, broker in self.brokers.items()}
        victim = names.get(end.process) or names.get(end.other.process) or "b0"
        if fault == "pause":
            self.brokers[victim].pause()
            sleep(4)
            return self.brokers[victim].resume()
        for name in self.names if fault == "power cut" else [victim]:
            self.brokers[name].kill()
            self.disks[name].lose_power()
        for rank in self.ranks.values() if fault == "power cut" else ():
            rank.kill()
        sleep(3)
        for name in self.names:
            self.start_broker(name)

    def stop_level(self, cut):
        """Once every rank has come to the cut."""
        self.halt = cut
        self.start()
        until(lambda: all(rank.time == cut for rank in self.ranks.values()), 60, 0.01)
        until(lambda: cut in self.records("component/").cuts(), 60, 0.01)
        self.stop()
        self.halt = None

    def stop(self):
        """As `gridlink down`, with the ranks at work."""
        admin.stop(self.folder, timeout=40)
        for process in (*self.brokers.values(), *self.ranks.values()):
            process.kill()


def _scenario(durability):
    outputs = {OUTPUT: OutputSpec(every=1, fields=dict.fromkeys(_SHIFTS, FieldSpec()))}
    ocean = component(2, "air", checkpoint_every=4, lag=2, delivery="direct")
    air = component(1, "ocean", checkpoint_every=2, every=3, reduce="mean", lag=1)
    components = {
        "ocean": replace(ocean, outputs=outputs),
        "air": replace(air, outputs=outputs),
        "archive": component(1, "ocean", produces=False, every=5, reduce="mean"),
    }
    homes = {("ocean", 0): "b3", ("ocean", 1): "b0", ("ocean", 2): "b1"}
    homes |= {("air", 0): "b1", ("archive", 0): "b2"}
    return Scenario(
        RunSpec(components=components, durability=durability, lost=8.0, keep_checkpoints=5), homes
    )


def play(story, fault, durability, point):
    """False if the story has fewer messages than that."""
    struck = []
    Experiment(durability, point).play(lambda world: struck.append(story(world, fault, point)))
    return struck[0]


def sweep(story, fault, durability, stride=1):
    """Play it with the fault at every so many messages. Gives their count, and the breaches."""
    breaches = []
    for point in count(0, stride):
        try:
            if not play(story, fault, durability, point):
                return point, breaches
        except Breach as breach:
            breaches.append(f"at message {point}: {breach}")
            if len(breaches) > 5:
                return point, breaches


def sweep_every_message(*stories):
    """In as many processes as the first argument says, by default one for each core."""
    logging.disable()
    held = True
    with ProcessPoolExecutor(*map(int, sys.argv[1:])) as pool:
        cases = product(stories, FAULTS, ["auto", "disk"])
        for (story, fault, mode), job in [(case, pool.submit(sweep, *case)) for case in cases]:
            points, breaches = job.result()
            said = f"{story.__name__}, {mode}: a {fault} at each of {points} messages"
            print(said, *breaches, sep="\n", flush=True)
            held &= not breaches
    sys.exit(not held)
