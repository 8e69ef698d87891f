"""A chain of jobs reads what one long job reads, though its model makes a put after its loop."""

import json
import sys
from contextlib import nullcontext

import pytest

import gridlink
from gridlink.config.runfile import load
from tests.harness import cli
from tests.support.stories import GRID, check, model, values

RUN = """
run.end = {end}
storage.recover = "{recover}"
timeouts.lost = 20

[components.ice]
ranks = 1
command = "{python} models.py ice {habit}"
checkpoint_every = 12
outputs.cover = {{ every = {every}, scalars = true, fields = ["x"] }}
inputs.wind = {{ from = "air.wind", lag = {wind_lag}, max_behind = 9 }}

[components.air]
ranks = 1
command = "{python} models.py air"
checkpoint_every = 12
outputs.wind = {{ every = 1, scalars = true, fields = ["x"] }}
inputs.ice = {{ from = "ice.cover", every = 1, between = "{rule}", lag = {lag} }}
"""
MODELS = """
import json, sys, gridlink

def put(t, state, gets):
    if gets and link.due("wind", t):
        link.get("wind", t)
    elif "get-first" in sys.argv and t >= link.couplings["wind"].first:
        state = -1
    link.put("cover", t, {"x": state})

with gridlink.join(sys.argv[1]) as link:
    if "early" in sys.argv:
        link.put("cover", link.restart_time, {"x": link.restart_time})
    for t in link.times(1):
        if link.component == "air":
            for later in range(max(t, link.next_time("wind")), min(t + 4, link.run.end)):
                link.put("wind", later, {"x": 0})
            if link.due("ice", t):
                with open(f"read-{t}", "w") as file:
                    json.dump(float(link.get("ice", t)["x"]), file)
        elif "get-first" in sys.argv and link.due("cover", t):
            put(t, t, gets=True)
        else:
            has_put = "early" in sys.argv or ("asks" in sys.argv and t)
            if not has_put and link.due("cover", t):
                put(t, t, gets=False)
            if link.due("wind", t):
                link.get("wind", t)
            if "asks" in sys.argv and link.due("cover", t + 1):
                link.put("cover", t + 1, {"x": t + 1})
            if "early" in sys.argv and not (t + 1) % 2:
                link.put("cover", t + 1, {"x": t + 1})
        if "closes-first" in sys.argv and t + 1 == link.run.end and link.due("cover", t + 1):
            link.put("cover", t + 1, {"x": t + 1})
        if link.checkpoint_due(t + 1):
            link.checkpoint(t + 1)
    if link.component == "ice":
        if link.due("cover", last := link.next_time("cover")) or "unasked" in sys.argv:
            put(last, link.run.end, gets="get-first" in sys.argv)
"""


def prepare(start_run, **settings):
    usual = {"end": 30, "recover": "together", "habit": "", "every": 2, "lag": 0, "wind_lag": 0}
    run = start_run(RUN.format(python=sys.executable, **usual | settings), up=False)
    (run.path / "models.py").write_text(MODELS)
    return run


def job(run, *options):
    return cli("run", run.file, "--dir", run.dir, *options, cwd=run.path)


def reads(run):
    return {int(file.name[5:]): json.loads(file.read_text()) for file in run.path.glob("read-*")}


@pytest.mark.parametrize(
    "settings",
    [
        {"rule": "hold", "every": 5},
        {"rule": "hold", "every": 5, "recover": "alone"},
        {"rule": "linear", "every": 5, "lag": 5},
        {"rule": "hold", "habit": "get-first"},
        {"rule": "hold", "habit": "get-first closes-first"},
        {"rule": "hold", "habit": "early"},
        {"rule": "hold", "habit": "unasked", "recover": "alone"},
        {"rule": "hold", "habit": "asks", "recover": "alone"},
        {"rule": "linear"},
        {"rule": "linear", "habit": "get-first", "wind_lag": 1},
    ],
    ids=lambda settings: "-".join(map(str, settings.values())),
)
def test_every_read_of_a_chain_has_the_values_of_its_own_time(start_run, settings):
    run = prepare(start_run, end=20, **settings)
    jobs = [job(run, "--for", "12s") for _ in range(2)]
    assert [each.returncode for each in jobs] == [75, 0], [each.stderr for each in jobs]
    lag, held = settings.get("lag", 0), settings.get("every", 2) * (settings["rule"] == "hold")
    assert reads(run) == pytest.approx({t: t - t % (held or 1) - lag for t in range(lag, 20)})


@pytest.mark.parametrize("habit", ["asks", "", "closes-first"])
def test_a_put_at_the_jobs_end_is_due_though_checkpoints_are_more_frequent(start_run, habit):
    run = prepare(start_run, end=24, rule="hold", habit=habit, recover="alone", every=6)
    run.file.write_text(run.file.read_text().replace("_every = 12", "_every = 3", 1))
    jobs = [job(run, "--for", "12s") for _ in range(2)]
    assert [each.returncode for each in jobs] == [75, 0], [each.stderr for each in jobs]
    assert reads(run) == {t: t - t % 6 for t in range(24)}


@pytest.mark.parametrize(
    ("settings", "remedy"),
    [
        ({"every": 5, "wind_lag": 5}, "Make --for a multiple of the output's period"),
        ({"habit": "get-first"}, 'has to come before the get of "wind"'),
    ],
    ids=["for a later time", "without its get"],
)
def test_a_closing_put_that_a_long_job_might_not_make_is_refused(start_run, settings, remedy):
    run = prepare(start_run, rule="linear", **settings)
    refused = job(run, "--for", "12s")
    assert refused.returncode == 1 and remedy in refused.stderr
    made = {int(f.name[5:]): float(x) for f in run.path.glob("read-*") if (x := f.read_text())}
    assert made == pytest.approx({t: t for t in made})


def test_a_raised_end_does_not_pass_over_a_closing_put_that_was_a_guess(start_run):
    run = prepare(start_run, rule="linear", habit="get-first", end=24)
    assert job(run).returncode == 0
    run.file.write_text(run.file.read_text().replace("end = 24", "end = 30"))
    for _ in range(2):
        refused = job(run)
        assert refused.returncode == 1 and "when run.end was earlier" in refused.stderr
    assert cli("rewind", "--dir", run.dir, "--to", "12s").returncode == 0
    assert job(run).returncode == 0
    assert [reads(run)[t] for t in range(29)] == pytest.approx([*range(29)])


LAGGED = """
storage.recover = "together"
timeouts.lost = 5

[components.ocean]
ranks = 1
checkpoint_every = 60
outputs.out = { every = 10, fields = ["x"] }

[components.air]
ranks = 1
checkpoint_every = 60
inputs.line = { from = "ocean.out", every = 5, between = "linear", max_behind = 9 }
"""


def test_a_lagged_reader_that_has_closed_leaves_room_for_the_closing_put(story):
    run = story(LAGGED + model("land", reads={"ocean": {"lag": 40}}, checkpoint_every=60))
    ocean, land, _ = map(run.link, ["ocean", "land", "air"])
    for t in range(0, 60, 10):
        if land.due("ocean", t):
            land.get("ocean", t)
        ocean.put("out", t, {"x": values(t)})
    land.checkpoint(60), land.close(), ocean.checkpoint(60)
    ocean.put("out", 60, {"x": values(60)})
    assert ocean.next_time("out") == 70


def test_a_cut_needs_no_put_that_no_reader_has_used(story):
    run = story(LAGGED.replace('"linear"', '"linear", lag = 10'))
    with run.link("ocean") as ocean, run.link("air") as air:
        for t in range(0, 60, 5):
            if ocean.due("out", t):
                ocean.put("out", t, {"x": values(t)})
            if air.due("line", t):
                air.get("line", t)
        ocean.checkpoint(60), air.checkpoint(60)
    run.down()
    assert run.up().link("ocean").restart_time == 60


LOGGED = """
[components.ocean]
ranks = 1
checkpoint_every = 40
outputs.out = { every = 10, fields = ["x"] }

[components.log]
ranks = 1
inputs.sea = { from = "ocean.out", every = 2, between = "hold", lag = 10, max_behind = 9 }
"""


@pytest.mark.parametrize(("rule", "again"), [("hold", 50), ("linear", 42), ("next", 40)])
def test_a_rewind_repeats_only_the_reads_between_puts_that_it_forgets(story, rule, again):
    run = story(LOGGED.replace("hold", rule))
    with run.link("ocean") as ocean, run.link("log") as log:
        for t in range(0, 70, 10):
            ocean.put("out", t, {"x": values(t)})
        ocean.checkpoint(40)
        for t in range(10, 60, 2):
            log.get("sea", t)
    run.down()
    assert f'log gets "sea" again from t={again},' in cli("rewind", "--dir", run.dir).stdout
    assert run.up().link("log").next_time("sea") == again


def test_closed_at_is_where_a_reader_between_puts_closed_and_not_where_it_crashed(story):
    run = story(LOGGED)
    run.link("ocean").put("out", 0, {"x": values(0)})
    with run.link("log") as log:
        log.get("sea", 10)
    log = run.link("log")
    check(log.get("sea", 12), 0), log.get("sea", 14), log.abort()
    log = run.link("log")
    assert (log.closed_at("sea"), log.next_time("sea")) == (12, 16)


def test_a_killed_reader_between_puts_goes_on_at_next_time_and_no_later(story):
    run = story(LOGGED)
    run.link("ocean").put("out", 0, {"x": values(0)})

    def dies():
        import os

        link = gridlink.join("log", rank=0, grid=GRID)
        link.get("sea", 10), link.get("sea", 12)
        os._exit(0)

    run.spawn(dies).result()
    log = run.link("log")
    first = log.next_time("sea")
    assert first in (12, 14)
    with pytest.raises(gridlink.UsageError, match="would skip the read"):
        log.get("sea", first + 2)
    assert first == 14 or log.get("sea", 12).repeated
    check(log.get("sea", 14), 0)


def test_a_restarted_reader_may_take_a_checkpoint_before_its_first_get_between_puts(story):
    text = LOGGED.replace("every = 2,", "every = 5,").replace(
        "inputs.", "checkpoint_every = 2\ninputs."
    )
    run = story(text.replace("checkpoint_every = 40", "checkpoint_every = 2"))
    with run.link("ocean") as ocean, run.link("log") as log:
        ocean.put("out", 0, {"x": values(0)}), log.get("sea", 10), log.checkpoint(12)
        ocean.put("out", 10, {"x": values(10)}), ocean.checkpoint(12)
    assert cli("rewind", "--dir", run.dir).returncode == 0
    (log := run.link("log")).checkpoint(14)
    check(log.get("sea", 15), 0)


@pytest.mark.parametrize("rule", ["hold", "linear"])
def test_its_first_get_after_a_rewind_may_need_no_put_from_before_the_cut(story, rule):
    text = LOGGED.replace("every = 2,", "every = 5,").replace("= 40", "= 2").replace("hold", rule)
    run = story(text.replace("inputs.", "checkpoint_every = 18\ninputs."))
    with run.link("ocean") as ocean, run.link("log") as log:
        for t in 0, 10:
            ocean.put("out", t, {"x": values(t)})
        log.get("sea", 10), log.get("sea", 15), log.checkpoint(18), ocean.checkpoint(18)
    assert "Rewound to t=18" in cli("rewind", "--dir", run.dir).stdout
    check(run.link("log").get("sea", 20), 10)


MONTHLY = """
run = { start = "2030-01-01", end = "END" }

[components.ice]
ranks = 1
checkpoint_every = "40d"
outputs.out = { every = "1month", fields = ["x"], ahead = true }
"""
DAY = 86400


@pytest.mark.parametrize(("end", "raised"), [(45, 90), (40, 90), (40, 59), (40, 40)])
def test_a_guess_is_marked_with_its_put_and_counts_only_once_the_end_is_raised(story, end, raised):
    ice = (run := story(MONTHLY.replace("END", f"{end}d"))).link("ice")
    for day in 0, 31:
        ice.put("out", day * DAY, {"x": values(day)})
    ice.checkpoint(40 * DAY), ice.put("out", 59 * DAY, {"x": values(end)}), ice.abort()
    run.down()
    assert cli("rewind", "--dir", run.dir).returncode == 0
    run.file.write_text(MONTHLY.replace("END", f"{raised}d"))
    run.spec = load(run.file)
    ice = run.up().link("ice")
    assert ice.next_time("out") == (59 if raised > end else 90) * DAY
    with (
        pytest.raises(gridlink.UsageError, match="after its loop")
        if raised > end
        else nullcontext()
    ):
        ice.put("out", 59 * DAY, {"x": values(59)})


def test_a_guess_that_no_reader_needs_in_its_job_is_judged_by_its_repeat(start_run):
    run = prepare(start_run, rule="hold", habit="get-first")
    run.file.write_text(run.file.read_text().replace("scalars", "ahead = true, scalars", 1))
    first, second = (job(run, "--for", "12s") for _ in range(2))
    assert (first.returncode, second.returncode) == (75, 1) and "after its loop" in second.stderr


def test_next_time_leaves_a_guess_behind_once_a_later_put_is_saved(story):
    run = story(MONTHLY.replace("END", "45d"))
    with run.link("ice") as ice:
        for day in 0, 31, 59:
            ice.put("out", day * DAY, {"x": values(day)})
    for end, days in (120, (59, 90, 120)), (200, (151,)):
        run.down()
        run.file.write_text(MONTHLY.replace("END", f"{end}d"))
        run.spec = load(run.file)
        with run.up().link("ice") as ice:
            assert ice.next_time("out") == days[0] * DAY
            for day in days:
                ice.put("out", day * DAY, {"x": values(day)})


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_a_run_keeps_a_cut_from_before_a_guess_however_frequent_its_cuts_are(story, recover):
    text = f'storage.recover = "{recover}"' + MONTHLY.replace('"40d"', '"1d"')
    text += '[components.air]\nranks = 1\ncheckpoint_every = "1d"\n'
    text += 'inputs.ice = { from = "ice.out", every = "1d", between = "hold" }\n'

    def run_job(end):
        run.file.write_text(text.replace("END", f"{end}d"))
        run.spec = load(run.file)
        with run.up().link("ice") as ice, run.link("air") as air:
            for t in ice.times(DAY):
                if ice.due("out", t):
                    ice.put("out", t, {"x": values(t // DAY)})
                frame = air.get("ice", t)
                ice.checkpoint(t + DAY), air.checkpoint(t + DAY)
            ice.put("out", ice.next_time("out"), {"x": values(end)})
        return frame["x"]

    (run := story(text.replace("END", "40d"))).down()
    run_job(40), run.down()
    with pytest.raises(gridlink.UsageError, match="rewind --to"):
        run_job(62)
    run.down()
    assert (done := cli("rewind", "--dir", run.dir, "--to", "31d")).returncode == 0, done.stderr
    assert run_job(62).filled() == pytest.approx(values(59))


HOLDS = model("log", reads={"ice": {"every": 5, "between": "hold", "max_behind": 9}})


@pytest.mark.parametrize(("checkpoint_every", "lag"), [(5, 0), (5, 10), (10, 0)])
def test_a_guess_at_the_runs_end_is_not_due_before_the_last_checkpoint(
    story, checkpoint_every, lag
):
    ice = model("ice", puts=True, reads={"air": {"lag": lag}}, checkpoint_every=checkpoint_every)
    run = story("run.end = 20\n" + model("air", puts=True) + ice + HOLDS)
    air, ice = run.link("air"), run.link("ice")
    for t in 0, 10:
        air.put("out", t, {"x": values(t)})
        if ice.due("air", t):
            ice.get("air", t)
        ice.put("out", t, {"x": values(t)})
    assert not ice.due("out", 20)


@pytest.mark.parametrize("gets", [True, False])
def test_a_guess_at_the_runs_end_that_could_not_be_foreseen_is_put_again(story, gets):
    ice = model("ice", puts=True, reads={"air": {"lag": 10}}, checkpoint_every=10)
    run = story("run.end = 20\n" + model("air", puts=True) + ice + HOLDS)
    with run.link("air") as air, run.link("ice") as ice:
        for t in 0, 10, 20:
            if t < 20:
                air.put("out", t, {"x": values(t)})
            if t == 10 or (t and gets):
                ice.get("air", t)
            assert ice.due("out", t)
            ice.put("out", t, {"x": values(t)})
        ice.checkpoint(20)
    run.down()
    run.file.write_text(run.file.read_text().replace("end = 20", "end = 40"))
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    assert run.link("ice").next_time("out") == (30 if gets else 20)
