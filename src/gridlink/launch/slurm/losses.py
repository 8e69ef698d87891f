"""Which of a job's nodes are missing, where their ranks and brokers go, and when it must give up.

The coordinator says which brokers are silent, and which may be replaced (`cluster/vacancies.py`).
A broker is dead only if Slurm has taken its node from the job, or it has noted its own end. A free
lock proves nothing, since a file server frees those of a node that is only cut off. It just ends
the wait for that node early. An heir takes over the disk: see `broker/storage/takeover.py`.
"""

import logging
import secrets
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.errors import GridlinkError
from gridlink.launch import locks
from gridlink.launch.broker_config import is_silent
from gridlink.launch.slurm.job import Job
from gridlink.launch.slurm.node_notes import NodeNotes
from gridlink.launch.slurm.steps import ComponentSteps
from gridlink.wire.folder import BrokerInfo, RunFolder, scheduler_job
from gridlink.wire.messages import Absence

log = logging.getLogger(__name__)

_LISTEN_SECONDS = 0.25
_RESTART_SECONDS = 3.0
"""In which a broker that has crashed is back, if its node is."""
_RESPITE = 20.0
"""In which a new step's broker serves."""


class Move(NamedTuple):
    heir: str
    brokers: list[str]
    struck: list[str]
    """The components that must start again: those whose ranks go there too, or that rewind."""


class Losses:
    def __init__(
        self,
        folder: RunFolder,
        job: Job,
        steps: ComponentSteps,
        lost: float,
        rewinding: Sequence[str] = (),
    ) -> None:
        """A restart of any of the components that are `rewinding` rewinds the whole run."""
        self._folder, self._job, self._steps, self._patience = folder, job, steps, lost
        self._rewinding = rewinding
        self._notes = NodeNotes(folder)
        self.removed: set[str] = set()
        """The nodes that Slurm has taken from the job."""
        self.shared_steps: list[set[str]] = []
        """The nodes of each step of brokers that has several."""
        self._respite: dict[str, float] = {}
        """Until when a node that may only have lost its step is not given up."""
        self._homes: dict[str, str] = {}
        """By broker, the node that runs it, or is about to."""
        self._absent: list[Absence] = []
        self._ending: set[str] = set()
        """The nodes whose brokers have had SIGTERM, and will be missing in a moment."""
        self._left: dict[str, float] = {}
        """The nodes whose brokers have moved while their ranks could not, and when that was."""
        self._moved: set[int] = set()
        """The lives of the brokers that have been moved."""
        self._overdue: set[int] = set()
        """The absent lives whose locks are free, or that have been silent for `timeouts.lost`."""
        self._may_acknowledge: set[int] = set()
        """The absent lives that can be replaced only together with a rewind."""
        self._offered: set[int] = set()
        """The absent lives whose places the coordinator lets others take."""
        self._seed_silence = self._asked = 0.0
        self._told: set[str] = set()
        self._planned: dict[str, int] = {}
        """The memory that a node needs, once the ranks that it was given have grown."""
        self._stopping = threading.Event()

    def start(self) -> None:
        self._homes = {card.name: self._node_of(card) for card in self._folder.cards()}
        for job in (self._listen, self._answer):
            threading.Thread(target=job, name="losses", daemon=True).start()

    def stop(self) -> None:
        self._stopping.set()

    @property
    def seed(self) -> BrokerInfo | None:
        """The only one. A login node may not reach it by its own address."""
        card = self._folder.card("b0")
        return card and replace(card, address=self._folder.manifest().outer_seed)

    @property
    def holds_up_a_shard(self) -> bool:
        """Whether some shard stands still for want of a missing broker."""
        return any(each.needed for each in self._absent)

    def is_absent(self, card: BrokerInfo) -> bool:
        return self._node_of(card) in self._missing()

    def struck(self) -> list[str]:
        """The components with ranks on a missing node."""
        nodes = *self._missing(), *self._left
        return sorted({name for node in nodes for name in self._steps.running_on(node)})

    def present(self) -> list[str]:
        """The nodes whose brokers answer, even if they had been given up."""
        nodes = {self._node_of(card) for card in self._folder.cards()} - self._missing().keys()
        return [node for node in self._job.nodes if node in nodes]

    def in_doubt(self) -> set[str]:
        """The components with ranks on a node that is missing or going down."""
        nodes = *self._ending, *self._missing(), *self._left
        return {name for node in nodes for name in self._steps.running_on(node)}

    def refresh(self) -> None:
        self._look(self._patience, self.seed)

    def await_nodes(self) -> None:
        """Another thread must make the `moves` meanwhile."""
        while self._hindrance(0) and not self._stopping.wait(_LISTEN_SECONDS):
            pass

    def second_chances(self) -> Iterator[tuple[str, list[str]]]:
        """The nodes whose brokers are to start again in place, each in a step of its own.

        srun aborts a step when one of its nodes reboots, so the others may well be sound.
        """
        if not (missing := self._missing()):
            return
        serving = set(self._homes.values()) - missing.keys()
        for step in [step for step in self.shared_steps if step.isdisjoint(serving)]:
            self.shared_steps.remove(step)
            for node in sorted(step.intersection(missing) - self.removed):
                if brokers := [name for name, home in self._homes.items() if home == node]:
                    self._respite[node] = time.monotonic() + min(_RESPITE, self._patience / 2)
                    yield node, brokers

    def moves(self) -> Iterator[Move]:
        if self._left:  # A node that has started another broker is back, and has kept its ranks.
            new = (card for card in self._folder.cards() if card.life not in self._moved)
            back = {self._node_of(card) for card in new if card.job == scheduler_job()}
            for node in back - self._missing().keys():
                self._left.pop(node, None)
        for node, absences in sorted(self._missing().items()):
            lives, is_removed = {each.card.life for each in absences}, node in self.removed
            if node == self._job.nodes[0] or not (is_removed or lives & self._offered):
                continue
            if not is_removed and self._may_be_sound(node, absences):
                continue
            is_due = is_removed or lives <= self._overdue
            is_due |= any(each.seconds >= self._patience for each in absences)
            if move := self._move(node, is_due):
                self._homes |= dict.fromkeys(move.brokers, move.heir)
                self._moved |= lives
                if self._steps.running_on(node):
                    self._left[node] = time.monotonic() - max([0, *(a.seconds for a in absences)])
                if move.brokers and lives & self._may_acknowledge:
                    move = move._replace(struck=sorted({*move.struck, *self._rewinding}))
                yield move
        self._told &= self._missing().keys()

    def why_leave(self, failing: bool) -> str:
        """If the run is `failing`, a missing node has only the time for a broker's restart."""
        if not failing:
            return self._hindrance(self._patience)
        with suppress(GridlinkError, OSError):
            self._look(_RESTART_SECONDS)
        time.sleep(_RESTART_SECONDS if self._hindrance(0) else 0)
        return self._hindrance(0)

    def _hindrance(self, patience: float) -> str:
        first, text = self._job.nodes[0], "since the job has lost a node"
        if ending := self._ending if not patience else self._ending & {first}:
            return f"since the job's processes on {min(ending)} have been told to end"
        if first in self.removed or self._seed_silence > patience:  # as under salloc
            return f"{text}, {first}, which ran the coordinator"
        for node, absences in sorted(self._missing().items()):
            is_due = node in self.removed or any(self._is_late(each, patience) for each in absences)
            if is_due and (struck := self._steps.running_on(node)):
                why = self._steps.why_fixed(struck) or "no other node has room for its ranks"
                if node not in self.removed and any(map(self._has_last_copy, absences)):
                    why = "its broker may only be cut off, with the last copy of some steps"
                return f"{text}, {node}, that no spare can replace: {why}"
        for node, since in sorted(self._left.items()):
            if time.monotonic() - since >= patience and (struck := self._steps.running_on(node)):
                return f"{text}, {node}, that no spare can replace: {self._steps.why_fixed(struck)}"
        for each in self._absent:
            if each.needed and self._is_late(each, patience):
                why = ": it may only be cut off" * self._has_last_copy(each)
                return f"{text}, {each.card.machine}, whose broker has not been replaced{why}"
        return ""

    def _is_late(self, absence: Absence, patience: float) -> bool:
        """In a run that rewinds, a needed broker is replaced after `patience`, which takes time."""
        is_replaced = patience and absence.needed and self._rewinding
        return absence.seconds >= patience + (_RESPITE if is_replaced else 0)

    def _has_last_copy(self, absence: Absence) -> bool:
        return absence.needed and absence.card.life not in self._offered

    def _may_be_sound(self, node: str, absences: list[Absence]) -> bool:
        """The brokers of an aborted step do not all go missing in the same instant."""
        if any(node in step for step in self.shared_steps):
            return all(each.seconds < _RESTART_SECONDS for each in absences)
        return time.monotonic() < self._respite.get(node, 0)

    def _move(self, node: str, is_due: bool) -> Move | None:
        """Ranks that double up slow the whole job, so they do only once the node is given up."""
        brokers = [name for name, home in self._homes.items() if home == node]
        is_needed = any(each.needed and each.card.name in brokers for each in self._absent)
        struck = self._steps.running_on(node)
        if not struck or self._steps.why_fixed(struck):
            self._tell(node, "No spare can take its place" if struck else "It ran no ranks")
            heirs = self._emptiest_first() if is_needed else []
            return Move(heirs[0], brokers, []) if len(heirs) > 1 else None
        heirs = self._emptiest_first()
        if heir := self._steps.spare_for(node, heirs):
            log.warning("%s is lost. %s takes its place.", node, heir)
        elif is_due and len(heirs) > 1 and (heir := self._with_room(node, heirs)):
            log.warning("%s is lost, and no spare is left. Its ranks double up on %s.", node, heir)
        else:
            self._tell(node, "No spare can take its place")
            return None
        self._told.add(node)
        self._steps.move(node, heir, struck)
        return Move(heir, brokers, struck)

    def _tell(self, node: str, fate: str) -> None:
        if node not in self._told:
            self._told.add(node)
            log.warning("%s does not answer. %s.", node, fate)

    def _emptiest_first(self) -> list[str]:
        seats, homes, first = self._steps.seats(), [*self._homes.values()], self._job.nodes[0]
        found = self.present()
        return sorted(found, key=lambda node: (seats[node], node == first, homes.count(node)))

    def _with_room(self, node: str, heirs: list[str]) -> str:
        place, group = self._job.nodes.index, self._job.group_of[node]
        if self._steps.has_gpus(group) or not (moving := self._notes.memory(place(node))):
            return ""
        for heir in self._steps.alike(node, heirs):
            if there := self._notes.memory(place(heir)):
                need = max(moving.used, self._planned.get(node, 0))
                need += max(there.used, self._planned.get(heir, 0))
                if need <= min(there.limit, self._job.memory(heir)):
                    self._planned[heir] = need
                    return heir
        return ""

    def _missing(self) -> dict[str, list[Absence]]:
        """The first node is not, for as long as a coordinator answers."""
        missing: dict[str, list[Absence]] = {node: [] for node in self.removed}
        for each in self._absent:
            if each.card.share:
                missing.setdefault(self._node_of(each.card), []).append(each)
        return missing

    def _node_of(self, card: BrokerInfo) -> str:
        return self._job.nodes[int(card.share.partition("/")[0] or 0)]

    def _look(self, timeout: float, via: BrokerInfo | None = None) -> list[Absence]:
        asked, losses = time.monotonic(), admin.losses(self._folder, timeout, via)
        if asked > self._asked:  # Two threads ask, and the older answer may come last.
            self._asked = asked
            self._absent = [each for each in losses.absent if not each.drained]
            self._ending = set(map(self._node_of, losses.ending))
        return [each for each in self._absent if each.card.share]

    def _listen(self) -> None:
        """The coordinator tells each spare of one lost broker, so this is a new spare each time.

        It asks only by the seed. Each question by a lost broker would make the news seconds older.
        """
        folder, spare = self._folder, 1 + secrets.randbits(61)
        while not self._stopping.wait(_LISTEN_SECONDS):
            with suppress(GridlinkError, OSError):
                seed = self.seed
                absent = self._look(self._patience, seed)
                lives = {each.card.name: each.card.life for each in absent}
                self._offered = self._offered.intersection(lives.values())
                self._may_acknowledge = self._may_acknowledge & self._offered
                self._overdue = {each.card.life for each in absent if self._is_overdue(each)}
                dead = [each.card.life for each in absent if self._is_dead(each.card)]
                while not self._offered.issuperset(lives.values()):
                    vacancy = admin.standby(
                        folder,
                        spare,
                        self._patience,
                        dead,
                        via=seed,
                        overdue=self._overdue,
                        rewinds=bool(self._rewinding),
                    )
                    # If its absence is news to this round, the next one is given it again.
                    if not vacancy or vacancy.broker not in lives:
                        break
                    if vacancy.needs_rewind:
                        self._may_acknowledge = self._may_acknowledge | {lives[vacancy.broker]}
                    self._offered, spare = self._offered | {lives[vacancy.broker]}, spare + 1

    def _is_overdue(self, absence: Absence) -> bool:
        if absence.card.life in self._overdue or absence.seconds >= self._patience:
            return True
        return locks.holder(self._folder, absence.card.name) is None

    def _is_dead(self, card: BrokerInfo) -> bool:
        return self._node_of(card) in self.removed or locks.has_left(self._folder, card.name)

    def _answer(self) -> None:
        """Time is counted in knocks, since the job may have been suspended."""
        seed = self._folder.manifest().outer_seed
        while not self._stopping.wait(0 if self._seed_silence else 1):
            with suppress(OSError):
                self._notes.answer()
            self._seed_silence = self._seed_silence + 1 if is_silent(seed, 1) else 0
