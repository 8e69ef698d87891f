"""Jobs of a long archived experiment, and copies of its folders."""

import shutil

from tests.harness import wait_until
from tests.support.archive import ocean
from tests.support.archive.archiver import start_archiver

FROM_FEBRUARY = "2030-01-30", "2030-02-01"


def job(run, first, last, *options):
    """One job, from one day to another. Gives the archiver's ranks, which have ended."""
    run.up()
    count = run.spec.components["archiver"].ranks
    ranks = [start_archiver(run, *options, rank=rank) for rank in range(count)]
    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, first, last)
    for rank in ranks:
        rank.wait()
    run.down()
    return ranks


def copy_of(start_run, run, text):
    copy = start_run(text, up=False)
    shutil.copytree(run.dir, copy.dir, symlinks=True)
    return copy


def names(folder):
    return sorted(file.name for file in folder.glob("*.nc"))


def await_draft(out):
    """Until some rank has written its cells of a file that lacks another's."""
    wait_until(lambda: any(out.glob(".gridlink/*/drafts/*.step.*.*.*")))
