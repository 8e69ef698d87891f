"""What coupling costs each member of an ensemble, beside what it costs one member alone.

A member is an ocean and an atmosphere that read each other, and a weather that all members share.
One more component reads the oceans' mean and spread once a day. `gridlink run` starts them all on
this host, and every rank checks every value that it gets.

The figure is the processor time of the timed steps, in all ranks and brokers, divided by the
members and the steps. It leaves out the time in which ranks make and check values. The member
alone is not charged for the ranks of the two shared components.

Making and checking values is the same work in both runs. Its ratio therefore shows how much the
host itself slows a rank that shares its core and its caches.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import gridlink
from gridlink.grids.arrays import Floats

HOUR, DAY = 3600, 86400
WARM_UP = 25
"""Steps. They include the first daily mean."""
FIELDS = ["a", "b", "c", "d"]
COARSER = {"ocean": 1, "atmosphere": 2, "weather": 4, "statistics": 4}
"""Each grid's cells are so many of the ocean's across, so the right values are sums of blocks."""


def run_file(options: argparse.Namespace, members: int) -> str:
    command = f"{shlex.quote(sys.executable)} -m benchmarks.ensemble --rows {options.rows} --rank"
    common = f"command = {json.dumps(command)}\ncwd = {json.dumps(os.getcwd())}\n"
    memory = 'storage = { recover = "together", durability = "memory" }\n'
    common += 'checkpoint_every = "1000d"\n' * (not options.synced)  # None is due.
    puts = f"outputs.out = {{ every = {HOUR}, fields = {json.dumps(FIELDS)} }}\n"
    member = f"per_member = true\nranks = {options.ranks // 2}\n{common}{puts}"
    return f"""
run = {{ members = {members}, end = {(WARM_UP + options.steps) * HOUR} }}
{memory * (not options.synced)}
[components.weather]
ranks = 1
{common}{puts}
[components.ocean]
{member}inputs.atmosphere = "atmosphere.out"
[components.atmosphere]
{member}inputs.ocean = "ocean.out"
inputs.weather = "weather.out"
[components.statistics]
ranks = 1
{common}[components.statistics.inputs.ocean]
from = "ocean.out"
every = {DAY}
fields.mean = {{ from = "a", across = "mean" }}
fields.spread = {{ from = "a", across = "std" }}
"""


def grid_of(component: str, rows: int) -> gridlink.Grid:
    """Its cells have equal areas."""
    rows //= COARSER[component]
    lat = np.degrees(np.arcsin(np.linspace(-1, 1, rows + 1)))
    return gridlink.Grid.rectilinear(np.linspace(0, 360, 2 * rows + 1), lat)


def pattern(producer: str, consumer: str, rows: int) -> Floats:
    """What a producer puts at time 0, as it is to arrive on the consumer's grid."""
    own, theirs = COARSER[producer], COARSER[consumer]
    values = np.sin(np.arange(2 * (rows // own) ** 2) * own).reshape(rows // own, -1)
    fine = values.repeat(own, axis=0).repeat(own, axis=1)
    blocks: Floats = fine.reshape(rows // theirs, theirs, -1, theirs).mean(axis=(1, 3))
    return blocks.ravel()


def shift(member: int | None, t: int) -> float:
    """No two members, and no two steps, put the same."""
    return 1000 * (member or 0) + t / HOUR


def wait_for(is_there: Callable[[], object]) -> None:
    while not is_there():
        time.sleep(0.2)


def rank(rows: int) -> None:
    name, folder = os.environ["GRIDLINK_COMPONENT"], Path(os.environ["GRIDLINK_RUN"]).parent
    specs = gridlink.RunHandle(folder / "run").spec().components
    ranks = specs[name if name in specs else f"{name}@0"].ranks
    grid, own = grid_of(name, rows), int(os.environ["GRIDLINK_RANK"])
    cells = np.array_split(np.asarray(grid.index), ranks)[own]
    with gridlink.join(name, grid=grid, cells=cells) as link:
        base = {each: pattern(each, name, rows)[cells] for each in (name, *link.couplings)}
        wrong, began, outside, calls, native = 0, 0.0, 0.0, 0, 0
        for t in link.times(HOUR):
            if t == WARM_UP * HOUR:
                (folder / "ready" / f"{link.component}.{own}").touch()
                wait_for((folder / "go").exists)
                began, outside, calls, native = time.process_time(), 0, 0, sum(link._native_calls)
            if link.outputs:
                outside -= time.thread_time()
                now = base[name] + shift(link.member, t)
                fields = {field: now + k / 8 for k, field in enumerate(FIELDS)}
                outside += time.thread_time()
                link.put("out", t, fields)
                calls += 1
            for input in (input for input in link.couplings if link.due(input, t)):
                frame = link.get(input, t)
                outside -= time.thread_time()
                wrong += wrong_in(frame, base[input], link, input)
                outside += time.thread_time()
                calls += 1
        result = {
            "member": link.member,
            "seconds": time.process_time() - began - outside,
            "own_work": outside,
            "calls": calls,
            "native": sum(link._native_calls) - native,
            "wrong": wrong,
        }
        (draft := folder / f"{link.component}.{own}").write_text(json.dumps(result))
        draft.rename(folder / "done" / draft.name)
        wait_for((folder / "end").exists)


def wrong_in(frame: gridlink.Frame, base: Floats, link: gridlink.Link, input: str) -> int:
    now = base + shift(None if input == "weather" else link.member, frame.time)
    right: dict[str, Any] = {field: now + k / 8 for k, field in enumerate(FIELDS)}
    if link.member is None:
        shifts = np.array([shift(member, 0) for member in range(link.members)])
        spread = shifts.std(ddof=1) if link.members > 1 else np.nan
        right = {"mean": now + shifts.mean(), "spread": spread}
    agree = (np.isclose(frame[n].data, each, 1e-11, 1e-9, True) for n, each in right.items())
    return sum(int(np.count_nonzero(~each)) for each in agree)


def measure(options: argparse.Namespace, members: int) -> dict[str, float]:
    """Milliseconds are for one member and one step."""
    from gridlink.folder.locks import processes
    from gridlink.wire.folder import RunFolder

    with tempfile.TemporaryDirectory(dir=options.dir) as place:
        folder, count = Path(place), members * options.ranks + 2
        (folder / "run.toml").write_text(run_file(options, members))
        for stage in "ready", "done":
            (folder / stage).mkdir()
        command = [sys.executable, "-m", "gridlink", "run", "run.toml", "--dir", "run"]
        began = time.monotonic()
        with subprocess.Popen([*command, "--restarts", "0"], cwd=folder, stdout=2) as job:

            def reach(stage: str) -> tuple[float, float]:
                """Gives the time, and the brokers' processor time, once all ranks are there."""
                wait_for(lambda: len(os.listdir(folder / stage)) == count or job.poll() is not None)
                if job.returncode is not None:
                    sys.exit(f"FAILED: the job ended early, with the status {job.returncode}")
                brokers = processes(RunFolder(folder / "run")).values()
                used, now = sum(sum(each.cpu_times()[:2]) for each in brokers), time.monotonic()
                print(f"{stage} at {now - began:.0f} s, brokers' {used:.0f} s", file=sys.stderr)
                return now, used

            try:
                ready_at, before = reach("ready")
                (folder / "go").touch()
                done_at, after = reach("done")
                (folder / "end").touch()
            except KeyboardInterrupt:
                job.terminate()
                raise
        results = [json.loads(file.read_text()) for file in (folder / "done").iterdir()]
    if (wrong := sum(each["wrong"] for each in results)) or job.returncode:
        sys.exit(f"FAILED: {wrong:,} values were wrong, and the job's status was {job.returncode}")
    own, to_ms = [r for r in results if r["member"] is not None], 1e3 / members / options.steps
    in_members, in_all = (to_ms * sum(r["seconds"] for r in some) for some in (own, results))
    return {
        "members": members,
        "total_ms": in_all + to_ms * (after - before),
        "members_ms": in_members,
        "shared_ms": in_all - in_members,
        "brokers_ms": to_ms * (after - before),
        "own_work_ms": to_ms * sum(r["own_work"] for r in own),
        "native_share": sum(r["native"] for r in own) / sum(r["calls"] for r in own),
        "start_s": ready_at - began,
        "steps_s": done_at - ready_at,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--members", type=int, default=50)
    parser.add_argument("--ranks", type=int, default=16, help="of one member; an even number")
    parser.add_argument("--rows", type=int, default=180, help="of the ocean; a multiple of 4")
    parser.add_argument("--steps", type=int, default=240)
    parser.add_argument("--synced", action="store_true", help="sync each put, as one host does")
    parser.add_argument("--dir", help="where the runs' folders go")
    parser.add_argument("--rank", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.rank:
        return rank(options.rows)
    alone, together = measure(options, 1), measure(options, options.members)
    for figures in alone, together:
        print(json.dumps({name: round(value, 2) for name, value in figures.items()}))
    ratio = together["total_ms"] / (alone["total_ms"] - alone["shared_ms"])
    host = together["own_work_ms"] / alone["own_work_ms"]
    print(f"A member costs {ratio:.2f} times as much as alone, and its own work {host:.2f} times.")


if __name__ == "__main__":
    main()
