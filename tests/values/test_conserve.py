"""`conserve` on running brokers, where each side has ranks on several machines."""

import numpy as np
import pytest

import gridlink
from gridlink import ConfigError, OutOfRange
from gridlink.config.runfile import load
from gridlink.launch import local
from gridlink.launch.rewind import rewind
from tests.support.edits.editing import edit
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, globe, model, put

AIR = globe(5, 6, west=7)
HALVES = np.split(np.asarray(AIR.index), 2)


def run_file(**keys):
    reads = {"ocean": {"method": "bilinear", **keys}, "true": {"source": "ocean"}}
    reads["true"] |= {key: keys[key] for key in keys.keys() & {"every", "reduce", "lag", "between"}}
    return model("ocean", 2, puts=True, checkpoint_every=20) + model("air", 2, reads=reads)


def ranks_of(run, component):
    grid, shares = (AIR, HALVES) if component == "air" else (GRID, (SOUTH, NORTH))
    names = run.folder.manifest().local
    return [run.link(component, r, names[r], grid=grid, cells=c) for r, c in enumerate(shares)]


def links(run):
    return ranks_of(run, "ocean"), ranks_of(run, "air")


def put_all(oceans, *times):
    for link, cells in zip(oceans, (SOUTH, NORTH), strict=True):
        put(link, *times, cells=cells**2)


def excess(airs, t):
    """Of the integral that the ranks get, over the conservative one."""
    found, true = (np.concatenate([a.get(n, t)["x"] for a in airs]) for n in ("ocean", "true"))
    assert abs(found - true).max() > 1e-3
    return abs(((found - true) * AIR.area).sum())


@pytest.mark.parametrize(
    ("keys", "times"),
    [
        ({}, (0, 10, 20)),
        ({"every": 20, "lag": 10, "reduce": "mean"}, (20,)),
        ({"every": 5, "between": "linear"}, (0, 5, 10, 15)),
    ],
)
def test_ranks_on_two_machines_get_the_whole_integral(story, keys, times):
    oceans, airs = links(story(run_file(conserve="scale", **keys)))
    put_all(oceans, 0, 10, 20)
    assert max(excess(airs, t) for t in times) < 1e-12


def test_the_integral_is_kept_after_a_broker_is_lost(story):
    run = story(run_file(conserve="add"), brokers=3)
    oceans, airs = links(run)
    put_all(oceans, 0)
    assert excess(airs, 0) < 1e-12
    run.kill_broker(run.folder.manifest().local[1])
    put_all(oceans, 10)
    assert excess(airs, 10) < 1e-12


def test_an_edit_conserves_the_steps_that_are_put_after_it(story):
    run = story(run_file(lag=10))
    oceans, airs = links(run)
    put_all(oceans, 0, 10)
    assert excess(airs, 10) > 1e-3
    for link in oceans:
        link.checkpoint(20)
    run.down()
    edit(run, run_file(lag=10, conserve="scale")).up()
    oceans, airs = links(run)
    put_all(oceans, 20)
    assert excess(airs, 20) > 1e-3
    assert excess(airs, 30) < 1e-12


def test_a_rewind_conserves_the_new_puts_and_a_replay_has_their_frames(
    story, monkeypatch, tmp_path
):
    run = story(run_file(conserve="scale"))
    oceans, airs = links(run)
    put_all(oceans, 0)
    assert excess(airs, 0) < 1e-12
    run.down()
    rewind(run.folder, 0)
    local.up(run.spec, run.folder)
    oceans = ranks_of(run, "ocean")
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "tape"))
    airs = ranks_of(run, "air")
    for link, cells in zip(oceans, (SOUTH, NORTH), strict=True):
        put(link, 0, cells=cells**3 / 20)
    got = np.concatenate([air.get("ocean", 0)["x"] for air in airs])
    assert (got * AIR.area).sum() == pytest.approx((INDEX**3 / 1280 * GRID.area).sum(), 1e-13)
    for air in airs:
        air.close()
    monkeypatch.delenv("GRIDLINK_RECORD")
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "tape"))
    with gridlink.join("air", grid=AIR) as alone:
        assert alone.get("ocean", 0)["x"].tolist() == got.tolist()


def test_every_rank_is_told_of_an_integral_near_zero_and_an_edit_gets_past_it(story):
    run = story(run_file(conserve="scale"))
    oceans, airs = links(run)
    for link, cells in zip(oceans, (SOUTH, NORTH), strict=True):
        for t in (0, 10):
            link.put("out", t, {"x": cells // 6 - 1.5})
    for link in oceans:
        link.checkpoint(20)
    for air in airs:
        with pytest.raises(OutOfRange, match=r'air\.ocean, t=0, "x".* too near 0'):
            air.get("ocean", 0)
    run.down()
    edit(run, run_file(conserve="add")).up()
    assert excess(links(run)[1], 0) < 1e-12


@pytest.mark.parametrize("rule", ["scale", "add"])
def test_units_are_converted_after_the_correction(story, rule):
    text = model("ocean", puts=True).replace('"1"', '"K"')
    text += model("air", reads={"ocean": {"method": "nearest", "conserve": rule}})
    run = story(text + 'fields = { x = {}, y = { from = "x", units = "degF" } }')
    ocean, air, out = run.link("ocean"), run.link("air", grid=AIR), {"y": np.zeros(AIR.shape)}
    for t in (0, 10):
        ocean.put("out", t, {"x": INDEX**2.0})
        kelvin = air.get("ocean", t, out=out)["x"]
        assert (kelvin * AIR.area).sum() == pytest.approx((INDEX**2 * GRID.area).sum(), 1e-13)
        np.testing.assert_allclose(out["y"], 1.8 * kelvin - 459.67, 0, 1e-11)


@pytest.mark.parametrize(
    ("keys", "reason"),
    [
        ('vectors = [["x", "y"]]\nmethod = "bilinear"', "part of a vector"),
        ('reduce = "max"\nevery = 2\nmethod = "bilinear"', "no integral to keep"),
        ('delivery = "direct"\nmethod = "bilinear"', "come from the brokers"),
    ],
)
def test_what_cannot_be_conserved_is_refused_with_the_reason(tmp_path, keys, reason):
    (path := tmp_path / "run.toml").write_text(
        '[components.a]\nranks = 1\noutputs.out = { every = 1, fields = ["x", "y"] }\n'
        '[components.b]\nranks = 1\n[components.b.inputs.in]\nfrom = "a.out"\nconserve = "add"\n'
        + keys
    )
    with pytest.raises(ConfigError, match=f'"x" cannot be conserved: .*{reason}'):
        load(path)
