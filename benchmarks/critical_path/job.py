"""The models of the critical path's benchmark. They use Gridlink's public API alone."""

import time
from contextlib import nullcontext
from pathlib import Path

import numpy as np

from benchmarks.shared import Barrier, shared_zeros
from gridlink import Frame, Link, join
from gridlink.apps.demo.decomposition import blocks
from gridlink.apps.demo.lattice import Lattice
from gridlink.apps.demo.scenario import STEP
from gridlink.apps.demo.synthetic import Fields
from gridlink.apps.demo.world import LatticeDomain, everywhere

WARM_UP = 10
OUTPUTS = {
    "ocean": {"surface": 16, "currents": 4},
    "atmosphere": {"fluxes": 14, "winds": 6},
    "ice": {"cover": 2},
}
"""And their numbers of fields."""
INPUTS = {
    "ocean": ["fluxes", "winds", "cover"],
    "atmosphere": ["surface", "currents", "cover"],
    "ice": ["currents", "winds"],
}
_PRODUCER = {output: model for model, outputs in OUTPUTS.items() for output in outputs}
_USUAL_WORK, _STRAGGLER = (0.7, 1.0), 1.3


def _scales(output: str) -> dict[str, float]:
    first = 100.0 * (1 + list(_PRODUCER).index(output))
    return {f"f{k}": first + k for k in range(OUTPUTS[_PRODUCER[output]][output])}


class Job:
    """What the ranks share. A rank's place counts through all the models."""

    def __init__(self, ranks: list[int], rows: int, steps: int, seconds: float, seed: int) -> None:
        draw = np.random.default_rng(seed)
        self.ranks = dict(zip(OUTPUTS, ranks, strict=True))
        self.places = [(name, rank) for name, count in self.ranks.items() for rank in range(count)]
        sea = LatticeDomain(Lattice(4 * rows, 8 * rows), land=True)
        air = LatticeDomain(Lattice(rows, 2 * rows))
        self.domains = {"ocean": sea, "atmosphere": air, "ice": sea}
        self.splits = {
            name: blocks(tuple(self.domains[name].lattice), draw.integers(2, 7, count).tolist())
            for name, count in self.ranks.items()
        }
        self.steps = steps = WARM_UP + steps
        self.work = seconds * draw.uniform(*_USUAL_WORK, (steps, sum(ranks)))
        stragglers = draw.integers(1, sum(ranks), steps).cumsum() % sum(ranks)
        self.work[range(steps), stragglers] = seconds * _STRAGGLER
        self.barriers = {name: Barrier(count) for name, count in self.ranks.items()}
        self.everyone = Barrier(sum(ranks))
        self.ended, self.worked, self.cpu = shared_zeros(3, steps, sum(ranks))
        self.checked, self.wrong = shared_zeros(2, sum(ranks))
        self.lag, self.waits, self.together = 0, True, False

    def run_file(self, accept: bool = False) -> str:
        lines = ["[storage]", 'recover = "together"'] * self.together
        for name, count in self.ranks.items():
            lines += [f"[components.{name}]", f"ranks = {count}"]
            lines += ['lost_reads = "accept"'] * accept
            lines += ['checkpoint_every = "30d"'] * self.together
            for each in OUTPUTS[name]:
                lines += [f"outputs.{each} = {{ every = {STEP}, fields = {list(_scales(each))} }}"]
            for each in INPUTS[name]:
                source = f'from = "{_PRODUCER[each]}.{each}", lag = {STEP * self.lag}'
                lines += [f"inputs.{each} = {{ {source} }}"]
        return "\n".join(lines)


class Rank:
    def __init__(self, job: Job, place: int) -> None:
        self._job, self._place = job, place
        self._name, self._rank = name, rank = job.places[place]
        self._cells = cells = job.splits[name](rank)
        domain = job.domains[name]
        self._fields = {out: Fields(_scales(out), domain.patterns(cells)) for out in OUTPUTS[name]}
        self._answers = {
            each: domain.answer(_scales(each), cells, job.domains[_PRODUCER[each]], everywhere)
            for each in INPUTS[name]
        }
        self._frames: dict[str, Frame] = {}
        self._row = np.ones(8192)

    def run(self, directory: Path | None) -> None:
        """Without a run's folder, it leaves out the coupler's calls and nothing else."""
        job, place, grid = self._job, self._place, self._job.domains[self._name].grid
        link = directory and join(self._name, self._rank, grid, self._cells, run=directory)
        with link or nullcontext():
            for step in range(job.steps):
                began = time.thread_time()
                self._check(step - 1)
                fields = {name: each.fill(step) for name, each in self._fields.items()}
                while time.thread_time() < began + job.work[step, place]:
                    np.sqrt(np.add(self._row, 0.3, out=self._row), out=self._row)
                job.worked[step, place] = time.thread_time() - began
                self._exchange(link, step, fields)
                job.ended[step, place], job.cpu[step, place] = time.monotonic(), time.process_time()
                job.everyone.wait()
            self._check(job.steps - 1)

    def _exchange(self, link: Link | None, step: int, fields: dict[str, dict]) -> None:
        for number, name in enumerate([*fields, *self._answers]):
            if number:
                self._job.barriers[self._name].wait()
            if link and name in fields:
                link.put(name, step * STEP, fields[name], wait=self._job.waits)
            elif link and step >= self._job.lag:
                self._frames[name] = link.get(name, step * STEP)
                list(self._frames[name].values())

    def _check(self, step: int) -> None:
        step -= self._job.lag
        for name, frame in self._frames.items():
            answer = self._answers[name]
            self._job.wrong[self._place] += answer.wrong_values(frame, range(step, step + 1))
            self._job.checked[self._place] += answer.size
