"""One machine's share of a run: its broker and its ranks, which a spare can take over."""

import logging
import re
import secrets
import socket
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, GridlinkError, NotSaved, RunStopped, Timeout
from gridlink.launch.broker_config import BrokerConfig, split_address
from gridlink.launch.broker_process import BrokerProcess
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.launcher import Launcher
from gridlink.launch.local import START_TIMEOUT
from gridlink.launch.tasks import Task
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.records import REWINDS

log = logging.getLogger(__name__)

SPARE = "spare"
_LOOK_SECONDS = 1.0
_LONGEST_REST = 10.0
_LONGEST_GLANCE = 60.0
_STANDBY_SECONDS = 0.1
"""Short enough to hear that the run is stopping, before its brokers are gone."""
_LOOKERS = 3
_KNOCKS = 6
"""How often, in `timeouts.lost`, a machine whose ranks have finished looks for the seeds."""
_LEAST_KNOCKS = 3
"""Time alone does not show that they are gone, since this job may have been suspended."""
_WITNESSES = 16
"""Only the first machines keep the last status of a run that failed, since all may fail at once."""


def parse_share(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,9})/(\d{1,9})", text)
    if not match or int(match[1]) >= int(match[2]):
        raise ConfigError(
            f'--share is I/N, for machine I of N and counting from 0, or "{SPARE}", not "{text}".'
        )
    return int(match[1]), int(match[2])


def stand_by(run: RunSpec, folder: RunFolder, config: BrokerConfig) -> BrokerConfig | None:
    """Wait until a machine is lost, and give the configuration that replaces it, or the run
    ends."""
    if config.seed is not None or not folder.manifest().seeds:
        raise ConfigError("A spare needs --seeds, and cannot be one of them.")
    launched = {name: spec for name, spec in run.components.items() if spec.command}
    fixed = [name for name, spec in launched.items() if spec.outputs and not spec.checkpoint_every]
    if fixed and len(fixed) == len(launched):
        raise ConfigError(f"A spare could not restart {fixed[0]}: it has no checkpoint_every.")
    for name in fixed:
        log.warning("No machine of %s can be replaced: it has no checkpoint_every.", name)
    me = 1 + secrets.randbits(62)
    try:
        vacancy = admin.standby(folder, me, START_TIMEOUT + run.lost)
        with suppress(Timeout):
            while not vacancy:
                time.sleep(_STANDBY_SECONDS)
                vacancy = admin.standby(folder, me, run.lost)
    except RunStopped:
        return None
    if not vacancy:
        return None
    log.warning("Taking over share %s from %s, which is lost.", vacancy.share, vacancy.broker)
    return replace(config, name=vacancy.broker, share=vacancy.share)


class PerMachineLauncher(Launcher):
    rest = _LOOK_SECONDS

    def __init__(self, run: RunSpec, folder: RunFolder, config: BrokerConfig, heir: bool) -> None:
        """An heir has taken the share over from a lost machine."""
        super().__init__(run, folder)
        self._config, self._heir = config, heir
        self._index, self._count = parse_share(config.share)
        self._restarts: dict[str, int] = {}
        self._checkpointing = {
            task.component
            for task in self.tasks()
            if run.components[task.component].checkpoint_every
        }
        self._heard_restarts: dict[str, int] = {}
        self._ended = threading.Event()
        self._next_look = 0.0
        self._idle_since = inf
        """When this machine first saw that no rank runs."""
        self._told: tuple[int, dict[str, int]] | None = None
        """The broker's life and the restarts with which this machine last said it had finished."""
        self._next_knock = 0.0
        self._unanswered_knocks: list[float] = []

    def tasks(self) -> list[Task]:
        """Producers fill the machines in blocks. Each pure consumer is spread over all of them."""
        blocks: dict[str, list[Task]] = {}
        for task in super().tasks():
            if task.rank is None:
                raise ConfigError(
                    f"The command of {task.component} starts its own ranks, so --share cannot "
                    "deal them out. Remove it from the run file, and start it yourself."
                )
            task.variables = {"GRIDLINK_BROKER": self._config.name}
            produces = self.run.components[task.component].outputs
            blocks.setdefault("" if produces else task.component, []).append(task)
        index, count = self._index, self._count
        return [
            task
            for block in blocks.values()
            for task in block[index * len(block) // count : (index + 1) * len(block) // count]
        ]

    def start(self) -> None:
        self._broker_process = BrokerProcess(self._config, self.folder)
        if self._heir:
            try:
                self._recall_others()
            except BaseException:
                self._broker_process.stop()
                raise
        if self._checkpointing or any(c.replay == "rewind" for c in self.run.components.values()):
            threading.Thread(target=self._follow_restarts, name="restarts", daemon=True).start()

    def watch(self) -> None:
        self._broker_process.watch()

    def announce_restart(self, component: str) -> None:
        seen = self._restarts.get(component, 0)
        count = admin.restart(self.folder, self._card, component, seen, self.run.lost)
        self._restarts[component] = count

    def announce_relaunch(self, tasks: Iterable[Task]) -> None:
        """A restart of a whole component has said as much."""
        super().announce_relaunch(t for t in tasks if t.component not in self._checkpointing)

    def restarted_elsewhere(self) -> list[str]:
        risen = {
            name: count
            for name, count in self._heard_restarts.items()
            if name in self._checkpointing and count > self._restarts.setdefault(name, count)
        }
        self._restarts |= risen
        return list(risen)

    def rewind(self, needed: bool) -> int:
        if needed:
            admin.rewind(self.folder, None, self._restarts.get(REWINDS))
        view = admin.browse(self.folder, self.run.lost)
        self._restarts = view.restarts()
        return view.run.rewinds[-1]

    def was_rewound(self) -> bool:
        heard = self._heard_restarts.get(REWINDS)
        return heard is not None and heard > self._restarts.setdefault(REWINDS, heard)

    def is_over(self) -> bool:
        """The broker serves other machines until one sees that all ranks have finished.

        The seeds look, and so do the first few machines, since no seed need have a share.
        """
        self._tell_finished()
        looks = self._config.seed is not None or self._index < _LOOKERS
        if looks and time.monotonic() > self._next_look:
            self._next_look = time.monotonic() + _LOOK_SECONDS
            with suppress(Timeout, RunStopped):
                if self._all_finished():
                    admin.stop(self.folder, via=self._card, keep_status=False)
                    self.await_stop()
        return not self._broker_process.watch() or self._is_left_behind()

    def await_stop(self) -> None:
        self._broker_process.wait()

    def stop(self, failed: bool) -> None:
        machine = self._config.machine
        self._ended.set()
        try:
            if failed and self._broker_process.watch():
                witness = self._index < _WITNESSES
                admin.stop(self.folder, via=self._card, keep_status=witness, failed=machine)
                self.await_stop()
        except RunFailed:
            pass  # The broker cannot run, which is the failure or comes second to it.
        except GridlinkError as error:
            if self._broker_process.running or isinstance(error, NotSaved):
                log.warning("The run has not stopped in good order: %s", error)
        finally:
            self._broker_process.stop()
        with suppress(FileNotFoundError):
            if (culprit := self.folder.stopped_file.read_text()) not in ("", machine):
                log.warning("The run failed on machine %s, whose command says why.", culprit)

    @property
    def _card(self) -> BrokerInfo:
        card = self.folder.card(self._config.name)
        assert card is not None
        return card

    def _follow_restarts(self) -> None:
        """This machine's own broker knows, so that a thousand machines do not ask one."""
        while not self._ended.wait(0.1):
            with suppress(GridlinkError, OSError):
                card, seen = self.folder.card(self._config.name), self._heard_restarts
                if card and (counts := admin.restarts(self.folder, card, _LONGEST_GLANCE, seen)):
                    self._heard_restarts = counts
                    self.news.put(None)

    def _tell_finished(self) -> None:
        """A rank may still crash after its close, so the seeds wait for its exit."""
        card = self._card
        followed = {*self._checkpointing, REWINDS}
        restarts = {name: n for name, n in self._restarts.items() if name in followed}
        if self._told != (card.life, restarts) and not self.folder.stopped_file.exists():
            with suppress(Timeout, RunStopped):
                admin.finish(self.folder, card, restarts)
                self._told = card.life, restarts

    def _recall_others(self) -> None:
        """Once the run knows this broker, have the lost ranks' components restart everywhere."""
        give_up = time.monotonic() + self.run.lost
        while not (counts := admin.restarts(self.folder, self._card)):
            if time.monotonic() > give_up:
                raise Timeout("This spare's broker has not reached the coordinator.")
            time.sleep(0.05)
        self._restarts = counts
        for component in sorted(self._checkpointing):
            self.announce_restart(component)
        with suppress(Timeout):
            self.announce_relaunch(self.tasks())

    def _is_left_behind(self) -> bool:
        """A broker that was cut off or starved while the run stopped will never be told."""
        knocks = self._unanswered_knocks
        if (now := time.monotonic()) > self._next_knock:
            self._next_knock = now + self.run.lost / _KNOCKS
            seeds = enumerate(self.folder.manifest().seeds)
            knocks.append(now)
            if any(_listens(seed) for at, seed in seeds if at != self._config.seed):
                knocks.clear()
        if left := len(knocks) >= _LEAST_KNOCKS and knocks[-1] - knocks[0] >= self.run.lost:
            log.warning("Leaving: the ranks here have finished, and the seeds are gone.")
        return left

    def _all_finished(self) -> bool:
        """A status keeps a large run's coordinator busy for seconds, so it only has to confirm."""
        running = admin.progress(self.folder, via=self._card).running
        self._unanswered_knocks.clear()  # There is a coordinator, perhaps this very seed.
        states = {"running"} if self.run.components.keys() & running else self._states()
        if states - {"closed", "lost"}:
            self._idle_since = inf
            return False
        self._idle_since = min(self._idle_since, now := time.monotonic())
        return "lost" not in states or now - self._idle_since > self.run.lost

    def _states(self) -> set[str]:
        """Of the run file's ranks, and of unfinished machines. A detached rank need not join."""
        asked = time.monotonic()
        admin.keep(self.folder, status := admin.status(self.folder, via=self._card))
        self._next_look += min(10 * (time.monotonic() - asked), _LONGEST_REST)
        detached = {component.name for component in status.components if component.detached}
        machines = {
            "lost" if b.state == "down" else "running" for b in status.brokers if b.unfinished
        }
        return machines | {
            rank.state
            for rank in status.ranks
            if rank.component in self.run.components
            and not (rank.state == "absent" and rank.component in detached)
        }


def _listens(seed: str) -> bool:
    with suppress(OSError), socket.create_connection(split_address(seed), _LOOK_SECONDS):
        return True
    return False
