"""What a frame holds, however the grids are split and whichever way the data travels."""

import subprocess
import sys

import numpy as np
import pytest

import gridlink
from tests.harness import results
from tests.support.stories import GRID, INDEX, check, globe, model, pair, put, read, table, values

SEA = np.random.default_rng(0).random((36, 72)) > 0.3
FINE, COARSE = globe(72, 36, SEA), globe(25, 14, west=-171.3)
STEPS = range(0, 80, 10)
INPUTS = {"now": {}, "mean": {"reduce": "mean", "every": 20}, "cell": {"normalize": "cell"}}


def split(grid, layout, ranks):
    """Each rank's cells, and its halo or None."""
    index = np.asarray(grid.index)
    if layout == "whole":
        return [(index, None)]
    if layout == "blocks":
        rows = np.array_split(index, 2)
        return [(block, None) for row in rows for block in np.array_split(row, ranks // 2, axis=1)]
    if layout == "strips":
        return [(strip.T, None) for strip in np.array_split(index, ranks, axis=1)]
    if layout == "round-robin":
        return [(index.ravel()[rank::ranks], None) for rank in range(ranks)]
    if layout == "scattered":
        shuffled = np.random.default_rng(ranks).permutation(grid.size)
        return [
            (cells, None) for cells in np.split(shuffled, [0, 1, *range(20, 20 * ranks - 40, 20)])
        ]
    parts = []
    for own in np.array_split(np.arange(grid.shape[1]), ranks):
        columns = np.arange(own[0] - 1, own[-1] + 2) % grid.shape[1]
        parts.append((index[:, columns], np.tile(~np.isin(columns, own), (grid.shape[0], 1))))
    return parts


def sea_state(t):
    """Two fields on the whole fine grid, with NaN under land and under cells invalid this step."""
    random = np.random.default_rng(t)
    invalid = (random.random(FINE.size) < 0.2) | ~SEA.ravel()
    x = np.ma.masked_array(np.where(invalid, np.nan, random.uniform(1, 300, FINE.size)), invalid)
    y = np.where(SEA.ravel(), random.uniform(1, 2, FINE.size), np.nan).astype(np.float32)
    return {"x": x, "y": y}


def sea_run(producers, consumers, delivery):
    reads = {
        name: {"source": "ocean", **keys, **({} if "reduce" in keys else {"delivery": delivery})}
        for name, keys in INPUTS.items()
    }
    ocean = model("ocean", producers, puts=True) + 'fields.y = { dtype = "float32" }\n'
    return ocean + model("air", consumers, reads=reads)


def ocean_rank(rank, parts):
    cells, halo = parts[rank]
    with gridlink.join("ocean", grid=FINE, cells=cells, halo=halo) as link:
        for t in STEPS:
            fields = {name: field[cells] for name, field in sea_state(t).items()}
            if halo is not None:
                fields["y"][halo] = -1e30
            link.put("out", t, fields)


def air_rank(rank, parts):
    cells, halo = parts[rank]
    with gridlink.join("air", grid=COARSE, cells=cells, halo=halo) as link:
        return {(n, t): link.get(n, t) for t in STEPS for n in INPUTS if link.due(n, t)}


def assemble(parts, frames):
    """Each read's values and fractions on the whole grid. A cell read twice must agree."""
    whole = {}
    for key in frames[0]:
        for field in "xy":
            both = np.full((2, COARSE.size), -1.0)
            for again in (False, True):
                for (cells, _), own in zip(parts, frames, strict=True):
                    frame = own[key]
                    assert frame[field].dtype == {"x": np.float64, "y": np.float32}[field]
                    part = np.stack([frame[field].filled(-2), frame.fraction(field)])
                    assert not again or np.array_equal(both[:, cells], part)
                    both[:, cells] = part
            whole[*key, field] = both
    return whole


def as_bits(whole):
    return {key: both.tobytes() for key, both in whole.items()}


def run_in_processes(start, sources, targets, brokers):
    sources, targets = split(FINE, *sources), split(COARSE, *targets)
    run = start(sea_run(len(sources), len(targets), "auto"), brokers=brokers)
    ocean = run.spawn_all("ocean", ocean_rank, sources)
    whole = assemble(targets, results(run.spawn_all("air", air_rank, targets)))
    results(ocean)
    run.close()
    return whole


def test_the_bits_depend_on_neither_decomposition_nor_the_number_of_brokers(start_run):
    expected = as_bits(run_in_processes(start_run, ("whole", 1), ("whole", 1), 2))
    for sources, targets, brokers in [
        (("blocks", 4), ("strips", 3), 3),
        (("round-robin", 3), ("scattered", 5), 5),
        (("scattered", 4), ("halos", 3), 2),
        (("halos", 3), ("round-robin", 2), 4),
    ]:
        found = as_bits(run_in_processes(start_run, sources, targets, brokers))
        assert found == expected, (sources, targets)


def test_global_integrals_are_conserved(start_run):
    whole = run_in_processes(start_run, ("blocks", 4), ("round-robin", 3), 3)
    for (input, t, field), (value, fraction) in whole.items():
        window = [t - 10, t] if input == "mean" else [t]
        sources = [np.ma.masked_invalid(sea_state(s)[field]).astype(float) for s in window]
        given = np.mean([(source * np.ravel(FINE.area)).sum() for source in sources])
        share = fraction > 0 if input == "cell" else fraction
        found = (value * share * np.ravel(COARSE.area)).sum()
        assert found == pytest.approx(given, rel=1e-13 if field == "x" else 1e-7)


def test_direct_packets_and_the_holders_bundles_give_the_same_bits(story, monkeypatch):
    from gridlink.client.getting.assembler import FrameAssembler

    from_packets, real_frame = [], FrameAssembler.frame

    def frame(assembler, t, layout, *rest):
        from_packets.extend([1] * (layout == "packets"))
        return real_frame(assembler, t, layout, *rest)

    monkeypatch.setattr(FrameAssembler, "frame", frame)
    monkeypatch.setattr(FrameAssembler, "only_group", None)  # So C too calls `frame`.
    sources, targets = split(FINE, "blocks", 4), split(COARSE, "strips", 3)
    found, direct_reads = {}, {}
    for delivery in ("bundled", "direct"):
        run = story(sea_run(4, 3, delivery))
        ocean = [run.link("ocean", r, grid=FINE, cells=c) for r, (c, _) in enumerate(sources)]
        air = [run.link("air", r, grid=COARSE, cells=c) for r, (c, _) in enumerate(targets)]
        frames = [{} for _ in air]
        for t in STEPS:
            for link, (cells, _) in zip(ocean, sources, strict=True):
                link.put("out", t, {name: field[cells] for name, field in sea_state(t).items()})
            for link, own in zip(air, frames, strict=True):
                own |= {(name, t): link.get(name, t) for name in INPUTS if link.due(name, t)}
        found[delivery], direct_reads[delivery] = assemble(targets, frames), len(from_packets)
    assert as_bits(found["direct"]) == as_bits(found["bundled"])
    assert direct_reads["bundled"] == 0
    assert direct_reads["direct"] >= 2 * len(targets) * len(STEPS) // 2


def test_an_uncovered_cell_is_missing_and_half_land_gives_half_a_fraction(story):
    run = story(
        model("ocean", puts=True)
        + model("air", reads={"ocean": {}, "cell": {"source": "ocean", "normalize": "cell"}})
    )
    source = gridlink.Grid.rectilinear([0, 5, 10], [0, 10], [[True, False]])
    ocean = run.link("ocean", grid=source)
    air = run.link("air", grid=gridlink.Grid.rectilinear([0, 10, 20, 30], [0, 10]))
    ocean.put("out", 0, {"x": np.array([[300.0, np.nan]])})
    frame = air.get("ocean", 0)
    assert frame["x"].tolist() == [[pytest.approx(300), None, None]]
    assert frame.fraction("x").tolist() == [[pytest.approx(0.5), 0, 0]]
    assert air.get("cell", 0)["x"].tolist() == [[pytest.approx(150), None, None]]


def test_two_grids_of_one_shape_each_get_their_own_weights(story):
    run = story(pair() + model("ice", reads={"ocean": {}}))
    ocean = run.link("ocean")
    readers = {1: run.link("air", grid=globe(6, 4, west=1))}
    readers[10] = run.link("ice", grid=globe(6, 4, west=10))
    put(ocean, 0)
    for west, link in readers.items():
        expected = (1 - west / 60) * values(0) + west / 60 * np.roll(values(0), -1, axis=1)
        np.testing.assert_allclose(link.get("ocean", 0)["x"].data, expected, rtol=1e-13)


def test_a_put_of_the_wrong_shape_or_fields_is_refused_and_stores_nothing(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    for shape in ((3, 6), (6, 4)):
        with pytest.raises(gridlink.UsageError) as caught:
            ocean.put("out", 0, {"x": np.zeros(shape)})
        assert all(part in str(caught.value) for part in ('"x"', str(shape), "(4, 6)", "rank 0"))
    for fields in ({}, {"y": values(0)}, {"x": values(0), "y": values(0)}):
        with pytest.raises(gridlink.UsageError):
            ocean.put("out", 0, fields)
    put(ocean, 0)
    read(air, 0)


def test_an_unmasked_nan_is_data(story):
    run = story(pair())
    run.link("ocean").put("out", 0, {"x": np.where(INDEX == 3, np.nan, 1.0)})
    found = run.link("air").get("ocean", 0)["x"]
    assert not np.ma.is_masked(found)
    assert np.array_equal(np.isnan(found.data), INDEX == 3)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_the_caller_may_reuse_its_arrays_and_keep_its_frames(story, delivery):
    run = story(pair(delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    field, frames = np.empty((4, 6)), {}
    for t in range(0, 400, 10):
        field[:] = values(t)
        ocean.put("out", t, {"x": field})
        field[:] = -1
        frames[t] = air.get("ocean", t)
    air.close()
    for t, frame in frames.items():
        check(frame, t)


@pytest.mark.parametrize(
    ("second", "cell"), [(range(11, 24), 11), (range(13, 24), 12)], ids=["twice", "never"]
)
def test_a_cell_not_owned_exactly_once_fails_registration_and_is_named(story, second, cell):
    run = story(pair(ocean={"ranks": 2}))
    first = run.link("ocean", 0, "b0", cells=np.arange(12))
    run.link("ocean", 1, "b1", cells=np.array(second))
    with pytest.raises(gridlink.ConfigError, match=rf"cell {cell}\b"):
        run.link("air").get("ocean", 0)
    with pytest.raises(gridlink.ConfigError, match=rf"cell {cell}\b"):
        put(first, *range(0, 100, 10), cells=np.arange(12))


def test_ranks_that_give_different_grids_fail_registration(story):
    run = story(pair(ocean={"ranks": 2}))
    run.link("ocean", 0, cells=INDEX[:2])
    run.link("ocean", 1, cells=INDEX[2:], grid=globe(6, 4, west=5))
    with pytest.raises(gridlink.ConfigError, match="grid"):
        run.link("air").get("ocean", 0)


def test_consumer_ranks_may_share_cells_and_leave_some_unread(story):
    run = story(pair(air={"ranks": 2}))
    put(run.link("ocean"), 0)
    parts = [np.array([5, 3, 3]), np.array([[3], [20]])]
    links = [run.link("air", rank, cells=cells) for rank, cells in enumerate(parts)]
    for link, cells in zip(links, parts, strict=True):
        read(link, 0, cells=cells)


def test_a_wrong_join_is_refused_with_its_cause(story):
    run = story(table("timeouts", lost=2) + pair())
    for arguments, options, cause in [
        (["sea"], {}, "ocean, air"),
        (["ocean", 1], {}, "rank 1"),
        (["ocean"], {"cells": [0, GRID.size]}, "24"),
        (["ocean"], {"cells": [0.0, 1.0]}, "integer"),
        (["ocean"], {"grid": None}, "grid"),
    ]:
        with pytest.raises((gridlink.ConfigError, gridlink.UsageError), match=cause):
            run.link(*arguments, **options)
    put(run.link("ocean"), 0)


def test_importing_gridlink_starts_no_thread():
    count = "import gridlink, os; gridlink.join; print(len(os.listdir('/proc/self/task')))"
    assert subprocess.check_output([sys.executable, "-c", count]) == b"1\n"
