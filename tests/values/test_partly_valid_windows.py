"""Reductions and weighted means of cells that are valid at only some puts."""

import numpy as np
import pytest

import gridlink
from gridlink.config.runfile import parse
from tests.support.meanings import band, first_frames, holds, reduced, row, run_file
from tests.support.stories import globe

SECOND_ORDER = 'method = "conservative2"\n'


def test_a_second_order_extreme_of_a_constant_is_that_constant(story):
    puts = [row(10, 10, 10), row(None, 10, 10), row(None, None, 10), row(None, None, 10)]
    halves = band(*np.arange(0, 3.1, 0.5))
    inputs = {how: (halves, reduced(how, 4) + SECOND_ORDER) for how in ("min", "max", "mean")}
    puts = [{"x": x} for x in puts]
    for frame in first_frames(story, 'fields = ["x"]', band(0, 1, 2, 3), puts, **inputs).values():
        holds(frame, "x", 10, np.repeat([0.25, 0.5, 1], 2))


def test_a_sum_is_each_cells_sum_over_its_valid_puts(story):
    source, keys = band(0, 1, 2, 3), reduced("sum", 24)
    frames = first_frames(
        story,
        'fields = ["x", "cover"]',
        source,
        [{"x": row(1 if t < 6 else None, 1, None), "cover": row(1, 1, 1)} for t in range(24)],
        same=(source, keys),
        one=(band(0, 3), keys + "budget = true"),
        cell=(band(0, 3), keys + 'normalize = "cell"'),
        second=(band(0, 3), keys + SECOND_ORDER),
        weighted=(source, keys + 'fields.x.weight_by = "cover"'),
    )
    holds(frames["same"], "x", [6, 24, np.nan], [1, 1, 0])
    holds(frames["one"], "x", 15, 2 / 3)
    holds(frames["cell"], "x", 10, 2 / 3)
    holds(frames["second"], "x", 15, 2 / 3)
    holds(frames["weighted"], "x", [24, 24, np.nan], [0.25, 1, 0])
    assert frames["one"].budget("x") == pytest.approx([30 * source.area[0, 0]] * 2)


@pytest.mark.parametrize("declared_by", ["input", "output"])
def test_a_put_counts_for_a_vector_only_where_both_components_are_valid(story, declared_by):
    grid, pair = band(0, 1, 2), 'vectors = [["u", "v"]]\n'
    on_output, on_input = (pair, "") if declared_by == "output" else ("", pair)
    puts = [{"u": row(1, 1), "v": row(1, 1)}] * 5
    puts += [{"u": row(9, None), "v": row(None, 7)}, {"u": row(None, 8), "v": row(3, 8)}]
    frames = first_frames(
        story,
        'fields = { u = { dtype = "float32" }, v = {} }\n' + on_output,
        grid,
        puts,
        mean=(grid, reduced("mean", 7) + on_input + 'fields = { u = {}, v = {}, w = "u" }'),
        total=(grid, reduced("sum", 7) + on_input),
    )
    holds(frames["mean"], "v", [1, 13 / 6], [5 / 7, 6 / 7])
    holds(frames["mean"], "u", np.float32([1, 13 / 6]), [5 / 7, 6 / 7])
    holds(frames["mean"], "w", np.float32([14 / 6, 13 / 6]))
    for name in "uv":
        holds(frames["total"], name, [5, 13], 1)


def test_a_cover_in_percent_weights_as_a_share(story):
    grid, by = band(0, 1), 'fields.flux.weight_by = "cover"\nbudget = true\n'
    frames = first_frames(
        story,
        'fields = { flux = "W m-2", cover = "%" }',
        grid,
        [{"flux": row(100), "cover": row(50)}] * 2,
        cell=(grid, by + 'normalize = "cell"'),
        mean=(grid, by + reduced("mean", 2) + 'normalize = "cell"'),
        covered=(grid, by),
    )
    for name, value in {"cell": 50, "mean": 50, "covered": 100}.items():
        holds(frames[name], "flux", value, 0.5)
        assert frames[name].budget("flux") == pytest.approx([50 * grid.area.sum()] * 2)


def test_a_thickness_may_weight_a_mean_but_not_multiply_a_flux():
    output, by = 'fields = { x = "K", depth = "m" }', 'fields.x.weight_by = "depth"\n'
    parse(run_file(output, one=by))
    with pytest.raises(gridlink.ConfigError, match="share of the cell"):
        parse(run_file(output, one=by + 'normalize = "cell"'))


def test_a_weighted_mean_lies_between_its_values(story):
    grid, by = band(0, 1, 2, 3), 'fields.x.weight_by = "cover"\n'
    later = {"x": row(0, 0, 260.3), "cover": row(-1e-18, -0.4, 5e-324)}
    frames = first_frames(
        story,
        'fields = ["x", "cover"]',
        grid,
        [later, {"x": row(260, 260, 260), "cover": row(0.5, 0.5, 0)}],
        now=(grid, by),
        mean=(grid, by + reduced("mean", 2)),
    )
    holds(frames["now"], "x", np.nan, 0)
    holds(frames["mean"], "x", [260, 260, np.nan], [0.25, 0.25, 0])


@pytest.mark.parametrize("polygons", [False, True])
def test_a_full_cover_never_arrives_as_more(story, polygons):
    source = globe(36, 18)
    if polygons:
        corners = source.cells().corner_degrees()
        source = gridlink.Grid.polygons(*(each.reshape(18, 36, 4) for each in corners))
    cell = 'normalize = "cell"\n'
    frames = first_frames(
        story,
        'fields = { ice = "1", snow = "%" }',
        source,
        [{"ice": np.ones((18, 36)), "snow": np.full((18, 36), 100.0)}] * 7,
        now=(globe(144, 96), cell),
        mean=(globe(144, 96), cell + reduced("mean", 7)),
        most=(globe(25, 14, west=-171.3), cell + reduced("max", 7) + SECOND_ORDER),
        linear=(globe(144, 96), cell + 'method = "bilinear"'),
    )
    for frame in frames.values():
        for name, full in {"ice": 1, "snow": 100}.items():
            holds(frame, name, full)
            assert frame[name].max() <= full and frame.fraction(name).max() <= 1
