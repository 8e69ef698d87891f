"""A reader's checkpoints go on without a rank that has detached and closed."""

import pytest

import gridlink
from tests.harness import cli, wait_until
from tests.support.edits.editing import edit
from tests.support.launch.scripts import job, notes, write
from tests.support.mishaps import cut_power
from tests.support.restart.detaching_ranks import (
    OCEAN,
    RECOVERIES,
    chain,
    leave_at_10,
    logged,
    ranks,
    steps,
)
from tests.support.stories import NORTH, SOUTH, model, put, read


@RECOVERIES
@pytest.mark.parametrize("brokers", [("b0", "b0"), ("b0", "b1")])
def test_the_others_read_on_and_each_rank_restarts_where_it_can(story, recover, brokers):
    leave_at_10(run := story(logged(recover)), brokers)
    ocean, (stays, left) = run.up().link("ocean"), ranks(run, brokers)
    assert (stays.restart_time, left.restart_time) == (60, 10)
    steps(ocean, stays, 60, 120)
    assert (stays.restart_time, left.restart_time) == (120, 10)


def test_a_rank_that_closes_late_tells_of_its_shards_checkpoints(story):
    run = story(logged("alone"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run, ("b0", "b0"))
    steps(ocean, stays, 0, 30)
    leaves.detach(), leaves.close()
    wait_until(lambda: stays.restart_time == 30)
    assert gridlink.RunHandle(run.dir).cuts() == [10, 20, 30]


def test_ranks_that_close_on_either_side_of_a_checkpoint_restart_at_one_time(story):
    run = story(logged("alone"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run)
    leaves.detach(), leaves.close(), steps(ocean, stays, 0, 10), stays.close()
    assert [each.restart_time for each in ranks(run)] == [0, 0]


def test_no_checkpoint_does_without_a_rank_before_it_is_past_that_ones_last_read(story):
    run = story(logged("alone"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run)
    steps(ocean, stays, 0, 10), put(ocean, 10, 20), read(stays, 10, cells=SOUTH)
    read(leaves, 0, 10, 20, cells=NORTH), leaves.detach(), leaves.close()
    stays.checkpoint(20)
    assert stays.restart_time == 0


def test_the_last_rank_reads_again_what_a_rewind_forgets(story):
    run = story(logged("together"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run)
    leaves.detach(), leaves.checkpoint(10), leaves.close(), steps(ocean, stays, 0, 20)
    put(ocean, 20), read(stays, 20, cells=SOUTH), stays.checkpoint(30)
    stays.detach(), stays.close(), ocean.close(), run.down()
    assert "Rewound to t=20" in cli("rewind", "--dir", run.dir).stdout
    ocean, (stays, _) = run.up().link("ocean"), ranks(run)
    put(ocean, 20), read(stays, 20, cells=SOUTH)


@pytest.mark.parametrize("checkpoints", [False, True])
def test_a_rewind_brings_back_a_rank_whose_reads_were_an_earlier_lifes(story, checkpoints):
    text = logged("together").partition("[components.log]")[0]
    settings = {"checkpoint_every": 10} if checkpoints else {"command": "gridlink archive"}
    run = story(text + model("log", reads={"ocean": {}}, **settings))
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0), ocean.checkpoint(10), read(log, 0)
        if checkpoints:
            log.checkpoint(10)
    with run.link("log") as log:
        log.detach()
    run.down()
    assert "Rewound to t=0" in cli("rewind", "--dir", run.dir, "--to", "0").stdout
    put(run.up().link("ocean"), 0), read(run.link("log"), 0)


def test_a_rank_that_is_back_from_its_close_is_waited_for(story):
    run = story(logged("alone"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run)
    leaves.detach(), leaves.close()
    back = run.link("log", 1, cells=NORTH, broker="b1")
    steps(ocean, stays, 0, 30)
    assert stays.restart_time == 0
    back.close()  # It need not say again that it has detached.
    wait_until(lambda: stays.restart_time == 30)


@pytest.mark.parametrize(("cut", "restarts"), [(30, [30, 10]), (10, [10, 10]), (0, [0, 0])])
def test_a_rewind_brings_it_back_only_if_it_forgets_its_read(story, cut, restarts):
    leave_at_10(run := story(logged("together")))
    cli("rewind", "--dir", run.dir, "--to", str(cut))
    ocean, (stays, left) = run.up().link("ocean"), ranks(run)
    assert [stays.restart_time, left.restart_time] == restarts
    steps(ocean, stays, cut, cut + 10)
    assert stays.restart_time == (40 if cut == 30 else cut)
    if cut:
        with pytest.raises(gridlink.StepReleased):
            read(left, cut, cells=NORTH)
    else:
        read(left, 0, cells=NORTH)


@pytest.mark.parametrize("brokers", [("b0", "b0"), ("b0", "b1")])
def test_its_disks_serve_after_a_power_cut_though_they_lack_later_checkpoints(story, brokers):
    run = story(logged("alone"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run, brokers)
    leaves.detach(), leaves.close(), steps(ocean, stays, 0, 60)
    cut_power(run, [ocean, stays])
    ocean, (stays, left) = run.up().link("ocean"), ranks(run, brokers)
    assert (stays.restart_time, left.restart_time) == (60, 0)
    steps(ocean, stays, 60, 120)


def test_it_stays_behind_after_an_edit(story):
    leave_at_10(run := story(text := logged("alone")))
    ocean, (stays, left) = edit(run, text + model("other", reads={})).up().link("ocean"), ranks(run)
    assert (stays.restart_time, left.restart_time) == (60, 10)
    left.close(), steps(ocean, stays, 60, 120)
    assert stays.restart_time == 120


def test_no_edit_gives_it_outputs_for_which_it_has_no_state(story):
    leave_at_10(run := story(text := logged("alone")))
    output = '[components.log.outputs.out]\nevery = 10\nfields.x = { units = "1" }\n'
    done = cli("check", edit(run, text + output).path / "run.toml", "--dir", run.dir)
    assert done.returncode and "log rank 1 has left" in done.stderr, done.stdout


LOG = """
with join(2) as link:
    assert not link.restart_time or os.path.exists(f"restart.{rank}.{link.restart_time}")
    for t in link.times(10):
        if rank and t == 20:
            break
        if not rank and t == 70 and once("crashed"):
            os.kill(os.getpid(), signal.SIGKILL)
        note(link.get("ocean", t).time)
        if rank and t == 10:
            link.detach()
        once(f"restart.{rank}.{t + 10}"), link.checkpoint(t + 10)
"""


@RECOVERIES
def test_a_rank_that_left_between_checkpoints_is_not_needed_after_a_crash(start_run, recover):
    log = {"command": "python log.py", "detach_on_close": True}
    text = logged(recover, {"command": "python ocean.py"}, **log)
    run = start_run("run.end = 120\n" + text, up=False)
    write(run, ocean=OCEAN, log=LOG.replace("link.detach()", "break"))
    job(run).result()
    assert (run.path / "crashed").exists()
    assert sorted({*notes(run, "log")}) == [*range(0, 120, 10)]


@RECOVERIES
def test_a_chain_of_jobs_outlives_that_rank_and_a_crash(start_run, recover):
    text = logged(recover, {"command": "python ocean.py"}, command="python log.py")
    run = start_run("run.end = 90\n" + text, up=False)
    write(run, ocean=OCEAN, log=LOG)
    for status in 75, 75, 0:
        command = job(run, "--for", "30")
        assert command.wait() == status, command.output
    assert (run.path / "crashed").exists()
    assert sorted({*notes(run, "log")}) == [*range(0, 90, 10)]
    assert notes(run, "log", 1) == [0, 10]


@RECOVERIES
@pytest.mark.parametrize("length", ["20", "40"])
def test_a_jobs_end_takes_no_read_from_a_rank_that_left_between_checkpoints(
    start_run, recover, length
):
    run = chain(start_run, recover, 50, LOG.replace("link.detach()", "link.detach(); break"))
    assert (command := job(run, "--for", length)).wait() == 75, command.output
    job(run).result()
    assert notes(run, "log", 1) == [0, 10, 10]


@RECOVERIES
def test_it_is_left_behind_if_the_runs_last_put_would_wait_for_it(start_run, recover):
    run = chain(start_run, recover, 60, LOG.replace("link.detach()", "link.detach(); break"))
    job(run).result()
    assert notes(run, "log") == [*range(0, 60, 10)]


@RECOVERIES
def test_a_job_of_one_interval_does_without_such_a_rank(start_run, recover):
    run = chain(start_run, recover, 30, LOG.replace("link.detach()", "link.detach(); break"))
    assert [job(run, "--for", "10").wait() for _ in range(3)] == [75, 75, 0]
    assert notes(run, "log") == [0, 10, 20]


@RECOVERIES
@pytest.mark.parametrize("lengths", [[], ["10"]])
def test_a_rank_that_exits_on_finding_itself_detached_is_not_awaited(start_run, recover, lengths):
    log = LOG.replace("rank and t == 20", "link.detached").replace("break", "os._exit(0)")
    run = chain(start_run, recover, 70, log)
    for length in "20", *lengths:
        assert (command := job(run, "--for", length)).wait() == 75, command.output
    job(run).result()
    assert sorted({*notes(run, "log")}) == [*range(0, 70, 10)]
    assert notes(run, "log", 1) == [0, 10]
