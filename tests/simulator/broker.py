"""One life of a broker: the production `Node`, in a simulated `Env`."""

from contextlib import ExitStack, contextmanager
from functools import partial
from math import inf
from unittest.mock import Mock, patch

from gridlink.broker import epoch
from gridlink.broker.exchange import read_server
from gridlink.broker.health import page_watch
from gridlink.broker.node import Node
from gridlink.broker.replication import backlog, bases, horizons_ahead, put_writes, state_transfer
from gridlink.broker.state import blob
from gridlink.broker.storage import file_ring, horizon_log, put_writers
from gridlink.broker.storage.shard_store import Unreadable
from gridlink.client import direct
from gridlink.client.getting import ahead
from gridlink.client.net import lanes
from gridlink.cluster import membership
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import GridlinkError
from gridlink.plan.sums import early_sums, offload, rank_rows
from gridlink.plan.tiling import tiles
from gridlink.wire import segment, shared_memory
from gridlink.wire.body import Body
from gridlink.wire.folder import BrokerInfo, local_address
from gridlink.wire.identity import Identity
from gridlink.wire.inbox import Inbox
from gridlink.wire.lines import Lines
from gridlink.wire.messages import Bundle
from gridlink.wire.segment import Segment
from gridlink.wire.sockets import SILENCE
from tests.simulator import audit
from tests.simulator.clock import Process
from tests.simulator.courier import CourierThread, Way
from tests.simulator.lines import LineThread, WriterThread
from tests.simulator.memory import Memory

_SECONDS = {"turn": 0.0005, "plan": 0.03, "disk": 0.02, "store": 0.01}
_SECONDS |= dict.fromkeys(("compute", "fold"), 0.004)
_EXPECTED = (OSError, StoreUnavailable, Unreadable, GridlinkError)
"""Any other exception of a job is a bug, though a real broker would only log it."""


@contextmanager
def thresholds(scenario):
    """Lowered, they send a tiny run down the paths that large ones take."""
    with ExitStack() as stack:
        stack.enter_context(patch.object(ahead, "pays", lambda _: scenario.builds_ahead))
        stack.enter_context(patch.object(horizon_log, "MOST_BLOCKS", 8))
        if scenario.ahead:
            ahead_by = {"AHEAD": scenario.ahead, "LEAST_AHEAD": scenario.ahead // 2}
            stack.enter_context(patch.multiple(horizons_ahead, **ahead_by))
        stack.enter_context(patch.object(blob, "LEAST_BUDGET", 500))
        stack.enter_context(patch.multiple(page_watch, WORTH=0, trim_heap=lambda: None))
        stack.enter_context(patch.object(shared_memory, "_SPARES", 0))
        if scenario.as_if_large:
            stack.enter_context(patch.object(state_transfer, "WINDOW", 200))
            stack.enter_context(patch.multiple(backlog, LARGE=0, WINDOW=200))
            stack.enter_context(patch.multiple(epoch, ALONE=0, SHARED=0))
            stack.enter_context(patch.multiple(rank_rows, GAIN=0, LEAST_BYTES=-(1 << 20)))
            stack.enter_context(patch.object(read_server, "WINDOW", 3))
            stack.enter_context(patch.multiple(tiles, SOURCES=2, MOST_LANES=0))
            stack.enter_context(patch.object(early_sums, "_WORTH", 1))
            stack.enter_context(patch.multiple(offload, SOURCES=2, FEWEST=1, COARSER=0))
            stack.enter_context(patch.object(segment, "SLOTS", 6))
            stack.enter_context(patch.object(lanes, "UNSHARED", 0))
            stack.enter_context(patch.object(direct, "LEAST_IN_FILE", 0))
            stack.enter_context(patch.object(direct, "SharedMemory", Mock(create=Memory)))
            stack.enter_context(patch.object(membership, "FEW", 2))
            stack.enter_context(patch.object(put_writes, "STEPS_A_BASE", 3))
            stack.enter_context(patch.multiple(file_ring, STEPS_A_FILE=1, MOST_FULL_FILES=3))
            stack.enter_context(patch.multiple(file_ring, _LEAST_KEPT_FILE=1, _LEAST_KEPT_PIECE=0))
            stack.enter_context(patch.object(put_writers, "RANKS_A_WRITER", 1))
            stack.enter_context(patch.multiple(bases, STEPS_A_SYNC=2))
        yield


class Broker(Process):
    def __init__(self, world, name, machine, disk, store):
        super().__init__(world.clock, name, machine)
        self._world, self._random, self._store = world, world.random, store
        self.disk, disk.clock = disk, world.clock
        self.leaving = False
        self.exited = lambda: None
        self._writes, self.lines = {}, Lines()
        self.line_threads, self._writers, self.logged = [], [], set()
        self.late_readers, self.landed = {}, set()
        """The lines with bytes that wait for their threads, and the puts that wait for a turn."""
        life = self._random.getrandbits(62)
        port = name if world.scenario.fixed_ports else self.pid
        where = {"address": f"{machine}:{port}", "machine": machine, "host": machine}
        where["identity"] = getattr(disk, "identity", Identity("simulated"))
        where["boot"] = disk.boot
        where |= {"share": world.shares[name]} if name in world.shares else {}
        where["job"] = "simulated" if world.scenario.in_job else ""
        self.card = BrokerInfo(
            name=name, life=life, seed=store is not None, started=self.now(), **where
        )
        for address in (self.card.address, local_address(life)):
            world.network.listeners[address] = self, "", partial(Peer, self)
        self.courier_thread = CourierThread(self)
        self.courier = self.courier_thread.courier
        self.inbox = Inbox(Memory())
        run, horizons = world.scenario.run, disk.horizons if world.scenario.traces else None
        self.node, self.memory_limit = None, inf
        given = {"horizons": horizons, "marks": disk.marks, "free_memory": self._free_memory}
        given["puts"] = disk.puts if world.scenario.in_job else None
        self.node = Node(self, run, self.card, disk, store, **given)
        world.folder.post(self.card)

    def _free_memory(self):
        return self.memory_limit - (self.node._context.memory.used if self.node else 0)

    def later(self, delay, action):
        self.natively(delay, partial(self.turn, action))

    def natively(self, delay, step):
        """A step of a native thread is no turn, so Python takes nothing in."""
        self.clock.later(delay, step, self)

    def turn(self, action=lambda: None):
        self.lines.take_in()
        self.courier.take_in()
        self.landed.clear()
        for reader in list(self.late_readers):  # They run on during a turn.
            reader.read()
        action()
        self.courier_thread.heed_bell()
        self.rouse()

    def writer(self):
        self._writers = [each for each in self._writers if not each.writer.is_closed]
        self._writers.append(thread := WriterThread(self))
        self._world.writers.add(thread.writer)
        return thread.writer

    def rouse(self):
        for thread in self._writers:
            thread.wake()
        if self.lines.queue.rung:
            self.natively(0, self.turn)

    def work(self, pool, job, done, failed):
        def run():
            self._writes.pop(job, None)
            calls = self.disk.calls
            try:
                outcome = partial(done, job())
            except _EXPECTED as error:
                outcome = partial(failed, error.with_traceback(None))
            timeout = pool == "store" and not self._store.reachable()
            delay = self._random.uniform(0, 3) if timeout else self._takes(pool)
            self.later(delay + (self.disk.backlog() if self.disk.calls > calls else 0), outcome)

        if pool == "disk":
            self._writes[job] = None
        self.later(self._takes(pool), partial(self._on_disk, run) if pool == "disk" else run)

    def _on_disk(self, run):
        if self.disk.stuck:
            self.later(0.1, partial(self._on_disk, run))
        else:
            run()

    def redeliver(self, peer, message, body):
        self.node.receive(peer, message, body)

    def dial(self, address):
        return Peer(self, self._world.network.dial(self, address))

    def seeds(self):
        return self._world.folder.seeds(self._world.folder.manifest())

    def ended(self, cards):
        """As by their locks, which show only on their own machine."""
        lives = (life for life in self._world.lives if life.machine == self.machine)
        return [life.card for life in lives if life.card in cards and not life.alive]

    def exit(self):
        self.kill(abruptly=False)
        self.exited()

    def kill(self, abruptly=True):
        """The writes that were under way are cut short."""
        self.had = audit.commits(self) if self.alive else self.had
        super().kill(abruptly)
        self.courier_thread.end()
        self._world.network.listeners.pop(local_address(self.card.life), None)
        writes, self._writes, self.disk.tearing = self._writes, {}, True
        for job in writes:
            try:
                job()
            except _EXPECTED:
                continue
        for thread in self._writers:
            thread.cut_short()
        self._writers, self.disk.tearing = [], False

    def _takes(self, pool):
        slowness = self.disk.slowness if pool == "disk" else 1
        return _SECONDS[pool] * slowness * self._random.random() ** 2


class Peer:
    def __init__(self, broker, end, memory=None):
        self._broker, self._end = broker, end
        self.closed, self._way = False, None
        self.segment = None if memory is None else Segment(memory)
        self.silent_for, self.hung_up = 0.0, False
        self._line = None
        end.arrived = partial(broker.later, 0, self._read)

    def lend(self, taken):
        if self._line or self.closed or self._end.inbox:
            return None
        self._line = LineThread(self._broker, self, self._end, taken).line
        return self._line

    def send(self, message, body=None):
        if not self.closed:
            self._end.send(message, body)

    def probe_rarely(self, seconds):
        self._end.watchful = False  # A cut is then not noticed before it has healed.

    outlast = probe_rarely

    def lane(self):
        if not (self._way or self.closed):
            self._way = Way(self._broker, self, self._end)
        return None if self.closed else self._way.lane

    def silence(self):
        end = self._end
        cut = end._network.severed(end.machine, end.other.machine)
        return float("inf") if self.closed or cut else 0.0

    def quiet(self):
        return inf if self.closed else self._end.quiet()

    def is_stopped(self):
        return False

    def close(self):
        if not self.closed:
            if self._line:
                self._line.retire()
            self.closed, self.segment = True, None
            self._end.hang_up(abruptly=True)
            if self._way:
                self._way.close()
            self._broker.later(0, partial(self._broker.node.closed, self))

    def _read(self):
        if self._way:
            self._end.arrived()
        elif self._end.inbox and not self.closed:
            self.deliver(*self._end.read())

    def deliver(self, message, body):
        if message is None:
            self.silent_for = SILENCE if self._end.timed_out else 0.0
            self.hung_up |= not self.closed
            self.close()
        else:
            if (
                type(message) is Bundle
                and (place := self._broker.inbox.lend(len(body.data))) is not None
            ):
                place[:] = body.data
                body = Body(place, body.digest)
            self._broker.node.receive(self, message, body)
