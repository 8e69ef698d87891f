"""Runs the rules that need all the machines of a job of `--share` commands, by the clock."""

from collections.abc import Callable

from gridlink.cluster.diagnosis.collector import WaitCollector
from gridlink.cluster.membership import Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.policy import shares
from gridlink.cluster.policy.facts import Shares, SharesVerdict
from gridlink.cluster.share_facts import ShareFacts, is_finished
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire.job import JobRecord, Report, Vacancy

_USUAL_TICKS, _FEWEST_TICKS = 5, 2
"""Between two looks at all the machines. They come sooner after news, and while one is absent."""


class ShareSupervision:
    def __init__(
        self,
        view: ClusterMetadata,
        brokers: Membership,
        records: WriteBatcher,
        collector: WaitCollector,
        now: Callable[[], float],
    ) -> None:
        self._view, self._brokers, self._stragglers = view, brokers, collector.stragglers
        self._facts = ShareFacts(view, brokers, records, collector.inquire, now)
        self._jobs: dict[str, JobRecord] = {}
        self._vacated: set[str] = set()
        self._shares: Shares | None = None
        self._verdict, self._judged_in = SharesVerdict(), self._epoch()
        self._ticks_left = 0

    def load(self, record: JobRecord) -> None:
        if record.terms.share:
            self._jobs[record.terms.share] = record

    def note(self, record: JobRecord, report: Report) -> None:
        """After each turn of a share."""
        if not (share := record.terms.share):
            return
        if self._jobs.get(share) is not record:
            self._jobs[share], self._shares, self._verdict = record, None, SharesVerdict()
            self._facts.forget(share)
        self._facts.hear(share)
        is_vacated = record.vacated_at is not None and record.rewind_from is None
        if is_vacated and not report.processes:
            self._vacated.add(share)
        else:
            self._vacated.discard(share)
        if self._vacated or is_finished(self._view, record):
            self._ticks_left = min(self._ticks_left, _FEWEST_TICKS)

    @property
    def verdict(self) -> SharesVerdict:
        """A restart or a rewind may have taken back a finish that it rests on."""
        is_stale = self._verdict.is_over and self._judged_in != self._epoch()
        return SharesVerdict() if is_stale else self._verdict

    def tick(self) -> None:
        """Only while the policy's clock runs."""
        self._ticks_left -= 1
        if self._ticks_left <= 0 and self._facts.is_wanted and not self._view.run.stopping:
            self._look()

    def place(self, report: Report) -> Vacancy | None:
        """What this spare is to take over, if anything. That is decided on fresh facts."""
        run, spare, is_unused = self._view.spec, report.job, report.terms.is_unused
        self._facts.hear_spare(spare)
        if not (self._shares and shares.vacancy(run, self._shares, spare, is_unused)):
            return None
        if vacancy := shares.vacancy(run, self._look(), spare, is_unused):
            self._facts.call(spare, vacancy)
            self._look()
        return vacancy

    def is_unfinished(self, broker: str) -> bool:
        """Whether its machine has a share, and that has yet to finish."""
        record = self._brokers.known[broker]
        if not record.card.share or record.generation < self._view.run.generation:
            return False
        job = self._jobs.get(record.card.share)
        is_own = job is not None and job.terms.command == record.card.command
        return not (record.given_up or (job and is_own and is_finished(self._view, job)))

    def _look(self) -> Shares:
        found = self._facts.look(self._jobs, sorted(self._vacated), self._stragglers.window)
        self._shares, self._judged_in = found, self._epoch()
        self._verdict = shares.judge(self._view.spec, found)
        self._ticks_left = _FEWEST_TICKS if any(e.has_come for e in found.absent) else _USUAL_TICKS
        return found

    def _epoch(self) -> object:
        return self._view.run.fence, self._view.restarts()
