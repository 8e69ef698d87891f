"""Runs whose archives 0.5.0 left with days that only some ranks had written.

Never write the stored ones anew to make a test pass. They were made, under that release, by

    python -m tests.support.upgrade.half_written tests/stored/half_written_0.5.0.tar.gz
"""

import os
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.harness import Run, results, wait_until
from tests.support import stored
from tests.support.archive.archiver import start_archiver


def half_written(start_run, text, case):
    run = start_run(text, up=False)
    stored.unpack("half_written_0.5.0.tar.gz", run.path / "stored")
    (run.path / "stored" / case / "run").rename(run.dir)
    return run


def _each_writes_its_own_cells(rank):
    """As up to 0.4.0, when a rank over land could be left behind too."""
    from gridlink import RunHandle
    from gridlink.apps.archive import archiver
    from gridlink.apps.consumer import Consumer

    archiver.shares_written = lambda *_: [rank]
    handle = RunHandle(os.environ["GRIDLINK_RUN"])
    archiver.archive(Consumer(handle, "archiver", rank), handle.path / "archive", monthly=True)


def _begin(path, text):
    path.mkdir()
    run = Run(path, text)
    run.dir.mkdir()
    run.folder.token_file.touch(0o600)
    run.folder.token_file.write_text("the token of a stored run")
    return run.up()


def _leave(path, text, grid, put, whole, days, behind, options=()):
    """The rank that is left `behind` is killed after the `whole` days."""
    run = _begin(path, text)
    numbers = range(run.spec.components["archiver"].ranks)
    if options is None:
        ranks = [run.spawn(_each_writes_its_own_cells, rank) for rank in numbers]
    else:
        ranks = [start_archiver(run, *options, rank=rank) for rank in numbers]
    with run.join("ocean", grid=grid) as ocean:
        put(ocean, range(whole))
        wait_until(lambda: len(list(run.dir.glob("archive/*.nc"))) == whole)
        ranks.pop(behind).kill()
        put(ocean, range(whole, days))
    results(ranks)
    run.down()


def store(archive):
    from tests.support.archive import edits, gains, histories, land
    from tests.support.archive import land_behind as ahead

    def put_days(link, days):
        gains.put_days(link, days.start, days.stop)

    with tempfile.TemporaryDirectory() as scratch:
        place = Path(scratch)
        grids = {"sea": histories.NO_LAND, "coast": edits.COASTAL, "land": histories.NORTHERN}
        for k in (0, 1):
            for name, grid in grids.items():
                _leave(place / f"{name}{k}", edits.TWO_RANKS, grid, histories.put_daily, 1, 4, k)
            _leave(place / f"gains{k}", gains.TEXT, gains.GRID, put_days, 1, 3, k, gains.OPTIONS)
        _leave(place / "own_cells", land.text(4), land.SEA, land.put, 2, 12, 0, None)
        ahead.four_days(_begin(place / "land_ahead", ahead.TWO_FIELDS), 9)
        kept = *stored.RUN_FOLDER, "token", "archive", "archive-folders"
        with tarfile.open(archive, "w:gz") as tar:
            for path in (path for pattern in kept for path in place.glob(f"*/run/{pattern}")):
                tar.add(path, path.relative_to(place))


if __name__ == "__main__":
    store(sys.argv[1])
