"""What coupling adds to a step when each rank has a core, and ranks arrive at different times.

Three models with uneven pieces work for uneven times, with another straggler in each step. Then
they put and get several times, with a barrier of their own between calls. The same steps are first
run with no coupler and no brokers. Every value is checked. Any release's Python can run it from
this checkout. Prints one line of JSON.
"""

import argparse
import json
import os
import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.critical_path.job import WARM_UP, Job, Rank
from benchmarks.shared import pretend_job
from gridlink import RunHandle
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.synthetic import Floats


def beyond_work(job: Job, handle: RunHandle | None) -> Floats:
    """Run the steps. Returns the ms that each took beyond the longest work of any rank."""
    cores, places = sorted(os.sched_getaffinity(0)), len(job.places)
    brokers = handle.local_brokers() if handle else [""]

    def work(place: int) -> None:
        os.sched_setaffinity(0, [cores[place]])
        os.environ["GRIDLINK_BROKER"] = brokers[place * len(brokers) // places]
        Rank(job, place).run(handle.path if handle else None)

    if not fork_ranks(work, range(places)):
        sys.exit("FAILED: a rank crashed")
    took = np.diff(job.ended.max(axis=1)[WARM_UP - 1 :])
    return 1e3 * (took - job.worked.max(axis=1)[WARM_UP:])


def measure(job: Job, brokers: int, folder: Path, accept: bool = False) -> dict[str, float]:
    free = beyond_work(job, None)
    (file := folder / "run.toml").write_text(job.run_file(accept))
    handle = RunHandle(folder / "run")
    try:
        handle.up(file, brokers=brokers, simulate_machines=True)
        coupled = beyond_work(job, handle)
    finally:
        handle.down()
    cpu = (job.cpu[-1] - job.cpu[WARM_UP - 1]).sum() - job.worked[WARM_UP:].sum()
    figures = {
        "free_mean_ms": free.mean(),
        "free_p99_ms": np.percentile(free, 99),
        "rank_cpu_ms": 1e3 * cpu / len(coupled),
        "added_p50_ms": np.median(coupled) - np.median(free),
        "added_mean_ms": coupled.mean() - free.mean(),
        "added_p99_ms": np.percentile(coupled, 99) - np.median(free),
    }
    counts = {"checked_values": int(job.checked.sum()), "wrong_values": int(job.wrong.sum())}
    return counts | {name: round(float(ms), 2) for name, ms in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.critical_path", description=__doc__)
    add = parser.add_argument
    add("--ranks", type=int, nargs=3, default=[10, 10, 4], help="of the ocean, atmosphere and ice")
    add("--rows", type=int, default=180, help="of the atmosphere; the ocean has four times as many")
    add("--steps", type=int, default=300, help="that are timed")
    add("--work-ms", type=float, default=50, help="a rank works 0.7-1 of it, and a straggler 1.3")
    add("--brokers", type=int, default=3)
    add("--seed", type=int, default=0, help="of the pieces' sizes, the work and the stragglers")
    add("--in-job", action="store_true", help="as in a scheduler's job")
    add("--accept", action="store_true", help='lost_reads = "accept": no get waits for a disk')
    add("--lagged", action="store_true", help="each get reads the put of the step before")
    add("--no-wait", action="store_true", help="put(wait=False)")
    add("--together", action="store_true", help='recover = "together", with no checkpoint due')
    options = parser.parse_args()
    if options.in_job:
        pretend_job()
    if min(*options.ranks, options.rows, options.steps) < 1:
        parser.error("--ranks, --rows and --steps must be at least 1")
    if sum(options.ranks) > (cores := len(os.sched_getaffinity(0))):
        parser.error(f"each rank needs a core, and there are {cores}: give fewer --ranks")
    job = Job(options.ranks, options.rows, options.steps, options.work_ms / 1e3, options.seed)
    job.lag, job.waits, job.together = int(options.lagged), not options.no_wait, options.together
    with tempfile.TemporaryDirectory(prefix="gridlink-path-") as scratch:
        print(json.dumps(result := measure(job, options.brokers, Path(scratch), options.accept)))
    if result["wrong_values"]:
        sys.exit(f"FAILED: {result['wrong_values']:,} values were wrong")


if __name__ == "__main__":
    main()
