"""Gathers the policy's facts about all the machines of a job of `--share` commands.

A share is absent while its machine has no broker. It is silent while its launcher does not report
either, and its ranks make no calls. All times are by the policy's clock.
"""

from collections.abc import Callable, Mapping
from math import inf

from gridlink.cluster.diagnosis.status import progress
from gridlink.cluster.membership import TICK, BrokerRecord, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.placement import can_replace
from gridlink.cluster.policy.facts import AbsentShare, Rank, Shares
from gridlink.cluster.policy.machines import LEAST_RESPITE, LONGEST_WAIT
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.shares import ranks_of_share
from gridlink.wire.job import JobRecord, Vacancy
from gridlink.wire.status import RankStatus, Status

_UNHEARD = 0.25
"""The share of `timeouts.lost` after which a launcher that has no broker counts as absent."""
_FIRST_SURVEY, _SURVEYS = 1 / 30, 1 / 15
"""Shares of `timeouts.lost`. Two surveys fit into the shortest wait for a silent machine."""
_LONG_LOST = 60.0
"""A longer `timeouts.lost` does not lengthen that wait, so it does not put those surveys off."""
_SPARES_SILENCE = 3.0
_WORKED = "worked/components"
_Work = dict[str, tuple[tuple[int, int, int], float]]


class ShareFacts:
    def __init__(
        self,
        view: ClusterMetadata,
        brokers: Membership,
        records: WriteBatcher,
        inquire: Callable[[Callable[[Status], None]], None],
        now: Callable[[], float],
    ) -> None:
        self._view, self._brokers, self._records = view, brokers, records
        self._inquire, self._now = inquire, now
        self._looked_at, self._returned_at = now(), -inf
        self._heard_at: dict[str, float] = {}
        """By share, when its launcher last reported."""
        self._spares: dict[int, float] = {}
        self._called: dict[str, tuple[int, float]] = {}
        """By share, the spare that was told to take it over, and when."""
        self._absent: dict[str, _Absence] = {}
        self._idle_since: float | None = None
        self._unlaunched: tuple[set[str], float] | None = None
        """The states of the ranks that have no command, and since when they have been so."""
        self._is_surveying, self._surveyed_at = False, -inf
        self._noted: _Work = records.load("worked/", _Work).get("components", {})
        self._work_began: _Work = {}
        """By component, where a restart would begin, and since when it has been so."""

    @property
    def is_wanted(self) -> bool:
        """Whether this is a job of `--share` commands."""
        return bool(self._heard_at or self._spares)

    def hear(self, share: str) -> None:
        self._heard_at[share] = self._now()

    def hear_spare(self, spare: int) -> None:
        self._spares[spare] = self._now()

    def call(self, spare: int, vacancy: Vacancy) -> None:
        self._spares.pop(spare, None)
        self._called[vacancy.share] = spare, self._now()
        if vacancy.replaces_broker and not vacancy.is_unstarted:
            self._brokers.appoint_heir(vacancy.broker, spare)

    def forget(self, share: str) -> None:
        """A launcher has begun this share anew."""
        self._called.pop(share, None)
        self._absent.pop(share, None)

    def look(self, jobs: Mapping[str, JobRecord], vacated: list[str], window: float) -> Shares:
        """`jobs` are by share. Stragglers are looked for twice in each `window`."""
        view, now = self._view, self._now()
        self._spares = {each: at for each, at in self._spares.items() if now < at + _SPARES_SILENCE}
        brokers, earlier, self._absent = self._brokers_by_share(), self._absent, {}
        count = max((each.card.machines for each in brokers.values()), default=0)
        absent, is_at_work = [], not count
        self._note_work()
        for share in (f"{index}/{count}" for index in range(count)):
            broker = brokers.get(share)
            job = jobs.get(share)
            job = job if job and self._is_present_job(job, broker) else None
            is_done = job is not None and is_finished(view, job)
            if self._is_present(share, broker, job):
                is_at_work |= not is_done
                if share in earlier and earlier[share].came:
                    self._returned_at = now
                continue
            absence = earlier.get(share) or self._begin_absence(share, broker, job)
            self._absent[share] = absence
            absent.append(self._describe(share, absence, broker, job, is_done))
        self._looked_at = now
        if is_at_work:
            self._idle_since = self._unlaunched = None
        elif self._idle_since is None:
            self._idle_since = now
        self._survey_if_due(absent, window)
        states, since = self._unlaunched or (None, now)
        seeds_only = all(each.card.seed for each in brokers.values())
        return Shares(
            absent=absent,
            vacated=[_ranks_only(each, brokers[each]) for each in vacated if each in brokers],
            spares=len(self._spares),
            since_return=now - self._returned_at,
            idle_for=None if self._idle_since is None else now - self._idle_since,
            unlaunched=states if self._unlaunched_names() else set(),
            quiet_for=now - since,
            is_known_run=bool(view.placements) or not seeds_only,
            is_awaiting_disks=bool(absent) and self._is_awaiting_disks(),
            is_open_to=self._is_open_to,
            loses_nothing=self._loses_nothing,
        )

    def _brokers_by_share(self) -> dict[str, BrokerRecord]:
        """Of this job. A share that has had several has the one that answers, or the latest."""
        found: dict[str, BrokerRecord] = {}
        named = self._brokers.named
        for each in self._brokers.of_job(self._view.run.generation):
            other = found.setdefault(each.card.share, each)
            if other is not each:
                found[each.card.share] = max(
                    other, each, key=lambda r: (bool(named(r.card.name)), r.card.started)
                )
        found.pop("", None)
        return found

    def _is_present_job(self, job: JobRecord, broker: BrokerRecord | None) -> bool:
        if broker:
            return job.terms.command == broker.card.command
        return job.fence == self._view.run.fence

    def _is_present(self, share: str, broker: BrokerRecord | None, job: JobRecord | None) -> bool:
        if broker and not (job and not job.terms.has_broker):
            if self._brokers.is_at_hand(broker):
                return True
            if not broker.draining:
                return False
        unheard = self._now() - self._heard_at.get(share, -inf)
        return unheard < _UNHEARD * self._view.spec.lost

    def _begin_absence(
        self, share: str, broker: BrokerRecord | None, job: JobRecord | None
    ) -> "_Absence":
        """Replacing a lost voter brings a new coordinator, which goes on counting."""
        since = self._now()
        if broker and not (job and not job.terms.has_broker):
            life, unseen = broker.card.life, since - self._looked_at
            since -= min(self._brokers.silence(life), unseen)
            since -= self._brokers.earlier_silence(life) * TICK
        elif share in self._heard_at:
            since = self._heard_at[share]
        return _Absence(
            since, ranks_of_share(self._view.spec, *map(int, share.split("/"))), bool(broker or job)
        )

    def _describe(
        self,
        share: str,
        absence: "_Absence",
        broker: BrokerRecord | None,
        job: JobRecord | None,
        is_done: bool,
    ) -> AbsentShare:
        view, brokers, now = self._view, self._brokers, self._now()
        absence.came = bool(broker or job)
        silence = now - max(absence.since, self._heard_at.get(share, -inf))
        is_own = broker is not None and not (job and not job.terms.has_broker)
        if broker and is_own and not broker.draining:
            silence = min(silence, brokers.silence(broker.card.life))
            vacancy = Vacancy(share, broker.card.name)
        elif broker:
            vacancy = _ranks_only(share, broker)
        else:
            silence = min(silence, brokers.since_arrival)
            earlier = (r.card for r in brokers.known.values() if not r.draining)
            names = (card.name for card in earlier if card.share == share)
            is_late = silence >= view.spec.lost
            vacancy = Vacancy(share, next(names, "") if is_late else "", is_unstarted=True)
        needed = [rank for rank in absence.ranks if not self._is_left_out(rank[0])]
        homes = [home for task in job.tasks[:1] for home in task.machines] if job else []
        life = broker.card.life if broker and vacancy.replaces_broker else 0
        return AbsentShare(
            vacancy=vacancy,
            machine=homes[0] if homes else broker.card.machine if broker else "",
            components={name for name, _ in absence.ranks},
            silence=silence,
            replay={name: now - silence - began for name, (_, began) in self._work_began.items()},
            has_come=absence.came,
            is_dead=bool(broker and life and brokers.gone(broker.card.holder)),
            has_hung_up=life in brokers.dropped_out,
            is_compared=absence.is_compared or is_done or not absence.ranks,
            is_done=is_done or not (absence.ranks if absence.came else needed),
            is_missed=not absence.closed.issuperset(needed),
            called_ago=now - self._called.get(share, (0, -inf))[1],
        )

    def _is_left_out(self, component: str) -> bool:
        return self._view.components[component].detached or self._view.is_lost(component)

    def _is_awaiting_disks(self) -> bool:
        return any(each.awaits and not each.lost for each in self._view.placements.values())

    def _is_open_to(self, vacancy: Vacancy, spare: int) -> bool:
        if vacancy.replaces_broker and not vacancy.is_unstarted:
            return not self._brokers.has_other_heir(vacancy.broker, spare)
        called, at = self._called.get(vacancy.share, (spare, -inf))
        return called == spare or self._now() >= at + max(self._view.spec.lost, LEAST_RESPITE)

    def _loses_nothing(self, vacancy: Vacancy) -> bool:
        is_harmless = not (vacancy.replaces_broker and vacancy.broker)
        return is_harmless or can_replace(self._view, self._brokers, vacancy.broker)

    def _note_work(self) -> None:
        """It is also stored, in a few coarse steps, for a coordinator that takes over."""
        view, now, step = self._view, self._now(), self._view.spec.lost / 10
        for name in view.checkpointing_names():
            point = view.run.fence, view.components[name].restarts, view.restart_time(name)
            if name not in self._work_began:
                then, seconds = self._noted.get(name, (None, 0.0))
                self._work_began[name] = point, now - seconds * (then == point)
            elif self._work_began[name][0] != point:
                self._work_began[name] = point, now
        coarse = {
            name: (point, min(now - began, LONGEST_WAIT * view.spec.lost) // step * step)
            for name, (point, began) in self._work_began.items()
            if now - began >= step
        }
        if self._spares and coarse != self._noted:
            self._noted = coarse
            self._records.write(_WORKED, coarse)

    def _unlaunched_names(self) -> list[str]:
        return [name for name, spec in self._view.spec.components.items() if not spec.command]

    def _survey_if_due(self, absent: list[AbsentShare], window: float) -> None:
        """A survey keeps a large run's coordinator busy, so each has to have a reason."""
        lost, rest = min(self._view.spec.lost, _LONG_LOST), window / 2 if self._spares else inf
        for each in absent:
            silent_for = self._now() - self._absent[each.vacancy.share].since
            if each.has_come and not each.is_done and silent_for >= _FIRST_SURVEY * lost:
                rest = min(rest, max(_SURVEYS * lost, silent_for / 4))
        if self._idle_since is not None and (names := self._unlaunched_names()):
            if set(names).isdisjoint(progress(self._view, self._brokers).running):
                rest = min(rest, max(1.0, window / 10))
            else:
                self._unlaunched = None
        if not self._is_surveying and self._now() >= self._surveyed_at + rest:
            self._is_surveying, self._surveyed_at = True, self._now()
            self._inquire(self._note_survey)

    def _note_survey(self, status: Status) -> None:
        self._is_surveying, now = False, self._now()
        for absence in self._absent.values():
            ranks = [each for key in absence.ranks for each in status.ranks_of(key[0], key[1:])]
            absence.note(ranks, now)
        if self._idle_since is not None and self._idle_since <= self._surveyed_at:
            states = {
                str(each.state)
                for name in self._unlaunched_names()
                for each in status.ranks_of(name)
                if not (each.state in ("absent", "lost") and self._is_left_out(name))
            }
            if not self._unlaunched or self._unlaunched[0] != states:
                self._unlaunched = states, now


class _Absence:
    def __init__(self, since: float, ranks: list[Rank], came: bool) -> None:
        self.since, self.ranks, self.came = since, ranks, came
        self.is_compared = False
        self.closed: set[Rank] = set()
        self._positions: dict[tuple[str, int, int], object] = {}

    def note(self, ranks: list[RankStatus], now: float) -> None:
        """Only a call shows life. An open connection outlasts a dead machine."""
        before = self._positions
        self._positions = {
            (each.component, each.rank, each.life): (each.outputs, each.inputs)
            for each in ranks
            if each.state in ("running", "waiting")
        }
        self.is_compared |= bool(before) or not self._positions
        if any(own != before.get(key, own) for key, own in self._positions.items()):
            self.since = now
        closed = (each for each in ranks if each.state == "closed" and not each.replaced)
        self.closed = {(each.component, each.rank) for each in closed}


def is_finished(view: ClusterMetadata, job: JobRecord) -> bool:
    """A rewind, a power cut or another machine's restart takes a share's finish back."""
    if not job.tasks:
        return True
    is_current = job.fence == view.run.fence and job.rewind_from is None
    return (
        is_current
        and all(task.state in ("finished", "dropped") for task in job.tasks)
        and all(count >= view.components[name].restarts for name, count in job.restarts.items())
    )


def _ranks_only(share: str, broker: BrokerRecord) -> Vacancy:
    return Vacancy(share, broker.card.name, replaces_broker=False, command=broker.card.command)
