"""Faults while the holders write digests. At each put, it looks at what a power cut would leave."""

from random import Random

from gridlink.broker.state.rank_state import DIGEST
from gridlink.broker.state.shard_state import output_name
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.broker import Broker
from tests.simulator.clock import Breach
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.scenario import OUTPUT, with_density
from tests.simulator.sickness import stick_disk
from tests.simulator.world import World


def simulate(seed, trace=None, harsh=False, dense=False):
    scenario = scenario_of(seed, harsh)
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    scenario.traces, scenario.one_machine = True, False
    return World(scenario, seed, trace).play(lambda world: TracingNemesis(world).run(harsh))


class TracingNemesis(Nemesis):
    """It never takes both holders, since the referee does not know when a replay is refused."""

    def __init__(self, world):
        super().__init__(world)
        DigestAudit(world)
        self._reckless = False
        self._moments = [*self._moments, *[(m.Offer, m.Put, m.Stored, m.Trace, m.NoteDigests)] * 4]
        self._kinds = [kind for kind in self._kinds if kind != self.strike_everything]
        self._kinds += [self._spoil_disk, self.strike_rank]

    def _disk(self):
        return self._random.choice(["good", "empty"])

    def _spoil_disk(self, end):
        fault = self._random.choice([stick_disk, faults.fill_disk, faults.slow_disk])
        fault(self._world, self._victim(end, Broker).name, self._seconds())


class DigestAudit:
    """Once a rank has committed, each disk that would be trusted names its bytes, and no others."""

    def __init__(self, world):
        self._world, self._sent, self._stored, self.checks = world, {}, {}, 0
        world.network.taps.append(self._tap)
        world.watchers.append(self._watch)

    def _tap(self, end, message):
        if type(message) is m.Put and message.output == OUTPUT:
            self._sent[end.process] = message
        elif type(message) is m.Stored:
            self._stored[end.other.process] = message.ticket

    def _watch(self, rank, call, time):
        put, world = self._sent.get(rank), self._world
        if call != "put" or not put.commits or self._stored.get(rank) != put.ticket or world.rotted:
            return
        placement = world.placements()[put.shard]
        for holder in placement.holders if placement.epoch == put.epoch else ():
            broker = world.brokers[holder.name]
            if broker.alive and broker.card.life == holder.life:
                replica = broker.node.replicas[put.shard]
                if replica.role and holder.name not in placement.lagging:
                    self._check(broker, replica, rank, put)

    def _check(self, broker, replica, rank, put):
        state = replica.state
        found = replica._digests.read(state.generation, len(state.rewinds), state.epoch)
        if not found.whole:
            return
        self.checks += 1
        digests = found.puts.get(output_name(*rank.key, OUTPUT), {})
        if digests.get(put.time) != put.digest[:DIGEST]:
            raise Breach("untraced", f"{broker} lacks the digest of {rank} at {put.time}")
        stream = state.member(*rank.key).streams[OUTPUT]
        for time in range(min(put.time, stream.next)):
            if stream.compare(time, digests.get(time, b"")) == "differs":
                raise Breach("untraced", f"{broker} has another digest for {rank} at {time}")
