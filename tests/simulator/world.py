"""A whole run in one thread: its machines, brokers and ranks, and who restarts them."""

import gc
import traceback
from functools import partial
from itertools import count
from random import Random
from weakref import WeakSet

from gridlink import errors
from gridlink.cluster import membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.folder import RunManifest
from gridlink.wire.sockets import SILENCE
from tests.simulator import audit
from tests.simulator.broker import Broker, thresholds
from tests.simulator.clock import Breach, Clock, Process, Thread, sleep, until
from tests.simulator.media import Disk, Folder, Store
from tests.simulator.network import Network
from tests.simulator.port import simulated_system
from tests.simulator.rank import Rank
from tests.simulator.referee import Referee

STORE = "store"
"""The machine of the metadata store."""
RECOVERY = SILENCE + 3
"""For how long a fault may be felt after it has ended."""
_MOVE = 1
"""For how long a shard that is starting or moving may have been unserved before a fault."""
_plays = count(1)


class World:
    is_always_in_job = False

    def __init__(self, scenario, seed, trace=None, model=Rank):
        if self.is_always_in_job:
            scenario.in_job = scenario.traces = True
        self._model = model
        self.scenario, self.random, self.trace = scenario, Random(seed), trace
        self.clock = Clock()
        self.network = Network(self.clock, self.random, scenario.hiccups)
        self.names = [f"b{number}" for number in range(scenario.brokers)]
        self.folder = Folder(RunManifest(run=scenario.run, local=list(self.names)))
        self.referee = Referee(scenario, self._copies)
        self.keys, self.disks, self.brokers, self.ranks = {}, {}, {}, {}
        self.shares, self.places = {}, {}
        """By broker, its `--share`, and its machine once a spare has taken its name."""
        self.lives = []
        """Of all brokers, ended or not."""
        self.rank_lives = []
        self.watchers = []
        """Each is told the rank, call and time of whatever a rank has just done."""
        self.faults, self.writers = [], WeakSet()
        self.recovered_floors, self.recovered_puts = {}, {}
        self.rotted = self.spoiled = False
        self.rotten_writes = []
        """Those under way when their disks rotted. Their bytes may leave memory as they end."""
        self.copied_late = set()
        self.beyond = False
        """More has failed at once than Gridlink promises to survive."""
        self.foreseen = ()
        """The errors that a script brings about on purpose."""
        self.detached = {"guest"}
        """The components that need not finish."""
        self.fenced = 0
        """Ranks of this generation, or an earlier one, may have been ended with the brokers."""
        self._troubles = self._longest_trouble = 0
        self._trouble_began = self._trouble_ended = -1e9
        self._outlasts_healing = False
        """Past the promise, a trouble may never end."""
        self.network.taps.append(partial(audit.check_message, self))
        if trace:
            trace(str(scenario))
            self.network.taps.append(self._show)

    def _copies(self, *piece):
        """In a job, a copy counts only once it would outlive its process."""
        copies, scenario = audit.copies(self.lives, *piece), self.scenario
        if scenario.in_job and not scenario.run.recovers_together:
            return min(copies, audit.written(self.lives, *piece))
        return copies

    def play(self, script):
        """Run the script as the operator. Only a broker starts the collector, so replays agree."""
        if not next(_plays) % 16:  # Freezing keeps earlier worlds from the collector's notice.
            gc.collect()
        gc.disable()
        gc.freeze()
        try:
            with simulated_system(self.network), thresholds(self.scenario):
                operator = Process(self.clock, "operator", "login")
                try:
                    self.clock.run(Thread(operator, lambda: script(self)))
                except Breach:
                    raise
                except Exception as error:
                    place = traceback.extract_tb(error.__traceback__)[-1]
                    text = f"{error!r} at {place.filename}:{place.lineno}"
                    raise Breach("exception", text) from error
                finally:
                    self.clock.end()
                    for writer in self.writers:  # Its lines hold it, unseen by the collector.
                        writer.soon, writer.segments = None, {}
                        writer.waiting.clear()
        finally:
            gc.unfreeze()
            gc.enable()
        return self

    def machine(self, broker):
        return "m" if self.scenario.one_machine else self.places.get(broker, f"m{broker[1:]}")

    def start(self):
        for name in self.names:
            self.start_broker(name)
        for name, spec in self.scenario.run.components.items():
            for number in range(spec.ranks):
                self.start_rank((name, number))

    def start_broker(self, name):
        if name in self.brokers and self.brokers[name].alive:
            return
        machine, store = self.machine(name), None
        if name in self.folder.manifest().local[:3]:
            store = Store(self.keys, self.random, lambda: not self.network.severed(machine, STORE))
        disk = self.disks.setdefault(name, Disk(self.random))
        self.brokers[name] = Broker(self, name, machine, disk, store)
        self.lives.append(self.brokers[name])
        self.note(f"{self.brokers[name]} starts, life {self.brokers[name].card.life}")

    def start_rank(self, key, differs=False):
        if earlier := self.ranks.get(key):
            earlier.superseded = True
        self.referee.starts(key)
        self.ranks[key] = self._model(self, key, self.random.getrandbits(30) if differs else 0)
        self.rank_lives.append(self.ranks[key])
        self.note(f"{self.ranks[key]} starts")

    def finish(self, seconds=200):
        """With every fault healed, the run has to end, and to leave two copies of each shard."""
        if not until(self._over, seconds + self.scenario.steps * 2 * self.scenario.pace, 0.1):
            raise Breach("hang", f"{[rank for rank in self.ranks.values() if rank.alive]} wait")
        if self.beyond:
            return
        for reader in self.referee.readers:
            if reader[0] not in self.detached:
                self.referee.resumes_gets(reader, self.scenario.steps)
        for _ in range(20):
            before = self.placements()
            known = self._all_know(before)  # A broker's rest begins only when it hears.
            sleep(1.5)
            if known and self._all_know(before) and self.whole():
                until(lambda: not audit.is_writing(self), 2)  # A write holds on to its pieces.
                return audit.check_storage(self)
        raise Breach("unrepaired", f"{self.placements()}")

    def _all_know(self, placements):
        """Whether each broker has the latest of every placement that it knows, or has a use for."""
        for broker in (each for each in self.brokers.values() if each.alive):
            known, me = broker.node.view.placements, broker.card.holder
            own = [shard for shard, each in placements.items() if me in each.holders]
            small = max(len(self.names), broker.card.machines) <= membership.FEW
            shards = [*known, *(placements if small else own), *broker.node.replicas]
            if any(known.get(shard) != placements.get(shard) for shard in shards):
                return False
        return True

    def _over(self):
        """A rank that the brokers have turned away is started again, as by `gridlink run`."""
        for key, rank in self.ranks.items():
            if rank.error and not self.beyond and key[0] not in self.detached:
                self.start_rank(key)
        return not any(rank.alive or rank.returns for rank in self.ranks.values())

    def records(self, prefix):
        """What the store has under this prefix."""
        view = ClusterMetadata(self.scenario.run)
        view.apply({key: value for key, value in self.keys.items() if key.startswith(prefix)})
        return view

    def placements(self):
        return self.records("placement/").placements

    def sound(self, holder, shard):
        broker = self.brokers[holder.name]
        alive = broker.alive and not broker.leaving and broker.card.life == holder.life
        writing = audit.writes(broker).get(shard)
        is_doomed = any(writing is each for each in self.rotten_writes)
        return alive and not is_doomed and audit.readable(broker, shard)

    def whole(self):
        """Whether every shard is served by two live holders."""
        return all(
            p.settled and all(self.brokers[h.name].card.life == h.life for h in p.holders)
            for p in self.placements().values()
        ) and all(self.brokers[h.name].alive for p in self.placements().values() for h in p.holders)

    def can_lose(self, name):
        """Whether every shard would still have a copy."""

        def survives(placement):
            def is_left(holder):
                return holder.name != name and self.sound(holder, placement.shard)

            lent = all(map(is_left, placement.lenders))
            pairs = placement.complete if lent else placement.whole, placement.holders
            return all(any(map(is_left, pair)) for pair in pairs if pair)

        return all(map(survives, self.placements().values()))

    def trouble(self, text):
        """Note that a fault begins. Returns the function that notes its end."""
        self.note(f"FAULT {text}")
        self.faults.append(text.split()[0])
        if not (self.troubled() or self._outlasts_healing):
            served = all(placement.active for placement in self.placements().values())
            self._trouble_began = self.clock.now - (0 if served else _MOVE)
        self._troubles += 1
        self._outlasts_healing = self.beyond

        def over():
            self.note(f"HEALED {text}")
            self._troubles -= 1
            self._outlasts_healing = self.beyond
            self._trouble_ended = self.clock.now
            self._longest_trouble = max(self._longest_trouble, self.clock.now - self._trouble_began)

        return over

    @property
    def calm(self):
        return not self._troubles and self.whole()

    def troubled(self, besides=0):
        return self._troubles > besides or self.clock.now < self._trouble_ended + RECOVERY

    def entitled(self, rank, error):
        if isinstance(error, self.foreseen):
            return True
        if isinstance(error, errors.PeerLost | errors.NotSaved | errors.PeerStalled):
            run = self.scenario.run
            limit = run.stalled if isinstance(error, errors.PeerStalled) else run.lost
            long = self.clock.now - self._trouble_began >= limit
            return rank.superseded or (long and (self.beyond or self.troubled()))
        if isinstance(error, errors.ConfigError) and "free disk" in str(error):
            self.beyond |= "full" in self.faults  # as the registration was sealed
            return self.beyond
        if "damaged" in str(error) or "last synced steps" in str(error):
            return self.beyond
        if isinstance(error, errors.RunStopped | errors.DataLost):
            return self.beyond or (0 < self.fenced >= rank.generation)
        if isinstance(error, errors.StepReleased) and rank.key[0] in self.detached:
            return self.beyond or rank.superseded or self._was_dropped(rank)
        return rank.superseded and isinstance(error, errors.UsageError | errors.StepReleased)

    def _was_dropped(self, rank):
        """Only the operator, a new generation or a long absence may do that.

        A rank that never attaches under the guest's name is absent after `stalled`.
        """
        if not self.records("component/").components[rank.link.component].detached:
            return False
        lasting = self.clock.now - self._trouble_began if self.troubled() else 0
        long = max(self._longest_trouble + RECOVERY, lasting) >= self.scenario.run.lost
        joined = [x for x in self.rank_lives if x.link and x.link.component == rank.link.component]
        if len({life.key for life in joined}) < self.referee.specs[rank.key[0]].ranks:
            long |= self.clock.now - min(x.born for x in joined) >= self.scenario.run.stalled
        return rank.key[0] != "guest" or long or self.records("run").run.generation > 1

    def keeps_last_read(self, reader):
        """Whether a new life may repeat the last read that was asked for."""
        referee = self.referee
        made = referee.asked[reader] in referee.certain[reader]
        return made and not self.beyond

    def await_close(self, rank):
        """The ranks of a component that may be rolled back end together, as under MPI."""
        if self.referee.specs[rank.key[0]].checkpoint_every:
            peers = [key for key in self.ranks if key[0] == rank.key[0]]
            session = rank.link._session

            def may_end():
                is_dropped = rank.key[0] in self.detached and any(
                    self.ranks[k].error for k in peers
                )
                return self.beyond or session.fatal or is_dropped or self.referee.all_closing(peers)

            until(may_end, 1e9, 0.1)

    def happened(self, rank, call, time):
        self.note(f"{rank} {call} {time}")
        if call == "put":
            audit.check_retention(self)
            audit.check_plan(self)
        for watcher in list(self.watchers):
            watcher(rank, call, time)

    def note(self, text):
        if self.trace:
            self.trace(f"{self.clock.now:9.4f} {text}")

    def _show(self, end, message):
        self.note(f"  {end.process} > {end.other.process or end.other.machine}: {message}")
