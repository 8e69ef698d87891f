"""What brokers, seeds and supervisors take of a core while the models compute.

Five machines on this host run under `gridlink broker --share`, with etcd, each bound to one core.
Their ranks exchange a few cells once in each step, so all but a trace of the cost is background.
"""

import argparse
import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

import gridlink
from gridlink.client import admin
from gridlink.wire.folder import RunFolder

_MACHINES, _RANKS = 5, 10
_COMPONENT = """
[components.{name}]
ranks = {ranks}
command = "{python} -m benchmarks.idle --step-seconds {step} --rank"
checkpoint_every = 1000
outputs.state = {{ every = 1, fields = ["value"] }}
inputs.other = "{other}.state"
"""


def model(step_seconds: float) -> None:
    grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 9), np.linspace(-90, 90, _RANKS + 1))
    cells = 8 * int(os.environ["GRIDLINK_RANK"]) + np.arange(8)
    with gridlink.join(os.environ["GRIDLINK_COMPONENT"], grid=grid, cells=cells) as link:
        for step in range(1000):
            link.put("state", step, {"value": np.full(8, float(step))})
            assert np.allclose(link.get("other", step)["value"], step)
            time.sleep(step_seconds - time.time() % step_seconds)


def start(directory: Path, step_seconds: float, ending: ExitStack) -> list[psutil.Process]:
    pairs = ("ocean", "air"), ("air", "ocean")
    settings = {"ranks": _RANKS, "python": sys.executable, "step": step_seconds}
    text = "".join(_COMPONENT.format(name=name, other=other, **settings) for name, other in pairs)
    (directory / "run.toml").write_text(text)
    (directory / "token").touch(0o600)
    (directory / "token").write_text(secrets.token_hex(16))
    port = 20000 + os.getpid() % 5000 * 2  # below those that the kernel gives to connections
    seeds = ",".join(f"127.0.0.{2 + k}:{port}" for k in range(3))
    cores, machines = sorted(os.sched_getaffinity(0)), []
    for k in range(_MACHINES):
        command = ["taskset", "-c", str(cores[-1 - k % len(cores)])]
        command += [sys.executable, "-m", "gridlink", "broker", "run.toml", "--dir", f"m{k}"]
        command += ["--name", f"m{k}", "--machine", f"m{k}", "--listen", f"127.0.0.{2 + k}"]
        command += ["--seeds", seeds, "--token-file", "token", "--share", f"{k}/{_MACHINES}"]
        variables = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        machine = subprocess.Popen(command, cwd=directory, env=variables)
        ending.callback(machine.wait)
        machines.append(machine)
    ending.callback(lambda: [machine.terminate() for machine in machines])
    return [psutil.Process(machine.pid) for machine in machines]


def role(process: psutil.Process) -> str:
    line = " ".join(process.cmdline())
    signs = {
        "launch.broker_config": "broker",
        "embedded_etcd.supervisor": "proxy",
        "--data-dir": "etcd",
    }
    return next((name for sign, name in signs.items() if sign in line), "ranks")


def usage(machine: psutil.Process) -> dict[str, np.ndarray]:
    """By role: seconds on a core, and the turns that it was given."""
    found: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(2))
    for process in (machine, *machine.children(recursive=True)):
        seconds = time.clock_gettime(~process.pid << 3 | 2)  # as clock_getcpuclockid gives it
        files = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
        turns = sum(int(file.read_text().split()[2]) for file in files)
        found["supervisor" if process is machine else role(process)] += seconds, turns
    return found


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.idle", description=__doc__)
    parser.add_argument("--step-seconds", type=float, default=1e6, help="by default, no step ends")
    parser.add_argument("--seconds", type=float, default=10, help="to settle, and then to measure")
    parser.add_argument("--rank", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.rank:
        return model(options.step_seconds)
    with tempfile.TemporaryDirectory(prefix="gridlink-idle-") as name, ExitStack() as ending:
        machines, folder = start(Path(name), options.step_seconds, ending), Path(name) / "m0"
        while not RunFolder(folder).cards():
            if machines[0].status() == psutil.STATUS_ZOMBIE:
                sys.exit("FAILED: the first machine did not start")
            time.sleep(0.1)
        while len(admin.progress(RunFolder(folder), 60).unput) < 2:
            time.sleep(1)
        brokers = admin.status(RunFolder(folder)).brokers
        time.sleep(options.seconds)
        before = [usage(machine) for machine in machines]
        time.sleep(options.seconds)
        after = [usage(machine) for machine in machines]
        print("Percent of a core, and wake-ups a second")
        for k, (broker, then, now) in enumerate(zip(brokers, before, after, strict=True)):
            kind = "coordinator" if broker.coordinator else "seed" if k < 3 else "other"
            rates = {part: (now[part] - then[part]) / options.seconds for part in sorted(now)}
            cells = (f"{part} {100 * r[0]:5.2f} {r[1]:4.0f}" for part, r in rates.items())
            print(f"{kind:12}", "   ".join(cells))


if __name__ == "__main__":
    main()
