"""The large run's 10,000 ranks and 1,000 brokers on one host, to load the coordinator.

Ranks are threads, the grids are small, and a step is long, so that the host can keep up. So this
measures set-up, `status`, the coordinator's work and the loss of a broker, and says nothing of
exchange time.
"""

import argparse
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from math import inf
from multiprocessing import get_context
from pathlib import Path

import psutil
from msgspec import structs

from gridlink.apps.demo import driver
from gridlink.apps.demo.consumers import run_consumer
from gridlink.apps.demo.model import Model
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.scenario import LARGE, MODELS
from gridlink.apps.demo.summary import summarize
from gridlink.apps.demo.world import World
from gridlink.client import admin
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import Status

_THREADS = 25


def run_ranks(job: driver.Job, ranks: list[tuple[str, int]]) -> None:
    world, directory = World(job.scenario), job.handle.path
    splits = {name: world.split(name) for name in MODELS}

    def run(name: str, rank: int) -> None:
        record = job.records[name][rank, ...]
        if name in MODELS:
            Model(world, name, rank, splits[name](rank), record).run(directory)
        else:
            run_consumer(world, name, rank, record, directory)

    groups = [[who] for who in ranks if who[0] not in MODELS]  # netCDF is not for threads
    models = [who for who in ranks if who[0] in MODELS]
    groups += [models[at : at + _THREADS] for at in range(0, len(models), _THREADS)]

    def run_group(number: int) -> None:
        with ThreadPoolExecutor(_THREADS) as threads:
            list(threads.map(run, *zip(*groups[number], strict=True)))

    sys.exit(not fork_ranks(run_group, range(len(groups))))


def _stall(job: driver.Job, status: Status, await_exchanges: Callable[[int], None]) -> float:
    """Freeze an ocean broker as its last puts begin. The time until one of them is saved.

    It is infinite if this process was too late, and all were saved before.
    """
    scenario, records = job.scenario, job.records["ocean"]
    others = {broker.name: broker for broker in status.brokers[3:]}
    homes = {r.rank: r.holders[0] for r in status.ranks if r.component == "ocean"}
    latest = max((r for r in homes if homes[r] in others), key=lambda r: records["ended"][r, -2])
    victim, ranks = others[homes[latest]], [r for r in homes if homes[r] == homes[latest]]
    due = min(
        records["ended"][rank, -2] + scenario.step_seconds * scenario.load_of(rank)
        for rank in ranks
    )
    time.sleep(max(0, due - 0.05 - time.time()))
    (broker := psutil.Process(victim.pid)).suspend()
    frozen = time.time()
    try:
        await_exchanges(scenario.steps + 1)
    finally:
        broker.resume()
    saved = (records["ended"] - records["exchange"] + records["put"])[ranks, -1]
    return float(saved[saved > frozen].min(initial=inf) - frozen)


def measure(job: driver.Job) -> None:
    scenario = job.scenario
    everyone = [(name, rank) for name, ranks in scenario.ranks.items() for rank in range(ranks)]
    late = everyone.pop(scenario.ranks["ocean"] // 2)
    programs = [
        get_context("fork").Process(target=run_ranks, args=(job, ranks))
        for ranks in (everyone, [late])
    ]

    def say(text: str) -> None:
        print(f"{time.monotonic() - began:6.1f} s  {text}", flush=True)

    def await_exchanges(count: int) -> None:
        while job.exchanges < count:
            if any(program.exitcode for program in programs):
                sys.exit("FAILED: a rank crashed")
            time.sleep(0.1)

    began = time.monotonic()
    programs[0].start()
    try:
        joined = 0
        while joined < len(everyone) and programs[0].is_alive():
            time.sleep(3)
            joined = sum(
                part.joined for part in admin.status(RunFolder(job.handle.path), 60).components
            )
        say(f"{joined} ranks have joined, and one is late")
        time.sleep(3)
        for _ in range(3):
            asked, status = time.monotonic(), admin.status(RunFolder(job.handle.path), 60)
            waiting = sum(rank.state == "waiting" for rank in status.ranks)
            say(f"status took {time.monotonic() - asked:.2f} s with {waiting} ranks waiting")
        say(" ".join(cause.text for cause in status.causes))
        programs[1].start()
        say("the late rank starts")
        await_exchanges(1)
        say("all have their first frames")
        job.ledger.set_start(time.time())

        status = admin.status(RunFolder(job.handle.path))
        leader = psutil.Process(next(b.pid for b in status.brokers if b.coordinator))
        await_exchanges(2)
        leader.cpu_percent()
        await_exchanges(scenario.steps)
        percent, resident = leader.cpu_percent(), leader.memory_info().rss >> 20
        say(f"the coordinator used {percent}% of a core, and has {resident} MiB")
        say(f"a frozen broker held its ranks up for {_stall(job, status, await_exchanges):.2f} s")
        for program in programs:
            program.join()
    finally:
        for program in filter(lambda program: program.is_alive(), programs):
            program.kill()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.scale_crowd", description=__doc__)
    parser.add_argument("--fraction", type=float, default=1.0)
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--step-seconds", type=float, default=5.0)
    parser.add_argument("--checkpoint-steps", type=int, default=0)
    options = parser.parse_args()
    small = structs.replace(LARGE, ocean_shape=(720, 1440), atmosphere_shape=(360, 720))
    scenario = structs.replace(
        small.scaled(options.fraction),
        steps=options.steps,
        step_seconds=options.step_seconds,
        working=False,
        checkpoint_steps=options.checkpoint_steps,
    )
    with tempfile.TemporaryDirectory(prefix="gridlink-crowd-") as name:
        driver.prepare(scenario, directory := Path(name))
        job = driver.Job(directory)
        run = runfile.load(directory / driver.RUN_FILE)
        try:
            local.up(
                run, RunFolder(job.handle.path), brokers=scenario.machines, simulate_machines=True
            )
            measure(job)
        finally:
            local.down(RunFolder(job.handle.path))
        logs = "".join(file.read_text() for file in directory.glob("logs/*.log"))
        print(f"{logs.count('is the coordinator')} terms, {logs.count('moves to')} shard moves")
        summary = summarize(directory)
    print(f"{summary.checked_values:,} values checked, {summary.wrong_values} wrong")
    sys.exit("; ".join(summary.faults) or None)


if __name__ == "__main__":
    main()
