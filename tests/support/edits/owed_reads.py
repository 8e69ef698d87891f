"""A run that is edited while its consumer has reads to make."""

from tests.support.edits import editing
from tests.support.stories import model, put, table


def edit(run, new):
    run.down()
    editing.edit(run, new).up()


def text(period=10, ranks=1, **input):
    ocean = model("ocean", checkpoint_every=60)
    ocean += table("components.ocean.outputs.out", every=period, fields=["x"])
    return ocean + model("air", ranks, reads={"ocean": {"every": 10, "max_behind": 30, **input}})


def put_until(run, end):
    with run.link("ocean") as ocean:
        put(ocean, *range(ocean.restart_time, end, ocean.spec.outputs["out"].every))
        ocean.checkpoint(end)
