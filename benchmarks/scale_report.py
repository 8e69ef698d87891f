"""A demo's figures, finished or not, from what its machines gave the gatherer.

Each machine's results and logs are left in DIR/gathered on the last host.
"""

import argparse
import io
import shutil
import tarfile
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks import scale_usage
from benchmarks.scale_phases import Phases
from gridlink import GridlinkError
from gridlink.apps.demo.ledger import Ledger, Records
from gridlink.apps.demo.overhead import Overhead, ProcessorTime
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.summary import summarize
from gridlink.apps.demo.synthetic import Floats

Notes = dict[str, dict[int, Any]]
Figures = dict[str, Any]
_CLOCK_TIMES = "joined", "launched", "rejoined", "resumed", "started", "ended"


def report(options: argparse.Namespace, notes: Notes) -> Figures:
    """Lists of two are a median and a p99, or a median and the most, as their names say."""
    scenario, gathered = Scenario.load(options.dir), options.dir / "gathered"
    phases = Phases.load(options.dir) if (options.dir / "phases.json").exists() else None
    remains = options.lost_dir and options.lost_dir / options.dir.name
    _unpack(notes, gathered, options.lose, remains)
    scenario.save(gathered)
    records = {name: Ledger(gathered).gather(scenario, name) for name in MODELS}
    models = np.concatenate(list(records.values()))
    done = int(np.count_nonzero(models["ended"], axis=1).min()) - 1
    found: Figures = {
        "ranks": len(models),
        "steps_done": done,
        "shard_moves": _count(gathered, " moves to ") - _count(gathered, "have started anew"),
        "elections": _count(gathered, "is the coordinator"),
        "wrong_values": models["wrong"].sum(),
    }
    for plan in ("new", "stored"):
        if starts := list(notes[f"first frames, {plan}"].values()):
            *events, frames = np.max(starts, axis=0)
            found[f"first_frames_{plan}_s_from_command_start_join"] = frames - np.array(events)
    if notes["alive"]:
        found |= _loss(notes, gathered, models, options.lose)
    elif phases:
        samples = _samples(notes, gathered)
        if phases.exchanges and done >= phases.together.stop:
            found |= _exchanges(scenario, records, phases.together, samples)
        for seconds, steps in phases.working.items():
            if done >= steps.stop:
                found |= _work(scenario, records, steps, seconds)
        found |= _idle(notes["idle"])
        if samples:
            sizes = np.array([each[:, -2:].max(axis=0) for each in samples])
            found["broker_mib_p50_most"], found["broker_files_p50_most"] = map(_p50_most, sizes.T)
    if done == scenario.steps:
        try:
            summary = summarize(gathered)
        except GridlinkError as error:
            return found | {"faults": [str(error)]}
        found["checked_values"] = summary.checked_values
        found |= {"faults": summary.faults} if summary.faults else {}
    return found


def _unpack(notes: Notes, gathered: Path, lost: int | None, remains: Path | None) -> None:
    """All records go into one ledger, on the common clock. A spare's follow the lost machine's.

    What that machine read after it last gave its records is only in the `remains` of its folder.
    """
    shutil.rmtree(gathered, ignore_errors=True)
    (results := Ledger(gathered).path).mkdir(parents=True)
    for machine in sorted(notes["behind"], key=lambda machine: machine != lost):
        with tarfile.open(fileobj=io.BytesIO(notes["files"][machine])) as archive:
            for member in archive:
                if member.isfile() and (content := archive.extractfile(member)):
                    file = gathered / f"m{machine}" / Path(member.name).name
                    file.parent.mkdir(exist_ok=True)
                    file.write_bytes(content.read())
        if machine == lost and remains:
            shutil.copytree(Ledger(remains).path, gathered / f"m{machine}", dirs_exist_ok=True)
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


def _samples(notes: Notes, gathered: Path) -> list[Floats]:
    """Each machine's usage over time, on the common clock."""
    found = []
    for file in gathered.glob(f"m*/{scale_usage.FILE}"):
        found.append(np.loadtxt(file, ndmin=2))
        found[-1][:, 0] += notes["behind"][int(file.parent.name[1:])]
    return found


def _exchanges(
    scenario: Scenario, records: dict[str, Records], steps: range, samples: list[Floats]
) -> Figures:
    """The machines' processor time has all they did: the network, the checks and the barriers."""
    models = np.concatenate(list(records.values()))
    ms = 1e3 * models["exchange"][:, steps].max(axis=0)
    checkpoints = np.array(steps) % scenario.checkpoint_steps == 0
    ends = (models["ended"][:, step].max() for step in (steps.start - 1, steps.stop - 1))
    span = list(ends)

    def in_a_step(name: str) -> float:
        at = scale_usage.COLUMNS.index(name)
        gains = [np.ptp(np.interp(span, each[:, 0], each[:, at])) for each in samples]
        return float(np.sum(gains)) / len(steps)

    cost = ProcessorTime.of(scenario, records, steps)
    return {
        "exchange_ms_p50_p99": np.percentile(ms, [50, 99]),
        "usual_exchange_ms_p50_p99": np.percentile(ms[~checkpoints], [50, 99]),
        "one_rank_ms_p50_p99": 1e3 * np.percentile(models["exchange"][:, steps], [50, 99]),
        "checkpoint_step_ms_p50_most": _p50_most(ms[checkpoints]),
        "checkpoint_step_in_usual_ones": np.median(ms[checkpoints]) / np.median(ms[~checkpoints]),
        "exchange_cpu_ms_ranks_brokers_machines": [
            cost.ranks,
            cost.brokers,
            1e3 * in_a_step("machine"),
        ],
        "exchange_tcp_resent_timeouts_probes": [in_a_step(n) for n in scale_usage.TCP_COUNTS],
    }


def _work(scenario: Scenario, records: dict[str, Records], steps: range, seconds: float) -> Figures:
    overhead = Overhead.of(scenario, records, steps)
    figures = {
        "overhead_percent_margin": overhead.percent,
        "overhead_p99_percent": overhead.p99_percent,
        "null_percent_margin": overhead.null_percent,
        "known_percent_margin": overhead.known_percent,
        "lost_work_percent_margin": overhead.lost_work_percent,
        "free_step_ms": 1e3 * overhead.free_step_seconds,
        "cpu_ms_ranks_brokers_consumers_at_rest": ProcessorTime.of(scenario, records, steps),
    }
    return {f"{name}_{seconds:g}s": figure for name, figure in figures.items()}


def _idle(percents: dict[int, list[float]]) -> Figures:
    if len(percents) < 3:
        return {}
    broker, children, launcher, _, votes = np.array([percents[k] for k in sorted(percents)]).T
    return {
        "idle_voters_percent": (broker + children)[votes > 0],
        "idle_etcd_percent": children[votes > 0],
        "idle_broker_percent_p50_most": _p50_most((broker + children)[votes == 0]),
        "idle_launcher_percent_p50_most": _p50_most(launcher),
    }


def _loss(notes: Notes, gathered: Path, models: Records, victim: int) -> Figures:
    """Times are from the lost machine's last sign of life."""
    lost = notes["alive"][victim]
    again = models["launched"] > lost
    moves = [
        when + behind - lost
        for machine, behind in notes["behind"].items()
        for when in _logged(gathered, machine, f"shard m{victim} moves")
    ]
    moved = min((when for when in moves if when > 0), default=0.0)
    begun = models["ended"] - models["exchange"] - lost
    struck = (begun < moved) & (begun + models["put"] > 0)
    return {
        "shard_moved_s": moved,
        "longest_put_until_then_s": (models["put"] * struck)[~again].max(),
        "ranks_restarted": np.count_nonzero(again),
        "last_restarted_and_joined_s": [models[n].max() - lost for n in ("launched", "rejoined")],
        "restarted_and_had_frames_s": models["resumed"].max() - lost,
        "longest_wait_of_the_others_s": models["exchange"][~again, 1:].max(),
    }


def _logged(gathered: Path, machine: int, words: str) -> list[float]:
    """When a broker logged these words."""
    file = gathered / f"m{machine}" / f"m{machine}.log"
    lines = file.read_text().splitlines() if file.exists() else []
    return [datetime.fromisoformat(line[:23]).timestamp() for line in lines if words in line]


def _count(gathered: Path, words: str) -> int:
    """Any machine may come to vote, and so to be the coordinator."""
    machines = (int(folder.name[1:]) for folder in gathered.glob("m[0-9]*"))
    return sum(len(_logged(gathered, machine, words)) for machine in machines)


def _p50_most(values: Any) -> Any:
    return np.percentile(values, [50, 100]) if len(values) else []
