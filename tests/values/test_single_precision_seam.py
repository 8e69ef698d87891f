"""A grid whose seam overlaps by the rounding of single precision still copies onto itself."""

from contextlib import ExitStack

import numpy as np
import pytest

from gridlink import Grid
from gridlink.config.spec import ComponentSpec, FieldSpec
from gridlink.plan.footprint import diameters, footprint
from gridlink.plan.neighbours import Neighbours
from gridlink.plan.registration import register
from tests.support.grids.gridfiles import quads
from tests.support.grids.overlapping import octahedral
from tests.support.plan.exchange import couple
from tests.support.values.grids import GRIDS, RING


@pytest.mark.parametrize("kind", GRIDS)
def test_nothing_crosses_it(start_run, kind):
    run = start_run("""
        components.a = { ranks = 1, outputs.out = { every = 1, fields = ["t"] } }
        [components.b]
        ranks = 2
        inputs.first = "a.out"
        inputs.second = { from = "a.out", method = "conservative2" }
    """)
    grid = GRIDS[kind]
    field = np.ma.array(2 + np.sin(np.radians(0.8 * grid.index)))
    field[0, 449] = np.ma.masked
    with run.join("a", grid=grid) as a:
        tiles = np.s_[:, :449], np.s_[:, 449:]
        links = [run.join("b", n, grid=grid, cells=grid.index[t]) for n, t in enumerate(tiles)]
        a.put("out", 0, {"t": field})
    expected = field[:, np.arange(grid.shape[1]) % 450]
    for link, tile in zip(links, tiles, strict=True):
        with link:
            for name in "first", "second":
                assert link.get(name, 0)["t"].tolist() == expected[tile].tolist()


def read_of(start_run, mask, field="", read=""):
    """Of a put of 1 in the last column."""
    run = start_run(f"""
        components.a = {{ ranks = 1, outputs.out = {{ every = 1, fields.t = {{ {field} }} }} }}
        components.b = {{ ranks = 1, inputs.in = {{ {read} from = "a.out" }} }}
    """)
    areas = np.full((1, 450), 1e-4)
    source, target = (Grid.rectilinear(RING, [60, 61], m, model_area=areas) for m in (mask, None))
    with run.join("a", grid=source) as a, run.join("b", grid=target) as b:
        a.put("out", 0, {"t": 1.0 * (source.index == 449)})
        return b.get("in", 0)["t"][0]


@pytest.mark.parametrize(
    "keys", [{"field": "extensive = true"}, {"read": 'areas = "model", normalize = "cell",'}]
)
def test_a_total_in_the_last_column_is_kept(start_run, keys):
    assert read_of(start_run, None, **keys).sum() == pytest.approx(1, abs=1e-12)


@pytest.mark.parametrize("method", ["conservative", "conservative2", "bilinear", "nearest"])
def test_a_last_column_that_the_producer_masks_is_missing(start_run, method):
    sea = np.arange(450) < 400
    assert read_of(start_run, sea, read=f'method = "{method}",').mask.tolist() == (~sea).tolist()


@pytest.mark.parametrize("grid", [GRIDS["polygons"], octahedral(7, "f4")], ids=["ring", "reduced"])
@pytest.mark.parametrize("knows_all", [True, False])
def test_a_total_counts_once_though_the_seams_sides_are_in_two_shards(story, grid, knows_all):
    run = story("""
        components.a = { ranks = 1, outputs.out = { every = 1, fields.t.extensive = true } }
        components.b = { ranks = 2, inputs.in = "a.out" }
        components.c = { ranks = 1, inputs.in = "a.out" }
    """)

    def half(rank):
        cells = np.flatnonzero((grid.lon[:, 0] > 180) == rank)
        own = Grid.polygons(grid.lon[cells], grid.lat[cells], cells=cells, shape=grid.shape)
        return run.link("b", rank, f"b{rank}", grid=grid if knows_all else own, cells=cells)

    source = Grid.rectilinear(np.arange(-10, 11), [60.2, 61.8])
    with run.link("a", grid=source) as a, run.link("c", grid=grid) as c, ExitStack() as stack:
        halves = [stack.enter_context(half(rank)) for rank in (0, 1)]
        a.put("out", 0, {"t": np.full((1, 20), 50.0)})
        found = np.concatenate([link.get("in", 0)["t"].compressed() for link in halves])
        assert found.sum() == pytest.approx(1000, abs=1e-10)
        assert sorted(found) == sorted(c.get("in", 0)["t"].compressed())


def test_a_shard_of_a_large_cluster_is_told_of_the_one_across_the_seam():
    coupling = couple({"f": FieldSpec(extensive=True)}, drops_strays=True)
    grid = GRIDS["polygons"]
    spec = ComponentSpec(ranks=5, outputs={"out": coupling.output})
    fifths = {
        f"b{n}": footprint(spec, {n: register(spec, {"": grid}, {"": cells}, {})})
        for n, cells in enumerate(np.hsplit(grid.index, 5))
    }
    neighbours = Neighbours(coupling, {coupling.producer: {}, coupling.consumer: fifths})
    assert set(dict(neighbours.of("b0"))[coupling.consumer]) == {"b4", "b0", "b1"}


def test_each_shard_of_a_large_cluster_learns_the_size_of_the_largest_cells():
    coupling, grid = couple(), Grid.rectilinear([0, 20, 40, 60, 80, 170], [0, 1])
    spec = ComponentSpec(ranks=5, outputs={"out": coupling.output})
    every = {
        f"b{n}": footprint(spec, {n: register(spec, {"": grid}, {"": [n]}, {})}) for n in range(5)
    }
    neighbours = Neighbours(coupling, {coupling.producer: every, coupling.consumer: every})
    for name, shards in neighbours.of("b0"):
        told = {each: every[each] for each in neighbours.with_coarsest(name, shards)}
        assert len(told) <= 3
        assert diameters(coupling, told, told) == diameters(coupling, every, every)


@pytest.mark.parametrize("east", [280.11, 282], ids=["fine", "fine and coarse"])
def test_two_shards_agree_whether_their_common_edge_moves(story, east):
    run = story("""
        components.a = { ranks = 1, outputs.out = { every = 1, fields = ["t"] } }
        components.b = { ranks = 2, inputs.in = "a.out" }
        components.c = { ranks = 1, inputs.in = "a.out" }
    """)
    source = Grid.rectilinear(np.array([279.1, 280.1, 281.1], "f4"), [0, 1])
    grid = Grid.polygons(*map(quads, np.meshgrid([280.09, 280.1, east], [0.5, 0.51])))
    with run.link("a", grid=source) as a, run.link("c", grid=grid) as c, ExitStack() as stack:
        halves = [
            stack.enter_context(run.link("b", n, f"b{n}", grid=grid, cells=[n])) for n in (0, 1)
        ]
        a.put("out", 0, {"t": np.ones((1, 2))})
        found = [link.get("in", 0).fraction("t").item() for link in halves]
        assert found == c.get("in", 0).fraction("t").ravel().tolist()
        assert (found == pytest.approx([1, 1], 1e-9)) == (east < 281)


@pytest.mark.parametrize("normalize", ["covered", "cell"])
def test_coverage_has_a_sliver_only_where_the_read_has(start_run, normalize):
    run = start_run(f"""
        components.a = {{ ranks = 1, outputs.out = {{ every = 1, fields = ["t"] }} }}
        components.b = {{ ranks = 1, inputs.in = {{ from = "a.out", normalize = "{normalize}" }} }}
    """)
    lon = np.array([0, 0.8, 2])
    sea = Grid.rectilinear(lon, [0, 1], mask=[[False, True]])
    with run.join("a", grid=sea) as a:
        a.put("out", 0, {"t": np.ones((1, 2))})
        with run.join("b", grid=Grid.rectilinear(lon.astype("f4"), [0, 1])) as b:
            coverage, fraction = b.coverage("in"), b.get("in", 0).fraction("t")
    assert coverage.tolist() == (fraction.tolist() if normalize == "cell" else [[0, 1]])
    assert (fraction[0, 0] > 0) == (normalize == "cell")
