"""Runs a target's cases in child processes that have little memory and time."""

import os
import random
import resource
import signal
import tempfile
import traceback
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from tests.harness import PATIENCE

MEMORY = 3 << 30
"""Beyond what the target's samples take."""
CPU_SECONDS = 20
"""For one case. A case that sleeps instead has `PATIENCE`."""
_BROKEN = 70
_TOO_MUCH = "!too much memory"


def fuzz(target, seeds):
    """A count of the words that the cases returned, and what went wrong by seed.

    `target(folder)` makes its samples, and gives a function from dice to one word.
    """
    outcomes, faults, seeds = Counter(), {}, list(seeds)
    with tempfile.TemporaryDirectory() as folder:
        while seeds:
            reader, writer = os.pipe()
            if (child := os.fork()) == 0:
                try:
                    _try_each(target(Path(tempfile.mkdtemp(dir=folder))), seeds, writer)
                except BaseException:
                    traceback.print_exc()
                    os._exit(_BROKEN)
                os._exit(0)
            os.close(writer)
            with open(reader) as lines:
                words = lines.read().splitlines()
            status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
            assert status != _BROKEN, "the target could not make its samples"
            if len(words) < len(seeds) and words[-1:] != [_TOO_MUCH]:
                words.append(f"!ended by {signal.Signals(-status).name if status < 0 else status}")
            for seed, word in zip(seeds, words, strict=False):
                if word.startswith("!"):
                    faults[seed] = word[1:]
                else:
                    outcomes[word] += 1
            seeds = seeds[len(words) :]
    return outcomes, faults


def _try_each(case, seeds, writer):
    if "asan" not in os.environ.get("LD_PRELOAD", ""):  # It reserves terabytes.
        most = psutil.Process().memory_info().vms + MEMORY
        resource.setrlimit(resource.RLIMIT_AS, (most, most))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    most_resident = psutil.Process().memory_info().rss + MEMORY
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    for seed in seeds:
        signal.setitimer(signal.ITIMER_PROF, CPU_SECONDS)
        signal.alarm(PATIENCE)
        try:
            word = case(random.Random(seed))
            if resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10 > most_resident:
                os.write(writer, f"{_TOO_MUCH}\n".encode())
                return
        except Exception as error:
            place = traceback.extract_tb(error.__traceback__)[-1]
            with suppress(IndexError):
                frames = traceback.extract_tb(error.__traceback__)
                place = [frame for frame in frames if "src/gridlink" in frame.filename][-1]
            word = f"!{Path(place.filename).name}:{place.lineno} {error!r:.200}"
        os.write(writer, f"{' '.join(word.split())}\n".encode())
