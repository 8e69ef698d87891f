"""A finished run's figures and verdict, from the ledger."""

import math
import os
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from msgspec import Struct

from gridlink.apps.demo.archive_check import check_archive
from gridlink.apps.demo.ledger import UNREAD, Ledger, Records
from gridlink.apps.demo.overhead import Overhead, ProcessorTime
from gridlink.apps.demo.rounds import KNOWN_SHARE
from gridlink.apps.demo.scenario import DAY, HALVARD, MODELS, STEP, Scenario
from gridlink.apps.demo.synthetic import Floats
from gridlink.apps.demo.wiring import BUDGETS, FEEDS
from gridlink.apps.demo.world import World
from gridlink.errors import GridlinkError

_CONSERVATION = 1e-12
_LARGE_PERCENT = 5


class Summary(Struct, kw_only=True):
    scenario: Scenario
    faults: list[str]
    """Why the run failed, if it did."""
    checked_values: int
    wrong_values: int
    archive_files: int
    archive_files_due: int
    conservation_error: float
    measured_steps: int
    wall_seconds: float
    free_seconds: float
    overhead_percent: float
    overhead_margin: float
    """Half the width of its 95% interval, as is the second of each pair below."""
    overhead_p99_percent: float
    null_percent: tuple[float, float]
    known_percent: tuple[float, float]
    lost_work_percent: tuple[float, float]
    rank_cpu_ms: float
    broker_cpu_ms: float
    consumer_cpu_ms: float
    at_rest_cpu_ms: float
    exchange_p50_ms: float
    exchange_p99_ms: float
    exchange_ms: list[float]
    """Of each step after the first."""
    daily_mean_step_ms: float | None
    checkpoint_ms: float = 0
    """What the exchanges with a checkpoint took beyond the usual one, spread over all steps."""
    setup_seconds: float
    rank_private_mb: float
    rank_growth_mb: float
    broker_resident_mb: float

    def text(self) -> str:
        daily = self.daily_mean_step_ms
        rows = {
            "Checked": f"{self.checked_values:,} values, {self.wrong_values:,} wrong; "
            f"integrals conserved to {self.conservation_error:.0e}",
            "Archive": f"{self.archive_files} of {self.archive_files_due} daily files read back",
            **self._overhead(),
            "Processor": f"{self.rank_cpu_ms:.0f} ms a step in the ranks' coupling, "
            f"{self.broker_cpu_ms:.0f} in the brokers, {self.consumer_cpu_ms:.0f} in the consumers",
            "Exchange": f"p50 {self.exchange_p50_ms:.1f} ms, p99 {self.exchange_p99_ms:.1f} ms"
            + (f", {daily:.1f} ms at the daily means" if daily else ""),
            "Set-up": f"{self.setup_seconds:.2f} s from the first join to the last first frame",
            "Memory": f"at most {self.rank_private_mb:.1f} MB private in a rank, and "
            f"{self.rank_growth_mb:.1f} MB more than before join; "
            f"{self.broker_resident_mb:.0f} MB resident in a broker",
        }
        return "\n".join(f"{label:<11}{text}" for label, text in rows.items() if text)

    def _overhead(self) -> dict[str, str]:
        if not self.scenario.sums:
            return {"Overhead": "not measured: it needs a global sum, so give --prepare --hosts"}
        if not self.measured_steps:
            return {"Overhead": "not measured, since a model restarted in the first steps"}
        step, partly = self.free_seconds / self.measured_steps, ""
        if self.measured_steps < self.scenario.steps:
            partly = f"; in the {self.measured_steps} steps before a model restarted"
        return {
            "Overhead": f"{_percent(self.overhead_percent, self.overhead_margin)}, or "
            f"{10 * self.overhead_percent * step:.1f} ms on a step of {step:.3g} s; "
            f"p99 {self.overhead_p99_percent:.1f}%{partly}",
            "Why": self._why_so_much(),
            "Controls": f"no cost reads as {_percent(*self.null_percent)}, and "
            f"{KNOWN_SHARE:.0%} more work as {_percent(*self.known_percent)}",
            "Besides": f"{_percent(*self.lost_work_percent)} less arithmetic gets done, and the "
            f"coupler takes {self.at_rest_cpu_ms:.0f} ms of processor time in a free step too",
        }

    def _why_so_much(self) -> str:
        """A large overhead on one host says more about that host than about a cluster."""
        scenario = self.scenario
        if scenario.apart or self.overhead_percent < _LARGE_PERCENT:
            return ""
        reasons = []
        if len(scenario.places()) >= len(os.sched_getaffinity(0)):
            reasons.append("the models fill every core, so all other work delays them")
        if self.checkpoint_ms >= 1:
            reasons.append(f"checkpoints waited for the disk: {self.checkpoint_ms:.0f} ms a step")
        if scenario.step_seconds < HALVARD.step_seconds:
            reasons.append(
                f"the step is short, and these costs hardly grow with it: try --step-seconds "
                f"{HALVARD.step_seconds:g}"
            )
        return f";\n{'':<11}".join(reasons)


def _percent(mean: float, margin: float) -> str:
    return f"{mean:.2f}%" if math.isnan(margin) else f"{mean:.2f} ± {margin:.2f}%"


def summarize(directory: Path) -> Summary:
    scenario, ledger = Scenario.load(directory), Ledger(directory)
    records = {name: ledger.gather(scenario, name) for name in scenario.components}
    for component, found in records.items():
        _require_all_reads(scenario, component, found)
    models = np.concatenate([records[name] for name in MODELS])
    archive = check_archive(World(scenario), directory / "archive")

    wrong = {component: int(found["wrong"].sum()) for component, found in records.items()}
    faults = [f"the {name} read {count:,} wrong values" for name, count in wrong.items() if count]
    if archive.wrong:
        faults.append(f"the archive holds {archive.wrong:,} wrong values")
    if archive.found < archive.due:
        faults.append(f"the archive lacks {archive.due - archive.found} daily files")
    drift = _conservation_error(scenario, records)
    if not drift <= _CONSERVATION:
        faults.append(f"a global integral changed by {drift:.1e} of itself")

    steps = range(1, scenario.steps + 1)
    overhead = Overhead.of(scenario, records, steps)
    cpu = ProcessorTime.of(scenario, records, steps)
    free_seconds = overhead.free_step_seconds * overhead.steps
    exchange = 1e3 * exchange_seconds(records)
    day = DAY // STEP
    at_means = [exchange[step : step + 2].max() for step in range(day, scenario.steps + 1, day)]
    every = scenario.checkpoint_steps
    beyond_usual = exchange[every::every] - np.median(exchange[1:]) if every else np.zeros(1)
    read = sum(int(found["values"].clip(0).sum()) for found in records.values())
    return Summary(
        scenario=scenario,
        faults=faults,
        checked_values=read + archive.values,
        wrong_values=sum(wrong.values()) + archive.wrong,
        archive_files=archive.found,
        archive_files_due=archive.due,
        conservation_error=drift,
        measured_steps=overhead.steps,
        wall_seconds=free_seconds * (1 + overhead.percent.mean / 100),
        free_seconds=free_seconds,
        overhead_percent=overhead.percent.mean,
        overhead_margin=overhead.percent.margin,
        overhead_p99_percent=overhead.p99_percent,
        null_percent=overhead.null_percent,
        known_percent=overhead.known_percent,
        lost_work_percent=overhead.lost_work_percent,
        rank_cpu_ms=cpu.ranks,
        broker_cpu_ms=cpu.brokers,
        consumer_cpu_ms=cpu.consumers,
        at_rest_cpu_ms=cpu.at_rest,
        exchange_p50_ms=float(np.median(exchange[1:])),
        exchange_p99_ms=float(np.percentile(exchange[1:], 99)),
        exchange_ms=exchange[1:].round(2).tolist(),
        daily_mean_step_ms=float(max(at_means)) if at_means else None,
        checkpoint_ms=float(beyond_usual.sum()) / scenario.steps,
        setup_seconds=float(models["ended"][:, 0].max() - models["joined"].min()),
        rank_private_mb=int(models["private"].max()) / 1e6,
        rank_growth_mb=int((models["private"] - models["private_before"]).max()) / 1e6,
        broker_resident_mb=int(models["broker"].max()) / 1e6,
    )


def exchange_seconds(records: Mapping[str, Records]) -> Floats:
    """Each step's longest round trip in the model that came last, and so waited for no other."""
    longest = [records[name]["exchange"].max(axis=0) for name in BUDGETS]
    return np.asarray(np.min(longest, axis=0))


def _require_all_reads(scenario: Scenario, component: str, records: Records) -> None:
    for place, (name, feed) in enumerate(FEEDS[component].items()):
        times = feed.reads(scenario.steps)
        unread = records["values"][:, [t // STEP for t in times], place] == UNREAD
        if unread.any():
            rank, read = np.argwhere(unread)[0]
            raise GridlinkError(
                f'The run is incomplete: the results show no get("{name}", t={times[read]}) '
                f"by {component} rank {rank}."
            )


def _conservation_error(scenario: Scenario, records: Mapping[str, Records]) -> float:
    both = ("ocean", "atmosphere"), ("atmosphere", "ocean")
    pairs = [(to, of) for to, of in both if not scenario.interpolates(to, of)]
    sent = np.stack([records[of]["sent"].T.copy().sum(axis=1) for _, of in pairs])
    received = np.stack([records[to]["received"].T.copy().sum(axis=1) for to, _ in pairs])
    return float(np.max(np.abs(received - sent) / np.maximum(sent, np.finfo(float).tiny)))
