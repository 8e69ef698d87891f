"""The same coupled pair in Python, C and Fortran: the time of a step, and the bits of the result.

The models do nothing but exchange 20 fields each way, in lock step. The languages take turns,
and each run is compared with the Python run of its own round, since a machine's speed drifts.
In every second pair of steps the put does not wait, and its receipt is awaited after the get.
It fails if their last frames differ. With five rounds or more, it also does if C or Fortran is more
than 10% slower than Python.
"""

import argparse
import hashlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from gridlink.apps.embedding.build import Library
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder

MODELS = Path(__file__).with_name("languages")
RANKS = 4
CASES = {
    "thin": ({"ocean": (144, 75), "atmosphere": (36, 14)}, 1000),
    "fat": ({"ocean": (720, 360), "atmosphere": (180, 90)}, 100),
}
"""Columns and rows, and steps. Thin pieces are those of the 896-rank run, where calls cost most."""


def compile_models(folder: Path) -> dict[str, list[str]]:
    library = Library()
    library.build()
    commands = {"Python": [sys.executable, str(MODELS / "model.py")]}
    for language, compiler, source in ("C", "cc", "model.c"), ("Fortran", "gfortran", "model.f90"):
        commands[language] = [str(folder / language)]
        flags = ["-O2", "-o", folder / language, *library.cflags, *library.libs]
        subprocess.run([compiler, MODELS / source, *flags], check=True)
    return commands


def measure(command: list[str], case: str, steps: int | None) -> tuple[float, float, str]:
    """The median step in ms, with and without waiting, and a hash of every last frame."""
    grids, usual = CASES[case]
    steps = steps or usual
    text = "".join(
        f"[components.{name}]\nranks = {RANKS}\ninputs.in = '{partner}.out'\n"
        f"outputs.out = {{ every = 1, fields = {[f'f{k:02}' for k in range(20)]} }}\n"
        for name, partner in zip(grids, reversed(grids), strict=True)
    )
    with tempfile.TemporaryDirectory() as scratch:
        folder = RunFolder(Path(scratch, "run"))
        local.up(runfile.parse(text), folder, 3, simulate_machines=True)
        try:
            env = {**os.environ, **local.ONE_THREAD, "GRIDLINK_RUN": str(folder.path)}
            ranks = [
                subprocess.Popen(
                    [*command, name, *map(str, (*shape, rank, RANKS, steps))], cwd=scratch, env=env
                )
                for name, shape in grids.items()
                for rank in range(RANKS)
            ]
            if {rank.wait() for rank in ranks} != {0}:
                sys.exit("FAILED: a rank crashed")
        finally:
            local.down(folder)
        times = np.mean([np.fromfile(file) for file in Path(scratch).glob("*.times")], axis=0)
        frames = b"".join(file.read_bytes() for file in sorted(Path(scratch).glob("*.frame")))
    pairs = 1e3 * times.reshape(-1, 2, 2)[steps // 40 :].mean(axis=2)
    waiting, not_waiting = np.median(pairs, axis=0)
    return waiting, not_waiting, hashlib.sha256(frames).hexdigest()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--case", choices=CASES, help="only this one")
    parser.add_argument("--steps", type=int, help="in place of each case's own number")
    options = parser.parse_args()
    if (options.steps or 0) % 4:
        parser.error("--steps must be a multiple of 4")
    repeats = options.repeats
    failures = []
    with tempfile.TemporaryDirectory() as programs:
        commands = compile_models(Path(programs))
        for case in [options.case] if options.case else CASES:
            rounds = [
                {k: measure(c, case, options.steps) for k, c in commands.items()}
                for _ in range(repeats)
            ]
            if len({bits for results in rounds for *_, bits in results.values()}) > 1:
                failures.append(f"the bits differ ({case})")
            times = {k: [results[k][0] for results in rounds] for k in commands}
            for language, ms in times.items():
                ratio = np.median(np.divide(ms, times["Python"]))
                unwaited = np.median([each[language][1] / each[language][0] for each in rounds])
                print(
                    f"{case:5}{language:8}{np.median(ms):7.2f} ms "
                    f"({min(ms):.2f} to {max(ms):.2f}), {ratio:.2f} of Python's; "
                    f"without waiting, {unwaited:.2f} of that"
                )
                if ratio > 1.1 and repeats >= 5:
                    failures.append(f"{language} is too slow ({case})")
    if failures:
        sys.exit(f"FAILED: {'; '.join(failures)}")


if __name__ == "__main__":
    main()
