"""An upgrade that changes an input's weights, and a reader across it."""

import numpy as np
from msgspec.structs import replace

from gridlink.config.spec import RunSpec
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.histories import STEPS, Experiment, Model
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Geometry, Scenario, component
from tests.simulator.world import World


class Reader(Model):
    """Each cell of the ocean has the square of its number, so a frame shows its weights."""

    def _step_through(self, link, rewinds):
        geometry, every = self._world.scenario.geometry, link.spec.checkpoint_every
        self.history, cells = (
            len(rewinds),
            geometry.cells(self.key[0], link.spec.ranks, self.key[1]),
        )
        for self.time in range(link.restart_time if every else link.next_time(INPUT), STEPS):
            if (self.key[0], self.time) == ("air", self._world.air_stops_at):
                sleep(1e9)
            if every and not self.time % every:
                link.checkpoint(self.time)
            if link.spec.outputs:
                link.put(OUTPUT, self.time, {FIELD: self._field(cells)})
            elif link.due(INPUT, self.time):
                frame = link.get(INPUT, self.time)
                self._world.note_read(self, rewinds, *self._judge(frame, cells))
            self.steps += 1
            sleep(0.02 * (1 + 2 * self.key[1]) if self.key[0] == "archive" else 0.02)

    def _field(self, cells):
        return cells**2.0 + self.time

    def _judge(self, frame, cells):
        """The values that a replay must repeat, and whether they are those of today's release."""
        shares = self._world.scenario.geometry.weights("ocean", self.key[0])[cells]
        values = frame[FIELD].filled(np.nan) - frame.window[1]
        return values, np.allclose(values, shares @ np.arange(shares.shape[1]) ** 2)


class Upgrade(Experiment):
    def __init__(self, durability, seed, as_if_large=False, model=Reader):
        air = component(2, "ocean", False, checkpoint_every=4, lag=1, delivery="direct")
        components = {
            "ocean": component(4, checkpoint_every=4),
            "air": replace(air, replay="exact"),
            "archive": component(2, "ocean", False, max_behind=4, delivery="bundled"),
        }
        homes = {("ocean", rank): f"b{rank}" for rank in range(4)}
        homes |= {(name, rank): f"b{4 + rank}" for name in ("air", "archive") for rank in (0, 1)}
        run = RunSpec(components=components, durability=durability, lost=8.0, keep_checkpoints=5)
        geometry = Geometry(fineness=5 if as_if_large else 1)
        scenario = Scenario(run, homes, 6, as_if_large=as_if_large, geometry=geometry)
        World.__init__(self, scenario, seed, model=model)
        self.carryovers, self._bits, self.has_todays = {}, {}, {}

    def note_read(self, rank, rewinds, values, is_todays):
        lag = self.scenario.run.components[rank.key[0]].inputs[INPUT].lag
        history = max((n + 1 for n, cut in enumerate(rewinds) if cut <= rank.time), default=0)
        read = rank.key[0], history, rank.time
        if self.has_todays.setdefault(read, is_todays) != is_todays:
            raise Breach("weights", f"{rank} and another made t={rank.time} with both")
        if self._bits.setdefault((*read, rank.key[1]), values.tobytes()) != values.tobytes():
            raise Breach("weights", f"{rank} had other bits of the put at t={rank.time - lag}")

    def reads(self, name, todays, history=0):
        made = self.has_todays.items()
        return sorted(t for (*of, t), each in made if (*of, each) == (name, history, todays))

    def job(self, end):
        """It is stopped when the air has made the reads before `end`, and every shard a plan."""
        self.air_stops_at = end
        self.start()
        assert until(lambda: self.ranks["air", 0].time == end, 60, 0.005)
        assert until(lambda: all(rank.steps > 1 for rank in self.ranks.values()), 60, 0.005)
        self.stop()
        self.air_stops_at = None

    def upgrade(self, cut=None):
        for name in self.names:
            self.start_broker(name)
        self.in_background(cut)

    def strike(self, fault, kind, count):
        """At the `count`th message of this kind, if there are so many."""
        ends = []
        self.network.taps.append(lambda end, sent: isinstance(sent, kind) and ends.append(end))
        if until(lambda: len(ends) > count, 10, 0.001):
            self._strike(fault, ends[count])
        return len(ends) > count

    def end(self, history=0):
        ranks = self.ranks.values()
        if not until(lambda: all(r.finished and r.history == history for r in ranks), 200):
            raise Breach("hang", f"{[rank for rank in ranks if not rank.finished]} wait")
        for name in "air", "archive":
            old, new = (self.reads(name, todays, history) for todays in (False, True))
            assert max(old, default=-1) < min(new)
