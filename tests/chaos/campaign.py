"""Checks every promise on real processes: the scripted faults, and chaos runs of many kinds."""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness import REPOSITORY

SICK = "slow_link starve_broker stick_disk fill_disk foreign_disk lose_packets"
SICK += " restart_on_stuck_disk down_on_stuck_disk"
JOB_ENDS = "kill_job kill_job_twice abort_step"
JOB_DISKS = " ".join(f"kill_job_with_a_{state}_disk" for state in ("full", "stuck", "failed"))
CHAOS = [
    "--behind 1 --hasty --durability memory --guests",
    "--behind 2 --hasty --durability disk --land",
    "--behind 2 --hasty --durability memory --one-core --guests --land",
    "--behind 1 --durability disk --one-core --also down_and_redecompose foreign_disk",
    "--bulky --behind 2 --hasty --durability memory --guests",
    "--dense --durability memory",
    "--gauge --durability memory --only power_cut power_cut_twice crash_machine kill_rank",
    f"--hasty --durability disk --only {SICK}",
    f"--hasty --durability memory --only {SICK} lasting_cut block_ranks",
    "--bulky --behind 1 --hasty --durability disk --tls --fortran ice viewer",
    f"--gauge --guests --durability memory --also {JOB_ENDS}",
    f"--gauge --hasty --durability memory --only {JOB_ENDS} kill_rank",
    f"--bulky --durability memory --only {JOB_DISKS} fill_disk stick_disk fail_disk",
]
STORIES = [
    "failover/test_ambushes exchange/test_equal_pieces failover/test_merges_under_faults"
    " exchange/test_backlogs exchange/test_memory_limit",
    "failover/test_lost_notes failover/test_untold_checkpoint disks/test_disk_use"
    " exchange/test_limits_and_threads disks/test_stuck_disk interrupts/test_interrupts"
    " failover/test_absent_holders",
    "slurm/test_slurm_losses launch/test_lost_shares etcd/test_voters etcd/test_rebuilt_records",
]


def commands(seed, seconds):
    for names in STORIES:
        yield ["pytest", "-q", "-n", "2", *(f"tests/{n}.py" for n in names.split())]
    for offset, options in enumerate(CHAOS):
        yield f"tests.chaos --seed {seed + offset} --seconds {seconds} {options}".split()
    yield f"tests.chaos.supervised --seed {seed} --faults 8".split()
    yield f"tests.chaos.rewinds --seed {seed} --faults 8 --days 150".split()
    for options in "--pairs", "--pairs --together":
        yield f"tests.chaos.supervised --seed {seed} --faults 4 --shares 6 {options}".split()
    for options in "--together", "--together --shares 4":
        yield f"tests.chaos.supervised --seed {seed} --faults 8 {options}".split()
        yield f"tests.chaos.rewinds --seed {seed} --faults 8 --days 300 {options}".split()
    yield f"tests.chaos.combinations --first {seed} --seeds 4".split()
    yield f"tests.chaos.combinations --first {seed} --seeds 2 --uneven --archive".split()


def passes(words, log):
    began = time.monotonic()
    with log.open("wb") as file:
        command = [sys.executable, "-m", *words]
        status = subprocess.call(command, cwd=REPOSITORY, stdout=file, stderr=file)
    verdict = f"FAILED, see {log}" if status else "held"
    print(f"{verdict} ({time.monotonic() - began:.0f} s): python -m {' '.join(words)}", flush=True)
    return not status


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.campaign", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.randrange(10**6), help="default: a new one")
    add("--seconds", type=float, default=40, help="of faults, in each chaos run")
    add("--jobs", type=int, default=3, help="runs at a time; each wants two cores")
    options = parser.parse_args()
    logs = Path(tempfile.mkdtemp(prefix="gridlink-campaign-"))
    every = list(commands(options.seed, options.seconds))
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = list(pool.map(passes, every, (logs / f"{k}.log" for k in range(len(every)))))
    print(f"{sum(passed)} of {len(passed)} held.")
    if all(passed):
        shutil.rmtree(logs)
    return not all(passed)


if __name__ == "__main__":
    sys.exit(main())
