"""With `min_members`, a member that fails for good is given up at the last cut."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

import gridlink
from gridlink.apps.archive import hooks
from gridlink.apps.archive.dropped import require_saved_reads
from gridlink.config.coupling import inputs_of
from gridlink.config.runfile import parse
from tests.harness import cli, results
from tests.support.ensembles.jobs import (
    DAY,
    ENSEMBLE,
    LOSING,
    check_archive,
    check_reads,
    edit,
    entries,
    members_at,
    prepared,
)
from tests.support.ensembles.model import GRID, STEP
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.rewind.jobs import job, rewind
from tests.support.slurm.cluster import submit  # noqa: F401

DRIFT = 1, DAY + STEP
"""Member 1 puts two wrong values after the first cut, and is refused its third before the next."""


def lost_members(run):
    status = gridlink.RunHandle(run.dir).last_status()
    return [(each.member, each.cut) for each in status.lost_members]


@pytest.mark.parametrize("format", ["netcdf4", "zarr"])
def test_a_member_stays_lost_until_a_rewind_brings_it_back(start_run, format):
    text = LOSING.replace("gridlink archive", f"gridlink archive --format {format}")
    run = prepared(start_run, text, drift=DRIFT)
    said = job(run, "--for", "2d", status=75).stderr
    assert "Member 1 is lost from t=86400" in said and "OutOfRange" in said
    (run.path / "faults/1.drift").unlink()
    starts = entries(run, "starts", "ocean@1.0")
    edit(run, "[run]", "storage.keep_checkpoints = 3\n[run]")
    assert "Member 1 stays lost" in rewind(run, "--to", "2d")
    job(run)
    assert entries(run, "starts", "ocean@1.0") == starts and lost_members(run) == [(1, DAY)]
    assert "Member 1 is lost from" in cli("status", "--dir", run.dir).stderr
    check_reads(run, {1: DAY})
    check_archive(run.dir / "archive", {1: DAY})

    assert "Member 1 is back" in rewind(run, "--to", "1d")
    job(run)
    assert lost_members(run) == []
    check_reads(run)
    check_archive(run.dir / "archive")


def test_the_first_member_is_lost_before_it_has_joined(start_run):
    run = prepared(start_run, LOSING, unborn=(0, 0))
    assert "Member 0 is lost from t=0" in job(run, "--restarts", 1).stderr
    check_reads(run, {0: 0})
    check_archive(run.dir / "archive", {0: 0})


def test_a_failure_that_would_leave_too_few_loses_no_member(start_run):
    run = prepared(start_run, LOSING, drift=DRIFT)
    (run.path / "faults/2.drift").write_text(str(2 * DAY + STEP))
    assert "Without member 2, fewer than min_members = 2 are left" in job(run, status=1).stderr
    assert lost_members(run) == [(1, DAY)]
    (run.path / "faults/2.drift").unlink()
    assert "Rewound to t=172800" in job(run).stderr
    check_reads(run, {1: DAY})
    check_archive(run.dir / "archive", {1: DAY})


def test_without_min_members_a_members_failure_ends_the_job(start_run):
    run = prepared(start_run, ENSEMBLE, drift=DRIFT)
    assert "ocean@1 rank 0" in job(run, status=1).stderr
    assert lost_members(run) == []


def unfiltered(text):
    """Only the archiver reads the members, and it takes the end of a stream for no error."""
    text = text.replace('inputs.analysis = "filter.analysis"', "")
    return text[: text.index("[components.filter]")] + text[text.index("[components.archiver]") :]


@pytest.mark.parametrize("text", [LOSING, unfiltered(LOSING)], ids=["filter", "archiver"])
def test_a_member_that_closes_early_and_gives_0_is_lost(start_run, text):
    run = prepared(start_run, text, quit1=(1, 2 * DAY + STEP))
    assert 'status 0, but had closed before its put of "surface" at t=194400' in job(run).stderr
    assert lost_members(run) == [(1, 2 * DAY)]
    check_archive(run.dir / "archive", {1: 2 * DAY})


def test_without_min_members_it_fails_the_job_unless_all_close_there(start_run):
    run = prepared(start_run, unfiltered(ENSEMBLE))
    faults = [run.path / f"faults/{member}.quit{rank}" for member, rank in np.ndindex(3, 2)]
    for fault in faults:
        fault.write_text(str(2 * DAY + STEP))
    job(run)
    for fault in faults[:2]:
        fault.unlink()
    assert "Another member has made that put" in job(run, status=1).stderr
    for fault in faults[2:]:
        fault.unlink()
    job(run)
    check_archive(run.dir / "archive")


def test_a_deadlock_is_blamed_on_no_member(start_run):
    late = 'late = { from = "ocean.surface", lag = "30h", max_behind = 5 }\ninputs.prior = { from'
    run = prepared(start_run, LOSING.replace("prior = { from", late))
    assert "Deadlock" in job(run, status=1).stderr
    assert lost_members(run) == []


def test_a_crash_is_restarted_alone_before_and_after_a_loss(start_run):
    run = prepared(start_run, LOSING, drift=DRIFT, kill=(0, STEP))
    (run.path / "faults/2.kill").write_text(str(2 * DAY + STEP))
    job(run)
    starts = [len(entries(run, "starts", name)) for name in ("ocean@0.0", "ocean@2.0", "filter.0")]
    assert starts == [3, 3, 2]
    check_reads(run, {1: DAY})
    check_archive(run.dir / "archive", {1: DAY})


def test_a_loss_outlasts_the_rewinds_of_recovering_together(start_run):
    run = prepared(start_run, f'storage.recover = "together"\n{LOSING}', drift=DRIFT)
    (run.path / "faults/2.kill").write_text(str(DAY + 3 * STEP))
    job(run)
    check_reads(run, {1: DAY})
    check_archive(run.dir / "archive", {1: DAY})


def test_a_member_stays_lost_through_a_branch_and_an_edit_and_comes_back_edited(
    start_run, tmp_path
):
    run = prepared(start_run, f"storage.keep_checkpoints = 3\n{LOSING}", drift=DRIFT)
    job(run, "--for", "2d", status=75)
    done = cli("branch", "--dir", run.dir, tmp_path / "child")
    assert "Member 1 stays lost" in done.stdout + done.stderr
    job(run, folder=tmp_path / "child")
    check_reads(run, {1: DAY})
    edit(run, 'inputs.analysis = "', 'inputs.now = "weather.air"\ninputs.analysis = "')
    edit(run, 'fields.sst = "sst"', 'fields.sst = "sst"\nfields.again = "sst"')
    job(run)
    assert [t for t, _ in entries(run, "reads", "ocean@2.0.now")] == [
        *range(2 * DAY, 3 * DAY, STEP)
    ]
    check_reads(run, {1: DAY})
    check_archive(run.dir / "archive", {1: DAY})

    (run.path / "faults/1.drift").unlink()
    rewind(run, "--to", "1d")
    job(run)
    assert [t for t, _ in entries(run, "reads", "ocean@1.0.now")] == [*range(DAY, 3 * DAY, STEP)]
    check_reads(run)
    check_archive(run.dir / "archive")


def test_an_edit_waits_until_a_lost_members_last_steps_are_read(start_run):
    text = LOSING.replace(
        "prior = { from",
        'late = { from = "ocean.surface", lag = "30h", max_behind = 8 }\ninputs.prior = { from',
    )
    run = prepared(start_run, text, drift=DRIFT)
    job(run, "--for", "2d", status=75)
    edit(run, 'across = "std"', 'across = "mean"')
    assert "has yet to get the steps of ocean@1 at t=172800" in job(run, status=1).stderr
    run.file.write_text(text)
    job(run)
    for t, values in dict(entries(run, "reads", "filter.0.late")).items():
        np.testing.assert_allclose(values["sst"], members_at(t - 5 * STEP, {1: DAY}), rtol=1e-13)
    assert t == 3 * DAY - STEP


def test_a_guest_misses_a_lost_member_and_the_member_cannot_join(start_run):
    text = LOSING.replace('"3d"', '"2d"')
    run = prepared(start_run, text, drift=DRIFT)
    job(run)
    edit(run, '"2d"', '"3d"')
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    assert "Member 1 is lost from" in cli("status", "--dir", run.dir).stdout
    with pytest.raises(gridlink.ConfigError, match=r"Member 1 is lost from .* brings the member"):
        run.join("ocean@1", grid=GRID)
    inputs = {"sea": {"from": "ocean.surface"}}
    with gridlink.attach("guest", inputs, run=run.dir, grid=GRID) as guest:
        for member, rank in (0, 0), (0, 1), (2, 0), (2, 1):
            ocean = run.join(f"ocean@{member}", rank, grid=GRID, cells=GRID.index[rank])
            ocean.put("surface", 2 * DAY, {"sst": members_at(2 * DAY, {})[member, rank]})
        assert guest.next_time("sea") == 2 * DAY
        frame = guest.get("sea", 2 * DAY)
        assert guest.coverage("sea").shape == (3, 2, 4)
    assert frame["sst"].mask.all(axis=(1, 2)).tolist() == [False, True, False]
    assert frame["sst"][2].data == pytest.approx(members_at(2 * DAY, {})[2], rel=1e-13)


def test_a_guest_archiver_owes_the_reads_that_the_other_members_have_saved(monkeypatch):
    run = parse(LOSING)
    sea = replace(inputs_of(run.components, "archiver")["sea"], lost={1: DAY})
    unsaved = {"ocean@0.surface": 2 * DAY, "ocean@1.surface": DAY, "ocean@2.surface": 2 * DAY}
    monkeypatch.setattr(hooks, "unsaved_at_stop", lambda *_: unsaved)
    handle, link = Mock(), Mock(couplings={"sea": sea})
    require_saved_reads(handle, link, {"sea": 3 * DAY})
    with pytest.raises(gridlink.DataLost, match="before this guest had archived sea at t=172800"):
        require_saved_reads(handle, link, {"sea": 2 * DAY})


def test_machines_that_share_a_job_lose_a_member_together(start_run):
    etcd_or_skip()
    text = LOSING.replace("gridlink archive", "gridlink archive --out archive")
    run, seeds = prepared(start_run, text, drift=DRIFT), free_seeds()
    results([start_machine(run, seeds, index, f"{index}/3") for index in range(3)])
    check_reads(run, {1: DAY})
    check_archive(run.path / "archive", {1: DAY})


def test_a_slurm_job_loses_a_member(start_run, submit):  # noqa: F811
    run = prepared(start_run, LOSING, drift=DRIFT)
    submit(run).result()
    check_reads(run, {1: DAY})
    check_archive(run.dir / "archive", {1: DAY})
