"""The figures of one timed run, worked out in the same way for Gridlink and its peers."""

import json
import sys
from dataclasses import asdict, dataclass, field
from typing import Any, Self

import numpy as np

from benchmarks.workload import WARM_UP, Workload
from gridlink.apps.demo.synthetic import Floats


@dataclass
class Result:
    coupler: str
    settings: dict[str, Any]
    p50_ms: float
    p99_ms: float
    worst_ms: float
    setup_s: float | None
    wrong_values: int
    details: dict[str, float] = field(default_factory=dict)

    @classmethod
    def of(cls, coupler: str, workload: Workload, spans: Floats, wrong: int) -> Self:
        """`spans` is (ranks, exchanges, 2): when each rank began and ended, on one clock."""
        seconds = spans[:, :, 1].max(axis=0) - spans[:, :, 0].min(axis=0)
        timed = 1e3 * seconds[WARM_UP:] / max(1, workload.behind)
        p50, p99, worst = np.percentile(timed, [50, 99, 100]).round(2).tolist()
        return cls(coupler, workload.changes(), p50, p99, worst, round(seconds[0], 3), wrong)

    def show(self, as_json: bool) -> None:
        """Print it, and exit with an error if any value was wrong."""
        if as_json:
            print(json.dumps(asdict(self)))
        else:
            for name, value in self.details.items():
                print(f"  {name:<26}{value:10.2f}")
            settings = "".join(f" {name}={value}" for name, value in self.settings.items())
            setup = f", first join to first frame {self.setup_s} s" if self.setup_s else ""
            print(
                f"{self.coupler}{settings}: p50 {self.p50_ms} ms, p99 {self.p99_ms} ms, "
                f"worst {self.worst_ms} ms{setup}"
            )
        if self.wrong_values:
            sys.exit(f"FAILED: {self.wrong_values:,} values were wrong")
