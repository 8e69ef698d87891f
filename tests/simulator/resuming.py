"""Readers with checkpoints begin wherever they may, after their sources have lost puts.

A life begins at `restart_time`, at `next_time`, or just after its last get, as from a restart file
of its own. It keeps the results of the earlier reads. No model restarts to the same bits, so a
breach shows if any of those reads held a put that was lost.
"""

from collections import defaultdict
from functools import partial
from random import Random

from msgspec.structs import replace

from gridlink import errors
from tests.simulator import faults
from tests.simulator.clock import Breach
from tests.simulator.lost_holders import lose_both_holders, roll_back, supervised
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.rank import Rank
from tests.simulator.scenario import with_density
from tests.simulator.world import World

BEGINNINGS = "restart_time", "next_time", "own file"


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario, random = scenario_of(seed, harsh), Random(f"resuming {seed}")
    scenario = with_density(scenario, random) if dense else scenario
    components = {
        name: replace(spec, checkpoint_every=random.choice([3, 12, 12]))
        for name, spec in scenario.run.components.items()
    }
    scenario.run = replace(scenario.run, components=components, durability="auto", lost=60.0)
    scenario.brokers, scenario.one_machine = max(scenario.brokers, 5), False
    scenario.differing, scenario.own_records = True, False
    world = world_of(supervised(scenario), BEGINNINGS, seed, trace)
    return world.play(lambda world: ResumingNemesis(world).run(harsh))


def world_of(scenario, beginnings, seed=0, trace=None):
    return World(scenario, seed, trace, partial(Resumer, beginnings, defaultdict(dict)))


class ResumingNemesis(Nemesis):
    def __init__(self, world):
        super().__init__(world)
        self._reckless = False
        self._kinds = [self.strike_rank, self._end_job, *[self._lose_holders] * 2]

    def _end_job(self, _):
        crashed = self._random.sample(self._world.names, self._random.choice([1, 2, 5]))
        faults.end_uncleanly(self._world, crashed, self._random.choice([0, 0.1]))

    def _lose_holders(self, _):
        world = self._world
        shards = [shard for shard, each in world.placements().items() if not each.synced]
        if shards and world.calm and not (world.spoiled or world.troubled()):
            over = world.trouble("both holders")
            losses = lose_both_holders(world, self._random.choice(shards))
            roll_back(world, losses.generation, differs=True)
            over()


class _Allowed(Exception):
    """Breaks off a get, whose read then stays unread."""


class Resumer(Rank):
    def __init__(self, beginnings, kept, *more):
        """`kept` has, by reader and read, the variant of each piece that its results rest on."""
        self._beginnings, self._kept = beginnings, kept
        super().__init__(*more)

    def _first_get(self, name):
        beginning, kept = self._random.choice(self._beginnings), self._kept[*self.key, name]
        time = self.link.restart_time
        if beginning == "next_time":
            time = self._call(self.link.next_time, name)
        elif beginning == "own file" and kept:
            own = max(kept) + self._spec.inputs[name].every
            time = own if own >= time and self._may_begin_at(name, own) else time
        for read in [read for read in kept if read >= time and not self.superseded]:
            del kept[read]
        return time

    def _may_begin_at(self, name, time):
        def refuse(_):
            raise _Allowed

        self._referee.attempts.passes(self)  # A get after `next_time(output)` vouches for all.
        try:
            self._call(partial(self.link.get, name, time, 0.5, keep=refuse))
        except (errors.UsageError, errors.EndOfStream, errors.Timeout):
            return False
        except _Allowed:
            return True

    def _get(self, name, time):
        super()._get(name, time)
        referee, reader = self._referee, (*self.key, name)
        if self.superseded or self._world.beyond or self.generation < referee._fence:
            return
        first, last = referee.readers[reader].puts_in(time)
        pieces = ((*rank, t) for rank in referee.needs(reader) for t in range(first, last + 1))
        kept, stands = self._kept[reader], referee._stands
        kept[time] = {piece: stands[piece] for piece in pieces if piece in stands}
        for read, variants in kept.items():
            if any(stands.get(piece, variant) != variant for piece, variant in variants.items()):
                raise Breach("versions", f"{reader} keeps a lost step in its read at {read}")
