"""What a budget says was received is what the sources gave, and on any rank it can be asked for."""

import numpy as np
import pytest

import gridlink
from gridlink.config.spec import FieldSpec
from gridlink.plan.cell_query import MOST_FOR_A_BUDGET
from tests.support.meanings import band, first_frames, holds, row, run_file
from tests.support.plan.exchange import Exchange, couple, dealt, globe


def test_a_filled_cell_has_received_nothing(story):
    source, target = band(0, 1), band(0, 1, 2)
    inputs = {
        f"{normalize}_{name}": (target, f'budget = true\nnormalize = "{normalize}"\nfill = {fill}')
        for normalize in ("cell", "covered")
        for name, fill in (("nearest", '"nearest"'), ("number", 3))
    }
    for frame in first_frames(story, 'fields = ["x"]', source, [{"x": row(3)}], **inputs).values():
        holds(frame, "x", [3, 3], [1, 0])
        assert frame.budget("x") == pytest.approx([3 * source.area.sum()] * 2, 1e-12)


@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("how", ["min", "max", "sum"])
def test_a_budget_closes_where_sources_are_valid_for_part_of_a_window(how, normalize):
    source, target, random = globe(24, 12), globe(5, 4), np.random.default_rng(0)
    puts = np.ma.array(random.random((3, 2, 288)), mask=random.random((3, 2, 288)) < 0.5)
    settings = {"steps": 3, "reduce": how, "normalize": normalize}
    found, plain = (
        Exchange(
            couple({"f": FieldSpec(levels=2)}, budget=budget, **settings),
            *(source, target, dealt(source, 3), dealt(target, 3)),
        ).frames(*({"f": put} for put in puts))
        for budget in (True, False)
    )
    true = getattr(puts, how)(axis=0).filled(0) @ source.area.ravel()
    total = np.sum([frame.budget("f") for frame in found.values()], axis=0)
    np.testing.assert_allclose(total, [true, true], 1e-12)
    for rank, frame in found.items():
        assert frame["f"].tobytes() == plain[rank]["f"].tobytes()
        assert frame.fraction("f").tobytes() == plain[rank].fraction("f").tobytes()


def test_a_rank_with_no_cells_has_all_that_was_sent(story):
    text = run_file('fields = ["x"]', one="budget = true")
    run, source = story(text.replace("b]\nranks = 1", "b]\nranks = 2")), band(0, 1, 2)
    master, _ = (
        run.link("b", rank, "b0", grid={"one": band(0, 2)}, cells={"one": np.arange(rank)})
        for rank in (0, 1)
    )
    run.link("a", grid=source).put("out", 0, {"x": row(3, None)})
    frame = master.get("one", 0)
    assert frame.fraction("x").shape == (0,)
    assert frame.budget("x") == pytest.approx((3 * source.area[0, 0], 0), 1e-12)


def test_producers_plan_the_budget_of_a_large_grid_and_count_a_repeated_column_once(story):
    source = gridlink.Grid.rectilinear(np.arange(802) * 0.45, np.linspace(-90, 90, 401))
    assert source.size > MOST_FOR_A_BUDGET
    fields = "fields = { x = {}, total = { extensive = true } }"
    run = story(run_file(fields, one="budget = true").replace("ranks = 1", "ranks = 4", 1))
    index, names = np.asarray(source.index), run.folder.manifest().local
    values = np.random.default_rng(0).random(source.size)
    for rank, cells in enumerate((index[:, 399::-1], index[:, 400:800], index[:, 800:], index[:0])):
        link = run.link("a", rank, names[rank % 3], grid=source, cells=cells)
        link.put("out", 0, dict.fromkeys(("x", "total"), values[cells]))
    frame = run.link("b", grid={"one": band(0, 9, lat=(0, 9))}).get("one", 0)
    for name, weights in (("x", source.area), ("total", 1)):
        amounts = values.reshape(source.shape) * weights
        true = amounts[:, :800].sum(), amounts[200:220, :20].sum()
        assert frame.budget(name) == pytest.approx(true, 1e-11)
