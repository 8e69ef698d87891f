"""The demo under `gridlink broker --share`, with a network namespace and a folder for each machine.

It needs root, `ip`, `nft`, `nsenter` and `etcd`. Other options go to `gridlink demo`.
With `--lose`, the run is stopped and resumed, and then an ocean machine is cut off and killed.
"""

import argparse
import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from benchmarks import scale
from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.summary import summarize
from gridlink.launch.local import ONE_THREAD
from tests.chaos.network import Network, address, leave_host_network

_GRIDLINK = sys.executable, "-m", "gridlink"
_PATIENCE = 120.0


class Cluster:
    """Its last machine is a spare."""

    def __init__(self, root: Path, demo_options: list[str], spare: bool) -> None:
        self.root, self.all = root, root / "all"
        subprocess.run(
            [*_GRIDLINK, "demo", "--prepare", "--dir", self.all, *demo_options], check=True
        )
        self.scenario = Scenario.load(self.all)
        self.machines = range(self.scenario.machines + spare)
        self.network = Network([f"m{machine}" for machine in self.machines])
        self.folders = [root / f"m{machine}" for machine in self.machines]
        for folder in self.folders:
            shutil.copytree(self.all, folder, ignore=shutil.ignore_patterns("start"))
        (root / "token").touch(0o600)
        (root / "token").write_text(secrets.token_hex(32))
        self.shares: list[subprocess.Popen[bytes]] = []

    def start(self) -> None:
        seeds, count = ",".join(f"{address(k)}:7700" for k in range(3)), self.scenario.machines
        self.shares = []
        for machine, folder in zip(self.machines, self.folders, strict=True):
            command = [*_GRIDLINK, "broker", str(folder / "demo.toml"), "--dir", str(folder)]
            command += [
                "--token-file",
                str(self.root / "token"),
                "--listen",
                "0.0.0.0",
                "--seeds",
                seeds,
            ]
            command += ["--share", f"{machine}/{count}" if machine < count else "spare"]
            with open(folder / "share.log", "ab") as log:
                entered = [*self.network.enter(machine), *command]
                self.shares.append(subprocess.Popen(entered, stdout=log, stderr=log))

    def models(self) -> np.ndarray:
        for folder in self.folders:
            shutil.copytree(folder / "results", self.all / "results", dirs_exist_ok=True)
        return np.concatenate([Ledger(self.all).gather(self.scenario, name) for name in MODELS])

    def await_all(self, field: str, since: float, step: int | None = None) -> None:
        """Until every model rank has noted a time after `since`."""
        give_up = time.monotonic() + _PATIENCE + (step or 0) * self.scenario.step_seconds
        while time.monotonic() < give_up:
            time.sleep(2)
            with suppress(EOFError, ValueError):  # A rank is just making its file.
                times = self.models()[field]
                if (times if step is None else times[:, step]).min() > since:
                    return
        sys.exit(f"FAILED: the run is stuck. See {self.root}")

    def kill(self, machine: int) -> None:
        with suppress(psutil.NoSuchProcess):
            supervisor = psutil.Process(self.shares[machine].pid)
            for process in [supervisor, *supervisor.children(recursive=True)]:
                with suppress(psutil.NoSuchProcess):
                    process.kill()

    def show(self, title: str, *names: str) -> None:
        self.models()
        figures = scale.report(self.all)
        print(
            title,
            json.dumps({n: np.round(figures[n], 2).tolist() for n in names or figures}),
            flush=True,
        )


def lose_a_machine(cluster: Cluster) -> None:
    every, victim = cluster.scenario.checkpoint_steps, cluster.scenario.machines // 5
    cluster.await_all("ended", 0, every + 1)
    down = [*cluster.network.enter(victim), *_GRIDLINK, "down", "--dir", cluster.folders[victim]]
    subprocess.run(down, check=True)
    for share in cluster.shares:
        share.wait(_PATIENCE)
    began = time.time()
    cluster.start()
    cluster.await_all("resumed", began)
    cluster.show("next job:", "spread_of_starts_s", "last_start_to_first_frames_s")
    cluster.await_all("ended", began, 2 * every + 1)

    others = [machine for machine in cluster.machines if machine != victim]
    cluster.network.cut([(victim, k) for k in others] + [(k, victim) for k in others])
    lost = time.time()
    cluster.kill(victim)
    if failed := [machine for machine in others if cluster.shares[machine].wait(_PATIENCE)]:
        sys.exit(f"FAILED on machines {failed}. See {cluster.root}")
    models = cluster.models()
    again = models[models["launched"] > lost]
    back = again["resumed"].max() - lost
    print(f"{len(again)} ranks restarted, and had frames {back:.1f} s after the loss")
    for file in cluster.root.glob("m[012]/logs/m?.log"):
        for line in file.read_text().splitlines():
            if f"broker m{victim} " in line or f"shard m{victim} " in line:
                print(line, f"(lost at second {lost % 60:.3f})")
    _add_lost_records(cluster.folders[victim] / "results", cluster.all / "results")


def _add_lost_records(lost: Path, results: Path) -> None:
    """The spare's ranks have no record of the steps before their checkpoint."""
    for file in lost.glob("*.npy"):
        before, after = np.load(file), np.load(results / file.name)
        for name in ("joined", "started"):
            after[name] = before[name]
        for name in ("exchange", "sent", "received", "ended"):
            after[name] = np.where(after["ended"], after[name], before[name])
        after["values"] = np.maximum(before["values"], after["values"])
        after["wrong"] += before["wrong"]
        np.save(results / file.name, after)


def measure(cluster: Cluster, lose: bool) -> None:
    cluster.start()
    cluster.await_all("resumed", 0)
    cluster.show("first job:", "spread_of_starts_s", "last_start_to_first_frames_s")
    watchers = [
        threading.Thread(target=scale.watch, args=[folder], daemon=True)
        for folder in cluster.folders
    ]
    start = time.time() + 2
    for folder, watcher in zip(cluster.folders, watchers, strict=True):
        Ledger(folder).set_start(start)
        if not lose:
            watcher.start()
    if lose:
        return lose_a_machine(cluster)
    if any(share.wait() for share in cluster.shares):
        sys.exit(f"FAILED: see {cluster.root}")
    cluster.show("run:")


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.scale_namespaces", description=__doc__
    )
    parser.add_argument("--lose", action="store_true")
    options, demo_options = parser.parse_known_args()
    if not leave_host_network():
        sys.exit("This needs the right to make network namespaces, and ip, nft and nsenter.")
    os.environ.update(ONE_THREAD)
    if options.lose:
        demo_options += ["--checkpoint-steps", "4", "--steps", "16"]
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="gridlink-scale-")), demo_options, options.lose)
    try:
        measure(cluster, options.lose)
    finally:
        for machine, share in enumerate(cluster.shares):
            if share.poll() is None:
                cluster.kill(machine)
    summary = summarize(cluster.all, whole_archive=False)
    print(f"{summary.checked_values:,} values checked, {summary.wrong_values} wrong")
    if summary.faults:
        sys.exit("FAILED: " + "; ".join(summary.faults))
    shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
