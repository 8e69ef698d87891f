"""Draws faults at random. Half of them strike just as some message of the protocol is sent."""

from random import Random

from gridlink.wire import messages as m
from gridlink.wire.sockets import SILENCE
from tests.simulator import faults, preemption
from tests.simulator.broker import Broker
from tests.simulator.clock import sleep, until
from tests.simulator.rank import Rank
from tests.simulator.scenario import drawn, with_density
from tests.simulator.world import STORE, World

_MOMENTS = [
    (m.Put, m.Stored, m.Committed),
    (m.LogEntry, m.PutAck, m.Synced, m.Release, m.Released, m.MakeRows),
    (m.Get, m.ReadDone, m.Noted, m.Bundle, m.Delivery, m.Packet, m.Pull, m.Cursors),
    (m.GetSnapshot, m.Snapshot, m.GetBlobs, m.BlobData, m.Ready),
    (m.Update, m.Moved, m.LeaderInfo, m.RegisterBroker, m.Attach),
    (m.Checkpoint, m.CommitCheckpoint, m.CommitCheckpointReply, m.Checkpointed, m.Close),
    (
        m.RegisterRank,
        m.Join,
        m.ReportFootprint,
        m.QueryCells,
        m.StoreSchedule,
        m.SubscribeCursors,
        m.InstallSendTable,
    ),
]
_DENSE_MOMENTS = [(m.AssignCells, m.QueryReply, m.StoreSchedule), (m.PullSums, m.Pull, m.Bundle)]


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world."""
    scenario = scenario_of(seed, harsh)
    scenario = with_density(scenario, Random(f"density {seed}")) if dense else scenario
    return World(scenario, seed, trace).play(lambda world: Nemesis(world).run(harsh))


def scenario_of(seed, harsh):
    scenario = drawn(Random(f"scenario {seed}"))
    if harsh:
        scenario.steps, scenario.pace = scenario.steps + 10, max(scenario.pace, 0.15)
    return scenario


class Nemesis:
    def __init__(self, world):
        dense = world.scenario.geometry.fineness > 1
        self._moments = _MOMENTS + _DENSE_MOMENTS * dense
        self._world, self._random = world, world.random
        self._reckless = self._random.random() < 0.1
        """It may destroy the second holder of a shard too."""
        kinds = [getattr(self, name) for name in dir(self) if name.startswith("strike_")]
        self._kinds = self._random.sample(kinds, self._random.randint(2, len(kinds)))
        self._healed_at = 0.0

    def run(self, harsh):
        world, random = self._world, self._random
        world.start()
        gap = random.choice([0.03, 0.1, 0.1, 0.5] if harsh else [0.1, 0.5, 1.5])
        sleep(random.choice([0, 0.5, 1]))
        for number in range(random.randint(10, 30) if harsh else random.randint(2, 12)):
            if number == 1 and world.scenario.guest:
                for rank in range(world.scenario.guest.ranks):
                    world.start_rank(("guest", rank))
            if world.beyond or not any(rank.alive for rank in world.ranks.values()):
                break
            random.choice(self._kinds)(self._next_moment(gap))
        sleep(self._healed_at - world.clock.now)
        world.finish()

    def _next_moment(self, gap):
        """Returns the end of a connection, whose two processes are the likely victims."""
        random = self._random
        if random.random() < 0.5:
            kinds = random.choice(self._moments)
            kind = random.choice([kinds, random.choice(kinds)])
            end = faults.on_message(self._world, lambda _, sent: isinstance(sent, kind), 2 * gap)
            sleep(random.choice([0, 0, 0.001, 0.01]))
            if end:
                return end
        else:
            sleep(random.expovariate(1 / gap))
        return random.choice([None, *self._world.network.ends])

    def _seconds(self, least=0):
        seconds = least + self._random.choice([0.1, 0.5, 2, 2, 3, 10]) * self._random.random()
        self._healed_at = max(self._healed_at, self._world.clock.now + seconds + 0.01)
        return seconds

    def _victim(self, end, kind):
        world = self._world
        everyone = list((world.brokers if kind is Broker else world.ranks).values())
        near = [p for p in everyone if end and p in (end.process, end.other.process)]
        return self._random.choice(near or everyone)

    def _expendable(self, end):
        broker = self._victim(end, Broker)
        allowed = self._reckless or self._world.can_lose(broker.name)
        return broker.name if broker.alive and allowed else None

    def _disk(self):
        return self._random.choice(["good", "good", "old", "empty", "corrupt"])

    def _differs(self):
        return self._world.scenario.differing and self._random.random() < 0.7

    def strike_broker(self, end):
        if name := self._expendable(end):
            faults.crash_broker(self._world, name, self._seconds(), self._disk())

    def strike_for_good(self, end):
        if self._spared() and (name := self._expendable(end)):
            faults.destroy_broker(self._world, name)

    def _spared(self):
        """Whether a broker can be done without: no other is away, so two seeds are left."""
        return all(broker.alive and not broker.leaving for broker in self._world.brokers.values())

    def strike_machine(self, end):
        if not self._world.scenario.one_machine and (name := self._expendable(end)):
            faults.crash_machine(self._world, name, self._seconds(), self._disk())

    def strike_gently(self, end):
        if name := self._expendable(end):
            faults.terminate_broker(self._world, name, self._seconds())

    def strike_disk(self, end):
        fault = self._random.choice([faults.fill_disk, faults.slow_disk, faults.rot])
        if fault is not faults.rot:
            fault(self._world, self._victim(end, Broker).name, self._seconds())
        elif name := self._expendable(end):
            fault(self._world, name)

    def strike_with_a_pause(self, end):
        victim = self._victim(end, self._random.choice([Broker, Broker, Rank]))
        faults.pause(self._world, victim, self._seconds())

    def strike_inside_a_call(self, end):
        """The rank stops in a commit or a read, and meanwhile another fault strikes."""
        world, random, rank = self._world, self._random, self._victim(end, Rank)
        within, points = random.choice([(preemption.COMMIT, 25), (preemption.READ, 70)])
        probe = preemption.freeze_at(rank, within, random.randrange(points))
        if not until(lambda: probe.place, 1):
            rank.probe = None
            return
        faults.pause(world, rank, self._seconds())
        others = self.strike_rank, self.strike_broker, self.strike_with_suspicion
        random.choice([*others, self.strike_connection])(random.choice([None, *rank.ends]))

    def strike_with_an_interrupt(self, end):
        rank, points = self._victim(end, Rank), self._random.choice([60, 200, 600])
        preemption.interrupt_at(rank, preemption.CALLS, self._random.randrange(points))
        self._world.faults.append("interrupt")

    def strike_network(self, end):
        world, random = self._world, self._random
        one = self._victim(end, Broker).machine
        others = [m for m in dict.fromkeys([*map(world.machine, world.names), STORE]) if m != one]
        sides = [[one], random.choice([others, random.sample(others, 1)])]
        random.shuffle(sides)
        faults.partition(world, *sides, self._seconds(), one_way=random.random() < 0.4)

    def strike_link(self, end):
        """It lasts long enough for a way round to be found, which later faults may then strike."""
        world, random = self._world, self._random
        sides = [[self._victim(end, Broker).machine], [world.machine(random.choice(world.names))]]
        if sides[0] != sides[1]:
            faults.partition(world, *sides, self._seconds(2 * SILENCE), random.random() < 0.3)
            sleep(random.choice([0, SILENCE + 1]))

    def strike_connection(self, end):
        if end and self._random.random() < 0.5:
            faults.delay(self._world, end, self._seconds())
        elif end:
            faults.reset(self._world, self._random.choice([end, end.other]))

    def strike_store(self, _):
        faults.store_outage(self._world, self._seconds())

    def strike_with_suspicion(self, end):
        faults.suspect(self._world, self._victim(end, Broker).name)

    def strike_rank(self, end):
        world, rank = self._world, self._victim(end, Rank)
        if not rank.alive:
            return
        if rank.link and self._random.random() < 0.3:
            faults.zombie(world, rank.key, self._seconds(), self._differs())
        elif world.referee.specs[rank.key[0]].checkpoint_every and self._random.random() < 0.7:
            faults.roll_back(world, rank.key[0], self._seconds(), self._differs())
        else:
            faults.crash_rank(world, rank.key, self._seconds(), self._differs())

    def strike_membership(self, end):
        if self._random.random() < 0.5:
            faults.add_broker(self._world)
        else:
            faults.drain(self._world, self._victim(end, Broker).name)

    def strike_everything(self, _):
        world, random = self._world, self._random
        if world.rotted:  # A rotten disk and a power cut are two faults, and leave one copy.
            return
        victim = random.choice(world.names)
        also = random.choice(["", "", "", "disk", "missing"]) if world.calm else ""
        missing = victim if also == "missing" else None
        if random.random() < 0.4:
            return faults.down_and_up(world, random.random(), missing)
        bad_disk = (victim, self._disk()) if also == "disk" else None
        faults.power_cut(world, random.random(), random.random() < 0.3, bad_disk, missing)
