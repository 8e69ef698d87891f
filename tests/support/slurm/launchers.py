"""Components that start their own ranks under Slurm."""

import re
from collections import Counter

from tests.support.compiling import need
from tests.support.launch.runs import MODEL, coupled


def launched(launcher, monkeypatch, ranks=5):
    if "mpirun" in launcher:
        need("mpirun")
    for name in ("OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"):
        monkeypatch.setenv(name, "1")
    return coupled(checkpoints=True, ranks=ranks).replace(MODEL, f"{launcher} {MODEL}")


def hosts(run, component, start=0):
    output = (run.path / "slurm-1.out").read_text()
    return Counter(re.findall(rf"{component} \d+ begins at {start} on (\w+)", output))
