"""Two runs whose voters are no longer the seeds, as a release stopped them.

Under a release, `python -m tests.support.launch.moved_voters ARCHIVE` packs them. In `spread`, a
new job of eight shares gave the seats to m0, m3 and m7. In `replaced`, m3 took the seat of the lost
m0.
"""

import shutil
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import Run
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.voters import Job, voters
from tests.support.launch.runs import MODEL
from tests.support.stories import pair, put

REPLACED = pair(ocean={"checkpoint_every": 10}, max_behind=8)


def portable(path, text):
    """The run file, with a command that does not name this checkout."""
    path.mkdir(exist_ok=True)
    shutil.copy(Path(__file__).with_name("model.py"), path)
    return text.replace(MODEL, "python model.py")


def spread(start_run):
    job = Job(start_run)
    assert job.voters() == {"m0", "m3", "m7"}
    job.stop()


def replaced(start_run):
    seeded = Seeded(start_run(REPLACED))
    with seeded.join("ocean") as ocean, seeded.join("air"):
        put(ocean, 0, 10)
        ocean.checkpoint(20)
    seeded.kill(0, emptied=True)
    assert voters(seeded.folder(4), without=["m0"]) == {"m1", "m2", "m3"}
    admin.stop(RunFolder(seeded.folder(4)))
    for broker in seeded.brokers.values():
        broker.wait()


def store(archive):
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive, "w:xz") as tar:
        for story in spread, replaced:
            path = Path(scratch, story.__name__)
            with ExitStack() as cleanup:

                def start_run(text, up=False, path=path, cleanup=cleanup):
                    cleanup.callback((run := Run(path, portable(path, text))).close)
                    return run

                story(start_run)
            for folder in sorted(path.glob("disk*")):
                tar.add(folder, folder.relative_to(scratch), filter=_lasting)


def _lasting(entry):
    """Cards, logs and the last status tell of the machine."""
    path = Path(entry.name)
    passing = {"brokers", "locks", "logs", "status.json", "history"} & {*path.parts}
    return None if passing or path.suffix in (".tmp", ".pem", ".log") else entry


if __name__ == "__main__":
    store(sys.argv[1])
