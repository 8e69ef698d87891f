"""The demo across real machines: watch each machine's broker, and sum the run up.

`watch DIR` runs beside `gridlink broker` on each machine, and writes into DIR/results.
`report DIR` takes a folder into which all machines' results have been copied, finished or not.
"""

import argparse
import json
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from gridlink.apps.demo.ledger import Ledger, Records
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.summary import exchange_seconds
from gridlink.wire.folder import RunFolder

_SAMPLE_SECONDS = 2.0


def watch(directory: Path) -> None:
    """Until the broker ends, note the time, its CPU seconds, its children's, memory and files."""
    folder, began = RunFolder(directory), time.time()
    while not (cards := [card for card in folder.cards() if psutil.pid_exists(card.pid)]):
        time.sleep(0.5)
    broker = psutil.Process(cards[0].pid)
    file = Ledger(directory).path / f"broker-{cards[0].machine}-{began:.0f}.txt"
    with suppress(psutil.NoSuchProcess), open(file, "w", buffering=1) as samples:
        while True:
            children = broker.children(recursive=True) if cards[0].seed else []
            store = sum(sum(child.cpu_times()[:2]) for child in children)
            cpu, resident = sum(broker.cpu_times()[:2]), broker.memory_info().rss >> 20
            print(
                f"{time.time():.2f} {cpu:.2f} {store:.2f}", resident, broker.num_fds(), file=samples
            )
            time.sleep(_SAMPLE_SECONDS)


def report(directory: Path) -> dict[str, Any]:
    scenario, ledger = Scenario.load(directory), Ledger(directory)
    models = np.concatenate([ledger.gather(scenario, name) for name in MODELS])
    resumed = models["resumed"].max()
    found: dict[str, Any] = {
        "ranks": len(models),
        "with_first_frames": int(np.count_nonzero(models["resumed"])),
        "wrong_values": int(models["wrong"].sum()),
        "spread_of_starts_s": np.ptp(models["launched"]),
        "last_start_to_first_frames_s": resumed - models["launched"].max(),
        "last_join_to_first_frames_s": resumed - models["rejoined"].max(),
        "steps_done": (done := int(np.count_nonzero(models["ended"], axis=1).min()) - 1),
    }
    if done > 0:
        found |= _steps(scenario, models, done)
        found |= _brokers(ledger, models["started"].max(), models["ended"][:, done].min())
    return found


def _steps(scenario: Scenario, models: Records, done: int) -> dict[str, Any]:
    wall = models["ended"][:, done].max() - models["started"].min()
    exchange = 1e3 * exchange_seconds(scenario, models)[1 : done + 1]
    finished = models[models["private"] > 0]
    return {
        "overhead_percent": 100 * (wall / (done * scenario.step_seconds) - 1),
        "exchange_p50_p99_ms": np.percentile(exchange, [50, 99]),
        "exchange_ms": exchange.round().astype(int),
        "rank_private_mb": _usual_and_most(finished["private"] / 1e6),
        "rank_growth_mb": _usual_and_most((finished["private"] - finished["private_before"]) / 1e6),
    }


def _brokers(ledger: Ledger, begin: float, end: float) -> dict[str, Any]:
    """While the models were stepping. The seeds are the brokers with a store beside them."""
    rows = []
    for file in sorted(ledger.path.glob("broker-*.txt")):
        samples = np.loadtxt(file, ndmin=2)
        if len(samples := samples[(samples[:, 0] > begin) & (samples[:, 0] < end)]) > 1:
            seconds, cpu, store = samples[-1, :3] - samples[0, :3]
            rows.append([100 * cpu / seconds, 100 * store / seconds, *samples[:, 3:].max(axis=0)])
    if not rows:
        return {}
    table = np.array(rows)
    seed = table[:, 1] > 0
    return {
        "seeds_cpu_percent": table[seed, 0],
        "etcd_cpu_percent": table[seed, 1],
        "seeds_mib": table[seed, 2],
        "other_brokers_cpu_percent": _usual_and_most(table[~seed, 0]),
        "other_brokers_mib": _usual_and_most(table[~seed, 2]),
        "other_brokers_files": _usual_and_most(table[~seed, 3]),
    }


def _usual_and_most(values: Any) -> Any:
    return np.percentile(values, [50, 100]) if len(values) else []


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.scale", description=__doc__)
    parser.add_argument("action", choices=["watch", "report"])
    parser.add_argument("directory", type=Path)
    options = parser.parse_args()
    if options.action == "watch":
        watch(options.directory)
    else:
        figures = report(options.directory)
        print(json.dumps({name: np.round(value, 2).tolist() for name, value in figures.items()}))


if __name__ == "__main__":
    main()
