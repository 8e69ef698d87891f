"""A demo's figures, finished or not, from what its machines gave the gatherer.

Each machine's results and logs are left in DIR/gathered on the last host.
"""

import argparse
import io
import shutil
import sys
import tarfile
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np

from gridlink.apps.demo.ledger import Ledger, Records
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.summary import exchange_seconds, slowest_ranks, summarize

Notes = dict[str, dict[int, Any]]
Figures = dict[str, Any]
_CLOCK_TIMES = "joined", "launched", "rejoined", "resumed", "started", "ended"


def report(options: argparse.Namespace, notes: Notes) -> Figures:
    scenario, gathered = Scenario.load(options.dir), options.dir / "gathered"
    _unpack(notes, gathered, options.lose)
    scenario.save(gathered)
    models = np.concatenate([Ledger(gathered).gather(scenario, name) for name in MODELS])
    done = int(np.count_nonzero(models["ended"], axis=1).min()) - 1
    found: Figures = {
        "ranks": len(models),
        "with_first_frames": np.count_nonzero(models["resumed"]),
        "steps_done": done,
        "shard_moves": _count(gathered, " moves to ") - _count(gathered, "have started anew"),
        "elections": _count(gathered, "is the coordinator"),
        "wrong_values": models["wrong"].sum(),
    }
    if starts := list(notes["first frames"].values()):
        _, started, joined, frames = np.max(starts, axis=0)
        found["spread_of_starts_s"] = started - np.min(starts)
        found["last_start_to_first_frames_s"] = frames - started
        found["last_join_to_first_frames_s"] = frames - joined
    if notes["alive"]:
        found |= _loss(notes, gathered, models, options.lose)
    elif done > 0:
        found |= _steps(scenario, models, done)
        found |= _brokers(gathered, models["started"].max(), models["ended"][:, done].min())
    if done == scenario.steps:
        summary = summarize(gathered, whole_archive=False)
        found["checked_values"] = summary.checked_values
        if summary.faults:
            sys.exit("FAILED: " + "; ".join(summary.faults))
    return found


def _unpack(notes: Notes, gathered: Path, lost: int | None) -> None:
    """All records go into one ledger, on the common clock. A spare's follow the lost machine's."""
    shutil.rmtree(gathered, ignore_errors=True)
    (results := Ledger(gathered).path).mkdir(parents=True)
    for machine in sorted(notes["behind"], key=lambda machine: machine != lost):
        with tarfile.open(fileobj=io.BytesIO(notes["files"][machine])) as archive:
            for member in archive:
                if member.isfile() and (content := archive.extractfile(member)):
                    file = gathered / f"m{machine}" / Path(member.name).name
                    file.parent.mkdir(exist_ok=True)
                    file.write_bytes(content.read())
        for file in (gathered / f"m{machine}").glob("*.npy"):
            records, whole = np.load(file), results / file.name
            for name in _CLOCK_TIMES:
                records[name] += notes["behind"][machine] * (records[name] > 0)
            np.save(whole, _joined(np.load(whole), records) if whole.exists() else records)
            file.unlink()


def _joined(before: Records, after: Records) -> Records:
    """A spare's ranks have no record of the steps before their checkpoint."""
    for name in ("joined", "started"):
        after[name] = before[name]
    for name in ("exchange", "put", "sent", "received", "ended"):
        after[name] = np.where(after["ended"], after[name], before[name])
    after["values"] = np.maximum(before["values"], after["values"])
    after["wrong"] += before["wrong"]
    return after


def _steps(scenario: Scenario, models: Records, done: int) -> Figures:
    wall = models["ended"][:, done].max() - models["started"].min()
    exchange = 1e3 * exchange_seconds(scenario, models)[1 : done + 1]
    each = 1e3 * models["exchange"][slowest_ranks(scenario, models), 1 : done + 1]
    finished = models[models["private"] > 0]
    return {
        "overhead_percent": 100 * (wall / (done * scenario.step_seconds) - 1),
        "spread_of_first_steps_s": np.ptp(models["started"]),
        "overruns": models["overruns"].sum(),
        "exchange_p50_p99_ms": np.percentile(exchange, [50, 99]),
        "one_rank_p50_p99_ms": np.percentile(each, [50, 99]),
        "exchange_ms": exchange.round().astype(int),
        "rank_private_mb": _usual_and_most(finished["private"] / 1e6),
        "rank_growth_mb": _usual_and_most((finished["private"] - finished["private_before"]) / 1e6),
    }


def _brokers(gathered: Path, begin: float, end: float) -> Figures:
    """While the models were stepping. The coordinator also carries data, as all seeds do."""
    rows = {}
    for file in gathered.glob("m*/broker.txt"):
        samples = np.array(file.read_text().split(), float).reshape(-1, 6)
        if len(samples := samples[(samples[:, 0] > begin) & (samples[:, 0] < end)]) > 1:
            seconds, *cpu = samples[-1, :4] - samples[0, :4]
            row = [*(100 * np.array(cpu) / seconds), *samples[:, 4:].max(axis=0)]
            rows[int(file.parent.name[1:])] = row
    if len(rows) < 3:
        return {}
    seeds, others = np.split(np.array([rows[machine] for machine in sorted(rows)]), [3])
    elections = [(when, k) for k in range(3) for when in _logged(gathered, k, "is the coordinator")]
    return {
        "coordinator": max(elections)[1],
        "seeds_cpu_percent": seeds[:, 0],
        "etcd_cpu_percent": seeds[:, 1],
        "seeds_mib": seeds[:, 3],
        "other_brokers_cpu_percent": _usual_and_most(others[:, 0]),
        "other_machines_busy_percent": _usual_and_most(others[:, 2]),
        "other_brokers_mib": _usual_and_most(others[:, 3]),
        "other_brokers_files": _usual_and_most(others[:, 4]),
    }


def _loss(notes: Notes, gathered: Path, models: Records, victim: int) -> Figures:
    """Times are from the lost machine's last sign of life."""
    lost = notes["alive"][victim]
    again = models["launched"] > lost
    moves = [
        when + notes["behind"][seed] - lost
        for seed in range(3)
        for when in _logged(gathered, seed, f"shard m{victim} moves")
    ]
    moved = min(when for when in moves if when > 0)
    begun = models["ended"] - models["exchange"] - lost
    struck = (begun < moved) & (begun + models["put"] > 0)
    return {
        "shard_moved_s": moved,
        "longest_put_until_then_s": (models["put"] * struck)[~again].max(),
        "ranks_restarted": np.count_nonzero(again),
        "restarted_and_had_frames_s": models["resumed"].max() - lost,
        "longest_wait_of_the_others_s": models["exchange"][~again, 1:].max(),
    }


def _logged(gathered: Path, machine: int, words: str) -> list[float]:
    """When a broker logged these words."""
    lines = (gathered / f"m{machine}" / f"m{machine}.log").read_text().splitlines()
    return [datetime.fromisoformat(line[:23]).timestamp() for line in lines if words in line]


def _count(gathered: Path, words: str) -> int:
    return sum(len(_logged(gathered, seed, words)) for seed in range(3))


def _usual_and_most(values: Any) -> Any:
    return np.percentile(values, [50, 100]) if len(values) else []
