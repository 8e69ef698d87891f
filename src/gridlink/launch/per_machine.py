"""One machine's share of a run: its broker and its ranks, which a spare can take over."""

import logging
import os
import re
import socket
import threading
import time
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.cluster.metadata import COMMON
from gridlink.cluster.policy.exits import LEAST_PATIENCE
from gridlink.config.shares import ranks_of_share
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, GridlinkError, NotSaved, RunStopped, Timeout
from gridlink.folder import outside_files, stop_note
from gridlink.folder.past import past_of
from gridlink.folder.stop_note import StopNote
from gridlink.launch.broker_config import BrokerConfig, split_address
from gridlink.launch.broker_process import BrokerProcess
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.launcher import Headless, Launcher
from gridlink.launch.local import STOP_TIMEOUT
from gridlink.launch.supervision.end_watch import EndWatch
from gridlink.launch.supervision.last_reads import LastReads
from gridlink.launch.tasks import Task
from gridlink.util.machine_lost import MachineLost
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.job import SPARE, Orders

log = logging.getLogger(__name__)

_LOOK_SECONDS = 1.0
_GLANCE, _LONGEST_GLANCE = 4.0, 60.0
_REPORTS = 10
"""How often in `timeouts.lost` a share reports, while all is well. There may be a thousand."""
_CLOSERS = 3
"""The seeds stop a run that is over, and so do the first machines: no seed need have a share."""
_KNOCKS = 6
"""How often, in `timeouts.lost`, a machine whose ranks have finished looks for the seeds."""
_LEAST_KNOCKS = 3
"""Time alone does not show that they are gone, since this job may have been suspended."""
_WITNESSES = 16
"""Only the first machines keep the last status of a run that failed, since all may fail at once."""
UNFINISHED = "The run was stopped, before all its ranks had finished."
UNTOLD = (
    "the seeds are gone, and have not said whether the run did finish. The other machines' "
    "commands tell."
)
_LEFT_BEHIND = f"The ranks here have finished, but {UNTOLD}"


class NameTaken(Exception):
    """Another broker, such as the lost one's next life, was there before this spare's."""


def parse_share(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,9})/(\d{1,9})", text)
    if not match or int(match[1]) >= int(match[2]):
        raise ConfigError(
            f'--share is I/N, for machine I of N and counting from 0, or "{SPARE}", not "{text}".'
        )
    return int(match[1]), int(match[2])


def require_coordinator(headless: Headless, folder: RunFolder, lost: float, end: EndWatch) -> None:
    """Without a coordinator, nobody can tell the machines to stop, so each finds out by itself."""

    def has_coordinator() -> bool:
        with suppress(GridlinkError, OSError):
            return admin.losses(folder, _GLANCE).quorum
        return False

    if end.finished is not None or folder.stopped_file.exists():
        return
    if (seconds := headless(has_coordinator)) >= max(lost, LEAST_PATIENCE):
        raise MachineLost(
            f"For {seconds:.0f} s, no coordinator within reach has been able to write the run's "
            "records. That needs two of the three voters. If two have lost their disks, use "
            "`gridlink recover`."
        )


class ShareLauncher(Launcher):
    """It has the tasks of one share. An heir has taken them over from another machine."""

    rest = _LOOK_SECONDS
    starts_all = False

    def __init__(
        self, run: RunSpec, folder: RunFolder, config: BrokerConfig, heir: bool, end: EndWatch
    ) -> None:
        super().__init__(run, folder)
        self._config, self.heir, self.end = replace(config, supervisor=os.getpid()), heir, end
        self._index, _ = parse_share(config.share)
        self.share, self.machine, self.command = config.share, config.machine, config.command
        self.has_lost_machine = False
        """Once it has stopped: whether the run was stopped for that."""
        self._orders: Orders | None = None
        self._lost_machine = ""
        """The one for which the coordinator has ended the job, if it has."""
        self._history: int | None = None
        self._has_checked_files, self._is_headless = heir, False

    def tasks(self) -> list[Task]:
        tasks = {(task.component, task.rank): task for task in super().tasks()}
        for task in tasks.values():
            if task.rank is None:
                raise ConfigError(
                    f"The command of {task.component} starts its own ranks, so --share cannot "
                    "deal them out. Remove it from the run file, and start it yourself."
                )
            task.variables = {"GRIDLINK_BROKER": self._config.name}
        return [tasks[rank] for rank in ranks_of_share(self.run, *parse_share(self.share))]

    def report_rest(self, is_done: bool) -> float:
        return self.run.lost / _REPORTS

    def mind_coordinator(self, headless: Headless) -> None:
        try:
            require_coordinator(headless, self.folder, self.run.lost, self.end)
        except MachineLost:
            self._is_headless = True
            raise

    def check_past(self, timeout: float) -> None:
        """Once, before any rank or rewind. Only the coordinator knows the run's past."""
        if not self._has_checked_files:
            outside_files.check(self.folder, past_of(self.folder, timeout))
            self._has_checked_files = True

    def obey(self, orders: Orders) -> None:
        self._orders = orders
        self._lost_machine = orders.outcome.lost_machine if orders.outcome else ""

    def rewind(self) -> int:
        self.check_past(self.run.lost)
        admin.rewind(self.folder, None, self._history, by_itself=True)
        return admin.browse(self.folder, self.run.lost, COMMON).run.rewinds[-1]

    def models_past_cut(self, timeout: float) -> set[str]:
        """The history is noted first, so that machines which start together rewind once."""
        if self._history is None:
            self._history = admin.browse(self.folder, timeout, COMMON).run.history
        return admin.models_past_cut(self.folder, self._config.name, timeout)

    def _stop_failed_run(self) -> None:
        admin.stop(
            self.folder,
            via=self._via,
            keep_status=self._index < _WITNESSES,
            failed=self._lost_machine or self.machine,
            lost=bool(self._lost_machine),
        )
        self.await_stop()


class PerMachineLauncher(ShareLauncher):
    """It runs the machine's broker too."""

    def __init__(self, run: RunSpec, folder: RunFolder, config: BrokerConfig, heir: bool) -> None:
        super().__init__(run, folder, config, heir, EndWatch(folder))
        self._is_closer = config.seed is not None or self._index < _CLOSERS
        self._ended = threading.Event()
        self._last_reads = LastReads(folder, run.lost)
        self._leave_at = inf
        """When it ends the ranks that have not noticed a stop."""
        self._next_knock = 0.0
        self._unanswered_knocks: list[float] = []

    def start(self) -> None:
        self._broker_process = BrokerProcess(self._config, self.folder)
        if self.heir:
            try:
                self._await_admission()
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
            self.end.start()
        if self._broker_process.has_left and not self.folder.stopped_file.exists():
            self.end.start(self._card.life)
        note = stop_note.read(self.folder) if self._broker_process.has_left else StopNote()
        if note.cut_short or self.end.cut_short:
            self._leave_at = min(self._leave_at, time.monotonic() + self.run.lost)
        if time.monotonic() > self._leave_at:
            raise (RunFailed if note.failed else RunStopped)(UNFINISHED)

    def mind_coordinator(self, headless: Headless) -> None:
        try:
            super().mind_coordinator(headless)
        except MachineLost:
            if self._unanswered_knocks:
                raise MachineLost(_LEFT_BEHIND) from None
            raise

    def report_rest(self, is_done: bool) -> float:
        usual = super().report_rest(is_done)
        return min(usual, self.rest / 2) if is_done and self._is_closer else usual

    def obey(self, orders: Orders) -> None:
        super().obey(orders)
        self._unanswered_knocks.clear()  # There is a coordinator, perhaps this very seed.

    @property
    def _via(self) -> BrokerInfo | None:
        """So a machine whose broker is refused says nothing, and starts no rank."""
        return None if self._broker_process.has_left else self._card

    def is_over(self) -> bool:
        """The broker serves other machines until the coordinator says that all have finished."""
        self.end.start()
        orders, self._orders = self._orders, None
        if self._is_closer and orders and orders.is_over and not self._last_reads.are_due():
            with suppress(Timeout, RunStopped):
                self._stop_finished_run()
        if self._broker_process.watch():
            return self._is_left_behind()
        if self.has_finished():
            return True
        # If it has ranks, their exits have been heard, and the seeds may have left on that alone.
        if not self.folder.stopped_file.exists():
            log.warning("Leaving: the ranks here have finished, and the broker has left the run.")
            return True
        how = "" if stop_note.read(self.folder).failed else " from outside"
        raise RunStopped(f"The run was stopped{how}, before all its ranks had finished.")

    def has_finished(self) -> bool:
        return self.end.finished or stop_note.read(self.folder).finished

    def await_stop(self) -> None:
        """This broker may be a seed, which another machine's slow disk still needs."""
        while not self._broker_process.wait():
            if not admin.is_stopping(self.folder, STOP_TIMEOUT, self._card):
                return

    def stop(self, failed: bool) -> None:
        self._ended.set()
        failed |= bool(self._lost_machine)
        try:
            if failed and not self._is_headless and self._broker_process.watch():
                self._stop_failed_run()
        except RunFailed:
            pass  # The broker cannot run, which is the failure or comes second to it.
        except GridlinkError as error:
            if self._broker_process.running or isinstance(error, NotSaved):
                log.warning("The run has not stopped in good order: %s", error)
        finally:
            whole = self._broker_process.stop()
        note = stop_note.read(self.folder)
        self.has_lost_machine = whole and (note.lost or self.end.lost)
        if (culprit := note.failed) not in ("", self.machine):
            why = "which is lost" if note.lost else "whose command says why"
            log.warning("The run failed on machine %s, %s.", culprit, why)
        if not whole:
            raise NotSaved(f"Broker {self._config.name} could not write what it held to its disk.")
        if self.end.unsaved:
            raise self.end.unsaved
        if note.finished and not (note.saved or self.end.finished):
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

    def _await_admission(self) -> None:
        give_up = time.monotonic() + self.run.lost
        while not admin.restarts(self.folder, self._card):
            if not self._broker_process.running and self._is_name_taken():
                log.warning("This spare is not needed: %s is up again.", self._config.name)
                raise NameTaken
            if time.monotonic() > give_up:
                raise Timeout("This spare's broker has not reached the coordinator.")
            time.sleep(0.05)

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
        if knocks and self.end.finished is False:
            self._broker_process.stop()  # Or `await_stop` would wait for it to be told.
            raise RunStopped(UNFINISHED)
        if knocks and self.has_finished():
            return True
        if len(knocks) >= _LEAST_KNOCKS and knocks[-1] - knocks[0] >= self.run.lost:
            raise MachineLost(_LEFT_BEHIND)
        return False

    def _may_yet_be_told(self) -> bool:
        """A frozen seed's port stays open, so once the run has ended only an answer counts."""
        seeds = enumerate(self.folder.manifest().seeds)
        own = None if self.end.finished is False else self._config.seed  # It may lead the stop.
        return any(listens(seed) for at, seed in seeds if at != own) and (
            self.end.finished is None or admin.is_stopping(self.folder, self.run.lost, self._card)
        )

    def _stop_finished_run(self) -> None:
        admin.keep(self.folder, admin.status(self.folder, self.run.lost, self._card))
        admin.stop(self.folder, via=self._card, keep_status=False, finished=True)
        self.await_stop()


def listens(seed: str) -> bool:
    with suppress(OSError), socket.create_connection(split_address(seed), _LOOK_SECONDS):
        return True
    return False
