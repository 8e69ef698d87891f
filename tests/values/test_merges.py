"""One input from several producers; what a source covers; and fields with no grid."""

import pickle

import numpy as np
import pytest
import xarray

import gridlink
from gridlink.config.description import describe
from gridlink.config.runfile import parse
from tests.harness import cli, gridlink_command, wait_until
from tests.support.meanings import band, holds, row
from tests.support.stories import Pending, globe
from tests.support.values.merges import AIR, LAND, OCEAN, SEA, Surfaces, air, merge

ICE = '{ from = "ice.out", fields.t = { weight_by = "cover" } }'


def is_right(frame, t):
    holds(frame, "t", np.array([265, 285, 300]) + t, 1)


def test_surfaces_are_merged_by_their_fractions(story):
    sea = SEA.replace('from = "sst"', 'expr = "sst + 273.15"')
    run = story(
        air(
            merge(sea=SEA, ice=ICE, land=LAND),
            merge("wet", sea=SEA, ice=ICE),
            merge("cell", 'normalize = "cell"', sea=sea, ice=ICE),
            merge("all", 'normalize = "cell"', land=LAND, sea=sea, ice=ICE),
            merge("number", "fill = 1", sea=SEA, ice=ICE),
        )
    )
    link = run.link("air", grid=AIR)
    surfaces = Surfaces(run)
    for t in range(3):
        surfaces.put(t)
        frame = link.get("surface", t)
        for each in (frame, pickle.loads(pickle.dumps(frame)), link.get("all", t)):
            is_right(each, t)
            shares = [each.fraction("t", part=part).ravel() for part in ("sea", "ice", "land")]
            np.testing.assert_allclose(
                shares, [[0.75, 0.5, 0], [0.25, 0, 0], [0, 0.5, 1]], 0, 1e-14
            )
        holds(link.get("wet", t), "t", [265 + t, 270 + t, np.nan], [1, 0.5, 0])
        holds(link.get("cell", t), "t", [265 + t, 135 + t / 2, np.nan], [1, 0.5, 0])
        own = np.zeros((1, 3))
        holds(link.get("number", t, out={"t": own}), "t", [265 + t, 270 + t, 1], [1, 0.5, 0])
        assert own[0, 2] == 1
    with pytest.raises(gridlink.UsageError, match="sea, ice, land"):
        frame.fraction("t", part="lake")
    with pytest.raises(gridlink.UsageError, match="no such input"):
        link.get("surface.sea", 3)


def test_a_bare_cell_is_filled_from_the_nearest_part(story):
    parts = {"sea": SEA, "ice": ICE, "land": '"land.out"'}
    run = story(air(merge(keys='fill = "nearest"', **parts)))
    link = run.link("air", grid=band(-2, -1, 0, 1, 2, 3))
    run.link("ocean", grid=band(0, 1)).put("out", 0, {"sst": row(-3.15), "open": row(0.75)})
    run.link("ice", grid=band(0, 1)).put("out", 0, {"t": row(250), "cover": row(25)})
    run.link("land", grid=band(3, 3.5)).put("out", 0, {"t": row(300)})
    frame = link.get("surface", 0)
    holds(frame, "t", [265, 265, 265, 265, 300], [0, 0, 1, 0, 0])
    assert frame.fraction("t", part="land").tolist() == [[0] * 5]


def test_rivers_are_added_and_vectors_turned_in_every_part(story):
    output = 'fields = { u = {}, v = {}, q = { units = "m3/s", extensive = true } }'
    text = f"""
        [components.a]
        ranks = 1
        outputs.out = {{ every = 1, {output}, vectors = ["u", "v"] }}
        [components.b]
        ranks = 1
        outputs.out = {{ every = 1, {output} }}
        [components.air]
        ranks = 1
        inputs.both.merge = {{ a = "a.out", b = "b.out" }}
    """
    run = story(text)
    link = run.link("air", grid=band(0, 0.002, lat=(0, 0.001)))
    for name, west in (("a", 0), ("b", 0.001)):
        grid = band(west, west + 0.001, lat=(0, 0.001), angle=[[90]])
        run.link(name, grid=grid).put("out", 0, {"u": row(1), "v": row(0), "q": row(5)})
    frame = link.get("both", 0)
    assert [frame[name][0, 0] for name in "uvq"] == pytest.approx([0, 1, 10], abs=1e-6)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_the_first_read_is_the_latest_of_the_parts(story, tmp_path, delivery):
    lon, lat = (
        ("lon", [1.0, 3, 5], {"units": "degrees_east"}),
        ("lat", [0.5], {"units": "degrees_north"}),
    )
    start = xarray.Dataset({"t": (("lat", "lon"), [[1.0, 2, 3]])}, {"lon": lon, "lat": lat})
    start.to_netcdf(tmp_path / "start.nc")
    keys = f'every = 2\nmax_behind = 2\ndelivery = "{delivery}"\ninitial = "{tmp_path}/start.nc"'
    late = LAND.replace("rest", 'lag = 3, reduce = "mean", rest')
    run = story(air(merge(keys=keys, sea=SEA, ice=ICE, land=late)))
    link, surfaces = run.link("air", grid=AIR), Surfaces(run)
    assert link.couplings["surface"].first == 4
    for t in range(16):
        surfaces.put(t)
        if link.due("surface", t):
            assert link.next_time("surface") == t
            frame = link.get("surface", t)
            holds(frame, "t", [1, 2, 3] if t < 4 else [265 + t, 283.25 + t, 296.5 + t])
            assert frame.window == (t - 4, t)


def test_a_get_takes_all_parts_or_none(story):
    run = story(air(merge(sea=SEA, ice=ICE, land=LAND)))
    link, surfaces = run.link("air", grid=AIR), Surfaces(run)
    for t in range(2):
        surfaces.put(t, "ocean", "ice")
        with pytest.raises(gridlink.Timeout):
            link.get("surface", t, timeout=1.5)
        assert link.next_time("surface") == t
        with pytest.raises(gridlink.UsageError):
            link.get("surface", t + 1, timeout=1)
        surfaces.put(t, "land")
        is_right(link.get("surface", t), t)

    surfaces.put(2, "ocean", "ice")
    with pytest.raises(gridlink.Timeout):
        link.get("surface", 2, timeout=0.5)
    link.abort()
    run.kill_broker(run.holders("air")[1])
    link = run.link("air", grid=AIR)
    surfaces.put(2, "land")
    surfaces.put(3)
    assert link.next_time("surface") == 2
    for t in (2, 3):
        is_right(link.get("surface", t), t)


def test_a_guest_begins_where_all_the_parts_can(story):
    run = story(air('inputs.sea = { from = "ocean.out", max_behind = 9 }\n'))
    run.link("air", grid=AIR)
    surfaces = Surfaces(run)
    for t in range(3):
        surfaces.put(t)
    parts = {
        "sea": {"from": "ocean.out", "fields": {"t": {"from": "sst", "units": "K"}}},
        "land": {"from": "land.out", "rest": True},
    }
    guest = run.guest("guest", {"surface": {"merge": parts}}, grid=AIR)
    first = guest.next_time("surface")
    for t in range(3, 5):
        surfaces.put(t)
    for t in range(first, 5):
        holds(guest.get("surface", t), "t", np.array([270, 285, 300]) + t)


def test_a_merge_and_its_coverage_are_recorded_and_replayed(story, tmp_path, monkeypatch):
    run = story(air(merge(sea=SEA, ice=ICE, land=LAND)))

    def model(cells):
        with run.link("air", grid=AIR, cells=cells) as link:
            frame = link.get("surface", 0)
            found = frame["t"], frame.fraction("t", "land"), link.coverage("surface", "sea")
            return np.array(found)

    Surfaces(run).put(0)
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "tape"))
    live = model([0, 1, 2])
    np.testing.assert_allclose(live, [[265, 285, 300], [0, 0.5, 1], [1, 0.5, 0]], 1e-12, 1e-14)
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "tape"))
    np.testing.assert_array_equal(model([2, 1]), live[:, [2, 1]])


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ((', units = "K" }', " }"), "same units in both"),
        (("fields.t = { weight", 'fields.x = { from = "t", weight'), "Every part gives every"),
        (('"ice.out",', '"ice.out", rest = true,'), "only one part"),
        (("rest = true", 'reduce = "max"'), '"instant" or "mean"'),
        (("rest = true", 'method = "bilinear"'), "conservative"),
        (("rest = true", "every = 2"), "belongs to the merged input"),
        (("rest = true", "fields.t.fill = 0"), "belongs to the merged input"),
        (('cover = "%"', 'cover = "m"'), "share of the cell"),
        (("merge.land", 'from = "land.out"\nmerge.land'), "takes the place of from"),
        (("merge.land", 'normalize = "cell"\nmerge.land'), "offset"),
    ],
)
def test_an_unsound_merge_is_refused(change, words):
    text = air(merge(sea=SEA, ice=ICE, land=LAND))
    assert "land, the rest, from land.out" in describe(parse(text))
    with pytest.raises(gridlink.ConfigError, match=words):
        parse(text.replace(*change))


def test_coverage_waits_for_joins_and_for_no_put(story):
    inputs = 'inputs.smooth = { from = "ocean.out", method = "bilinear", fill = "nearest" }\n'
    run = story(air(inputs, merge(sea=SEA, land=LAND), keys="ranks = 2"))
    links = [run.link("air", r, grid=AIR, cells=cells) for r, cells in enumerate([[1, 0], [2]])]
    asked = Pending(links[0].coverage, "smooth").still_waits()
    ocean = run.link("ocean", grid=OCEAN)
    assert asked.result() == pytest.approx([0.5, 1], rel=1e-14)
    run.kill_broker(run.holders("air")[1])
    assert links[0].coverage("surface", part="sea").tolist() == asked.result().tolist()
    assert links[1].coverage("smooth").tolist() == [0]
    with pytest.raises(gridlink.UsageError, match='part="sea" or part="land"'):
        links[0].coverage("surface")
    ocean.put("out", 0, {"sst": row(*[1] * 6), "open": row(*[1] * 6)})
    holds(links[0].get("smooth", 0), "sst", [1, 1])


def test_coverage_names_a_source_that_never_joins(story):
    run = story('timeouts.stalled = "2s"\n' + air('inputs.sea = "ocean.out"\n'))
    with pytest.raises(gridlink.PeerStalled, match="ocean rank 0"):
        run.link("air", grid=AIR).coverage("sea")


SCALARS = """
[components.a]
ranks = 2
outputs.map = { every = 1, fields.z.levels = { values = [5, 15], units = "m", positive = "down" } }
outputs.out = { every = 1, scalars = true, fields = { co2 = "kg/kg", bands.levels = 2 } }
[components.b]
ranks = 2
inputs.now = { from = "a.out", fields = { co2.units = "g/kg", bands = {} } }
inputs.mean = { from = "a.out", every = 2, lag = 1, reduce = "mean" }
[components.archiver]
ranks = 1
inputs.numbers = "a.out"
inputs.deep = { from = "a.map", fields.twice = { expr = "2 * z", units = "m" } }
"""


def test_scalars_reach_every_rank_and_levels_the_archive(story, tmp_path):
    run, grid = story(SCALARS), globe(2, 1)
    producers = [run.link("a", rank, grid=grid, cells=[rank]) for rank in range(2)]
    consumers = [run.link("b", rank, grid=None) for rank in range(2)]
    guest = run.guest("guest", {"map": "a.map"}, grid=grid)
    archiver = run.start(
        gridlink_command("archive", "--component", "archiver", "--out", tmp_path / "archive")
    )
    first = guest.next_time("map")
    for t, co2 in enumerate([0.5, np.ma.masked, xarray.DataArray(0.25)]):
        for rank, link in enumerate(producers):
            link.put("out", t, {"co2": 99 if rank else co2, "bands": [t, 10 + rank]})
            link.put("map", t, {"z": [[1], [2]]})
    for link in consumers:
        frames = [link.get("now", t) for t in range(3)]
        assert [frame["co2"].tolist() for frame in frames] == [500, None, 250]
        assert frames[2]["bands"].tolist() == [2, 10] and frames[2].fraction("co2").shape == ()
        mean = link.get("mean", 2)
        assert (mean["co2"], mean.fraction("co2"), mean["bands"].tolist()) == (0.5, 0.5, [0.5, 10])
        assert mean.to_xarray()["co2"].dims == ()
    frame = guest.get("map", first)
    assert frame.levels("z").values == (5, 15)
    for link in producers:
        link.close()
    archiver.result()
    with xarray.open_dataset(sorted(tmp_path.glob("archive/numbers*"))[0]) as file:
        assert file["co2"].item() == 0.5
    with xarray.open_dataset(sorted(tmp_path.glob("archive/deep*"))[0]) as file:
        assert file["twice"].attrs["units"] == "m" and file["twice"].sum() == 12
        for depth in (file["twice"]["level_2"], frame.to_xarray()["z"]["level_2"]):
            assert depth.values.tolist() == [5, 15] and depth.attrs["positive"] == "down"
    assert "2 levels from 5 to 15 m down" in cli("check", run.file).stdout


def test_a_merge_has_the_same_bits_after_a_change_of_ranks(story):
    """The second job begins at a checkpoint, and so makes the first job's last reads again."""
    fine, coarse, random = globe(24, 12, west=1), globe(7, 5), np.random.default_rng(4)
    late = LAND.replace("rest", 'lag = 1, reduce = "mean", rest')
    inputs = merge(keys='every = 2\nfill = "nearest"', sea=SEA, ice=ICE, land=late)
    run = story(air(inputs, keys="ranks = 1\ncheckpoint_every = 4"))
    masks = {name: random.random(fine.shape) < 0.15 for name in ("ocean", "ice", "land")}
    grids = {name: globe(24, 12, mask, west=1) for name, mask in masks.items()}
    producers = {name: run.link(name, grid=grid) for name, grid in grids.items()}
    link, found = run.link("air", grid=coarse), {}
    for t in range(8):
        for name, producer in producers.items():
            fields = run.spec.components[name].outputs["out"].fields
            values = np.ma.masked_less(random.random((len(fields), *fine.shape)), 0.1)
            producer.put("out", t, dict(zip(fields, values, strict=True)))
        if t == 4:
            link.checkpoint(t)
        if link.due("surface", t):
            frame = link.get("surface", t)
            found[t] = np.array([frame["t"].data, frame.fraction("t", "land")]).reshape(2, -1)
    link.abort()
    for producer in producers.values():
        producer.close()
    run.down()

    run.file.write_text(
        run.file.read_text().replace("1\ncheckpoint", '3\nreplay = "keep-first"\ncheckpoint')
    )
    done = cli("up", run.file, "--dir", run.dir, "--redecompose", "--simulate-machines")
    assert done.returncode == 0, done.stderr
    for name, grid in grids.items():
        run.link(name, grid=grid)
    shares = [np.arange(rank, coarse.size, 3) for rank in range(3)]
    links = [run.link("air", rank, grid=coarse, cells=cells) for rank, cells in enumerate(shares)]
    for t in (4, 6):
        for link, cells in zip(links, shares, strict=True):
            frame = link.get("surface", t)
            again = np.array([frame["t"].data, frame.fraction("t", "land")])
            assert again.tobytes() == found[t][:, cells].tobytes()


def test_a_merge_is_archived_and_shown_in_status(story, tmp_path):
    run = story(air(merge(keys="every = 2", sea=SEA, ice=ICE, land=LAND)))
    command = gridlink_command("archive", "--component", "air", "--out", tmp_path / "archive")
    refused = run.start(command)
    assert refused.wait() and "is a merge" in refused.output
    archiver = run.start([*command, "--grid", "3x1", "--region", "0,6,0,1"])
    surfaces = Surfaces(run)
    for t in range(3):
        surfaces.put(t)
    assert "surface.ice" in cli("status", "--dir", run.dir).stdout
    for link in surfaces.links.values():
        link.close()
    archiver.result()
    with xarray.open_dataset(max(tmp_path.glob("archive/surface*"))) as file:
        assert file["t"].values.ravel() == pytest.approx([267, 287, 302])
        assert file["t"].attrs["units"] == "K" and "ice.out" in file.attrs["source"]


def test_a_guest_viewer_reads_scalars(story):
    run = story(SCALARS.split("[components.b]")[0])
    producers = [run.link("a", rank, grid=globe(2, 1), cells=[rank]) for rank in range(2)]
    viewer = run.start(gridlink_command("view", "--port", "0", "--from", "a.out"))
    wait_until(lambda: not viewer.alive or len(run.status().inputs))
    for t in range(9):  # More than it may fall behind.
        for link in producers:
            link.put("out", t, {"co2": 1, "bands": [1, 2]})
    assert viewer.alive, viewer.output


def test_a_merge_goes_on_from_a_rewind(story):
    late = LAND.replace("rest", "lag = 1, rest")
    text = air(merge(sea=SEA, ice=ICE, land=late))
    run = story(text.replace("ranks = 1", "ranks = 1\ncheckpoint_every = 2"))
    for first in (0, 2):
        link, surfaces = run.link("air", grid=AIR), Surfaces(run)
        links = [link, *surfaces.links.values()]
        assert (link.restart_time, link.next_time("surface")) == (first, max(first, 1))
        for t in range(first, 4):
            for each in links if t == 2 else ():
                each.checkpoint(t)
            surfaces.put(t)
            if t:
                holds(link.get("surface", t), "t", np.array([265, 284.5, 299]) + t)
        for each in links:
            each.close()
        run.down()
        assert cli("rewind", "--dir", run.dir).returncode == 0
        run.up()
