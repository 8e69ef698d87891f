"""Kills, rewinds and edits a run of inexact models at random. No two versions of a step may mix."""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.chaos.supervised import Job, _kill, _outliving
from tests.harness import REPOSITORY, wait_until
from tests.support.experiment import run_file
from tests.support.rewind.inexact import INEXACT, require_one_version

KINDS = ["rank", "ranks in turn", "broker and rank", "stop", "stop and rewind", "stop and edit"]
_OF_BOTH_COPIES = ["two brokers", "power cut"]
_TOGETHER = INEXACT | {"extra": "", "settings": '[storage]\nrecover = "together"'}
_EDITS = [
    ('fields = ["x"], every = "1d"', 'fields = ["x", "y"], every = "1d"'),
    ('fields = ["x"], lag = "12h"', 'fields = ["x", "y"], lag = "12h"'),
    ('fields = ["x"], every = "12h"', 'fields = ["x", "y"], every = "12h"'),
    ("\n[components.archiver]", 'inputs.more = "ocean.out"\n[components.archiver]'),
]


def cut_short(point, *arguments):
    """Run a command, and kill it at that change of a file, if it makes so many."""
    words = [sys.executable, "-m", "tests.support.dying", *map(str, (point, *arguments))]
    subprocess.run(words, stdout=subprocess.DEVNULL, cwd=REPOSITORY)


def strike(job, chance, kind):
    if "broker" in kind:
        brokers = wait_until(job.brokers)  # The job may still be starting.
        _kill(chance.sample(brokers, min(1 + ("two" in kind), len(brokers))))
    if kind == "power cut":
        _kill(everything := [*job.roots, *job.family()])
        _outliving(everything)
        job.begin()
    for _ in range(3 if "turn" in kind else "rank" in kind):
        _kill(chance.sample(ranks := job.ranks(), min(1, len(ranks))))
        time.sleep(chance.choice([0, 0.3, 1, 2]))
    if "stop" in kind:
        family = job.family()
        for root in job.roots:
            root.terminate()
        if left := _outliving([*job.roots, *family]):
            sys.exit(f"BREACH: {left} outlived the stop; see {job.path}")
        if "rewind" in kind:
            cut_short(chance.randrange(16), "rewind", "--dir", job.path / "disk0")
        if "edit" in kind:
            cut_short(10**6, "rewind", "--dir", job.path / "disk0")  # It must stand level.
            text, edit = job.file.read_text(), chance.choice(_EDITS)
            job.file.write_text(text.replace(*edit[:: -1 if edit[1] in text else 1]))
            cut_short(chance.randrange(130), "up", job.file, "--dir", job.path / "disk0")
        job.begin()
    time.sleep(chance.uniform(6, 7) if "broker" in kind else chance.uniform(2, 5))


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.rewinds", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--days", type=int, default=600)
    parser.add_argument("--faults", type=int, default=20, help="at most")
    parser.add_argument("--shares", type=int, default=0, metavar="N", help="machines, with etcd")
    parser.add_argument("--stops", action="store_true", help="every fault is a stop")
    parser.add_argument("--together", action="store_true", help='with recover = "together"')
    options = parser.parse_args()
    chance, path = random.Random(options.seed), Path(tempfile.mkdtemp(prefix="gridlink-chaos-"))
    job, kinds = Job(path, options.shares, 1000), KINDS[:4] if options.shares else KINDS
    kinds = KINDS[4:] if options.stops else kinds + _OF_BOTH_COPIES * options.together
    job.program, last = "experiment.py", path / f"hold-ocean-{(options.days - 2) * 86400}"
    text = run_file(options.days, **(_TOGETHER if options.together else INEXACT))
    job.file.write_text(text.replace("--monthly", "--out archive"))
    (path / "round-off").touch()
    last.touch()
    try:
        job.begin()
        time.sleep(5)
        for _ in range(options.faults):
            if any(root.poll() is not None for root in job.roots):
                break
            print(time.strftime("%H:%M:%S"), kind := chance.choice(kinds), flush=True)
            strike(job, chance, kind)
        last.unlink()
        if _outliving(job.roots) or any(root.wait() for root in job.roots):
            sys.exit(f"BREACH: the run did not end in good order; see {path}")
    finally:
        _kill([*job.family(), *job.roots])
    print(f"Checking {path}, after {(path / 'output').read_text().count('Rewound to')} rewinds.")
    require_one_version(job, options.days, path)
    shutil.rmtree(path)


if __name__ == "__main__":
    main()
