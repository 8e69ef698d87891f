"""A rewind keeps an output's put at its cut, if that is read between puts: whole, or not at all."""

import os
from unittest.mock import patch

import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from gridlink.launch.rewind import rewind
from tests.harness import PATIENCE, cli, wait_until

GRID = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), [-90, 0, 90])
ALONE = """
[components.sea]
ranks = 1
checkpoint_every = 6
inputs.air = { from = "air.state", every = 1, between = "hold" }

[components.air]
ranks = 2
checkpoint_every = 6
outputs.state = { every = 4, fields = ["x"], ahead = true }
"""
BY_ITSELF = {
    "together": f'storage = {{ recover = "together", keep_checkpoints = 1 }}{ALONE}',
    "replay": f'{ALONE}replay = "rewind"',
}


def links(run):
    """On two machines, so that the reader's checkpoint syncs no put."""
    first, second, *_ = run.folder.manifest().local
    with patch.dict(os.environ, GRIDLINK_BROKER=first):
        airs = [run.join("air", rank, grid=GRID, cells=GRID.index[rank]) for rank in (0, 1)]
    with patch.dict(os.environ, GRIDLINK_BROKER=second):
        return airs, run.join("sea", grid=GRID)


def put(airs, *times, more=0.0, **options):
    for air in airs:
        for t in times:
            air.put("state", t, {"x": np.full(4, t + more)}, **options)


def at_the_cut(run, **options):
    airs, sea = links(run)
    put(airs, 0, 4)
    for air in airs:
        air.checkpoint(6, **options)
    return airs, sea


def read_to_the_cut(sea):
    for t in range(0, 6, sea.couplings["air"].input.every):
        sea.get("air", t)
    sea.checkpoint(6)


def stop(run, *links, power_cut=False):
    if power_cut:
        for name in (names := run.folder.manifest().local):
            run.pause_broker(name)
        run.kill_broker(*names)
    for link in links:
        link.abort()
    if not power_cut:
        run.down()


@pytest.mark.parametrize("wait", [True, False])
@pytest.mark.parametrize(("ranks", "cut"), [(0, 0), (1, 0), (2, 6)])
@pytest.mark.parametrize("text", BY_ITSELF.values(), ids=BY_ITSELF)
def test_a_checkpoint_counts_once_every_rank_has_put_ahead(start_run, text, ranks, cut, wait):
    airs, sea = at_the_cut(run := start_run(text), wait=wait)
    read_to_the_cut(sea)
    put(airs[:ranks], 8, wait=wait)
    for air in airs:
        air.close()
    stop(run, sea)
    assert rewind(run.folder, None)[0] == cut


def test_a_checkpoint_is_saved_at_once_and_its_cut_waits_for_the_put(start_run):
    airs, sea = at_the_cut(run := start_run(BY_ITSELF["together"]))
    read_to_the_cut(sea)
    view = admin.browse(run.folder, PATIENCE)
    assert (view.components["air"].checkpoint, view.last_cut(), sea.restart_time) == (6, 0, 0)
    put(airs, 8, wait=False)
    wait_until(lambda: sea.restart_time == 6)


def test_a_reader_without_checkpoints_uses_no_put_ahead_that_a_power_cut_could_take(start_run):
    text = ALONE.replace("hold", "next").replace("checkpoint_every = 6\n", "", 1)
    airs, sea = at_the_cut(run := start_run(text))
    put(airs, 8)
    assert [sea.get("air", t)["x"].mean() for t in range(6)][-1] == 8
    stop(run, *airs, sea, power_cut=True)
    assert rewind(run.folder, None)[0] == 6
    assert [air.next_time("state") for air in links(run.up())[0]] == [12, 12]


def test_checkpoints_may_be_edited_to_come_more_often_than_puts(start_run):
    text = ALONE.replace(", ahead = true", "")
    airs, sea = at_the_cut(run := start_run(text))
    read_to_the_cut(sea)
    for link in (*airs, sea):
        link.close()
    run.down()
    run.file.write_text(text.replace("= 6", "= 3"))
    assert not (checked := cli("check", run.file, "--dir", run.dir)).returncode, checked.stderr


@pytest.mark.parametrize("text", [BY_ITSELF["together"], ALONE], ids=["together", "alone"])
def test_a_put_that_was_read_before_the_cut_outlasts_a_power_cut(start_run, text):
    airs, sea = at_the_cut(run := start_run(text.replace("hold", "next")))
    put(airs, 8)
    read_to_the_cut(sea)
    stop(run, *airs, sea, power_cut=True)
    assert rewind(run.folder, None)[0] == 6
    run.up()
    airs, sea = links(run)
    put(airs, 8, more=100.0)
    assert (sea.get("air", 6)["x"] == 8).all()
    stop(run, *airs, sea)


def test_a_command_refuses_a_cut_whose_put_is_half_made(start_run):
    airs, sea = at_the_cut(run := start_run(ALONE))
    put(airs[:1], 8)
    read_to_the_cut(sea)
    stop(run, *airs, sea)
    with pytest.raises(gridlink.ConfigError, match="cannot go back to t=6"):
        rewind(run.folder, 6)


@pytest.mark.parametrize("read", ['1, between = "hold"', '2, between = "linear"'])
def test_a_command_goes_back_to_a_cut_whose_put_no_rank_has_made(start_run, read):
    airs, sea = at_the_cut(run := start_run(ALONE.replace('1, between = "hold"', read)))
    read_to_the_cut(sea)
    stop(run, *airs, sea)
    assert rewind(run.folder, None)[0] == 6


def test_a_changed_model_may_repeat_the_kept_put_after_a_later_checkpoint(start_run):
    airs, sea = at_the_cut(run := start_run(ALONE.replace("= 6", "= 2").replace("hold", "next")))
    put(airs, 8)
    read_to_the_cut(sea)
    stop(run, *airs, sea)
    rewind(run.folder, 6)
    run.up()
    airs, sea = links(run)
    for air in airs:
        air.checkpoint(8)
    stop(run, *airs, sea)
    run.up()
    airs, sea = links(run)
    put(airs, 8, more=100.0)
    assert [sea.get("air", t)["x"].mean() for t in (6, 7)] == [8, 8]
    stop(run, *airs, sea)


def test_a_model_that_counts_on_a_forgotten_put_is_told_of_ahead(start_run):
    airs, sea = links(run := start_run(ALONE.replace(", ahead = true", "")))
    put(airs, 0, 4, 8), [air.checkpoint(6) for air in airs], read_to_the_cut(sea)
    stop(run, *airs, sea)
    rewind(run.folder, None)
    with pytest.raises(gridlink.UsageError, match="ahead = true"):
        put(links(run.up())[0], 12)
