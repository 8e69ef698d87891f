"""A job ends while the archiver's rank over land is days behind the others."""

import signal

import numpy as np
import pytest
import xarray

from gridlink.apps.choices import chosen_grid
from gridlink.config.runfile import load
from tests.harness import gridlink_command, results, wait_until
from tests.support.archive.land import DAY, SEA, archivers, put, text
from tests.support.archive.land_behind import ON_6X4, TWO_FIELDS, four_days, put_both
from tests.support.stories import INDEX, globe
from tests.support.upgrade.half_written import half_written


@pytest.mark.parametrize("has_read", [False, True])
def test_no_day_and_no_month_waits_for_it(start_run, has_read):
    run = start_run(text(4))
    command = gridlink_command("archive", "--component", "archiver", "--monthly")
    out, sea = run.dir / "archive", [run.start(command, rank) for rank in (1, 2, 3)]
    with run.join("ocean", grid=SEA) as ocean:
        land = run.join("archiver", 0, grid=SEA, cells=np.arange(6))
        if has_read:
            land.get("sea", DAY)
        land.abort()
        put(ocean, range(28))
    results(sea)
    assert len(list(out.glob("*.nc"))) == 28
    assert not list(out.rglob("*.draft"))
    found = xarray.load_dataset(out / "monthly/sea_2030-02.nc").x
    assert (float(found.mean()), int(found.count())) == (pytest.approx(13.5), 18)


def test_it_owes_no_day_that_it_passed_before_the_others(start_run):
    def interrupted(frame):
        raise KeyboardInterrupt

    run = start_run(text(4))
    command = gridlink_command("archive", "--component", "archiver")
    sea = [run.start(command, rank) for rank in (1, 2, 3)]
    with run.join("ocean", grid=SEA) as ocean:
        land = run.join("archiver", 0, grid=SEA, cells=np.arange(6))
        put(ocean, range(2))
        for day in (1, 2, 3):
            land.get("sea", day * DAY)
        with pytest.raises(KeyboardInterrupt):
            land.get("sea", 4 * DAY, keep=interrupted)
        land.close()
    results(sea)
    run.start(command, 0).result()
    assert len(list(run.dir.glob("archive/*.nc"))) == 2


MERGE = 'merge.a = { from = "ocean.out" }, merge.b = { from = "ocean.out" }'


@pytest.mark.parametrize("source", ['from = "ocean.out"', MERGE])
@pytest.mark.parametrize("fill", ["-1.5", '"none"', '"nearest"'])
@pytest.mark.parametrize("first_sea", [12, 24])
def test_its_cells_hold_what_a_single_rank_writes_there(start_run, source, fill, first_sea):
    inputs = f'inputs.sea = {{ {source}, every = "1d", fill = {fill} }}'
    run = start_run(f"""
        [components.ocean]
        ranks = 1
        outputs.out = {{ every = "1d", fields.x = {{ units = "K", levels = 2 }} }}
        [components.one]
        ranks = 1
        {inputs}
        [components.four]
        ranks = 4
        {inputs}
    """)
    ranks = [
        run.start(gridlink_command("archive", "--component", name, *options, run.path / name), rank)
        for options in [("--grid", "6x4", "--region", f"0,360,-90,{90 - 5 * first_sea}", "--out")]
        for name, count in (("one", 1), ("four", 4))
        for rank in range(count)
    ]
    with run.join("ocean", grid=globe(6, 4, mask=6 * (first_sea // 12) <= INDEX)) as ocean:
        ocean.put("out", 0, {"x": np.ones((2, 4, 6))})
    results(ranks)
    one, four = ((run.path / name / "sea_1970-01-01.nc").read_bytes() for name in ("one", "four"))
    assert one == four


@pytest.mark.parametrize("is_ahead", [False, True])
def test_it_gains_sources_by_an_edit_level_with_or_ahead_of_the_others(start_run, is_ahead):
    if is_ahead:  # Only an earlier release let it run ahead.
        run = half_written(start_run, TWO_FIELDS, "land_ahead")
    else:
        four_days(run := start_run(TWO_FIELDS), 4)
    run.file.write_text(TWO_FIELDS.replace("x = {}", 'x = {}, fields.y.fill = "nearest"'))
    run.spec = load(run.file)
    run.up()
    ranks = [run.start(gridlink_command(*ON_6X4), rank) for rank in range(4)]
    put_both(run, range(4, 12))
    results(ranks)
    assert len(list(run.dir.glob("archive/*.nc"))) == 12
    assert int(xarray.load_dataset(run.dir / "archive/sea_2030-02-12.nc").y.count()) == 24


@pytest.mark.parametrize("stop", [12, 30])
def test_the_next_job_gives_it_those_reads_again_and_nothing_is_lost(start_run, stop):
    run = start_run(text(4).replace('"28d"', '"59d"'))
    out, (land, *sea) = run.dir / "archive", archivers(run)
    with run.join("ocean", grid=SEA) as ocean:
        put(ocean, range(2))
        wait_until((out / "sea_2030-02-02.nc").exists)
        land.pause()
        put(ocean, range(2, stop))
    results(sea)
    land.signal(signal.SIGTERM)
    land.resume()
    land.wait()
    run.down()
    with run.up().join("ocean", grid=SEA) as ocean:
        ranks = archivers(run)
        put(ocean, range(stop, 59))
    results(ranks)
    assert len(list(out.glob("*.nc"))) == 59
    for month, mean in (("02", 13.5), ("03", 43)):
        found = xarray.load_dataset(out / f"monthly/sea_2030-{month}.nc").x
        assert (float(found.mean()), int(found.count())) == (pytest.approx(mean), 18)


def test_cells_that_are_filled_from_afar_are_not_taken_for_it(start_run, tmp_path):
    run = start_run(text(4).replace('lag = "1d"', 'lag = "1d", fill = "nearest"'))
    command = gridlink_command("archive", "--component", "archiver", "--grid", "6x4")
    grid = chosen_grid("6x4")
    links = [run.join("archiver", r, grid=grid, cells=cells) for r, cells in enumerate(INDEX)]
    with run.join("ocean", grid=SEA) as ocean:
        put(ocean, range(4))
    for day in (1, 2, 3):
        links[0].get("sea", day * DAY)
    for link in links:
        link.abort()
    results([run.start(command, rank) for rank in range(4)])
    files = sorted(run.dir.glob("archive/*.nc"))
    assert files
    for file in files:
        assert xarray.load_dataset(file).x.values == pytest.approx(int(file.stem[-2:]) - 1)
