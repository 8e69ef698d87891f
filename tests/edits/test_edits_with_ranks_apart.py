"""An edit on the same cells, after the ranks of a reader have closed at different reads."""

import pytest

from tests.support.edits.readers import SEA, halves, put_halves
from tests.support.edits.redecompose import refused, resume
from tests.support.stories import GRID, NORTH, SOUTH, model, put, read, table

OUTPUT = table("components.air.outputs.out", every=10, fields=["x"])
SCALARS = table("components.air.inputs.gases", **{"from": "ocean.gases"})
OTHER_GRID = table("components.air.inputs.ice", **{"from": "ocean.ice", "grid": "ice"})


def wiring(ocean_ranks=1, air=None, **input):
    return (
        model("ocean", ocean_ranks, puts=True)
        + table("components.ocean.outputs.gases", every=1000, fields=["co2"], scalars=True)
        + table("components.ocean.outputs.ice", every=1000, fields=["y"])
        + model("air", 2, reads={"ocean": {"max_behind": 20, **input}}, **air or {})
    )


def readers(run, cells=(SOUTH, NORTH)):
    grids = ["", "ice"] if "ice" in run.spec.components["air"].inputs else [""]
    return [
        run.link("air", rank, grid=dict.fromkeys(grids, GRID), cells=dict.fromkeys(grids, own))
        for rank, own in enumerate(cells)
    ]


def oceans(run):
    if run.spec.components["ocean"].ranks == 1:
        return [run.link("ocean")]
    return halves(run, "ocean")


def step(link, end, cells):
    for t in range(link.next_time("ocean"), end, 10):
        read(link, t, cells=cells)
        if link.spec.outputs:
            put(link, t, cells=cells)
    link.close()


def closed_apart(story, text):
    """With two ranks, the ocean may then keep t=10 to 30 only for the south."""
    run = story(text)
    links, (south, north) = oceans(run), readers(run)
    if len(links) == 1:
        put(links[0], *range(0, 60, 10))
    else:
        put_halves(links, *range(0, 60, 10))
    step(south, 10, SOUTH), step(north, 40, NORTH)
    run.down()
    return run


def go_on(run, places, end=60):
    oceans(run)
    south, north = readers(run)
    assert [south.next_time("ocean"), north.next_time("ocean")] == places
    step(south, end, SOUTH), step(north, end, NORTH)


@pytest.mark.parametrize(
    "before, after",
    [
        pytest.param(wiring(), wiring(budget=True), id="a budget"),
        pytest.param(wiring(budget=True), wiring(), id="no budget"),
        pytest.param(wiring(), wiring() + SCALARS, id="scalars"),
        pytest.param(wiring(2), wiring(2) + OTHER_GRID, id="one more grid"),
        pytest.param(wiring(2) + OTHER_GRID, wiring(2), id="one grid less"),
        pytest.param(wiring(2), wiring(2) + OUTPUT, id="a first output"),
        pytest.param(wiring() + OUTPUT, wiring(), id="no output"),
        pytest.param(wiring(), wiring(air={"checkpoint_every": 100}) + OUTPUT, id="checkpoints"),
    ],
)
def test_it_waits_until_they_are_at_one_read(story, before, after):
    refused(run := closed_apart(story, before), after, "only some ranks of air .* finish the job")
    go_on(resume(run, before), [10, 40], end=40)
    run.down()
    go_on(resume(run, after), [40, 40])


@pytest.mark.parametrize("land_end", [0, 40])
def test_a_rank_over_land_goes_on_where_the_first_output_begins(story, land_end):
    run = story(wiring())
    put(run.link("ocean", grid=SEA), *range(0, 60, 10))
    links = halves(run, "air", broker="b0")  # The first get then waits for the plan of both.
    for link, end in zip(links, (20, land_end), strict=True):
        for t in range(0, end, 10):
            link.get("ocean", t)
        link.close()
    run.down()
    resume(run, wiring() + OUTPUT).link("ocean", grid=SEA)
    for link, cells in zip(readers(run), (SOUTH, NORTH), strict=True):
        assert link.next_time("ocean") == link.next_time("out") == 20
        link.get("ocean", 20), put(link, 20, cells=cells)
