"""Time the cases beside the usual one, in turns, and print one table. Every read is checked.

It uses only the standard library, and runs the benchmarks of the folder that it is started in. So
an earlier release's Python can run it, in that release's checkout, on the cases that it has.
"""

import argparse
import json
import re
import subprocess
import sys
from statistics import median

_EXCHANGES = {
    "blocks": "blocks",
    "no-wait": "blocks --no-wait",
    "out": "blocks --out",
    "tls": "blocks --tls",
    "dense": "dense",
    "invalid": "invalid",
    "tripolar": "tripolar",
    "icosahedral": "icosahedral",
    "many-fields": "many-fields --steps 10",
    "levels": "levels --steps 10",
    "lagging": "lagging --steps 5",
    "disk": "disk",
}
_SENTENCES = {
    "put": (
        "disk",
        r"put ms ([\d.]+);.*roofline ms ([\d.]+)",
        "A synced put of 16 kB takes {} ms, of which the disk alone takes {}.",
    ),
    "merge": (
        "combining --steps 10",
        r"exchange.*converted / plain ([\d.]+), merged / parts ([\d.]+)",
        "Converting units takes {} of a plain exchange's time, and a merge {} of its parts'.",
    ),
    "languages": (
        "bindings --repeats 1 --case thin",
        r"(?s) C .*?([\d.]+) of Python.* Fortran .*?([\d.]+) of Python.*waiting, ([\d.]+)",
        "A step takes {} of Python's time in C, and {} in Fortran, where one with a receipt "
        "takes {} of a plain one's.",
    ),
}


def _run(words: list[str]) -> str:
    command = [sys.executable, "-m", f"benchmarks.{words[0]}", *words[1:]]
    run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if run.returncode:
        sys.exit(f"{run.stdout}FAILED: {' '.join(command)}")
    return run.stdout


def _quarter(case: str) -> list[str]:
    ocean = "tripolar:" * (case == "tripolar") + "720x360"
    atmosphere = "icosahedral:" * (case == "icosahedral") + "180x90"
    ranks = "--ocean-ranks=96", "--atmosphere-ranks=128"
    return [*ranks, f"--ocean-grid={ocean}", f"--atmosphere-grid={atmosphere}"]


def measure(case: str, quarter: bool) -> list[float]:
    size = _quarter(case) if quarter and case not in ("put", "languages") else []
    if case in _SENTENCES:
        words, pattern, _ = _SENTENCES[case]
        return [*map(float, re.findall(pattern, _run([*words.split(), *size]))[0])]
    words = f"exchange --json --steps 20 {_EXCHANGES[case]}"
    result = json.loads(_run([*words.split(), *size]).splitlines()[-1])
    used = sum(ms for name, ms in result["details"].items() if name.endswith("_ms"))
    return [result["p50_ms"], result["worst_ms"], used]


def main() -> None:
    known = [*_EXCHANGES, *_SENTENCES]
    parser = argparse.ArgumentParser(prog="python -m benchmarks.wide", description=__doc__)
    parser.add_argument("cases", nargs="*", default=known, help=f"of {', '.join(known)}")
    parser.add_argument("--runs", type=int, default=3, help="of each")
    parser.add_argument("--quarter", action="store_true", help="of the ranks and the cells")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(known):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    turns = [{c: measure(c, options.quarter) for c in options.cases} for _ in range(options.runs)]
    figures = {c: [*zip(*(turn[c] for turn in turns), strict=True)] for c in options.cases}
    print("| Case | p50, ms | Worst, ms | Processor time, ms |\n| --- | --- | --- | --- |")
    for case in (case for case in _EXCHANGES if case in figures):
        p50, worst, used = figures[case]
        middle = f"{median(p50):.1f} ({min(p50):.0f}–{max(p50):.0f})"
        print(f"| `{case}` | {middle} | {median(worst):.0f} | {median(used):.0f} |")
    print()
    for case in (case for case in _SENTENCES if case in figures):
        print(_SENTENCES[case][2].format(*(f"{median(each):.2f}" for each in figures[case])))


if __name__ == "__main__":
    main()
