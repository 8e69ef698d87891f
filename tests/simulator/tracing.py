"""Faults while the holders write horizons, with readers of each kind of `lost_reads`.

These rules add to the referee's, which forgets the reads that came before a power cut:

- At each get, either holder's disk would show after a power cut that the read may have been made,
  unless the coordinator's records say that it is late.
- A read that comes again is marked. Under "fail" and "prevent", no marked read is two past those.
- A reader that does not accept lost reads never goes on beside a second version of a step.
- Only "fail" is refused, and only after an unclean end. Its user then lets it accept.
"""

from collections import defaultdict
from functools import partial
from random import Random

from msgspec.structs import replace

from gridlink import errors
from gridlink.wire import messages as m
from gridlink.wire.horizons import gets_name
from tests.simulator import faults
from tests.simulator.broker import Broker
from tests.simulator.clock import Breach
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.rank import Rank
from tests.simulator.scenario import with_density
from tests.simulator.sickness import stick_disk
from tests.simulator.world import World


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario, random = scenario_of(seed, harsh), Random(f"horizons {seed}")
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    scenario.traces, scenario.one_machine, scenario.differing = True, False, True
    scenario.ahead = random.choice([0, 4, 4])
    for name in scenario.run.components:
        give(scenario, name, random.choice(["fail", "fail", "prevent", "accept"]))
    return world_of(scenario, seed, trace).play(lambda world: TracingNemesis(world).run(harsh))


def give(scenario, component, lost_reads):
    """It applies to the ranks that join from now on."""
    components = scenario.run.components
    components[component] = replace(components[component], lost_reads=lost_reads)


def world_of(scenario, seed=0, trace=None):
    referee = HorizonReferee()
    world = World(scenario, seed, trace, partial(Reader, referee))
    world.horizons = referee
    return world


class TracingNemesis(Nemesis):
    def __init__(self, world):
        super().__init__(world)
        self._reckless = False
        moments = m.NoteHorizons, m.HorizonsNoted, m.SecureRead, m.SyncSources, m.SourcesSynced
        self._moments = [*self._moments, *[moments] * 4]
        self._kinds += [self._spoil_disk, self.strike_rank, self.strike_everything]

    def _disk(self):
        return self._random.choice(["good", "empty"])

    def _spoil_disk(self, end):
        fault = self._random.choice([stick_disk, faults.fill_disk, faults.slow_disk])
        fault(self._world, self._victim(end, Broker).name, self._seconds())


class Reader(Rank):
    def __init__(self, horizons, *more):
        self._horizons = horizons
        super().__init__(*more)

    def _get_into(self, name, time, timeout, out):
        self._horizons.begins(self, name, time)
        self._frame = super()._get_into(name, time, timeout, out)
        return self._frame

    def _get(self, name, time):
        super()._get(name, time)
        if self.key[0] != "guest" and not self._world.beyond:
            self._horizons.got(self._world, self, name, self._frame)

    def _judge(self, error):
        if not (isinstance(error, errors.DataLost) and "lost_reads" in str(error)):
            return super()._judge(error)
        if f"{self.key[0]} rank {self.key[1]} may have read" in str(error):
            self._horizons.refused(self._world, self, error)
            give(self._world.scenario, self.key[0], "accept")
        elif not self._horizons.refusals:  # Otherwise it has waited for a rank that was refused.
            raise Breach("refused", f"{self}: {error}") from error


class HorizonReferee:
    def __init__(self):
        self.refusals, self.audits = [], 0
        self._marks = defaultdict(dict)
        """For each read: the lives that got it, and whether it was marked."""
        self._last_begun = defaultdict(int)
        """For each reader, the latest read that an earlier life has begun, by life."""
        self._kept = defaultdict(dict)
        """For each reader that does not accept, the variant of each piece that it has read."""

    def begins(self, rank, name, time):
        key = *rank.key, name, rank.link._session.life
        self._last_begun[key] = max(time, self._last_begun[key])

    def got(self, world, rank, name, frame):
        reader, session = (*rank.key, name), rank.link._session
        (lives := self._marks[reader, frame.time])[session.life] = frame.repeated
        if not all(lives[later] for later in sorted(lives)[1:]):
            raise Breach("repeats", f"{reader} got {frame.time} again, and was not told so")
        self._audit(world, rank, name, frame.time)
        if session.lost_reads != "accept":
            self._check_mark(world, reader, session.life, frame)
            self._check_versions(world.referee, rank, reader, frame)

    def refused(self, world, rank, error):
        self.refusals.append(rank.key)
        is_entitled = rank.link._session.lost_reads == "fail" and world.referee.has_forgotten
        if not (is_entitled or self._is_blind(world) or world.beyond):
            raise Breach("refused", f"{rank}: {error}") from error

    def _is_blind(self, world):
        """Whether some shard has found no horizons on either disk, which takes two bad disks."""
        states = (r.state for each in world.brokers.values() for r in each.node.replicas.values())
        is_blind = any(state.horizons.unknown[0] for state in states if state)
        if is_blind and len(world.faults) < 2 and not world.beyond:
            raise Breach("untraced", f"{world.faults} left a shard with no horizons")
        return is_blind

    def _check_mark(self, world, reader, life, frame):
        earlier = (t for key, t in self._last_begun.items() if key[:3] == reader and key[3] < life)
        every = world.referee.readers[reader].input.every
        is_early = frame.repeated and frame.time > max(earlier, default=0) + every
        if is_early and not (self._is_blind(world) or world.scenario.durable):
            raise Breach("marked", f"{reader} has {frame.time} marked, which no life came to")

    def _check_versions(self, referee, rank, reader, frame):
        if rank.generation < referee._fence:
            return
        kept, (first, last) = self._kept[reader], frame.window
        for piece in ((*p, t) for p in referee.needs(reader) for t in range(first, last + 1)):
            if piece in referee._stands:
                kept.setdefault(piece, referee._stands[piece])
        if changed := [
            p for p, variant in kept.items() if referee._stands.get(p, variant) != variant
        ]:
            raise Breach("versions", f"{reader} goes on, and has other versions of {changed}")

    def _audit(self, world, rank, name, time):
        session = rank.link._session
        placement = world.placements()[session.shard]
        if placement.durable or placement.epoch != session._epoch or world.rotted:
            return
        for holder in placement.holders:
            broker = world.brokers[holder.name]
            is_late = any(each.disk == holder.name for each in placement.late_disks)
            if broker.alive and broker.card.life == holder.life and not is_late:
                log = broker.node.replicas[session.shard].horizons
                found = log.read(placement.generation, 0, placement.epoch)
                self.audits += found.whole
                last = found.whole and found.horizons.last_reads().get(
                    gets_name(*rank.key, name), -1
                )
                if found.whole and last < time:
                    raise Breach("untraced", f"{broker} has no horizon for {rank} at {time}")
