"""Keeps out a component or a guest whose steps the disks could not hold."""

import logging
from collections import Counter
from collections.abc import Callable, Collection

from gridlink.cluster.membership import Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.room import Room, worst_by_shard
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import ComponentSpec
from gridlink.plan.summary import reads_kept
from gridlink.plan.vectors_and_totals import latest_revision
from gridlink.wire.records import ComponentRecord

log = logging.getLogger(__name__)


class RoomCheck:
    def __init__(
        self,
        view: ClusterMetadata,
        records: WriteBatcher,
        brokers: Membership,
        change: Callable[..., None],
    ) -> None:
        """`change` sets fields of a component's record."""
        self._view, self._records, self._brokers, self._change = view, records, brokers, change
        self._checked: dict[str, dict[str, int]] = records.load("checked/", dict[str, int])
        """For each producer, the `max_behind` of its readers for which the disks had room."""
        self._roomy: set[str] = set()
        """The components that need no further check in this job."""
        self._wiring: tuple[str, ...] = ()
        self._worst = Counter[str]()
        """What each shard may keep, with those producers and couplings."""

    def review(self) -> None:
        """A component that was refused for want of disk space is let in once there is some."""
        for component, record in list(self._view.components.items()):
            if (
                record.registration == "sealed"
                and not record.guest
                and component not in self._roomy
            ):
                self._check_again(component, record)
            refused = record.registration == "open" and record.fault
            if refused and self._is_held(record) and not self._shortage(component):
                self.seal(component)
        self._note_cramped()

    def seal(self, component: str) -> None:
        """Let in a component whose ranks have all joined, unless a disk lacks room."""
        self._detach_greedy_guests(component)
        if not (shortage := self._shortage(component)):
            self._note_room(component)
        self._brokers.changed = True
        registration = "open" if shortage else "sealed"
        inputs = (each for each in self._view.couplings.values() if each.consumer == component)
        revision = latest_revision(*inputs)
        self._change(component, registration=registration, fault=shortage, revision=revision)

    def guest_shortage(self, name: str, spec: ComponentSpec) -> str:
        """Where the run itself may outgrow a disk, the guest answers only for its own reads."""
        view = self._view
        wired = couplings(view.spec.components | {name: spec}).values()
        own = [coupling for coupling in wired if coupling.consumer == name]
        for producer in sorted({coupling.producer for coupling in own} & {*self._let_in()}):
            others = () if self._shortage(producer) else view.couplings.values()
            if shortage := self._shortage(producer, [*others, *own]):
                return shortage
        return ""

    def _shortage(self, component: str, readers: Collection[Coupling] | None = None) -> str:
        """Of the disks that hold its puts, beside those of the components that were let in."""
        view = self._view
        if not view.specs[component].outputs:
            return ""
        readers = view.couplings.values() if readers is None else readers
        worst = worst_by_shard(view, {component, *self._let_in()}, readers)
        text = Room(view, self._brokers, worst).shortage(view.footprints[component])
        return text and f"for {component}'s consumers, {text}"

    def _let_in(self) -> list[str]:
        records = self._view.components
        return [n for n in self._view.spec.components if records[n].registration == "sealed"]

    def _is_held(self, record: ComponentRecord) -> bool:
        holders = [h for s in record.shards for h in self._view.placements[s].holders]
        return all(map(self._brokers.alive, holders))

    def _backlogs(self, component: str) -> dict[str, int]:
        return {
            key: coupling.input.max_behind
            for key, coupling in self._view.couplings.items()
            if coupling.producer == component and coupling.consumer in self._view.spec.components
        }

    def _note_room(self, component: str) -> None:
        self._roomy.add(component)
        if (backlogs := self._backlogs(component)) != self._checked.get(component, {}):
            self._checked[component] = backlogs
            self._records.write(f"checked/{component}", backlogs)

    def _check_again(self, component: str, record: ComponentRecord) -> None:
        """Only a `max_behind` that was raised between jobs is refused: the rest has run before."""
        checked, shortage = self._checked.get(component, {}), ""
        if any(now > checked.get(key, now) for key, now in self._backlogs(component).items()):
            placed = all(self._view.placements[shard].holders for shard in record.shards)
            shortage = self._shortage(component)
            if not (shortage or (placed and self._is_held(record))):
                return
        elif not (record.fault or self._is_held(record)):
            return
        elif warning := self._shortage(component):
            log.warning("this run could fill a disk: %s", warning)
        if not shortage:
            self._note_room(component)
        if bool(shortage) != bool(record.fault):
            self._change(component, fault=shortage)

    def _detach_greedy_guests(self, component: str) -> None:
        """One that attached before the size of a step was known must not keep a model out."""
        view = self._view
        readers = view.couplings.values()
        early = [c for c in readers if c.producer == component and view.is_guest(c.consumer)]
        if early and not self._shortage(component, [c for c in readers if c not in early]):
            for coupling in sorted(early, key=reads_kept, reverse=True):
                if shortage := self._shortage(component):
                    log.warning("the guest %s is detached: %s", coupling.consumer, shortage)
                    self._change(coupling.consumer, detached=True)

    def _note_cramped(self) -> None:
        """A machine stays so until it has the room, or the need falls. Or copies would return."""
        view, brokers, producers = self._view, self._brokers, self._let_in()
        if (wiring := (*producers, *view.couplings)) != self._wiring:
            worst = worst_by_shard(view, producers, view.couplings.values())
            if worst.total() < self._worst.total():
                brokers.cramped = {}
            self._wiring, self._worst = wiring, worst
        room = Room(view, brokers, self._worst)
        still = {name: need for name, need in brokers.cramped.items() if room.size(name) < need}
        cramped = room.cramped() | still
        brokers.changed |= cramped.keys() != brokers.cramped.keys()
        brokers.cramped = cramped
