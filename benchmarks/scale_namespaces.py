"""`benchmarks.scale` on one host, with a network namespace and a folder for each machine.

It needs root, `ip`, `nft`, `nsenter` and `etcd`. The words after the number of machines go to
`benchmarks.scale`, but for `--dir` and `--token-file`. With `demo --lose K`, machine K is cut off
and killed some steps after it says that it may be. `--loss` chooses another way to lose it.
"""

import argparse
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from gridlink.launch.local import ONE_THREAD
from gridlink.launch.strays import send
from gridlink.util.durable import write_whole
from tests.chaos.network import Network, address, leave_host_network

_BEFORE_THE_LOSS = 15.0
LOSSES = {
    "silent": "it is cut off and killed",
    "killed": "its processes are killed, and its kernel closes their connections",
    "given-up": "it is silent, and `drain --lost` says so at once, as a scheduler might",
    "sick": "one of its ranks is killed, and so is its next life. The machine stays",
}
_GIVE_UP = """
import sys, time
from gridlink.client import admin
from gridlink.errors import ConfigError
from gridlink.wire.folder import RunFolder

while True:
    try:
        sys.exit(admin.drain(RunFolder(sys.argv[1]), sys.argv[2], lost=True))
    except ConfigError:  # The coordinator has yet to miss it.
        time.sleep(0.1)
"""


def measure(root: Path, count: int, words: list[str], gbit: float, loss: str = "silent") -> int:
    machines = range(count)
    network = Network([f"m{machine}" for machine in machines])
    for machine in machines if gbit else ():
        network.limit(machine, 1000 * gbit)
    (root / "hosts").write_text("\n".join(map(address, machines)))
    if not (root / "token").exists():
        write_whole(root / "token", secrets.token_hex(32).encode())
    victim = int(words[words.index("--lose") + 1]) if "--lose" in words else None
    if victim is not None:
        words = [*words, f"--lost-dir={root}/m{victim}"]
    processes, orphans = [], list[psutil.Process]()
    for machine in machines:
        command = [
            sys.executable,
            "-m",
            "benchmarks.scale",
            f"{root}/hosts",
            f"--machine={machine}",
        ]
        own = [f"--dir={root}/m{machine}", f"--token-file={root}/token"] * (words[0] == "demo")
        entered = [*network.enter(machine), *command, words[0], *own, *words[1:]]
        output = None if machine == count - 1 else subprocess.PIPE
        processes.append(subprocess.Popen(entered, stdout=output))
    try:
        if victim is not None and (said := processes[victim].stdout) and said.readline():
            time.sleep(_BEFORE_THE_LOSS)
            if loss in ("silent", "given-up"):
                network.cut([(victim, k) for k in machines] + [(k, victim) for k in machines])
            if loss == "sick":
                orphans = _sicken(processes[victim])
            else:
                _kill(processes[victim])
            if loss == "given-up":
                (run,) = (each.parent for each in root.glob("m0/*/run.json"))
                command = [sys.executable, "-c", _GIVE_UP, str(run), f"m{victim}"]
                subprocess.run([*network.enter(0), *command], check=True)
        return processes[-1].wait()
    finally:
        for process in processes:
            _kill(process)
        send(orphans, signal.SIGKILL)


def _sicken(machine: subprocess.Popen[bytes]) -> list[psutil.Process]:
    """Only the benchmark's own process ends there, which dates the loss. Gives those that stay."""
    (command,) = psutil.Process(machine.pid).children()
    machine.kill()
    ranks: set[psutil.Process] = set()
    for _ in range(2):
        while not (new := [each for each in command.children() if _is_rank(each, ranks)]):
            time.sleep(0.05)
        ranks.update(command.children())
        new[0].kill()
    return [command, *command.children(recursive=True)]


def _is_rank(process: psutil.Process, but: set[psutil.Process]) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process not in but and "benchmarks.scale_rank" in process.cmdline()
    return False


def _kill(machine: subprocess.Popen[bytes]) -> None:
    if machine.poll() is None:
        for process in [machine, *psutil.Process(machine.pid).children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.scale_namespaces", description=__doc__
    )
    parser.add_argument("--dir", type=Path, help="keep the machines' folders here")
    parser.add_argument("--gbit", type=float, default=0, help="limit each machine's link, with tc")
    ways = "; ".join(f"{name}: {text}" for name, text in LOSSES.items())
    parser.add_argument("--loss", choices=LOSSES, default="silent", help=ways)
    parser.add_argument("machines", type=int)
    parser.add_argument("words", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if not leave_host_network():
        sys.exit("This needs the right to make network namespaces, and ip, nft and nsenter.")
    os.environ.update(ONE_THREAD)
    root = options.dir or Path(tempfile.mkdtemp(prefix="gridlink-scale-"))
    root.mkdir(parents=True, exist_ok=True)
    if measure(root.absolute(), options.machines, options.words, options.gbit, options.loss):
        sys.exit(f"See {root}")
    if not options.dir:
        shutil.rmtree(root)


if __name__ == "__main__":
    main()
