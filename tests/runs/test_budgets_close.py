"""What a budget says was received is what the sources gave, and on any rank it can be asked for."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec
from tests.plan.exchange import Exchange, couple, dealt, globe
from tests.runs.meanings import band, first_frames, holds, row, run_file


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
