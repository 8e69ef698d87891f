"""A run may begin between two puts of an output that counts in months."""

import pytest

import gridlink
from gridlink.launch.rewind import rewind
from tests.support.stories import check, model, put, table

DAY = 86400
FEBRUARY, MARCH, APRIL, MAY, JUNE, JULY = (30 * DAY * month for month in range(1, 7))


def text(recover="alone", **read):
    run = table("run", start="2001-01-01", calendar="360_day", begin="2001-02-01")
    ice = model("ice", checkpoint_every="1month")
    ice += table("components.ice.outputs.out", every="3months", fields=["x"])
    air = model("air", reads={"ice": read}, checkpoint_every="1month")
    return run + table("storage", recover=recover, keep_checkpoints=24) + ice + air


def test_its_first_put_is_the_first_that_is_due(story):
    run = story(text())
    ice, air = run.link("ice"), run.link("air")
    assert ice.next_time("out") == air.next_time("ice") == APRIL
    with pytest.raises(gridlink.Timeout):
        gridlink.RunHandle(run.dir).latest("ice.out", timeout=0.5)
    ice.checkpoint(MARCH), air.checkpoint(MARCH), put(ice, APRIL)
    check(air.get("ice", APRIL), APRIL)


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_a_cut_before_the_first_put_keeps_it_for_reads_between_puts(story, recover):
    run = story(text(recover, every="1month", between="linear"))
    with run.link("ice") as ice, run.link("air") as air:
        put(ice, APRIL)
        for t in range(FEBRUARY, 15 * FEBRUARY, FEBRUARY):
            if ice.due("out", t):
                put(ice, t + APRIL)
            if air.due("ice", t):
                check(air.get("ice", t), t)
            ice.checkpoint(t + FEBRUARY), air.checkpoint(t + FEBRUARY)
    rewind(run.folder, MARCH)
    ice, air = run.link("ice"), run.link("air")
    assert ice.next_time("out") == JULY
    check(air.get("ice", APRIL), APRIL)
