"""One machine of a run that has a broker on each, and no shared file system."""

import logging
import re
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gridlink.client import control
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, GridlinkError, Timeout
from gridlink.launch import claims
from gridlink.launch.keeper import Keeper
from gridlink.launch.local import local_manifest
from gridlink.launch.resume import refuse_memory_only, resumed
from gridlink.launch.sites import Site
from gridlink.launch.station import Station, is_loopback, local_station, locate, split_address
from gridlink.launch.tasks import Task
from gridlink.wire.folder import Manifest, RunFolder

log = logging.getLogger(__name__)

SHORTEST_TOKEN = 16
LONGEST_TOKEN = 256


def settle(
    run: RunSpec,
    folder: RunFolder,
    station: Station,
    seeds: Sequence[str],
    token_file: Path | None,
    own_machine: bool = False,
) -> Station:
    """Make the folder ready for this broker, and work out its place in the run.

    Without seeds it is one of the local brokers of `up`. `own_machine` says that the user named
    its machine, which may then be a simulated one.
    """
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", station.name):
        raise ConfigError('A broker\'s --name is 1 to 64 letters, digits, "_", "-" and ".".')
    if station.etcd and not seeds:
        raise ConfigError("--etcd needs --seeds: the brokers that may be the coordinator.")
    if len(set(seeds)) < len(seeds):
        raise ConfigError("--seeds names one address twice.")
    token = _read_token(token_file) if token_file else None
    with claims.turn(folder):
        if not folder.token_file.exists():
            if seeds and not token:
                raise ConfigError(
                    "Give every machine the same --token-file. To make one:\n"
                    "    (umask 077; openssl rand -hex 32 > token)"
                )
        elif token and token != folder.token():
            raise ConfigError(
                f"{folder.path} belongs to a run with another token than {token_file}."
            )
        if seeds:
            if folder.store_file.exists():
                raise ConfigError(f"{folder.path} holds a run that was started without --seeds.")
            station = locate(station, seeds)
            if not own_machine and all(is_loopback(split_address(seed)[0]) for seed in seeds):
                refuse_memory_only(run)
            manifest = Manifest(run=resumed(run, folder), seeds=list(seeds))
        else:
            manifest = local_manifest(run, folder, None, False)
            usual = local_station(station.name, manifest)
            machine = station.machine if own_machine else usual.machine
            station = replace(station, machine=machine, seed=usual.seed, shared_host=True)
        folder.create(manifest, token)
        folder.stopped_file.unlink(missing_ok=True)
    return station


def _read_token(path: Path) -> str:
    try:
        with open(path, "rb") as file:
            token = file.read(LONGEST_TOKEN + 3).strip()
        open_to_others = path.stat().st_mode & 0o077
    except OSError as error:
        raise ConfigError(f"Cannot read the token file {path}: {error.strerror}.") from None
    if not re.fullmatch(rb"[!-~]{%d,%d}" % (SHORTEST_TOKEN, LONGEST_TOKEN), token):
        raise ConfigError(
            f"{path} must hold one word of {SHORTEST_TOKEN} to {LONGEST_TOKEN} ASCII characters, "
            "such as `openssl rand -hex 32` prints."
        )
    if open_to_others:
        raise ConfigError(f"Other users can read the token. Run: chmod 600 {path}")
    return token.decode()


def parse_share(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,9})/(\d{1,9})", text)
    if not match or int(match[1]) >= int(match[2]):
        raise ConfigError(f'--share is I/N, for machine I of N and counting from 0, not "{text}".')
    return int(match[1]), int(match[2])


class Share(Site):
    """This machine's broker, and one of `count` equal blocks of the run's ranks."""

    def __init__(
        self, run: RunSpec, folder: RunFolder, station: Station, index: int, count: int
    ) -> None:
        super().__init__(run, folder)
        self._station, self._index, self._count = station, index, count
        self._next_look = 0.0
        self._last_activity = time.monotonic()

    def tasks(self) -> list[Task]:
        everyone = super().tasks()
        for task in everyone:
            if task.rank is None:
                raise ConfigError(
                    f"The command of {task.component} starts its own ranks, so --share cannot "
                    "deal them out. Remove it from the run file, and start it yourself."
                )
            task.variables = {"GRIDLINK_BROKER": self._station.name}
        first, last = (i * len(everyone) // self._count for i in (self._index, self._index + 1))
        return everyone[first:last]

    def start(self) -> None:
        self._keeper = Keeper(self._station, self.folder)

    def watch(self) -> None:
        self._keeper.watch()

    def is_over(self) -> bool:
        """The broker serves other machines until a seed sees that all ranks have finished."""
        if self._station.seed is not None and time.monotonic() > self._next_look:
            with suppress(Timeout):
                if self._all_finished():
                    control.stop(self.folder)
            self._next_look = time.monotonic() + 1
        return not self._keeper.watch()

    def stop(self, failed: bool) -> None:
        try:
            if failed and self._keeper.watch():
                control.stop(self.folder)
        except GridlinkError as error:
            log.warning("The other machines may still be running: %s", error)
        finally:
            self._keeper.stop()

    def _all_finished(self) -> bool:
        ranks = control.status(self.folder, timeout=2).ranks
        states = [rank.state for rank in ranks if rank.component in self.run.components]
        expected = sum(spec.ranks for spec in self.run.components.values())
        if len(states) < expected or set(states) - {"closed", "lost"}:
            self._last_activity = time.monotonic()
            return False
        return "lost" not in states or time.monotonic() - self._last_activity > self.run.lost
