"""Gathers the policy's facts about the machines of a job that have brokers of their own.

A machine is missing while it has no broker, and silent while its ranks make no calls either. It is
dead only by its launcher's word, or if its brokers have noted their own ends. A free lock proves
nothing, since a file server frees those of a node that is only cut off. It only shortens the wait.
"""

from collections import defaultdict
from math import inf

from gridlink.cluster.membership import Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.placement import can_replace
from gridlink.cluster.policy.facts import AbsentBroker, Losses, MissingMachine, Survey
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.job import JobRecord, Report
from gridlink.wire.records import Placement
from gridlink.wire.sockets import SILENCE


class MissingMachines:
    """All its times are by the policy's clock, so a stall of the records convicts nobody."""

    def __init__(self, view: ClusterMetadata, brokers: Membership) -> None:
        self._view, self._brokers = view, brokers
        self._looked_at: float | None = None
        self._returned_at = -inf
        self._absent_since: dict[int, float] = {}
        self._missing_since: dict[str, float] = {}
        self._positions: dict[tuple[str, str, int, int], object] | None = None
        """How far each life of a rank had come at the last survey, by its host first."""
        self._work_began: dict[str, tuple[object, float]] = {}
        """By component, where a restart would begin, and since when it has been so."""
        self._told: tuple[int, list[m.Absence]] = -1, []

    def recent_absences(self) -> list[m.Absence]:
        """As at the first question in this tick, since every machine's launcher may ask."""
        if self._told[0] != self._brokers.ticks:
            self._told = self._brokers.ticks, self.absences()
        return self._told[1]

    def absences(self) -> list[m.Absence]:
        """Only of brokers that have served since the last cold start."""
        view, brokers = self._view, self._brokers
        records = [r for r in brokers.of_job(view.run.generation) if not brokers.named(r.card.name)]
        if view.run.waking or not records:
            return []
        placements = (each for each in view.placements.values() if not each.lost)
        stuck = (p for p in placements if not (p.holders and all(map(brokers.alive, p.holders))))
        needed = {holder.name for p in stuck for holder in (*p.keepers, *p.holders)}
        return [
            m.Absence(
                card=record.card,
                seconds=brokers.silence(record.card.life),
                drained=record.draining and not record.given_up,
                needed=record.card.name in needed,
            )
            for record in records
        ]

    def note_silences(self) -> None:
        """No wait lasts beyond `lost`, so the note then stops changing."""
        absent = (each for each in self.absences() if each.card.share and not each.drained)
        lost = self._view.spec.lost
        self._brokers.note_silences({each.card.life: min(each.seconds, lost) for each in absent})

    def needs_survey(self, record: JobRecord) -> bool:
        """Only a survey shows whether ranks go on without their machine's broker."""
        started = (task for task in record.tasks if task.state == "started")
        missing = self._missing_since.keys()
        return bool(missing) and any(
            not (task.machines and missing.isdisjoint(task.machines)) for task in started
        )

    def look(self, report: Report, record: JobRecord, survey: Survey | None, now: float) -> Losses:
        names = {each.share: each.name for each in report.machines if each.share is not None}
        if not names:
            return Losses()
        unseen = 0.0 if self._looked_at is None else now - self._looked_at
        self._looked_at = now
        self._note_work(record, now)
        dead = {each.name for each in report.machines if each.is_dead}
        served, ending = self._served(names)
        absent = self._absent(report, names, dead, now, unseen)
        unserved = set(names.values()) - (served - dead)
        if self._missing_since.keys() - unserved:
            self._returned_at = now
        by_machine = defaultdict(list)
        for broker in absent:
            by_machine[broker.machine].append(broker)
        is_compared = survey is not None and self._positions is not None
        missing, at_work = {}, self._hosts_at_work(survey, unserved)
        for name in (each for each in names.values() if each in unserved):
            brokers = by_machine[name]
            silence = min(max([0, *(each.silence for each in brokers)]), unseen)
            since = self._missing_since.get(name, now - silence)
            since = now if any(each.card.host in at_work for each in brokers) else since
            replay = {each: since - began for each, (_, began) in self._work_began.items()}
            is_dead = name in dead or (bool(brokers) and all(each.is_dead for each in brokers))
            missing[name] = MissingMachine(now - since, is_dead, replay, is_compared)
        self._missing_since = {name: now - each.silence for name, each in missing.items()}
        is_unnoticed = any(missing[name].silence < SILENCE for name in dead & served)
        return Losses(missing, sorted(ending - dead), absent, now - self._returned_at, is_unnoticed)

    def _hosts_at_work(self, survey: Survey | None, unserved: set[str]) -> set[str]:
        """Those on which a rank has made a call since the last survey.

        An open connection would not do. It outlasts a dead machine, and a frozen one keeps it.
        """
        if not (survey and unserved):
            self._positions = self._positions if unserved else None
            return set()
        before = self._positions or {}
        self._positions = {
            (each.host, each.component, each.rank, each.life): (each.outputs, each.inputs)
            for each in survey.status.ranks
            if each.state in ("running", "waiting")
        }
        return {key[0] for key, own in self._positions.items() if own != before.get(key, own)}

    def _served(self, names: dict[str, str]) -> tuple[set[str], set[str]]:
        """The machines that have a broker, and those of them whose broker has had SIGTERM.

        A machine whose broker was drained counts as served, and so does the coordinator's own.
        """
        brokers, served, ending = self._brokers, {""}, set()
        for name, record in brokers.known.items():
            broker = brokers.named(name)
            is_drained = record.draining and not record.given_up
            is_awaited = not broker and brokers.awaited(record.card.holder)
            is_ours = record.generation >= self._view.run.generation
            if broker or (is_ours and (is_drained or is_awaited)):
                served.add(record.card.share)
            if broker and broker.health.ending:
                ending.add(record.card.share)
        return {names[s] for s in names.keys() & served}, {names[s] for s in names.keys() & ending}

    def _absent(
        self, report: Report, names: dict[str, str], dead: set[str], now: float, unseen: float
    ) -> list[AbsentBroker]:
        absences = [e for e in self.absences() if e.card.share in names and not e.drained]
        self._absent_since = {
            each.card.life: self._absent_since.get(each.card.life, now - min(each.seconds, unseen))
            for each in absences
        }
        ended = {each.card.life for each in absences if names[each.card.share] in dead}
        ended.update(report.ended_lives)
        found = []
        for each in absences:
            life = each.card.life
            silence = now - self._absent_since[life]
            is_overdue = life in report.unlocked_lives or silence >= self._view.spec.lost
            found.append(
                AbsentBroker(
                    card=each.card,
                    machine=names[each.card.share],
                    silence=silence,
                    is_needed=each.needed,
                    is_dead=life in ended,
                    is_overdue=is_overdue or life in ended,
                    loses_nothing=self._loses_nothing(each.card, ended, is_overdue),
                )
            )
        return found

    def _loses_nothing(self, card: BrokerInfo, ended: set[int], is_overdue: bool) -> bool:
        """A silent broker may go on acknowledging puts, unless its shard's other holder has ended.

        So its shards must have been copied elsewhere, or have every put on its disk for good.
        Logged puts are also with the kernel of the holder that has ended, unless that crashed too.
        """

        def is_final_on_disk(placement: Placement) -> bool:
            has_ended = (self._brokers.gone(h) or h.life in ended for h in placement.complete)
            return is_overdue and placement.needs_both_disks and any(has_ended)

        is_dead = card.life in ended
        return is_dead or can_replace(self._view, self._brokers, card.name, is_final_on_disk)

    def _note_work(self, record: JobRecord, now: float) -> None:
        for name, start in {task.component: task.start for task in record.tasks}.items():
            point = record.id, start, self._view.restart_time(name)
            if self._work_began.get(name, (None,))[0] != point:
                self._work_began[name] = point, now
