"""With `recover = "together"`, no read is kept for a replay, and all models go back at once."""

import pytest

from gridlink import ConfigError, DataLost, ReplayMismatch
from gridlink.client import admin
from gridlink.config.runfile import load, parse
from gridlink.plan.file_check import check_files
from gridlink.wire.messages import Inspect
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.rewind.together import ARCHIVE, TOGETHER
from tests.support.stories import GRID, Pending, check, model, put, values

READS = {"ocean": {"lag": 20}, "mean": {"source": "ocean", "every": 30, "reduce": "mean"}}


def models(every=100):
    ocean = model("ocean", puts=True, checkpoint_every=every)
    return ocean + model("air", reads=READS, checkpoint_every=every)


def join(run):
    return [run.join(name, grid=GRID) for name in ("ocean", "air")]


def steps(ocean, air, first, last):
    for t in range(first, last, 10):
        put(ocean, t)
        if air.due("ocean", t):
            check(air.get("ocean", t), t - 20)
        if air.due("mean", t):
            check(air.get("mean", t), t - 10)
        for link in (ocean, air) if (t + 10) % 100 == 0 else ():
            link.checkpoint(t + 10)


def job(run, first, last):
    links = join(run)
    assert [link.restart_time for link in links] == [first, first]
    steps(*links, first, last)
    for link in links:
        link.close()


def rewind(run):
    done = cli("rewind", "--dir", run.dir)
    assert done.returncode == 0, done.stderr


def assert_refused(run, *names):
    for name in names or ("ocean", "air"):
        with pytest.raises(ReplayMismatch, match="gridlink rewind"):
            run.join(name, grid=GRID)
    wait_until(lambda: all(r.state in ("absent", "closed", "lost") for r in run.status().ranks))


def edit(run, text):
    run.file.write_text(text)
    run.spec = load(run.file)
    return run


@pytest.mark.parametrize("machines", [True, False], ids=["machines", "one machine"])
def test_a_usual_step_writes_nothing(start_run, machines):
    run = start_run(TOGETHER + models(), simulate_machines=machines)
    links = join(run)
    steps(*links, 0, 90)
    assert not [*run.dir.glob("data/*/*.shard"), *run.dir.glob("data/*/*.horizons")]
    steps(*links, 90, 100)
    assert len({file.parent for file in run.dir.glob("data/*/*.shard")}) >= 2


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_a_step_that_has_been_read_is_kept_only_for_a_model_that_restarts_alone(start_run, recover):
    run = start_run(f'storage.recover = "{recover}"\n' + models())
    steps(*join(run), 0, 90)
    [shard] = (view := admin.browse(run.folder, PATIENCE)).components["ocean"].shards

    def is_kept(t):
        query = Inspect("piece", f"ocean 0 out {t}", shard=shard, ticket=1)
        return bool(admin._ask_shard(run.folder, view.placements, query, PATIENCE))

    assert is_kept(80) and is_kept(10) == (recover == "alone")


def test_planned_storage_does_not_grow_with_the_interval(start_run):
    def most(text):
        run = start_run(text)
        steps(*join(run), 0, 40)
        return max(admin.plan(run.folder).storage.values())

    assert most(TOGETHER + models(100)) == most(TOGETHER + models(10**6)) < most(models(10**6))


def test_restart_time_is_the_last_cut(start_run):
    ocean, air = join(start_run(TOGETHER + models()))
    steps(ocean, air, 0, 90)
    put(ocean, 90)
    ocean.checkpoint(100)
    assert ocean.restart_time == 0
    air.get("ocean", 90), air.get("mean", 90)
    air.checkpoint(100)
    wait_until(lambda: ocean.restart_time == air.restart_time == 100)


def test_jobs_that_end_at_a_cut_need_no_rewind(start_run):
    run = start_run(TOGETHER + models())
    job(run, 0, 100)
    run.down()
    job(run.up(), 100, 200)
    assert run.status().rewinds == ()


def test_a_model_past_the_cut_joins_again_only_after_a_rewind_and_may_then_differ(start_run):
    run = start_run(TOGETHER + models())
    job(run, 0, 180)
    assert_refused(run)
    rewind(run)
    ocean, air = join(run)
    for t, expected in ((100, 80), (110, 90), (120, 3100)):
        ocean.put("out", t, {"x": values(t + 3000)})
        check(air.get("ocean", t), expected)
    check(air.get("mean", 120), 3110)


def test_a_brokers_crash_costs_no_rollback(start_run):
    run = start_run(TOGETHER + models())
    steps(*(links := join(run)), 0, 150)
    run.kill_broker(run.holders("ocean")[0])
    steps(*links, 150, 250)
    assert run.status().rewinds == ()


@pytest.mark.parametrize("last", [70, 280])
def test_after_a_power_cut_the_lagged_steps_and_open_means_of_the_cut_are_there(start_run, last):
    run = start_run(TOGETHER + models())
    job(run, 0, last)
    run.kill_broker(*run.broker_processes())
    run.up().down()
    assert_refused(run.up())
    rewind(run)
    job(run, last - last % 100, 400)


def test_the_loss_of_both_copies_goes_back_to_the_cut_in_the_same_job(start_run):
    run = start_run(TOGETHER + models(), brokers=4)
    ocean, air = join(run)
    steps(ocean, air, 0, 250)
    air.close()
    run.kill_broker(*run.holders("ocean"))
    run.up()
    with pytest.raises(DataLost), ocean:
        put(ocean, 250)
    rewind(run)
    job(run, 200, 300)


@pytest.mark.parametrize("lead", [200, 1000])
def test_a_model_that_reads_seldom_keeps_the_cuts_that_its_partner_has_yet_to_reach(
    start_run, lead
):
    ocean = model("ocean", puts=True, reads={"ice": {"every": lead}}, checkpoint_every=10)
    archiver = model("archiver", reads={"ocean": {"every": 30, "reduce": "mean"}}, command=ARCHIVE)
    run = start_run(TOGETHER + ocean + model("ice", puts=True, checkpoint_every=10) + archiver)
    ocean, ice, archiver = (run.join(name, grid=GRID) for name in run.spec.components)
    put(ice, 0)
    check(ocean.get("ice", 0), 0)
    for t in range(0, lead, 10):
        put(ocean, t)
        ocean.checkpoint(t + 10)
        if archiver.due("ocean", t):
            archiver.get("ocean", t)
    put(ice, 10, 20, 30, 40)
    ice.checkpoint(50)
    for link in (ocean, ice, archiver):
        link.close()
    rewind(run)
    ocean, ice, archiver = (run.join(name, grid=GRID) for name in run.spec.components)
    put(ocean, ocean.restart_time, 60)
    check(archiver.get("ocean", 60), 50)


def test_a_model_cannot_replay_alone_what_a_power_cut_took_without_a_trace(start_run):
    run = start_run(TOGETHER + models())
    job(run, 0, 150)
    run.kill_broker(*run.broker_processes())
    run.up().down()
    assert_refused(edit(run, models()).up(), "ocean")
    rewind(run)
    job(run, 100, 200)


def test_an_edit_is_made_at_a_cut(start_run):
    run = start_run(TOGETHER + models())
    job(run, 0, 250)
    run.down()
    edit(run, TOGETHER + models() + model("ice", reads=READS, checkpoint_every=100))
    with pytest.raises(ConfigError, match="past its restart_time, t=200"):
        run.up()
    rewind(run)
    job(run.up(), 200, 230)


@pytest.mark.parametrize("level", [True, False])
def test_models_that_gain_checkpoints_with_the_setting_must_have_stopped_level(start_run, level):
    def text(**keys):
        air = model("air", puts=True, reads={"ocean": {}}, **keys)
        return model("ocean", puts=True, **keys) + air

    run = start_run(text())
    with run.join("ocean", grid=GRID) as ocean, run.join("air", grid=GRID) as air:
        put(ocean, *range(0, 20 if level else 30, 10))
        put(air, 0, 10)
        air.get("ocean", 0), air.get("ocean", 10)
    run.down()
    edit(run, TOGETHER + text(checkpoint_every=100))
    if level:
        assert [link.restart_time for link in join(run.up())] == [20, 20]
    else:
        with pytest.raises(ConfigError, match="did not stop at t=20 with the others"):
            run.up()


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (models() + model("plot", reads=READS), "plot could not go"),
        (models() + model("ice", puts=True, checkpoint_every=100), "keeps ice in step with ocean"),
        (model("ocean", puts=True, checkpoint_every=100, replay="keep-first"), "Remove this"),
        (model("ocean", puts=True, command="gridlink stand-in x.nc"), "Give the models"),
    ],
)
def test_a_run_that_could_not_go_back_together_is_refused(text, words):
    with pytest.raises(ConfigError, match=words):
        parse(TOGETHER + text)


def test_check_and_plan_name_it_where_kept_steps_outgrow_memory(start_run):
    def advises(text):
        return 'recover = "together"' in " ".join(check_files(parse(text)))

    assert advises(models(10**6))
    assert not advises(models(100)) and not advises(TOGETHER + models(10**6))
    run = start_run('storage.memory = "64MiB"\n' + models(10**6))
    steps(*join(run), 0, 40)
    assert 'recover = "together"' in cli("plan", "--dir", run.dir).stdout


def test_a_viewer_whose_shard_never_reached_a_disk_joins_again_after_a_power_cut(start_run):
    def view():
        viewer = run.start(gridlink_command("view", "--component", "map", "--port", 0), broker="b2")
        wait_until(lambda: run.status().ranks[-1].pid == viewer.pid or not viewer.alive)
        assert viewer.alive, viewer.output
        return viewer

    text = TOGETHER + models() + model("map", reads={"ocean": {}}, command="gridlink view")
    run = start_run(text)
    with run.join("ocean", grid=GRID):
        viewer = view()
        wait_until(lambda: ("map", "") in admin.covers(run.folder))
        viewer.kill()
    run.kill_broker(*run.broker_processes())
    rewind(run.up())
    with run.join("ocean", grid=GRID):
        view()


def test_a_detach_holds_nobody_before_the_next_cut_and_a_rewind_takes_it_back(start_run):
    ocean, air = join(run := start_run(TOGETHER + models()))
    steps(ocean, air, 0, 130), air.detach()
    Pending(put, ocean, *range(130, 600, 10)).result()
    ocean.abort(), air.abort(), rewind(run)
    with run.join("ocean", grid=GRID) as ocean:
        put(ocean, 100, 110)
        with run.join("air", grid=GRID) as air:
            check(air.get("ocean", 100), 80), check(air.get("ocean", 110), 90)
            steps(ocean, air, 120, 200)


def test_a_model_that_has_detached_and_closed_reads_again_until_the_next_cut(start_run):
    air = model("air", puts=True, reads=READS, checkpoint_every=100, detach_on_close=True)
    run = start_run(TOGETHER + model("ocean", puts=True, checkpoint_every=100) + air)
    for crashes in True, False:
        ocean, air = join(run)
        steps(ocean, air, 0, 90), put(ocean, 90), put(air, *range(0, 100, 10))
        check(air.get("ocean", 90), 70), check(air.get("mean", 90), 80)
        air.checkpoint(100), air.close()
        if crashes:
            ocean.abort(), rewind(run)
    ocean.checkpoint(100), ocean.close()
    assert [each.name for each in run.status().components if each.detached] == ["air"]
