"""A rewind keeps an output's put at its cut, if that is read between puts: whole, or not at all."""

import os
from unittest.mock import patch

import numpy as np
import pytest

import gridlink
from gridlink.launch.rewind import rewind

GRID = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), [-90, 0, 90])
ALONE = """
[components.sea]
ranks = 1
checkpoint_every = 6
inputs.air = { from = "air.state", every = 1, between = "hold" }

[components.air]
ranks = 2
checkpoint_every = 6
outputs.state = { every = 4, fields = ["x"] }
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


def test_a_close_says_that_a_checkpoint_lacks_its_put(start_run, caplog):
    airs, sea = at_the_cut(run := start_run(BY_ITSELF["together"]))
    airs[0].close()
    stop(run, airs[1], sea)
    assert 'closed before put("state", t=8), so its checkpoint at t=6 does not' in caplog.text


def test_a_put_that_was_read_before_the_cut_outlasts_a_power_cut(start_run):
    airs, sea = at_the_cut(run := start_run(BY_ITSELF["together"].replace("hold", "next")))
    put(airs, 8)
    read_to_the_cut(sea)
    stop(run, *airs, sea, power_cut=True)
    assert rewind(run.folder, None)[0] == 6
    run.up()
    airs, sea = links(run)
    put(airs, 8, more=100.0)
    assert (sea.get("air", 6)["x"] == 8).all()
    stop(run, *airs, sea)


def test_only_the_last_checkpoint_before_a_put_is_deferred(start_run):
    text = BY_ITSELF["together"].replace("= 6", "= 2").replace("hold", "next")
    airs, sea = links(run := start_run(text))
    put(airs, 0)
    with pytest.raises(gridlink.UsageError, match=r'put\("state", t=4\) has to come first'):
        airs[0].checkpoint(2)
    put(airs, 4)
    airs[0].checkpoint(2)
    stop(run, *airs, sea)


@pytest.mark.parametrize(("rule", "ranks", "power_cut"), [("hold", 1, False), ("next", 2, True)])
def test_a_command_refuses_a_cut_whose_put_is_half_made_or_lost(start_run, rule, ranks, power_cut):
    airs, sea = at_the_cut(run := start_run(ALONE.replace("hold", rule)))
    put(airs[:ranks], 8)
    read_to_the_cut(sea)
    stop(run, *airs, sea, power_cut=power_cut)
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


def test_the_receipt_of_a_checkpoint_that_a_close_dropped_raises(start_run):
    airs, sea = links(run := start_run(BY_ITSELF["together"]))
    put(airs, 0, 4)
    taken, dropped = [air.checkpoint(6, wait=False) for air in airs]
    put(airs[:1], 8)
    for air in airs:
        air.close()
    stop(run, sea)
    taken.wait()
    with pytest.raises(gridlink.UsageError, match="closed"):
        dropped.wait()
