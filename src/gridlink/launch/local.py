"""Starts and stops a run's brokers on this machine."""

import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Collection
from contextlib import suppress

import psutil

from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, GridlinkError, NotSaved, PeerLost, Timeout
from gridlink.launch import locks
from gridlink.launch.redecompose.export import carry_over, drop_taken
from gridlink.launch.resume import begin_job, refuse_memory_only, resumed
from gridlink.util.durable import write_whole
from gridlink.util.logs import tail
from gridlink.util.threads import ONE_THREAD
from gridlink.wire.folder import BrokerInfo, RunFolder, RunManifest

log = logging.getLogger(__name__)

START_TIMEOUT = 120.0
"""Beyond `timeouts.lost`, which a cold start may spend waiting for a holder."""
STOP_TIMEOUT = 60.0
_SEEING_OFF = 15.0
"""A seed stays until the other machines' brokers have left, and SIGTERM would cut that short."""


def up(
    run: RunSpec,
    folder: RunFolder,
    brokers: int | None = None,
    simulate_machines: bool = False,
    redecompose: bool = False,
) -> None:
    """Start the brokers that are missing, and return when all serve.

    `brokers` is 3 by default, or as many as the folder had.
    """
    with locks.turn(folder) as turn:
        carry_over(run, folder, redecompose)
        manifest = local_manifest(run, folder, brokers, simulate_machines)
        begin_job(folder, manifest)
        running = locks.running(folder)
        missing = [name for name in manifest.local if name not in running]
        stale = {card for card in folder.cards() if card.name in missing}

        def check() -> None:
            for name in missing:
                if locks.holder(folder, name) is None:
                    path = folder.log_file(name)
                    raise GridlinkError(f"Broker {name} did not start. From {path}:\n{tail(path)}")

        try:
            _fork(folder, missing, turn)
            await_brokers(folder, manifest.local, stale, check)
        except BaseException:
            if not running:
                started = locks.processes(folder).values()
                _end(started, _relatives(started))
            raise


def revive(folder: RunFolder) -> None:
    """Start the brokers that crashed, unless the run was stopped. Does not wait for them."""
    with locks.turn(folder) as turn:
        if not folder.stopped_file.exists():
            _fork(folder, [b for b in folder.manifest().local if locks.crashed(folder, b)], turn)


def down(folder: RunFolder) -> bool:
    """Have the brokers write what they hold to disk, and leave none of them running here.

    False if those of other machines could not be told.
    """
    manifest = folder.manifest()
    with locks.turn(folder):
        processes = locks.processes(folder)
        relatives = _relatives(processes.values())
        _signal(processes.values(), signal.SIGCONT)
        unsaved, told = None, False
        was_stopped = folder.stopped_file.exists()
        may_lead = manifest.seeds or set(manifest.local[:3]) & set(processes)
        if may_lead and (processes or not was_stopped):
            try:
                admin.stop(folder, timeout=STOP_TIMEOUT)
                told = True
            except NotSaved as error:
                unsaved, told = error, True
            except PeerLost as error:
                unsaved = NotSaved(f"Only this machine's brokers have stopped. {error}")
            except GridlinkError as error:
                log.warning("%s Stopping this machine's brokers one by one.", error)
        write_whole(folder.stopped_file, b"")
        if told and manifest.seeds:
            _outliving(processes.values(), _SEEING_OFF)
        _end(processes.values(), relatives)
        has_store = manifest.outer_seed or not manifest.seeds
        if processes and has_store and not (folder.store_file.exists() or folder.removed):
            raise NotSaved(
                f"The brokers have stopped, but {folder.store_file} is gone, and without the "
                "coordinator's records the run cannot resume. If it was moved, put it back."
            )
        drop_taken(folder)
    if unsaved:
        raise unsaved
    return told or was_stopped or not manifest.seeds


def local_manifest(
    run: RunSpec, folder: RunFolder, brokers: int | None, simulate_machines: bool
) -> RunManifest:
    before = folder.manifest() if folder.manifest_file.exists() else None
    if before and before.seeds and locks.running(folder):
        raise ConfigError(f"The run in {folder.path} is live, and its brokers were given seeds.")
    had = brokers_before(folder)
    count = brokers or had or 3
    if count < 2:
        raise ConfigError("A run needs at least two brokers, for two copies of each piece.")
    if count < had:
        raise ConfigError(
            f"{folder.path} holds the data of {had} brokers, so it cannot resume with {count}. "
            "Leave out --brokers."
        )
    if before and simulate_machines and not before.simulated and locks.running(folder):
        raise ConfigError("Stop the run with `gridlink down` before adding --simulate-machines.")
    simulated = simulate_machines or bool(before and before.simulated)
    if not simulated:
        refuse_memory_only(run)
    return RunManifest(run=resumed(run, folder), local=broker_names(count), simulated=simulated)


def broker_names(count: int) -> list[str]:
    return [f"b{index}" for index in range(count)]


def brokers_before(folder: RunFolder) -> int:
    """How many numbered brokers may have data in the folder."""
    if not folder.manifest_file.exists():
        return 0
    manifest, cards = folder.manifest(), folder.cards()
    if manifest.seeds and cards and not folder.store_file.exists():
        raise ConfigError(f"{folder.path} is one machine's part of a run. Use `gridlink broker`.")
    has_store = folder.store_file.exists() and folder.store_file.stat().st_size
    if not has_store and any(folder.data_dir("").glob("*/*.shard")):
        raise ConfigError(
            f"{folder.store_file} is empty or gone, and without it the brokers would overwrite the "
            "steps that they hold. Restore it from a copy, or start the run in a new folder."
        )
    return len(manifest.local or cards)


def await_brokers(
    folder: RunFolder, names: list[str], stale: Collection[BrokerInfo], check: Callable[[], None]
) -> None:
    """Wait until the coordinator has each, in a life that is not `stale`. `check` may raise."""
    timeout = START_TIMEOUT + folder.manifest().run.lost
    deadline = time.monotonic() + timeout
    waiting = names
    while True:
        check()
        with suppress(Timeout):
            brokers = admin.status(folder, 1).brokers
            heard = {(b.name, b.pid, b.address) for b in brokers if b.state != "down"}
            cards = (card for card in folder.cards() if card not in stale)
            serving = {card.name for card in cards if (card.name, card.pid, card.address) in heard}
            waiting = [name for name in names if name not in serving]
        if not waiting:
            return
        if time.monotonic() > deadline:
            raise Timeout(
                f"Not serving after {timeout:.0f} s: {', '.join(waiting[:10])}. "
                f"See {folder.log_file(waiting[0])}."
            )
        time.sleep(0.05)


def _fork(folder: RunFolder, names: list[str], turn: int) -> None:
    """The fork server shares our turn, so that nobody looks for its brokers before they exist."""
    if not names:
        return
    with subprocess.Popen(
        [sys.executable, "-P", "-m", "gridlink.launch.fork_server", folder.path, str(turn)],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=os.environ | ONE_THREAD,
        pass_fds=[turn],
        start_new_session=True,
    ) as fork_server:
        assert fork_server.stdin and fork_server.stdout
        try:
            with fork_server.stdin:
                fork_server.stdin.write(" ".join(names))
            complaint = fork_server.stdout.read()
        finally:
            fork_server.stdout.read()  # Nor may we, when interrupted.
    if fork_server.returncode:
        raise GridlinkError(f"Cannot start the brokers:\n{complaint}")
    if complaint:
        log.warning("While starting the brokers:\n%s", complaint)


def _relatives(brokers: Collection[psutil.Process]) -> list[psutil.Process]:
    """Their fork servers, and their children, which look after the store."""
    pids = {broker.pid for broker in brokers}
    everyone = list(psutil.process_iter(["ppid", "name"]))
    parents = {process.info["ppid"] for process in everyone if process.pid in pids}
    return [
        process
        for process in everyone
        if process.info["ppid"] in pids
        or (process.pid in parents and process.info["name"] == locks.FORK_SERVER)
    ]


def _end(brokers: Collection[psutil.Process], relatives: list[psutil.Process]) -> None:
    _signal(brokers, signal.SIGTERM)
    for broker in _outliving(brokers, STOP_TIMEOUT):
        log.warning("Killing process %d, which did not stop in %.0f s.", broker.pid, STOP_TIMEOUT)
    _signal(brokers, signal.SIGKILL)
    _signal(_outliving(relatives, 5), signal.SIGKILL)
    if stuck := _outliving([*brokers, *relatives], STOP_TIMEOUT):
        raise GridlinkError(f"Process {stuck[0].pid} survives SIGKILL. Is its disk hanging?")


def _signal(processes: Collection[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _outliving(processes: Collection[psutil.Process], timeout: float) -> list[psutil.Process]:
    deadline = time.monotonic() + timeout
    while (alive := list(filter(is_alive, processes))) and time.monotonic() < deadline:
        time.sleep(0.02)
    return alive


def is_alive(process: psutil.Process) -> bool:
    """A main thread is a zombie while the other threads, and so the files and locks, remain."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False
