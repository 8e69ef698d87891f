"""Puts and gets of unchanged OASIS models under a plain mpirun."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from tests.support.oasis.jobs import Boxes, eighths, entry, read_file, write_file, write_map


def test_every_kind_of_partition_gets_the_bits_that_were_put(new_job):
    job = new_job(10, entry("A TO_ORANGE"), entry("A TO_APPLE"), entry("B TO_BOX"))
    boxes = {
        "cells": [[0, 1, 4, 5], [6, 7, 10, 11]],
        "partition": [[2, 0, 2, 2, 4], [2, 6, 2, 2, 4]],
    }
    box = job.model("box", 12, "A", "TO_BOX", **boxes)
    orange = job.model(
        "lmdz.x",
        12,
        "",
        "TO_ORANGE",
        cells=[[9, 10, 11, *range(9)]],
        partition=[[3, 2, 9, 3, 0, 9]],
    )
    halos = {"cells": [range(8), range(5, 12), []], "partition": [[1, 0, 8], [1, 5, 7], [1, 0, 0]]}
    apple = job.model("apple", 12, "B", "TO_APPLE", **halos)
    values = np.array([np.nan, -0.0, 3, 4, 1e20, np.inf, 0.1, 5e-324, 9, 10, 11, 12])
    box.put("A", 0, values)
    apple.put("B", 0, values)
    for model, name in ((box, "TO_BOX"), (orange, "TO_ORANGE"), (apple, "TO_APPLE")):
        model.get(name, 0)
    job.run()
    boxed = np.isin(np.arange(12), boxes["cells"])
    assert orange.got("TO_ORANGE").tobytes() == np.where(boxed, values, 0).tobytes()
    assert_array_equal(apple.got("TO_APPLE")[0], np.where(boxed, values, 0))
    assert_array_equal(box.got("TO_BOX")[0, boxed], values[boxed])
    assert (apple.codes("put", "B"), apple.codes("get", "TO_APPLE")) == ([4], [3])


@pytest.mark.parametrize("where", ["src", "dst"])
def test_a_map_of_a_grid_onto_itself_loses_only_the_links_from_unowned_sources(new_job, where):
    job = new_job(10, *(entry(names, MAPPING=f"map.nc {where}") for names in ("A B", "C D")))
    write_map(job.folder / "map.nc", matrix := eighths(6, 6))
    holed = job.model("holed", 6, "A", "D", cells=[[0, 1], [4]])
    whole = job.model("whole", 6, "C", "B", ranks=2)
    values, owned = eighths(6, seed=1), np.isin(range(6), [0, 1, 4])
    for model, put, get in ((holed, "A", "D"), (whole, "C", "B")):
        model.put(put, 0, values)
        model.get(get, 0)
    job.run()
    assert_array_equal(whole.got("B")[0], matrix @ (values * owned))
    assert_array_equal(holed.got("D")[0, owned], (matrix @ values)[owned])


def test_uneven_steps_lags_and_several_entries_for_one_field(new_job):
    job = new_job(
        40,
        entry("A MEAN", 20, LOCTRANS="AVERAGE"),
        entry("A EARLY", 20, lag=-3),
        entry("A LATE", 20, lag=5, BLASOLD="2 1\nCONSTANT 1"),
        head="$NNOREST\nT",
    )
    one, two = job.model("one", 5, "A", ranks=2), job.model("two", 5, "", "MEAN EARLY LATE")
    a = dict(zip([0, 3, 7, 15, 20, 23, 35], eighths(7, 5), strict=True))
    for time, values in a.items():
        one.do("inquire", ["A", 1, time])
        one.put("A", time, values)
    for time in (0, 10, 20):
        for name in ("MEAN", "EARLY", "LATE"):
            two.get(name, time)
    two.do("namcouple")
    job.run()
    untouched = np.full(5, -1)
    assert_array_equal(two.got("MEAN"), [a[0], untouched, (a[3] + a[7] + a[15] + a[20]) / 4])
    assert_array_equal(two.got("EARLY"), [a[3], untouched, a[23]])
    assert_array_equal(two.got("LATE"), [np.ones(5), untouched, 2 * a[15] + 1])
    assert (one.codes("put", "A"), two.codes("get", "MEAN")) == ([4, 4, 5, 4, 4, 4, 6], [3, 0, 3])
    assert one.answers()["inquire", "A"][2:4] == [(7, 0, [20] * 3), (15, 4, [20] * 3)]
    assert two.answers()["namcouple", "LATE"] == [(40, 3, [20] * 3)]


def test_a_group_leaves_with_its_last_field_and_other_entries_do_not_wait_for_it(new_job):
    job = new_job(10, entry("T:ICE TO_T:TO_ICE"), entry("ASK ASKED"), entry("REPLY REPLIED"))
    one = job.model("one", 6, "T ICE*3 ASK", "REPLIED", ranks=2)
    two = job.model("two", 6, "REPLY", "TO_T TO_ICE*3 ASKED")
    t, ice = np.arange(6) / 7, np.arange(18).reshape(3, 6) / 7
    one.put("ICE", 0, ice, verb="put4")
    one.put("ASK", 0, t)
    one.get("REPLIED", 0)
    one.put("T", 0, t)
    two.get("ASKED", 0)
    two.put("REPLY", 0, -t)
    two.get("TO_T", 0, verb="get4")
    two.get("TO_ICE", 0)
    job.run()
    assert one.codes("put", "ICE") + one.codes("put", "T") == [14, 4]
    assert_array_equal(two.got("TO_ICE")[0], ice.astype("f4"))
    assert_array_equal(two.got("TO_T")[0], t.astype("f4"))


def test_a_map_is_applied_as_written_whatever_the_masks(new_job):
    maps = np.where(eighths(3, 6, 12, seed=1) > 20, eighths(3, 6, 12, seed=2), 0)
    maps[0, :3] = 0  # The first rows have no link, sum to 0, and sum to less.
    maps[0, 1, [2, 7]], maps[0, 2, 3] = (1, -1), -2
    job = new_job(
        10,
        entry("A ONE", BLASOLD="2 1\nCONSTANT 3", MAPPING="one.nc dst", BLASNEW="-1 1\nCONSTANT 5"),
        entry("B THREE", MAPPING="three.nc"),
        entry("A OLD", SCRIPR="BILINEAR LR SCALAR LATLON 1"),
    )
    write_map(job.folder / "one.nc", maps[0])
    write_map(job.folder / "three.nc", *maps)
    write_map(job.folder / "rmp_g_to_g_BILINEAR.nc", maps[1])
    grid = Boxes("g", (0, 360, 4), (-90, 90, 3), land=[2, 3])
    one = job.model("one", 12, "A B", ranks=2, grid=grid)
    two, values = job.model("two", 6, "", "ONE THREE OLD", ranks=2), eighths(3, 12)
    one.put("A", 0, values[0])
    one.put("B", 0, *values)
    for name in ("ONE", "THREE", "OLD"):
        two.get(name, 0)
    job.run()
    assert_array_equal(two.got("ONE")[0], 5 - maps[0] @ (2 * values[0] + 3))
    assert_array_equal(two.got("THREE")[0], np.einsum("kts,ks->t", maps, values))
    assert_array_equal(two.got("OLD")[0], maps[1] @ values[0])


def test_fields_go_to_files_and_come_from_them(new_job):
    job = new_job(
        20,
        entry("A TO_A", status="EXPOUT", grids="3 2 3 2 g g", BLASNEW="2 0", CHECKOUT="INT=1"),
        entry("B B", status="OUTPUT", LOCTRANS="ACCUMUL"),
        entry("C C", file="in.nc", status="INPUT"),
    )
    a = eighths(4, 6)
    write_file(job.folder / "in.nc", time=[10, 0], C=a[:2].reshape(2, 2, 3))
    one, two = job.model("one", 6, "A B", "C", ranks=2), job.model("two", 6, "", "TO_A", ranks=2)
    for time, values in zip(range(0, 20, 5), a, strict=True):
        one.put("A", time, values, write_restart=time == 10)
        one.put("B", time, values)
        one.get("C", time)
        two.get("TO_A", time)
    job.run()
    assert (one.codes("put", "A"), one.codes("put", "B")) == ([8, 0, 8, 0], [7, 5, 7, 5])
    assert (one.codes("get", "C"), two.codes("get", "TO_A")) == ([11, 0, 11, 0], [12, 0, 12, 0])
    assert_array_equal(one.got("C")[::2], a[[1, 0]])
    figures = f"min {2 * a[2].min()} max {2 * a[2].max()} mean {2 * a[2].mean()}"
    assert f"CHECKOUT two TO_A t=10: {figures}" in (job.folder / "debug.root.02").read_text()
    a = a.reshape(4, 2, 3)
    assert_array_equal(read_file(job.folder / "A_one_01.nc")["time"], [0, 10])
    assert_array_equal(read_file(job.folder / "TO_A_two_01.nc")["TO_A"], 2 * a[::2])
    assert_array_equal(read_file(job.folder / "B_one_02.nc")["B"], [a[0], a[1] + a[2]])
    assert_array_equal(read_file(job.folder / "TC000000010_restart.nc")["A"], a[2])


def test_ranks_and_components_that_couple_nothing(new_job):
    job = new_job(10, entry("A B"))
    job.bare_model("server", [[]], coupled=False).do("finalize")
    ocean = job.bare_model("ocean", [[], range(4)], 4)
    idle = job.bare_model("idle", [[], []])
    for rank in (0, 1):
        ocean.do("narrow", [rank == 1], rank=rank)
    ocean.do("partition", ["sea", 0, 3], [0, 0, 4], rank=1)
    for name, way in (("A", 20), ("B", 21), ("a", 20)):
        ocean.do("variable", [name, 1, 1, way], rank=1)
    ocean.do("enddef")
    idle.do("enddef")
    ocean.do("meet", ["ocean", "idle"], rank=1)
    idle.do("meet", ["idle", "ocean"])
    ocean.do("put", ["A", 1, 0, 4, 1, False], [5, 6, 7, 8], rank=1)
    ocean.do("get", ["B", 2, 0, 4], rank=1)
    job.run()
    answers = ocean.answers(1)
    assert (answers["id", "a"], answers["get", "B"]) == ([(0, -1, [])], [(0, 3, [5, 6, 7, 8])])
    assert answers["meet", "idle"][0][2] == [2, 0, 3, 0, 1]
    assert idle.answers(1)["meet", "ocean"][0][2] == [1, 2, 3, 1, 0]


def test_a_rank_that_lacks_a_field_holds_nobody_and_nor_does_a_model_that_ends_early(new_job):
    job = new_job(200, entry("A B"), entry("A C"))
    one = job.model("one", 3, "A", cells=[[], range(3)])
    two = job.model("two", 3, "", "B", cells=[[], range(3)])
    job.model("brief", 3, "", "C").get("C", 0)
    for time in range(0, 200, 10):
        one.do("put", ["A", 1, time, 3, 1, False], [time] * 3, rank=1)
        two.do("get", ["B", 1, time, 3], rank=1)
    job.run()
    assert two.answers(1)["get", "B"] == [(time, 3, [time] * 3) for time in range(0, 200, 10)]


def test_a_negative_lag_lets_its_sender_run_that_far_ahead(new_job):
    job = new_job(20, entry("A OFTEN", 1), entry("A SELDOM", 20, lag=-15))
    one, two = job.model("one", 1, "A"), job.model("two", 1, "", "OFTEN SELDOM")
    two.get("SELDOM", 0)
    for time in range(20):
        one.put("A", time, [time])
        two.get("OFTEN", time)
    job.run()
    assert (two.got("SELDOM").item(), two.got("OFTEN").ravel().tolist()) == (15, list(range(20)))


def test_a_model_may_have_hundreds_of_entries(new_job):
    names = [f"F{n}" for n in range(140)]
    job = new_job(10, *(entry(f"{name} {name}") for name in names))
    one, two = job.model("one", 1, " ".join(names)), job.model("two", 1, "", " ".join(names))
    for number, name in enumerate(names):
        one.put(name, 0, [number])
        two.get(name, 0)
    job.run()
    assert [two.got(name).item() for name in names] == list(range(140))


def test_both_models_may_leave_out_the_first_coupling_times(new_job, tmp_path):
    write_file(tmp_path / "restart.nc", C=[[7.0, 8.0]])
    job = new_job(230, entry("A B", LOCTRANS="ACCUMUL"), entry("C D", lag=10))
    one, two = job.model("one", 2, "A", "D", ranks=2), job.model("two", 2, "C", "B")
    for time in range(195, 230, 5):
        one.put("A", time, [time, 1])
        one.get("D", time)
        two.put("C", time, [time, 2])
        two.get("B", time)
    job.run()
    assert two.codes("get", "B") == one.codes("get", "D") == [0, 3, 0, 3, 0, 3, 0]
    assert two.got("B")[1::2].tolist() == [[395, 2], [415, 2], [435, 2]]
    assert one.got("D")[1::2].tolist() == [[7, 8], [200, 2], [210, 2]]


def test_a_get_that_begins_later_than_its_puts_ends_the_job(new_job):
    job = new_job(30, entry("A B"))
    job.model("one", 1, "A").put("A", 0, [1])
    job.model("two", 1, "", "B").get("B", 10)
    assert "the first get was at 10, but the puts of A are for gets from 0" in job.fail()


@pytest.mark.parametrize(
    ("line", "target", "times", "words"),
    [
        (entry("A B"), "B", [0, 20], "A at t=20: the model has stepped over the coupling time 10"),
        (entry("A B"), "B", [0, 10, 20, 30], "must be less than $RUNTIME"),
        (entry("A B"), "B", [0, 10, 5], "time cannot go back"),
        (entry("A B"), "B", [0], "EndOfStream"),
        (entry("A B", lag=10), "B", [], "restart.nc, does not exist"),
        (entry("A B"), "B*2", [], "two defines B as one of 2"),
        (entry("A:X B:Y"), "B", [], "one defines part of this group, but not X"),
        (entry("A B", MAPPING="absent.nc"), "B", [], "absent.nc, does not exist"),
        (entry("A B"), "B", [0, 0], "has been exchanged for this time already"),
        (entry("A B"), "B", [-10], "an exchange before time 0 is not supported"),
        (entry("A B"), "B", [10, 20], "get was at 0, but the puts of A are for gets from 10"),
    ],
    ids=range(11),
)
def test_a_mistake_ends_the_job_and_is_named(new_job, line, target, times, words):
    job = new_job(30, line)
    one, two = job.model("one", 3, "A"), job.model("two", 3, "", target)
    for time in times:
        one.put("A", time, [1, 2, 3])
    two.get("B", 0)
    two.get("B", 10)
    assert words in job.fail()


def test_oasis_abort_gives_its_message_and_status(new_job):
    job = new_job(10, entry("A B"))
    job.model("one", 3, "A").do("abort")
    job.model("two", 3, "", "B").get("B", 0)
    process = job.start()
    assert process.wait() == 7
    assert "oasis_abort in physics: the sea has frozen" in process.output
