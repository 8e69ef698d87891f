"""One machine's share of a run: its broker and its ranks, which a spare can take over."""

import logging
import os
import re
import secrets
import socket
import threading
import time
from contextlib import suppress
from functools import partial
from math import inf

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.cluster.metadata import COMMON
from gridlink.cluster.stopping import REPEATABLE
from gridlink.config.shares import ranks_of_share
from gridlink.config.spec import RunSpec
from gridlink.config.times.periods import Interval
from gridlink.errors import ConfigError, DataLost, GridlinkError, NotSaved, RunStopped, Timeout
from gridlink.folder import outside_files, stop_note
from gridlink.folder.past import past_of
from gridlink.folder.stop_note import StopNote
from gridlink.launch.broker_config import BrokerConfig, split_address
from gridlink.launch.broker_process import BrokerProcess
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.launcher import Launcher
from gridlink.launch.local import START_TIMEOUT, STOP_TIMEOUT
from gridlink.launch.supervision.asking import ask
from gridlink.launch.supervision.end_watch import EndWatch
from gridlink.launch.supervision.last_reads import LastReads
from gridlink.launch.supervision.quorum_watch import QuorumWatch
from gridlink.launch.tasks import Task
from gridlink.util.machine_lost import MachineLost
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.job import Orders
from gridlink.wire.messages import Absence, Losses
from gridlink.wire.records import ENDED, REWINDS
from gridlink.wire.status import Status

log = logging.getLogger(__name__)

SPARE = "spare"
_LOOK_SECONDS = 1.0
_LONGEST_REST = 10.0
_GLANCE, _LONGEST_GLANCE = 3.0, 60.0
_STANDBY_SECONDS = 0.1
_LOOKERS = 3
_KNOCKS = 6
"""How often, in `timeouts.lost`, a machine whose ranks have finished looks for the seeds."""
_LEAST_KNOCKS = 3
"""Time alone does not show that they are gone, since this job may have been suspended."""
_WITNESSES = 16
"""Only the first machines keep the last status of a run that failed, since all may fail at once."""
_UNFINISHED = "The run was stopped, before all its ranks had finished."
_UNTOLD = (
    "the seeds are gone, and have not said whether the run did finish. The other machines' "
    "commands tell."
)
_HEADLESS = " Before the last left, they had no coordinator, which needs two of the three voters."
_LEFT_BEHIND = f"The ranks here have finished, but {_UNTOLD}"


class NameTaken(Exception):
    """Another broker, such as the lost one's next life, was there before this spare's."""


def parse_share(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,9})/(\d{1,9})", text)
    if not match or int(match[1]) >= int(match[2]):
        raise ConfigError(
            f'--share is I/N, for machine I of N and counting from 0, or "{SPARE}", not "{text}".'
        )
    return int(match[1]), int(match[2])


def stand_by(
    run: RunSpec, folder: RunFolder, config: BrokerConfig, unused: bool, length: Interval
) -> tuple[BrokerConfig, bool] | int:
    """Wait until a machine is lost, or the run finishes. Raises if it ends in another way.

    Gives the configuration that replaces the machine, and whether that had come to this job.
    If none was lost, it gives the cut at which the job has ended, or 0 at the run's end.
    """
    if config.seed is not None or not folder.manifest().seeds:
        raise ConfigError("A spare needs --seeds, and cannot be one of them.")
    launched = {name: spec for name, spec in run.components.items() if spec.command}
    fixed = [name for name, spec in launched.items() if not spec.can_restart]
    if fixed and len(fixed) == len(launched):
        raise ConfigError(f"A spare could not restart {fixed[0]}: it has no checkpoint_every.")
    for name in fixed:
        log.warning("No machine of %s can be replaced: it has no checkpoint_every.", name)
    me, end, vacancy, cut = 1 + secrets.randbits(62), EndWatch(folder), None, None
    end.start()
    quorum, is_unanswered = QuorumWatch(folder, end, run.lost), False
    with suppress(RunStopped):
        vacancy = admin.standby(folder, me, START_TIMEOUT + run.lost, unused=unused)
        cut = admin.begin_job(folder, length, False, run.lost) if length and not vacancy else 0
        log.info("Standing by.")
        offer = partial(admin.standby, folder, me, run.lost, unused=unused)
        while not vacancy and end.wait(_STANDBY_SECONDS) is None:
            try:
                vacancy, is_unanswered = ask(offer, 0, quorum.check), False
            except Timeout as error:
                if not any(map(_listens, folder.manifest().seeds)):
                    break
                log.warning("%s", error)
                is_unanswered = True
    if not vacancy:
        if (finished := end.wait(_LONGEST_REST)) is None:
            raise MachineLost(
                f"This spare was not needed, but {_UNTOLD}{_HEADLESS * is_unanswered}"
            )
        if not finished:
            raise (MachineLost if end.lost else RunStopped)(_UNFINISHED)
        if end.unsaved:
            raise MachineLost(str(end.unsaved)) if REPEATABLE in str(end.unsaved) else end.unsaved
        if length and cut is None:
            raise RunStopped("This spare came too late to hear whether a next job is wanted.")
        return cut or 0
    fate = "has not come" if vacancy.unstarted else "is lost"
    owner = vacancy.broker or "its machine"
    log.warning("Taking over share %s from %s, which %s.", vacancy.share, owner, fate)
    config = replace(config, name=vacancy.broker or config.name, share=vacancy.share)
    return config, not vacancy.unstarted


class PerMachineLauncher(Launcher):
    rest = _LOOK_SECONDS
    starts_all = False

    def __init__(self, run: RunSpec, folder: RunFolder, config: BrokerConfig, heir: bool) -> None:
        """An heir has taken the share over from a lost machine."""
        super().__init__(run, folder)
        self._config, self.heir = replace(config, supervisor=os.getpid()), heir
        self._index, _ = parse_share(config.share)
        self.share, self._blamed = config.share, config.machine
        self.has_lost_machine = False
        """Once it has stopped: whether the run was stopped for that."""
        self._restarts: dict[str, int] = {}
        self._components = {task.component for task in self.tasks()}
        self._ended = threading.Event()
        self._began, self._next_look = time.monotonic(), 0.0
        self._last_reads = LastReads(folder, run.lost)
        self._idle_since = inf
        """When this machine first saw that no rank runs."""
        self._told: tuple[int, dict[str, int]] | None = None
        """The broker's life and the restarts with which this machine last said it had finished."""
        self._end = EndWatch(folder)
        self._leave_at = inf
        """When it ends the ranks that have not noticed a stop."""
        self._weighed: tuple[int, set[int]] | None = None
        """The generation and the lost lives for which it has last looked at the ranks."""
        self._next_knock = 0.0
        self._unanswered_knocks: list[float] = []
        self._has_checked_files = heir

    def tasks(self) -> list[Task]:
        tasks = {(task.component, task.rank): task for task in super().tasks()}
        for task in tasks.values():
            if task.rank is None:
                raise ConfigError(
                    f"The command of {task.component} starts its own ranks, so --share cannot "
                    "deal them out. Remove it from the run file, and start it yourself."
                )
            task.variables = {"GRIDLINK_BROKER": self._config.name}
        return [tasks[rank] for rank in self._ranks_of(self._config.share)]

    def _ranks_of(self, share: str) -> list[tuple[str, int]]:
        return ranks_of_share(self.run, *parse_share(share))

    def start(self) -> None:
        self._broker_process = BrokerProcess(self._config, self.folder)
        folder, lost = self.folder, self.run.lost
        self._quorum = QuorumWatch(folder, self._end, lost, lambda: self._via, had_one=self.heir)
        if self.heir:
            try:
                self._recall_others()
            except BaseException as error:
                self._broker_process.stop()
                if isinstance(error, Timeout):
                    raise MachineLost(f"This spare could not take over. {error}") from None
                raise
        if any(c.checkpoint_every or c.replay == "rewind" for c in self.run.components.values()):
            threading.Thread(target=self._follow_restarts, name="restarts", daemon=True).start()

    def watch(self) -> None:
        self._broker_process.watch()
        if self._broker_process.has_died:  # Its next life may come too late to hear of the end.
            self._end.start()
        if self._broker_process.has_left and not self.folder.stopped_file.exists():
            self._end.start(self._card.life)
        note = stop_note.read(self.folder) if self._broker_process.has_left else StopNote()
        if note.cut_short or self._end.cut_short:
            self._leave_at = min(self._leave_at, time.monotonic() + self.run.lost)
        if time.monotonic() > self._leave_at:
            raise (RunFailed if note.failed else RunStopped)(_UNFINISHED)
        if self._quorum.is_lost and self._unanswered_knocks:
            raise MachineLost(_LEFT_BEHIND)
        self._quorum.check()

    def await_machines(self) -> None:
        """Ranks that started again would only wait for it once more."""
        while absence := self._missed(self.run.lost):
            if absence.seconds >= self.run.lost:
                self._blamed = absence.card.machine
                raise MachineLost(
                    f"Machine {self._blamed}, with --share {absence.card.share}, has not answered "
                    f"for {absence.seconds:.0f} s, and no spare has taken its place."
                )
            time.sleep(_LOOK_SECONDS)
        if machine := self._never_came(self.run.lost):
            self._blamed = machine
            raise MachineLost(f"The machine {machine} has not come, and no spare has either.")

    def losses(self, timeout: float) -> Losses:
        """No wait fails for a lost machine's ranks that have yet to join, as after a rewind."""
        losses = super().losses(timeout)
        lost = [each for each in losses.absent if each.seconds >= self.run.lost]
        news = losses.generation, {each.card.life for each in lost}
        has_other_cause = not losses.quorum or any(each.awaited for each in losses.absent)
        if lost and news != self._weighed and not has_other_cause:
            status = admin.status(self.folder, self.run.lost)
            machines = {each.card.share: each.card.machine for each in lost}
            self._weighed = news
            if machine := self._with_absent_ranks(status, machines):
                self._blamed = machine
                raise MachineLost(f"Machine {machine} is lost, and no spare has taken its place.")
        return losses

    def _never_came(self, timeout: float) -> str:
        losses = admin.losses(self.folder, timeout)
        if not losses.unstarted or time.monotonic() < self._began + self.run.lost:
            return ""
        return self._with_absent_ranks(admin.status(self.folder, self.run.lost), _unstarted(losses))

    def why_leave(self, failing: bool = False) -> str:
        if not (failing and self._blamed == self._config.machine and self._broker_process.running):
            return ""
        with suppress(GridlinkError):
            absence = self._missed(_GLANCE)
            if machine := absence.card.machine if absence else self._never_came(_GLANCE):
                self._blamed = machine
                return f"since the job has lost machine {self._blamed}"
        return ""

    def _missed(self, timeout: float) -> Absence | None:
        """A machine that has long been silent with its ranks, unless a power cut is the cause."""
        losses = admin.losses(self.folder, timeout)
        absent = losses.absent if losses.quorum else []
        silent = [each for each in absent if each.card.share and each.seconds > self.run.lost / 2]
        if not silent or any(each.awaited for each in absent):
            return None
        status = admin.status(self.folder, self.run.lost)
        detached = {component.name for component in status.components if component.detached}
        away = (rank for rank in status.ranks if rank.state in ("absent", "lost"))
        missed = {(rank.component, rank.rank) for rank in away if rank.component not in detached}
        for each in silent:
            if missed.intersection(self._ranks_of(each.card.share)):
                return each
        return None

    def check_past(self, timeout: float) -> None:
        """Once, before any rank or rewind. Only the coordinator knows the run's past."""
        if not self._has_checked_files:
            outside_files.check(self.folder, past_of(self.folder, timeout))
            self._has_checked_files = True

    @property
    def _via(self) -> BrokerInfo | None:
        """So a machine whose broker is refused says nothing, and starts no rank."""
        return None if self._broker_process.has_left else self._card

    def obey(self, orders: Orders) -> None:
        self._restarts = dict(orders.restarts)

    def rewind(self) -> int:
        self.check_past(self.run.lost)
        admin.rewind(self.folder, None, self._restarts.get(REWINDS), by_itself=True)
        return admin.browse(self.folder, self.run.lost, COMMON).run.rewinds[-1]

    def models_past_cut(self, timeout: float) -> set[str]:
        """The history is noted first, so that machines which start together rewind once."""
        self._restarts.setdefault(REWINDS, admin.browse(self.folder, timeout, COMMON).run.history)
        return admin.models_past_cut(self.folder, self._config.name, timeout)

    def is_over(self) -> bool:
        """The broker serves other machines until one sees that all ranks have finished.

        The seeds look, and so do the first few machines, since no seed need have a share.
        """
        self._end.start()
        self._tell_finished()
        looks = self._config.seed is not None or self._index < _LOOKERS
        if looks and time.monotonic() > self._next_look:
            self._next_look = time.monotonic() + _LOOK_SECONDS
            with suppress(Timeout, RunStopped):
                self._stop_if_idle()
        if self._broker_process.watch():
            return self._is_left_behind()
        if self.has_finished():
            return True
        # If it has ranks, their exits have been heard, and the seeds may have left on that alone.
        if not self.folder.stopped_file.exists() and (self._told or self._components):
            log.warning("Leaving: the ranks here have finished, and the broker has left the run.")
            return True
        how = "" if stop_note.read(self.folder).failed else " from outside"
        raise RunStopped(f"The run was stopped{how}, before all its ranks had finished.")

    def has_finished(self) -> bool:
        return self._end.finished or stop_note.read(self.folder).finished

    def await_stop(self) -> None:
        """This broker may be a seed, which another machine's slow disk still needs."""
        while not self._broker_process.wait():
            if not admin.is_stopping(self.folder, STOP_TIMEOUT, self._card):
                return

    def stop(self, failed: bool) -> None:
        self._ended.set()
        failed |= self._blamed != self._config.machine
        try:
            if failed and not self._quorum.is_lost and self._broker_process.watch():
                self._stop_run(keep_status=self._index < _WITNESSES, failed=self._blamed)
        except RunFailed:
            pass  # The broker cannot run, which is the failure or comes second to it.
        except GridlinkError as error:
            if self._broker_process.running or isinstance(error, NotSaved):
                log.warning("The run has not stopped in good order: %s", error)
        finally:
            whole = self._broker_process.stop()
        note = stop_note.read(self.folder)
        self.has_lost_machine = whole and (note.lost or self._end.lost)
        if (culprit := note.failed) not in ("", self._blamed):
            why = "which is lost" if note.lost else "whose command says why"
            log.warning("The run failed on machine %s, %s.", culprit, why)
        if not whole:
            raise NotSaved(f"Broker {self._config.name} could not write what it held to its disk.")
        if self._end.unsaved:
            raise self._end.unsaved
        if note.finished and not (note.saved or self._end.finished):
            raise NotSaved(
                "All ranks have finished, but the coordinator has not said that their steps are on "
                "two disks. Keep all the disks. The seeds' commands tell more."
            )

    @property
    def _card(self) -> BrokerInfo:
        card = self.folder.card(self._config.name)
        assert card is not None
        return card

    def _follow_restarts(self) -> None:
        """This machine's own broker knows, so that a thousand machines do not ask one."""
        while not self._ended.wait(0.1):
            with suppress(GridlinkError, OSError):
                card, seen = self.folder.card(self._config.name), self.heard_restarts
                if card and (counts := admin.restarts(self.folder, card, _LONGEST_GLANCE, seen)):
                    self.heard_restarts = counts
                    self.news.put(None)

    def _tell_finished(self) -> None:
        """A rank may still crash after its close, so the seeds wait for its exit."""
        card = self._card
        restarts = self._restarts
        if self._told != (card.life, restarts) and not self.folder.stopped_file.exists():
            with suppress(Timeout, RunStopped, DataLost):  # The next orders heed a power cut.
                admin.finish(self.folder, card, restarts)
                self._told = card.life, restarts

    def _recall_others(self) -> None:
        """Once the run knows this broker, have the lost ranks' components restart everywhere."""
        give_up = time.monotonic() + self.run.lost
        while not (counts := admin.restarts(self.folder, self._card)):
            if not self._broker_process.running and self._is_name_taken():
                log.warning("This spare is not needed: %s is up again.", self._config.name)
                raise NameTaken
            if time.monotonic() > give_up:
                raise Timeout("This spare's broker has not reached the coordinator.")
            time.sleep(0.05)
        self._restarts = counts
        for component in sorted(self._components):
            if self.run.components[component].checkpoint_every:
                admin.restart(self.folder, self._card, component, counts[component], self.run.lost)

    def _is_name_taken(self) -> bool:
        card, brokers = self._card, admin.status(self.folder, self.run.lost).brokers
        return any(
            (each.name, each.state) == (card.name, "up") and each.address != card.address
            for each in brokers
        )

    def _is_left_behind(self) -> bool:
        """A broker that was cut off or starved while the run stopped will never be told."""
        knocks = self._unanswered_knocks
        if (now := time.monotonic()) > self._next_knock:
            self._next_knock = now + self.run.lost / _KNOCKS
            knocks.append(now)
            if self._may_yet_be_told():
                knocks.clear()
        if knocks and self._end.finished is False:
            self._broker_process.stop()  # Or `await_stop` would wait for it to be told.
            raise RunStopped(_UNFINISHED)
        if knocks and self.has_finished():
            return True
        if len(knocks) >= _LEAST_KNOCKS and knocks[-1] - knocks[0] >= self.run.lost:
            raise MachineLost(_LEFT_BEHIND)
        return False

    def _may_yet_be_told(self) -> bool:
        """A frozen seed's port stays open, so once the run has ended only an answer counts."""
        seeds = enumerate(self.folder.manifest().seeds)
        own = None if self._end.finished is False else self._config.seed  # It may lead the stop.
        return any(_listens(seed) for at, seed in seeds if at != own) and (
            self._end.finished is None or admin.is_stopping(self.folder, self.run.lost, self._card)
        )

    def _stop_if_idle(self) -> None:
        """A status keeps a large run's coordinator busy for seconds, so it only has to confirm."""
        running = admin.progress(self.folder, via=self._card).running
        self._unanswered_knocks.clear()  # There is a coordinator, perhaps this very seed.
        losses, specs = admin.losses(self.folder, self.run.lost, self._card), self.run.components
        is_busy = losses.working or any(
            name in specs and not specs[name].command for name in running
        )
        states, lost = ({"running"}, "") if is_busy else self._states(losses)
        if states - {"closed", "lost"}:
            self._idle_since = inf
            return
        self._idle_since = min(self._idle_since, now := time.monotonic())
        if (lost or "lost" in states) and now - self._idle_since <= self.run.lost:
            return
        if not lost and self._last_reads.are_due():
            return
        # A machine whose broker has left may still be there to report its ranks' exits.
        absent = admin.losses(self.folder, self.run.lost, self._card).absent if lost else []
        if all(each.seconds >= self.run.lost for each in absent if each.card.machine == lost):
            self._stop_run(keep_status=False, failed=lost, finished=not lost)

    def _stop_run(self, keep_status: bool, failed: str, finished: bool = False) -> None:
        admin.stop(
            self.folder,
            via=self._card,
            keep_status=keep_status,
            failed=failed,
            finished=finished,
        )
        self.await_stop()

    def _states(self, losses: Losses) -> tuple[set[str], str]:
        """Of the run file's ranks and of unfinished machines; and one such machine that is lost.

        Neither a launched rank nor a detached one need join. One that exited without a close
        looks lost too.
        """
        asked = time.monotonic()
        admin.keep(self.folder, status := admin.status(self.folder, via=self._card))
        self._next_look += min(10 * (time.monotonic() - asked), _LONGEST_REST)
        detached = {component.name for component in status.components if component.detached}
        unfinished = [broker for broker in status.brokers if broker.unfinished]
        states = {"lost" if broker.state == "down" else "running" for broker in unfinished}
        states |= {
            rank.state
            for rank in status.ranks
            if rank.component in self.run.components
            and not (rank.state in ("absent", "lost") and rank.component in detached)
            and not (rank.state == "absent" and self.run.components[rank.component].command)
        }
        lost = next((b.machine for b in unfinished if b.state == "down"), "")
        if not (lost or states - {"closed", "lost"}):
            gone = {e.card.share: e.card.machine for e in losses.absent if not e.drained}
            lost = self._with_absent_ranks(status, _unstarted(losses) | gone) or self._given_up(
                status
            )
        return states, lost

    def _with_absent_ranks(self, status: Status, machines: dict[str, str]) -> str:
        """One of these, which are given by share, some of whose ranks have yet to join."""
        detached = {component.name for component in status.components if component.detached}
        ranks = (r for r in status.ranks if r.state == "absent" or r.replaced)
        absent = {(rank.component, rank.rank) for rank in ranks if rank.component not in detached}
        done = {each.machine for each in status.brokers if each.drained and not each.unfinished}
        for share in (share for share in machines if share and machines[share] not in done):
            if absent.intersection(self._ranks_of(share)):
                return machines[share]
        return ""

    def _given_up(self, status: Status) -> str:
        """A machine that `drain --lost` has written off, if some rank's exit was never reported."""
        if not (down := [broker.machine for broker in status.brokers if broker.state == "down"]):
            return ""
        view = admin.browse(self.folder, self.run.lost, (*COMMON, ENDED))
        for rank in status.ranks:
            record, spec = view.components[rank.component], self.run.components.get(rank.component)
            has_exited = view.has_exited(rank.component, rank.rank, rank.life)
            if spec and spec.command and not (record.detached or has_exited):
                return next((m for m in down if m == rank.host), down[0])
        return ""


def _unstarted(losses: Losses) -> dict[str, str]:
    """A machine that has not come has no name but its share."""
    return {share: f"with --share {share}" for share in losses.unstarted}


def _listens(seed: str) -> bool:
    with suppress(OSError), socket.create_connection(split_address(seed), _LOOK_SECONDS):
        return True
    return False
