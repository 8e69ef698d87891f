"""An ensemble under `gridlink run`, beside crashes, rewinds, edits, archives and recordings."""

import shutil

import numpy as np
import pytest
import xarray

from tests.harness import cli
from tests.support.ensembles.jobs import (
    DAY,
    ENSEMBLE,
    MODEL,
    archived,
    check_archive,
    check_reads,
    edit,
    entries,
    members_at,
    prepared,
)
from tests.support.ensembles.model import STEP
from tests.support.rewind.jobs import job, rewind

ACROSS = ENSEMBLE[ENSEMBLE.index("fields.sst_mean") :]


def test_a_member_restarts_alone_and_all_are_rewound_and_branched_together(start_run, tmp_path):
    run = prepared(start_run, ENSEMBLE, kill=(1, DAY + STEP))
    job(run, "--for", "2d", status=75)
    starts = [entries(run, "starts", f"ocean@{member}.0") for member in range(3)]
    assert [len(each) for each in starts] == [1, 2, 1]
    done = cli("branch", "--dir", run.dir, tmp_path / "child", "--to", "1d")
    assert done.returncode == 0, done.stderr
    assert "No move of ranks is worked out" in cli("report", "--dir", run.dir).stdout
    said = rewind(run, "--to", "1d")
    assert said.count("ocean begins again at t=86400") == said.count('gets "sea" again') == 1
    job(run)
    assert all(entries(run, "starts", f"ocean@{member}.1")[-1] == DAY for member in range(3))
    check_reads(run)
    check_archive(run.dir / "archive")
    job(run, folder=tmp_path / "child")
    check_reads(run)
    xarray.testing.assert_equal(
        archived(tmp_path / "child/archive").isel(time=[-2, -1]),
        archived(run.dir / "archive").isel(time=[1, 2]),
    )


def test_an_edit_applies_to_all_members_and_cannot_change_them(start_run):
    run = prepared(start_run, ENSEMBLE)
    job(run, "--for", "1d", status=75)
    refused = {
        ("members = 3", "members = 4"): "run.members was 3 and is now 4",
        ("[components.weather]", "[components.weather]\nper_member = true"): (
            "components.weather.per_member has changed"
        ),
        ('"6h", per_member = true,', '"6h",'): "filter.outputs.analysis.per_member has changed",
    }
    for change, words in refused.items():
        run.file.write_text(ENSEMBLE.replace(*change))
        done = cli("check", run.file, "--dir", run.dir)
        assert done.returncode and words in done.stderr, done.stderr
    run.file.write_text(ENSEMBLE)
    edit(run, 'across = "std"', 'across = "mean"')
    edit(run, 'inputs.analysis = "', 'inputs.now = "weather.air"\ninputs.analysis = "')
    job(run)
    check_reads(run)
    for member in range(3):
        reads = entries(run, "reads", f"ocean@{member}.0.now")
        assert [t for t, _ in reads] == [*range(DAY, 3 * DAY, STEP)]
        np.testing.assert_allclose([each["tair"][0] for _, each in reads], [t for t, _ in reads])
    found = archived(run.dir / "archive")
    np.testing.assert_allclose(found.sst_spread[0], found.sst[0].std("member", ddof=1), rtol=1e-9)
    np.testing.assert_allclose(found.sst_spread[1:], found.sst[1:].mean("member"), rtol=1e-13)


def test_a_monthly_mean_has_the_members(start_run):
    text = ENSEMBLE.replace(ACROSS, "").replace("gridlink archive", "gridlink archive --monthly")
    run = prepared(start_run, text.replace('01-01"\nend = "3d"', '02-01"\nend = "28d"'))
    job(run)
    month = xarray.load_dataset(run.dir / "archive/monthly/sea_2030-02.nc")
    means = np.mean([members_at(t, {}) for t in range(0, 28 * DAY, STEP)], axis=0)
    np.testing.assert_allclose(month.sst[0], means, rtol=1e-13)


def test_a_member_and_the_filter_are_recorded_and_replayed(start_run, monkeypatch):
    recording = f"gridlink record tape-$GRIDLINK_COMPONENT$GRIDLINK_MEMBER -- {MODEL}"
    run = prepared(start_run, ENSEMBLE.replace(MODEL, recording))
    job(run)
    shutil.move(run.path / "reads", run.path / "live")
    (run.path / "reads").mkdir()
    monkeypatch.setenv("GRIDLINK_RANK", "1")
    replays = {"filter": "filter.1.prior", "ocean2": "ocean@2.1.analysis"}
    for tape, reads in replays.items():
        monkeypatch.setenv("GRIDLINK_COMPONENT", tape.rstrip("2"))
        done = cli("replay", f"tape-{tape}", "--", "sh", "-c", MODEL, cwd=run.path)
        assert done.returncode == 0, done.stderr
        live = entries(run, "live", reads.replace("filter.1", "filter.0"))
        assert entries(run, "reads", reads) == live and len(live) == 12
    monkeypatch.setenv("GRIDLINK_MEMBER", "1")
    done = cli("replay", "tape-ocean2", "--", "sh", "-c", MODEL, cwd=run.path)
    assert "is a recording of ocean@2, not of ocean@1" in done.stderr


@pytest.mark.parametrize("setting", ["", 'recover = "together"'])
def test_each_member_has_a_stand_in_of_its_own(start_run, setting):
    own = "gridlink stand-in weather air$GRIDLINK_MEMBER.nc"
    text = ENSEMBLE.replace(
        f'1\ncommand = "{MODEL}"', f'1\nper_member = true\ncommand = "{own}"', 1
    )
    run = prepared(start_run, f"storage = {{ {setting} }}\n{text}")
    coords = {
        "time": ("time", np.arange(0, 73, 6), {"units": "hours since 2030-01-01"}),
        "lat": ("lat", [-45.0, 45], {"units": "degrees_north"}),
        "lon": ("lon", [45.0, 135, 225, 315], {"units": "degrees_east"}),
    }
    for member in range(3):
        labels = {"units": "K", "cell_methods": "time: point"}
        tair = ("time", "lat", "lon"), np.full((13, 2, 4), 270.0 + member), labels
        xarray.Dataset({"tair": tair}, coords).to_netcdf(run.path / f"air{member}.nc")
    assert "for member 2: its files and options show" in cli("check", run.file).stdout
    job(run)
    for member in range(3):
        reads = entries(run, "reads", f"ocean@{member}.0.air")
        np.testing.assert_allclose(
            [each["tair"] for _, each in reads], np.full((5, 4), 270 + member)
        )
