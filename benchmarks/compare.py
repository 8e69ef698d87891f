"""Time Gridlink and a peer alternately on one case, and print a table.

Any further options go to both, as in `python -m benchmarks.compare blocks --steps 50`.
"""

import argparse
import json
import statistics
import subprocess
import sys

from benchmarks.result import Result

_FIGURES = {"p50_ms": "p50, ms", "p99_ms": "p99, ms", "setup_s": "First join to first frame, s"}


def table(ours: list[Result], theirs: list[Result]) -> str:
    """Each figure is the median of the runs, with their range."""
    rows = [["", *_FIGURES.values()], ["---"] * (1 + len(_FIGURES))]
    medians = []
    for results in (ours, theirs):
        runs = [[getattr(result, figure) for result in results] for figure in _FIGURES]
        medians.append([statistics.median(values) for values in runs])
        cells = [f"{statistics.median(v):.4g} ({min(v):.4g}–{max(v):.4g})" for v in runs]
        rows.append([results[0].coupler, *cells])
    rows.append(["Ratio", *(f"{a / b:.2f}" for a, b in zip(*medians, strict=True))])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def _run(module: str, *arguments: str) -> Result:
    command = [sys.executable, "-m", module, *arguments, "--json"]
    run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if run.returncode:
        sys.exit(f"FAILED: {' '.join(command)}")
    line = run.stdout.splitlines()[-1]
    print(line, file=sys.stderr)
    return Result(**json.loads(line))


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.compare", description=__doc__, allow_abbrev=False
    )
    parser.add_argument("--runs", type=int, default=3, help="of each")
    parser.add_argument("--peer", default="yac", choices=["yac", "root"])
    parser.add_argument("--net", default="tcp", choices=["tcp", "shm"], help="the peer's")
    options, workload = parser.parse_known_args()
    ours, theirs = [], []
    for _ in range(options.runs):
        ours.append(_run("benchmarks.exchange", *workload))
        theirs.append(_run("benchmarks.peers", options.peer, *workload, "--net", options.net))
    print(table(ours, theirs))


if __name__ == "__main__":
    main()
