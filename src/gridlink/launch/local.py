"""Starts and stops a run's brokers on this machine."""

import errno
import fcntl
import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec.structs import replace

from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.edits.handover import carry_over, drop_taken
from gridlink.errors import ConfigError, GridlinkError, NotSaved, PeerLost, Timeout
from gridlink.folder import locks, saved_copies, stop_note
from gridlink.launch.broker_config import split_address
from gridlink.launch.resume import begin_job, refuse_memory_only, resumed
from gridlink.launch.strays import all_processes, is_alive, send
from gridlink.util.durable import sync_folder
from gridlink.util.logs import tail
from gridlink.util.threads import ONE_THREAD
from gridlink.wire import heirs
from gridlink.wire.folder import BrokerInfo, RunFolder, RunManifest
from gridlink.wire.messages import Relaunch

log = logging.getLogger(__name__)

START_TIMEOUT = 120.0
"""Beyond `timeouts.lost`, which a cold start may spend waiting for a holder."""
STARTS = 3
"""How many a broker is given, before it has served."""
STOP_TIMEOUT = 60.0
"""How long a broker that is to end may write nothing."""
_SILENCE = 45.0
"""How long `down` waits for a coordinator that does nothing, as when its disk is full."""
_KNOCK_SECONDS = 2.0
_SEEING_OFF = 15.0
"""A seed stays until the other machines' brokers have left, and SIGTERM would cut that short."""


def up(
    run: RunSpec,
    folder: RunFolder,
    brokers: int | None = None,
    simulate_machines: bool = False,
    redecompose: bool = False,
    remask: bool = False,
) -> None:
    """Start the brokers that are missing, and return when all serve.

    `brokers` is 3 by default, or as many as the folder had.
    """
    with locks.turn(folder) as turn:
        _local_brokers(run, folder, brokers, simulate_machines)  # It refuses before any edit.
        carry_over(run, folder, redecompose, remask)
        manifest = local_manifest(run, folder, brokers, simulate_machines)
        begin_job(folder, manifest)
        running = locks.running(folder)
        missing = [name for name in manifest.local if name not in running]
        stale = {card for card in folder.cards() if card.name in missing}
        starts = Counter(missing)

        def check() -> None:
            """One that has not been refused may have been killed, or have met an outage."""
            for name in (name for name in missing if locks.holder(folder, name) is None):
                path = folder.log_file(name)
                if starts[name] == STARTS or "ConfigError: " in tail(path, lines=1):
                    raise GridlinkError(f"Broker {name} did not start. From {path}:\n{tail(path)}")
                starts[name] += 1
                stale.update(card for card in folder.cards() if card.name == name)
                _fork(folder, [name], turn)

        try:
            _fork(folder, missing, turn)
            await_brokers(folder, manifest.local, stale, check)
        except BaseException as error:
            if not running:
                _abandon_start(folder, isinstance(error, KeyboardInterrupt))
            raise
        if not (running or locks.supervised(folder)):  # The last job's closes end with it.
            admin.tell(folder, Relaunch(1, {}, job=[*run.components]), START_TIMEOUT)


def revive(folder: RunFolder, names: Collection[str]) -> None:
    """Start those of them that crashed, unless the run was stopped. Does not wait for them."""
    with locks.turn_within_job(folder) as turn:
        if not folder.stopped_file.exists():
            _fork(folder, [name for name in names if locks.crashed(folder, name)], turn)


def down(folder: RunFolder) -> None:
    """Have the brokers write what they hold to disk, and leave none of them running here.

    Raises `NotSaved` unless the coordinator, or else the disks, show two copies of every shard.
    """
    folder.manifest()
    with locks.turn_within_job(folder):
        _down(folder)


def down_own_job(folder: RunFolder) -> None:
    """As `down`, for a supervisor. If a later job has begun, the brokers are left to that one."""
    folder.manifest()
    with locks.turn_within_job(folder):
        if not folder.resumed_file.exists():
            _down(folder)
        elif not stop_note.in_file(folder.resumed_file).saved:
            raise NotSaved(
                "The `gridlink down` that ended this job did not leave every step on two disks, "
                "and says why. The next job has begun from what the disks have."
            )


def _abandon_start(folder: RunFolder, sound: bool) -> None:
    """The coordinator may have opened the shards already, and only `down` closes them.

    Brokers that could not all start may have the wrong records or disks, and do nothing more.
    """
    if sound:
        with suppress(GridlinkError, OSError):
            return _down(folder)
    started = locks.processes(folder).values()
    _end(folder, started, _relatives(started))


def _down(folder: RunFolder) -> None:
    locks.refuse_originals_brokers(folder)
    manifest, processes = folder.manifest(), locks.processes(folder)
    relatives = _relatives(processes.values())
    send(processes.values(), signal.SIGCONT)
    apart = bool(manifest.seeds and not manifest.outer_seed)
    if manifest.seeds:  # Apart, a `stopped` file tells only of this machine's last job.
        may_lead = apart or bool(locks.running(folder))
    else:
        may_lead = any(name in processes for name in manifest.local[:3])
    refusal: GridlinkError | None = None
    if may_lead:
        try:
            admin.stop(folder, timeout=_SILENCE)
        except GridlinkError as error:
            refusal = error
    answered = may_lead and (refusal is None or isinstance(refusal, NotSaved))
    with suppress(OSError):  # So that no supervisor starts a broker again. The disk may be full.
        folder.stopped_file.touch(0o600)
        sync_folder(folder.path)
    if answered and manifest.seeds:
        _outliving(processes.values(), _SEEING_OFF)
    _end(folder, processes.values(), relatives)
    if apart:
        return _settle_apart(folder, refusal, was_idle=not processes)
    if folder.removed:
        raise NotSaved(f"The brokers have stopped, but {folder.displacement()}.")
    if processes and not folder.store_file.exists():
        raise NotSaved(
            f"The brokers have stopped, but {folder.store_file} is gone, and without the "
            "coordinator's records the run cannot resume. If it was moved, put it back."
        )
    if isinstance(refusal, NotSaved):
        raise refusal
    if isinstance(refusal, PeerLost) or (not answered and locks.running(folder)):
        raise NotSaved(f"Only this machine's brokers have stopped. {refusal or ''}")
    if not answered:
        saved_copies.require_two(folder)
    with suppress(OSError):
        stop_note.write(folder, replace(stop_note.read(folder), saved=True))
    drop_taken(folder)


def _settle_apart(folder: RunFolder, refusal: GridlinkError | None, was_idle: bool) -> None:
    """Where machines share no folder, an earlier stop counts only if no seed has started again."""
    note = stop_note.read(folder)
    unanswered = isinstance(refusal, Timeout)
    if unanswered and note.saved and (not was_idle or all(map(_refuses, folder.manifest().seeds))):
        return
    if not unanswered:  # Silence does not disprove the note either.
        with suppress(OSError):
            stop_note.write(folder, replace(note, saved=refusal is None))
    if isinstance(refusal, NotSaved):
        raise refusal
    if refusal:
        raise NotSaved(
            "No broker runs on this machine now, but others may, and the run's steps are not known "
            f"to be on two disks. {refusal}"
        )


def _refuses(seed: str) -> bool:
    """Whether its machine says that nothing listens there. Silence proves nothing."""
    try:
        socket.create_connection(split_address(seed), _KNOCK_SECONDS).close()
    except OSError as error:
        return error.errno == errno.ECONNREFUSED
    return False


def local_manifest(
    run: RunSpec, folder: RunFolder, brokers: int | None, simulate_machines: bool
) -> RunManifest:
    names, simulated = _local_brokers(run, folder, brokers, simulate_machines)
    return RunManifest(run=resumed(run, folder), local=names, simulated=simulated)


def _local_brokers(
    run: RunSpec, folder: RunFolder, brokers: int | None, simulate_machines: bool
) -> tuple[list[str], bool]:
    """Their names, and whether each is a machine of its own. It changes nothing."""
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
    return broker_names(count), simulated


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
    if not has_store and heirs.shard_files(folder.data_dir("")):
        raise ConfigError(
            f"{folder.store_file} is empty or gone, and without it the brokers would overwrite the "
            "steps that they hold. Restore it from a copy, or start the run in a new folder."
        )
    numbers = (int(card.name[1:]) + 1 for card in cards if card.name[1:].isdecimal())
    return len(manifest.local) or max([len(cards), *numbers])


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
    turn = fcntl.fcntl(turn, fcntl.F_DUPFD_CLOEXEC, 3)  # It may have a closed stream's number.
    with (
        open(turn, "ab"),
        subprocess.Popen(
            [sys.executable, "-P", "-m", "gridlink.launch.fork_server", folder.path, str(turn)],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=os.environ | ONE_THREAD,
            pass_fds=[turn],
            start_new_session=True,
        ) as fork_server,
    ):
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
    everyone = all_processes(["ppid", "name"])
    parents = {process.info["ppid"] for process in everyone if process.pid in pids}
    return [
        process
        for process in everyone
        if process.info["ppid"] in pids
        or (process.pid in parents and process.info["name"] == locks.FORK_SERVER)
    ]


def await_writers(folder: RunFolder, running: Callable[[], bool]) -> bool:
    """Wait for brokers to end, for as long as their disks take more. False if they have not."""
    most = Counter[Path]()
    deadline, next_look = time.monotonic() + STOP_TIMEOUT, time.monotonic() + 1
    while running():
        if (now := time.monotonic()) > next_look:
            next_look = now + 1
            if (sizes := _stored_bytes(folder)) - most:
                most, deadline = most | sizes, time.monotonic() + STOP_TIMEOUT
            elif now > deadline:
                return False
        time.sleep(0.02)
    return True


def _stored_bytes(folder: RunFolder) -> Counter[Path]:
    """For each copy of a shard, since one may remove old files while another is still writing."""
    sizes = Counter[Path]()
    for file in heirs.shard_files(folder.data_dir("")):
        with suppress(OSError):
            sizes[file.with_suffix("").with_suffix("")] += file.stat().st_size
    return sizes


def _end(
    folder: RunFolder, brokers: Collection[psutil.Process], relatives: list[psutil.Process]
) -> None:
    send(brokers, signal.SIGTERM)
    await_writers(folder, lambda: any(map(is_alive, brokers)))
    for broker in filter(is_alive, brokers):
        log.warning("Killing process %d, which wrote nothing for %.0f s.", broker.pid, STOP_TIMEOUT)
    send(brokers, signal.SIGKILL)
    send(_outliving(relatives, 5), signal.SIGKILL)
    if stuck := _outliving([*brokers, *relatives], STOP_TIMEOUT):
        raise GridlinkError(f"Process {stuck[0].pid} survives SIGKILL. Is its disk hanging?")


def _outliving(processes: Collection[psutil.Process], timeout: float) -> list[psutil.Process]:
    deadline = time.monotonic() + timeout
    while (alive := list(filter(is_alive, processes))) and time.monotonic() < deadline:
        time.sleep(0.02)
    return alive
