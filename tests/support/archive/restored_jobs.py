"""Jobs that leave days half written, and backups that are restored over them."""

import shutil

import xarray

from gridlink import ConfigError, RunHandle
from gridlink.cli.abandoned_files import prepare
from gridlink.folder.next_start import check_start
from gridlink.wire.folder import RunFolder
from tests.harness import results
from tests.support.archive.adoption import adopt
from tests.support.archive.archiver import start_archiver
from tests.support.archive.histories import NO_LAND, put_daily
from tests.support.archive.jobs import await_draft


def job(run, days, out, value=0):
    """Gives the statuses of the archiver's ranks."""
    with run.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, days, value)
    count = run.spec.components["archiver"].ranks
    ranks = [start_archiver(run, "--out", out, rank=rank) for rank in range(count)]
    statuses = [rank.wait() for rank in ranks]
    run.down()
    return statuses


def without_rank_1(run, days, out, *options, value=0):
    """A job that ends with the first of these days half written."""
    with run.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, days, value)
    rank = start_archiver(run, "--out", out, *options)
    await_draft(out)
    run.down()
    rank.result()


def even_job(run, days, out, value=0, count=2):
    ranks = [start_archiver(run, "--out", out, rank=rank) for rank in range(count)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, days, value)
    results(ranks)
    run.down()
    return run


def restore(run, tmp_path, adopts=True):
    """By default, the user then adopts the outside files, but only if a start asks for that."""
    shutil.rmtree(run.dir)
    (tmp_path / "backup").rename(run.dir)
    try:
        if adopts:
            prepare(RunHandle(run.dir)), check_start(RunFolder(run.dir))
    except ConfigError as error:
        assert "gridlink adopt" in str(error)
        adopt(run)
    return run


def compress_with_loss(out):
    for file in list(out.glob("*.nc")):
        data = xarray.load_dataset(file, decode_cf=False)
        data.x.values = data.x.values.round()
        data.to_netcdf(file, encoding={"x": {"zlib": True}})
