"""Which brokers the coordinator knows, and which of them it takes to be alive.

Time is counted in the coordinator's own ticks, so that its own pauses convict nobody.
"""

import logging
import re
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import combinations

from msgspec import Struct

from gridlink.cluster.marks import RecordedMarks
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import DiskState, Holder
from gridlink.wire.report import Health, Pace, ProgressSummary
from gridlink.wire.status import Slowness

log = logging.getLogger(__name__)

TICK = 0.1
_PROBE_TICKS = 4
"""For a suspect to answer in."""
_SILENT_TICKS = 40
"""Past the time of a heartbeat."""
_QUIET_BEATS, _BEATS_A_SECOND = 20, 200
"""From all brokers together: while each still beats every `_USUAL_BEAT` seconds, and at most."""
_USUAL_BEAT = 5
_GRACE_TICKS = 30
"""For brokers that nobody suspects to find a new coordinator in."""
_QUARREL_TICKS = 15
_ESTRANGED_TICKS = 150
FEW = 16
"""A run of more brokers than this is a large one."""
_ARRIVAL_TICKS = 5
_MACHINES_A_TICK = 10
"""A run of 1,000 waits 10 s for a machine that it knows to be missing, and nobody suspects."""
_HEIR_TICKS = 100
"""For a spare to come in, though the broker that it was to replace is back. Later it is refused."""
_UNREST_TICKS = 150
"""For which a broker's silence or exit counts as recent."""
_PROBATION_TICKS = 600
"""After a slow or silent spell. Such spells come in bursts, and each costs two moves of a copy."""
_USUAL_LOSSES, _RESPITE_A_LOSS, _LONGEST_RESPITE = 3, 0.5, 8.0
_LEAST_ROOM = 1 << 20
_REFUSALS = 32
"""How many answers to drains are remembered."""


class BrokerRecord(Struct):
    card: BrokerInfo
    generation: int
    draining: bool = False
    past: list[int] = []
    """Its last few lives. The present one is among them if the operator has given it up."""
    heir: int = 0
    """The spare that has been told to take its place, and may end this life at any moment."""
    slow: Slowness = ""
    was_slow: Slowness = ""
    spells: int = 0
    """How often this life has been found slow."""
    has_new_command: bool = False
    """Whether this life is known not to have been started by the same command as the last."""

    @property
    def given_up(self) -> bool:
        return self.card.life in self.past


@dataclass(eq=False)
class Broker:
    holder: Holder
    peer: Peer
    disks: dict[str, DiskState]
    health: Health
    heard: int
    admitted: bool = False
    """Its record is committed, and it has been sent the run's records."""
    probed: int | None = None
    silent: bool = False
    waiting: bool = False
    pace: Pace = "overdue"
    progress: ProgressSummary = field(default_factory=ProgressSummary)
    stored: bool = False
    long_turn: float = 0.0
    """It may be silent for twice as long. Its shards would keep any other broker as busy."""
    tunnelled: bool = False
    """It is cut from the coordinator's machine. Members of etcd have no way round that."""

    def is_cut_from(self, other: "Broker") -> bool:
        """As far as either has noticed, which takes traffic between them."""
        return (
            other.holder.life in self.health.cut_from or self.holder.life in other.health.cut_from
        )


class Membership:
    def __init__(self, records: WriteBatcher) -> None:
        self._records = records
        self.known: dict[str, BrokerRecord] = records.load("broker/", BrokerRecord)
        self._refused: dict[int, str] = records.load("refused/", dict[int, str]).get("drains", {})
        self.marks = RecordedMarks(records)
        self.by_peer: dict[Peer, Broker] = {}
        self.by_name: dict[str, Broker] = {}
        self.ticks = 0
        self._arriving: set[int] = set()
        """The new lives whose records are being committed. A thousand take seconds."""
        self._arrived_at = 0
        self.changed = True
        self._probed: list[Broker] = []
        self._missed: set[int] = set()
        self._dead: set[int] = set()
        self._silent_since: dict[int, int] = {}
        self._noted: dict[int, int] = records.load("silent/", dict[int, int]).get("lives", {})
        """The ticks for which the records say that these have been silent, at least."""
        self._losses: deque[int] = deque()
        """The recent ticks at which brokers fell silent or left."""
        self.dropped_out: set[int] = set()
        """The absent lives whose connections were closed, and did not time out."""
        self.hung_up: set[int] = set()
        """The lives whose connections to this coordinator have ended."""
        self.shunned: set[int] = set()
        """The lives that get no more shards, since their disks failed as the run was stopping."""
        self.slow = {name: record.slow for name, record in self.known.items() if record.slow}
        self._probations: dict[int, int] = {}
        """By life, the tick at which each ends."""
        self.busy: set[str] = set()
        """The shards that slow whichever broker holds them."""
        self.cramped: dict[str, int] = {}
        """The machines with no room for others' copies, and how much of it they would need."""
        self._replaced: dict[str, int | None] = {n: None for n, r in self.known.items() if r.heir}
        """The brokers that have heirs, and the tick at which each came back, if it has."""
        self._expected = 0
        """How many machines the run's ranks are shared among, if that is known."""
        self._quarrels: dict[frozenset[int], tuple[int, int]] = {}
        """The first and last tick at which one of two live brokers suspected the other."""

    def overtaken(self, card: BrokerInfo) -> bool:
        """Whether a later life is here already, though this one had never been heard of."""
        broker, record = self.by_name.get(card.name), self.known.get(card.name)
        if broker is None or broker.silent or record is None or card.life in record.past:
            return False
        return card.started < record.card.started

    def is_new_command(self, card: BrokerInfo) -> bool:
        record = self.known.get(card.name)
        return card.command not in ("", record.card.command if record else "")

    def enlist(self, peer: Peer, enlist: m.RegisterBroker, generation: int) -> Broker | None:
        """None if a later life has taken the broker's name."""
        card = enlist.card
        record = self.known.get(card.name)
        if record and card.life in record.past:
            return None
        self._expected = card.machines or self._expected
        if record is None or record.card.life != card.life:
            self._arriving.add(card.life)
            past = [*record.past[-7:], record.card.life] if record else []
            is_new = self.is_new_command(card)
            record = BrokerRecord(card, generation, past=past, has_new_command=is_new)
            self.known[card.name] = record
            self.slow.pop(card.name, None)
        record.card = card  # It may have gained or lost a seat.
        self._records.write(f"broker/{card.name}", record)
        if earlier := self.by_name.get(card.name):
            self.by_peer.pop(earlier.peer, None)
            if earlier.peer is not peer:
                earlier.peer.close()
        broker = Broker(card.holder, peer, enlist.disks, enlist.health, self.ticks)
        broker.tunnelled = enlist.tunnelled
        self.by_peer[peer] = self.by_name[card.name] = broker
        self.dropped_out.discard(card.life)
        self.begin_silence(card.life)
        self.changed = True
        return broker

    def oust(self, card: BrokerInfo) -> m.Shutdown:
        """For a life that `enlist` has turned away."""
        record = self.known[card.name]
        succeeded = record.heir or (
            record.card.life != card.life and record.card.share == card.share
        )
        stay = bool(card.share) and not succeeded
        return m.Shutdown(refusal=self._why_ousted(card), ousted=True, ranks_stay=stay)

    def _why_ousted(self, card: BrokerInfo) -> str:
        heir = self.known[card.name].card
        if heir.life == card.life:
            return "while it did not answer, it was given up with `gridlink drain --lost`."
        return (
            f"while it did not answer, process {heir.pid} on {heir.host} took its name, with its "
            f"data in {heir.data_dir}. Unless that was meant to replace it, give each broker its "
            "own --name."
        )

    def admit(self, broker: Broker) -> None:
        broker.admitted = self.changed = True
        if broker.holder.life in self._arriving:
            self._arriving.remove(broker.holder.life)
            self._arrived_at = self.ticks

    def stay_in(self, generation: int) -> None:
        """There was no cold start, so those that enlisted for the next generation are of this."""
        for name, record in self.known.items():
            if record.generation > generation:
                record.generation = generation
                self._records.write(f"broker/{name}", record)

    def carry_on(self, generation: int) -> None:
        """The brokers of this generation are those of the next, which a rewind has begun."""
        for name, record in self.known.items():
            if record.generation == generation:
                record.generation += 1
                self._records.write(f"broker/{name}", record)
        self.changed = True

    def closed(self, peer: Peer) -> None:
        if broker := self.by_peer.pop(peer, None):
            del self.by_name[broker.holder.name]
            self._missed.add(broker.holder.life)
            self.hung_up.add(broker.holder.life)
            if not peer.silent_for:
                self.dropped_out.add(broker.holder.life)
            if not broker.silent:
                self._lose(broker)
            self.changed = True

    def hear(self, broker: Broker) -> None:
        if broker.silent:
            self.changed = True
            if len(self.known) > FEW:  # A small run has too few brokers to do without one.
                self._probations[broker.holder.life] = self.ticks + _PROBATION_TICKS
        broker.heard, broker.probed, broker.silent = self.ticks, None, False

    def is_on_probation(self, holder: Holder) -> bool:
        """Whether it was slow or silent too lately to be given a copy just to even out the load."""
        return self.ticks < self._probations.get(holder.life, 0)

    def begin_silence(self, life: int) -> None:
        self._silent_since[life] = self.ticks

    def _lose(self, broker: Broker) -> None:
        self.begin_silence(broker.holder.life)
        self._losses.append(self.ticks)

    @property
    def respite(self) -> float:
        """The seconds for which an absent broker keeps its shards.

        When many go at once, the run is more likely overloaded, or being ended, than broken.
        Moves would add to the load, or heap all shards on the last brokers to leave.
        """
        excess = max(0, len(self._losses) - _USUAL_LOSSES) if len(self.known) > FEW else 0
        return min(excess * _RESPITE_A_LOSS, _LONGEST_RESPITE)

    def silence(self, life: int) -> float:
        """The seconds for which an absent broker's machine has given no sign."""
        return (self.ticks - self._silent_since.get(life, 0)) * TICK

    def note_silences(self, seconds: dict[int, float]) -> None:
        """For the next coordinator. Replacing a lost voter brings one, halfway through the wait."""
        if (ticks := {life: int(each / TICK) for life, each in seconds.items()}) != self._noted:
            self._noted = ticks
            self._records.write("silent/lives", ticks)

    def continue_silences(self) -> None:
        self._silent_since = {life: -ticks for life, ticks in self._noted.items()}

    def earlier_silence(self, life: int) -> int:
        """The ticks of its present silence that earlier coordinators have counted."""
        return max(0, -self._silent_since.get(life, 0))

    def suspect(self, accuser: Broker, life: int) -> None:
        accused = next((b for b in self.by_name.values() if b.holder.life == life), None)
        if accused is None:
            self.changed |= life not in self._missed
            self._missed.add(life)
        elif accused.probed is None:
            accused.probed = self.ticks
            self._probed.append(accused)
            accused.peer.send(m.Ping())
            pair = frozenset((accuser.holder.life, life))
            first, last = self._quarrels.get(pair, (self.ticks, self.ticks))
            if self.ticks - last > _QUARREL_TICKS:
                first = self.ticks
            self._quarrels[pair] = first, self.ticks
            self.changed |= self.ticks - first >= _QUARREL_TICKS

    def set_slow(self, name: str, slowness: Slowness) -> None:
        record = self.known[name]
        record.slow, record.was_slow = slowness, slowness or record.was_slow
        record.spells += bool(slowness)
        self.slow.pop(name, None)
        if slowness:
            self.slow[name] = slowness
        else:
            self._probations[record.card.life] = self.ticks + _PROBATION_TICKS
        self._records.write(f"broker/{name}", record)
        self.changed = True

    def drain(self, name: str, command: int) -> str | None:
        """Begin a drain, or say why not, which is empty if the command has been carried out.

        Every copy of one command gets the same answer.
        """
        if command and command in self._refused:
            return self._refused[command]
        if name in self.known and self.known[name].draining:
            return None
        if why_not := self.needs(name):
            return self._answer(command, why_not)
        self.known[name].draining = self.changed = True
        self._records.write(f"broker/{name}", self.known[name])
        return None

    def drained(self, command: int) -> None:
        """A copy of the command that comes late must not drain the broker's next life."""
        self._answer(command, "")

    def give_up(self, name: str, command: int, write_off: Callable[[], bool]) -> str:
        """Take a broker for lost, with its memory and its disk, or say why not.

        Of one that answers, only what it cannot read is given up, by `write_off`.
        """
        if command in self._refused:
            return self._refused[command]
        if (record := self.known.get(name)) is None:
            return self._unknown(name)
        if self.named(name):
            why_not = f"{name} answers, so it is not lost. Leave out --lost."
            return self._answer(command, "" if write_off() else why_not)
        if not record.given_up:
            log.warning("broker %s is given up for lost", name)
            record.past = [*record.past, record.card.life]
            self._records.write(f"broker/{name}", record)
        if broker := self.by_name.get(name):
            self.closed(broker.peer)
            broker.peer.close()
        self.changed = True
        return self._answer(command, "")

    def _answer(self, command: int, why_not: str) -> str:
        self._refused = dict([*self._refused.items(), (command, why_not)][-_REFUSALS:])
        self._records.write("refused/drains", self._refused)
        return why_not

    def _unknown(self, name: str) -> str:
        return f"The run has no broker {name}. It has {', '.join(self.known)}."

    def bury(self, life: int) -> None:
        """There is proof that it has ended."""
        self._dead.add(life)
        self.changed = True

    def needs(self, name: str) -> str | None:
        """Why this broker cannot be drained, if it cannot."""
        if name not in self.known:
            return self._unknown(name)
        others = [broker.holder for broker in self.live() if broker.holder.name != name]
        left = [self.known[holder.name].card for holder in others if self.fit(holder)]
        if len(left) < 2:
            return f"Without {name}, fewer than two brokers would be left. Add one first."
        is_listed = [c.voter and c.voter.seed is not None for c in (self.known[name].card, *left)]
        if is_listed[0] and not any(is_listed[1:]):
            return (
                f"{name} is the last of the seeds, by which brokers find the run. First start "
                "another at its address in --seeds."
            )
        # A seed whose etcd member has no vote cannot keep the quorum.
        seeds = [self.by_name[card.name] for card in left if card.seed]
        able = [seed for seed in seeds if seed.health.votes is not False and not seed.tunnelled]
        if not self.known[name].card.seed:
            return None
        if len(able) < 2:
            return (
                f"{name} is a seed, and without it fewer than two brokers could be the "
                "coordinator. Start the other seeds first, and wait until `gridlink status` shows "
                "that they vote."
            )
        if all(one.is_cut_from(other) for one, other in combinations(able, 2)):
            return (
                f"{name} is a seed, and {able[0].holder.name} and {able[1].holder.name} cannot "
                "reach each other, so without it they could choose no coordinator. Mend that link "
                "first."
            )
        return None

    def of_job(self, generation: int) -> list[BrokerRecord]:
        return [each for each in self.known.values() if each.generation >= generation]

    def is_at_hand(self, record: BrokerRecord) -> bool:
        """Whether it answers, is being let in, or may not have found this coordinator yet."""
        card = record.card
        return (
            bool(self.named(card.name)) or card.life in self._arriving or self.awaited(card.holder)
        )

    def why_share_is_taken(self, card: BrokerInfo, generation: int) -> str:
        """A machine may come after a spare has been given its share under another name."""
        for record in self.of_job(generation) if card.name not in self.known else ():
            other = record.card
            if card.share == other.share != "" and not record.draining and self.named(other.name):
                return f"{other.machine} runs --share {card.share} already, as {other.name}."
        return ""

    def has_other_heir(self, name: str, spare: int) -> bool:
        """One that was called before this broker last came back does not count."""
        return self.known[name].heir not in (0, spare) and self._replaced.get(name) is None

    def appoint_heir(self, name: str, spare: int) -> None:
        self.known[name].heir, self._replaced[name] = spare, None
        self._records.write(f"broker/{name}", self.known[name])

    def tick(self, shards: int) -> None:
        """Suspects are looked at in every tick, and all brokers ten times between heartbeats."""
        self.ticks += 1
        ticks, beat = self.ticks, beat_seconds(shards)
        self._probed = [b for b in self._probed if b.probed is not None and b.peer in self.by_peer]
        for broker in self._probed if ticks % beat else self.by_name.values():
            then = ticks - 2 * broker.long_turn / TICK
            unanswered = broker.probed is not None and then - broker.probed > _PROBE_TICKS
            unheard = then - broker.heard > round(beat / TICK) + _SILENT_TICKS
            if not broker.silent and (unanswered or unheard):
                log.warning("broker %s has gone silent", broker.holder.name)
                broker.silent = self.changed = True
                self._lose(broker)
        self.changed |= self.respite > 0
        while self._losses and ticks - self._losses[0] > _UNREST_TICKS:
            self._losses.popleft()
        self._review_heirs()
        self.marks.tick(ticks)
        if self._quarrels:
            self._quarrels = {
                pair: span
                for pair, span in self._quarrels.items()
                if ticks - span[1] < _ESTRANGED_TICKS
            }

    def _review_heirs(self) -> None:
        for name, back in list(self._replaced.items()):
            record = self.known[name]
            if back is None and self.named(name):
                self._replaced[name] = self.ticks
            elif back is not None and self.ticks - back >= _HEIR_TICKS:
                del self._replaced[name]
                record.heir, self.changed = 0, True
                self._records.write(f"broker/{name}", record)

    @property
    def growing(self) -> bool:
        """Whether brokers are still arriving, so that a shard placed now would soon move."""
        if FEW < self._expected > len(self.known):
            return self.expecting(self._expected, _ARRIVAL_TICKS)
        return self.expecting(0, _ARRIVAL_TICKS if len(self.known) > FEW else 0)

    @property
    def since_arrival(self) -> float:
        """The seconds since a new life of any broker came."""
        return 0.0 if self._arriving else (self.ticks - self._arrived_at) * TICK

    def expecting(self, machines: int, ticks: int) -> bool:
        """Whether one has arrived within so many ticks, or longer in a run of many machines."""
        patience = max(ticks, machines // _MACHINES_A_TICK)
        return bool(self._arriving) or self.ticks - self._arrived_at < patience

    def live(self) -> list[Broker]:
        return [broker for broker in self.by_name.values() if broker.admitted and not broker.silent]

    def named(self, name: str) -> Broker | None:
        broker = self.by_name.get(name)
        return broker if broker and broker.admitted and not broker.silent else None

    def alive(self, holder: Holder) -> bool:
        broker = self.named(holder.name)
        return broker is not None and broker.holder.life == holder.life

    def fit(self, holder: Holder) -> bool:
        """Whether it should be given shards."""
        record = self.known[holder.name]
        if not self.alive(holder) or record.draining or record.heir:
            return False
        return not (self.by_name[holder.name].health.disk_error or holder.life in self.shunned)

    def serve(self, holders: tuple[Holder, ...]) -> bool:
        """Whether these two can go on with a shard, whatever the state of their disks."""
        able = all(self.alive(each) and each.life not in self.shunned for each in holders)
        return bool(holders) and able and not self.estranged(*holders)

    def gone(self, holder: Holder) -> bool:
        """Whether this life is known to be over, and its memory with it."""
        record = self.known[holder.name]
        return record.card.life != holder.life or record.given_up or holder.life in self._dead

    def missing(self, name: str) -> bool:
        """Whether it is away, and may come back with its disk."""
        return not (self.named(name) or self.known[name].given_up)

    def overdue(self, lost: float) -> bool:
        """Whether brokers that were only slow to start would have come by now."""
        return self.ticks * TICK >= lost / 2

    def awaited(self, holder: Holder) -> bool:
        """Whether it may simply not have reached this coordinator yet."""
        if self.gone(holder):
            return False
        if broker := self.by_name.get(holder.name):
            return not broker.admitted
        grace = max(_GRACE_TICKS, len(self.known) // _MACHINES_A_TICK)
        return self.ticks < grace and holder.life not in self._missed

    def awaits_any(self) -> bool:
        return any(self.awaited(r.card.holder) for r in self.known.values() if not r.draining)

    def estranged(self, one: Holder, other: Holder) -> bool:
        """Whether these two have been unable to reach each other, though both are alive."""
        first, last = self._quarrels.get(frozenset((one.life, other.life)), (0, 0))
        return last - first >= _QUARREL_TICKS


def is_full(health: Health) -> bool:
    """Such a broker can still hold steps in memory, but only for want of another."""
    return health.disk_free < _LEAST_ROOM


def beat_seconds(shards: int) -> int:
    """Between a broker's heartbeats. It is its partners who notice a failure first."""
    return max(1, min(shards // _QUIET_BEATS, _USUAL_BEAT), shards // _BEATS_A_SECOND)


def natural_order(name: str) -> list[tuple[str, int]]:
    """Sorts b2 before b10."""
    return [(text, int(digits or 0)) for text, digits in re.findall(r"(\D*)(\d*)", name)]
