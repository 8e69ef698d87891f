"""Losses that one spare does not cover. Slurm notices none of them unless the test tells it."""

import re
from itertools import cycle
from unittest.mock import MagicMock, Mock

import pytest

from gridlink.client import admin
from gridlink.errors import ConfigError
from gridlink.launch.slurm.allocation import Allocation
from gridlink.launch.slurm.brokers import BrokerSteps
from gridlink.launch.slurm.domains import domains_of
from gridlink.launch.supervision.follower import Follower
from gridlink.wire import stamp
from gridlink.wire.folder import BrokerInfo
from tests.harness import wait_until
from tests.support.launch.runs import EVERY_STEP, MODEL, STEPS, coupled, reads
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.held import ONE_WAY, held
from tests.support.slurm.losses import FINISH, REBOOT, at_step_6, lose, output, said  # noqa: F401
from tests.support.slurm.spares import AT_STEP_6

SETTLED = f"""{AT_STEP_6}
    until gridlink status --dir run | grep -q "Two copies for 8 of 8"; do sleep 0.1; done
"""
PAIRS = """
    pairs() { # The nodes of each shard's two holders.
        gridlink status --json --dir run | python -c 'if True:
            import json, sys
            status = json.load(sys.stdin)
            nodes = {broker["name"]: broker["machine"] for broker in status["brokers"]}
            for rank in status["ranks"]: print(*map(nodes.get, rank["holders"]))' | sort -u
    }
"""
GIVEN_UP = """
    scontrol update nodename=${nodes/ /,} state=down reason=test
"""
FOUR_READS = """
    until [ "$(cat viewer.*.reads | wc -l)" -ge 16 ]; do
        squeue --noheader | grep -q . || break
        sleep 0.1
    done 2>/dev/null
    exit
"""
SYNCED = 'storage.durability = "disk"\n'
RECOVERIES = pytest.mark.parametrize("recover", ["", 'storage.recover = "together"\n'])


def cut_off(nodes):
    """Their processes live on, and reach each other and the folder. Their locks are freed."""
    return f"""
        nodes="{nodes}"
        ip link add island type bridge; ip link set island up
        for n in ${{nodes//node}}; do
            echo link set cable$n master island; echo link set port$n nomaster
        done | ip -batch -
        for node in $nodes; do
            lock=run/locks/b$((${{node#node}} - 1)).lock
            cp $lock freed; mv freed $lock
        done
    """


def drop_cache(nodes):
    """Their kernels had written none of their logs of puts back."""
    return f"""
        for node in {nodes}; do
            find run/data/b$((${{node#node}} - 1)) -name '*.puts' -print -delete >> dropped
        done
    """


def require_finished_in_one_job(run):
    assert "All components finished" in output(run), output(run)
    for name in ("ocean", "atmosphere"):
        assert all(sorted(set(reads(run, name, rank))) == EVERY_STEP for rank in range(4))


def test_a_node_with_ranks_of_every_component_leaves_the_run_to_the_next_job(start_run, submit):  # noqa: F811
    """Each srun waits for it, so no task ends."""
    run = start_run(ONE_WAY.replace("ranks = 4", "ranks = 6"), up=False)
    steer = held(run, 1).replace("= 4", "= 6").replace("8 of 8", "12 of 12") + lose("node2")
    submit(run, nodes=4, spares=1, steer=steer + said("Submitted batch job 2") + "exit").result()
    assert {*re.findall(r"(\w+) \d begins at 0 on node2", output(run))} == {"ocean", "viewer"}
    assert "node2, that no spare can replace: ocean has no checkpoint_every" in output(run)
    assert "Submitted batch job 2" in output(run)


@RECOVERIES
def test_a_node_that_reboots_ends_no_other_node_s_broker(at_step_6, submit, monkeypatch, recover):  # noqa: F811
    """Slurm keeps such a node in the job, and srun aborts each step that it finds missing there."""
    monkeypatch.setenv("RETURN_TO_SERVICE", "2")
    run = at_step_6(recover)
    submit(run, nodes=6, spares=3, steer=SETTLED + lose("node6") + REBOOT + FINISH).result()
    require_finished_in_one_job(run)
    assert all(reads(run, name) == EVERY_STEP for name in ("ocean", "atmosphere"))


def test_the_brokers_of_an_aborted_step_start_again_in_place(at_step_6, submit, monkeypatch):  # noqa: F811
    """Five nodes share one step here, as neighbours do in a large job."""
    monkeypatch.setenv("RETURN_TO_SERVICE", "2")
    run = at_step_6(lost="60s")
    (run.path / "large.py").write_text(
        "import runpy; from gridlink.launch.slurm import brokers\n"
        "brokers._MOST_STEPS = 1; runpy.run_module('gridlink', run_name='__main__')"
    )
    within = "sed -i 's/^gridlink run/python large.py run/' chain.sbatch;"
    steer = f"""{SETTLED} cp -r run/brokers before {lose("node6")} {REBOOT}
        for card in b{{1..4}}.json; do
            while cmp -s {{before,run/brokers}}/$card; do
                squeue --noheader --jobs=1 --states=running | grep -q . || exit
                sleep 0.1
            done
        done
        {FINISH}
    """
    submit(run, nodes=6, spares=3, within=within, steer=steer).result()
    require_finished_in_one_job(run)
    assert [run.folder.card(f"b{n}").machine for n in range(5)] == [f"node{n}" for n in range(1, 6)]
    assert all(reads(run, name) == EVERY_STEP for name in ("ocean", "atmosphere"))


def test_spares_replace_both_holders_of_a_synced_shard(at_step_6, submit):  # noqa: F811
    run = at_step_6(SYNCED)
    steer = SETTLED + PAIRS + lose("$(pairs | grep -vm1 node1)") + GIVEN_UP
    submit(run, nodes=6, spares=3, steer=steer + said("begins at 4", 4) + FINISH).result()
    require_finished_in_one_job(run)
    assert "Every component starts again" not in output(run)
    assert all(reads(run, name).count(3) == 1 for name in ("ocean", "atmosphere"))


def test_spares_replace_both_holders_of_a_logged_shard(at_step_6, submit):  # noqa: F811
    """Puts since the checkpoint may be gone with both kernels, so every component goes back."""
    run = at_step_6()
    steer = SETTLED + PAIRS + lose("$(pairs | grep -vm1 node1)") + drop_cache("$nodes") + GIVEN_UP
    submit(run, nodes=6, spares=3, steer=steer + said("starts again") + FINISH).result()
    require_finished_in_one_job(run)
    assert (run.path / "dropped").read_text()
    assert output(run).count("Every component starts again") == 1
    for made in (reads(run, name, rank) for name in ("ocean", "atmosphere") for rank in range(4)):
        assert made[-8:] == [*range(4, 12)] and made.count(3) == 1


@pytest.mark.parametrize("fault", [cut_off, lose])
def test_holders_that_may_still_take_puts_are_left_to_the_next_job(at_step_6, submit, fault):  # noqa: F811
    """Their locks are free, whether they live or not, and the run does not rewind by itself."""
    run = at_step_6(lost="8s")
    steer = SETTLED + PAIRS + fault("$(pairs | grep -vm1 node1)") + said("Submitted batch job 2")
    submit(run, nodes=4, spares=1, steer=f"{steer} {GIVEN_UP} rm hold-*").result()
    assert "may only be cut off" in output(run) and "takes its place" not in output(run)
    assert "All components finished" in (run.path / "slurm-2.out").read_text()
    for made in (reads(run, name, rank) for name in ("ocean", "atmosphere") for rank in range(4)):
        assert sorted({*made}) == EVERY_STEP and made.count(3) == 1
    assert len([*run.dir.glob("data/*/heir-1")]) >= 2


def test_holders_that_may_still_take_puts_are_replaced_with_a_rewind(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
):
    monkeypatch.setenv("NODES", "6")
    every = "checkpoint_every = 4"
    text = coupled(True, 4).replace("60s", "20s").replace(every, every + '\nreplay = "rewind"')
    (run := start_run(text, up=False)).path.joinpath("hold-ocean-6").touch()
    steer = SETTLED + PAIRS + cut_off("$(pairs | grep -vm1 node1)") + said("starts again") + FINISH
    submit(run, nodes=6, spares=3, steer=steer).result()
    require_finished_in_one_job(run)
    assert output(run).count("Every component starts again") == 1
    assert len([*run.dir.glob("data/*/heir-1")]) == 2


def test_a_run_that_rewinds_does_not_wait_for_both_holders_locks(at_step_6, submit):  # noqa: F811
    """A frozen node keeps its locks, as a dead one does until its file server notices."""
    run = at_step_6('storage.recover = "together"\n', lost="8s")
    steer = SETTLED + PAIRS + lose("$(pairs | grep -vm1 node1)").replace("KILL", "STOP")
    submit(run, nodes=6, spares=3, steer=steer + said("starts again") + FINISH).result()
    require_finished_in_one_job(run)
    assert reads(run, "ocean")[-8:] == [*range(4, 12)] and reads(run, "ocean").count(3) == 1


def test_spares_replace_both_holders_of_a_shard(at_step_6, submit):  # noqa: F811
    run = at_step_6('storage.recover = "together"\n')
    steer = SETTLED + PAIRS + lose("$(pairs | grep -vm1 node1)") + said("starts again") + FINISH
    submit(run, nodes=6, spares=3, steer=steer).result()
    require_finished_in_one_job(run)
    assert output(run).count("Every component starts again") == 1
    assert reads(run, "ocean")[-8:] == [*range(4, 12)] and reads(run, "ocean").count(3) == 1


@RECOVERIES
def test_a_chain_outlives_both_holders_of_a_shard_that_are_lost_as_a_job_stops(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
    recover,
):
    """A stop waits for the folder's lock, which is held here until the nodes are gone."""
    monkeypatch.setenv("NODES", "8")
    run = start_run(recover + coupled(True, 4).replace("60s", "20s"), up=False)
    (run.path / "hold-ocean-6").touch()
    holder = "import fcntl, time; fcntl.lockf(f := open('run/launch.lock', 'a'), fcntl.LOCK_EX)"
    steer = f"""{SETTLED} {PAIRS}
        pair=$(pairs | grep -vm1 node1)
        python -c "{holder}; open('locked', 'w'); time.sleep(999)" &
        until [ -e locked ]; do sleep 0.1; done
        rm hold-*
        until grep -q -- "->.*:$(stat --format=%i run/launch.lock) " /proc/locks; do sleep 0.1; done
        {lose("$pair")} kill $!
        {said("Submitted batch job 2")}
        scontrol update nodename=${{pair/ /,}} state=down reason=test
    """
    submit(run, nodes=6, spares=3, steer=steer).result()
    assert "Submitted batch job 2" in output(run), output(run)
    assert "All components finished" in (run.path / "slurm-2.out").read_text()


def viewer_and_ocean(start_run, settings):
    """The viewer's ranks are on the first node, and the ocean's on the second."""
    lingering = ONE_WAY.replace('ocean 12"', 'ocean 12; sleep 1000"').replace('"10s"', '"60s"')
    ocean, _, viewer = lingering.partition("[components.viewer]")
    top, _, ocean = ocean.partition("[components.ocean]")
    text = f"{settings}{top}[components.viewer]{viewer}[components.ocean]{ocean}"
    return start_run(text, up=False)


def test_puts_that_cannot_be_replayed_outlive_both_their_holders(start_run, submit, monkeypatch):  # noqa: F811
    """In the next job the ocean puts nothing, so the viewer's reads come from the lost disks."""
    monkeypatch.setenv("NODES", "6")
    run = viewer_and_ocean(start_run, SYNCED)
    steer = held(run, 0) + said("4 reads of .sea. behind")
    steer += PAIRS + lose("$(pairs | grep ^node2)") + "mv hold-viewer-0 hold-ocean-0" + GIVEN_UP
    submit(run, nodes=4, spares=2, steer=steer + FOUR_READS).result()
    assert all(reads(run, "viewer", rank)[:4] == [0, 1, 2, 3] for rank in range(4))
    assert "node2, that no spare can replace: ocean has no checkpoint_every" in output(run)
    assert "Submitted batch job 2" in output(run)
    assert not any("DataLost" in file.read_text() for file in run.path.glob("slurm-*.out"))
    assert "starts again" not in output(run)


@pytest.mark.parametrize(
    ("crashed", "resumes"),
    [("${nodes% *}", 4), ("${nodes#* }", 4), ("$nodes", 0)],
    ids=["near", "far", "both"],
)
def test_logged_puts_outlive_both_their_holders_with_either_kernel(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
    crashed,
    resumes,
):
    """The viewer reads only in the next job, where the ocean puts only what has been lost."""
    monkeypatch.setenv("NODES", "6")
    run = viewer_and_ocean(start_run, "")
    steer = held(run, 0) + said("4 reads of .sea. behind") + PAIRS + lose("$(pairs | grep ^node2)")
    steer += drop_cache(crashed) + "touch hold-ocean-0" * bool(resumes) + GIVEN_UP
    steer += said("Submitted batch job 2") + "rm hold-viewer-0"
    steer += """
        until grep -qs "The saved steps go on" slurm-2.out; do
            squeue --noheader | grep -q . || break
            sleep 0.1
        done
    """
    submit(run, nodes=4, spares=2, steer=steer + FOUR_READS).result()
    assert (run.path / "dropped").read_text()
    assert all(reads(run, "viewer", rank)[:4] == [0, 1, 2, 3] for rank in range(4))
    said_later = (run.path / "slurm-2.out").read_text()
    assert f"ocean.state at t={resumes}" in said_later and "DataLost" not in said_later


@RECOVERIES
def test_ranks_double_up_when_more_nodes_are_lost_than_there_are_spares(at_step_6, submit, recover):  # noqa: F811
    run = at_step_6(recover)
    steer = SETTLED + lose("node2 node3") + said("double up") + FINISH
    submit(run, nodes=5, spares=1, steer=steer).result()
    require_finished_in_one_job(run)
    assert "node5 takes its place" in output(run) and "Its ranks double up on" in output(run)


def test_the_launcher_reports_by_no_broker_that_may_be_lost(monkeypatch):
    first = BrokerInfo(name="b0", life=1, address="ib0:1", machine="node0")
    folder = Mock(card={"b0": first}.get)
    folder.manifest().outer_seed = "node0:1"
    launcher = MagicMock(folder=folder, run=MagicMock(lost=60))
    launcher._via = Allocation._via.fget(launcher)
    monkeypatch.setattr(admin, "_ask", asked := Mock())
    follower = Follower(launcher, None, 0, None)
    follower._loop._insist = lambda question: question()
    follower._loop._ask(Mock())
    assert asked.call_args.args[-1].address == "node0:1"


@pytest.mark.parametrize("ranks", [6, 4], ids=["on a shared node", "on its own node"])
def test_a_component_that_had_finished_starts_again_without_a_lost_node(start_run, submit, ranks):  # noqa: F811
    text = 'storage.recover = "together"\n'
    for name, port in [
        ("viewer", 'inputs.sea = { from = "ocean.state", max_behind = 20 }'),
        ("ocean", 'outputs.state = { every = 1, fields = ["x"] }'),
    ]:
        text += f'[components.{name}]\ncommand = "{MODEL} {name} {STEPS}"\n{port}\n'
        text += f"ranks = {ranks}\ncheckpoint_every = 4\n"
    run = start_run(text, up=False)
    (run.path / "hold-viewer-6").touch(), (run.path / "crash-viewer-0-8").touch()
    steer = f"""
        until [ $(ls viewer.*.held | wc -l) = {ranks} ]; do sleep 0.1; done
        while squeue --steps --format=%j | grep -q ocean; do sleep 0.1; done
        until gridlink status --dir run | grep -q "Two copies for"; do sleep 0.1; done
        {lose("node2")} {said("node2 (is lost|does not answer)")} {FINISH}
    """
    submit(run, nodes=2 + ranks // 3, spares=1, steer=steer).result()
    assert "All components finished" in output(run), output(run)
    assert "ocean 0 begins at 0 on node2" in output(run)
    assert all(reads(run, "viewer", rank)[-4:] == EVERY_STEP[8:] for rank in range(ranks))


@pytest.mark.parametrize("lock", ["kept", "freed"])
def test_a_node_that_returns_is_a_spare_again(at_step_6, submit, lock):  # noqa: F811
    """A file server may free the locks of a node that it cannot reach."""
    run = at_step_6()
    steer = f"""{SETTLED}
        ip link set cable2 nomaster
        {"rm run/locks/b1.lock" * (lock == "freed")}
        {said("atmosphere . begins at 4 on node4", 4)}
        until [ {lock} = kept ] || grep -q node4 run/brokers/b1.json; do sleep 0.1; done
        ip link set cable2 master fabric
        until gridlink status --json --dir run | tr -d ' \\n' | grep -q '"up","host":"node2"'; do
            sleep 0.1
        done
        {SETTLED.replace("= 8", "-ge 8")} {lose("node3")} {said("node3 is lost")} {FINISH}
    """
    submit(run, nodes=4, spares=1, steer=steer).result()
    require_finished_in_one_job(run)
    assert "node3 is lost. node2 takes its place" in output(run)


@pytest.mark.parametrize("fault", ["dies", "freezes"])
def test_a_job_that_loses_its_first_node_requeues_itself(at_step_6, submit, fault):  # noqa: F811
    """A frozen node keeps its locks, as a dead one does until its file server notices."""
    run = at_step_6(lost="6s" if fault == "freezes" else "600s")
    steer = f"""{SETTLED}
        {lose("node1").replace("KILL", "STOP" if fault == "freezes" else "KILL")}
        until scontrol show job 1 | grep -q Restarts=1; do sleep 0.1; done
        sinfo --noheader --states=down --format=%N > noticed
        kill -KILL $(ip netns pids node1)
        scontrol update nodename=node1 state=down reason=test
        until scontrol update jobid=1 starttime=now; do sleep 0.1; done
        rm hold-*
    """
    submit(run, no_kill=True, steer=steer).result()
    assert not (run.path / "noticed").read_text().strip()
    assert "node1 is lost" in run.folder.log_file("srun.brokers").read_text()
    require_finished_in_one_job(run)


def test_a_spare_that_is_cut_off_does_not_requeue_the_job(at_step_6, submit):  # noqa: F811
    run = at_step_6(lost="4s")
    steer = f"""{SETTLED}
        ip link set cable3 nomaster
        until [ "$(sort -u changes | wc -l)" -ge 4 ]; do # It has asked twice.
            stat --format=%y run/nodes/asking >> changes; sleep 0.1
        done
        {FINISH}
    """
    submit(run, spares=1, steer=steer).result()
    require_finished_in_one_job(run)
    assert reads(run, "ocean") == EVERY_STEP


@pytest.mark.parametrize("by", ["topology", "file"])
def test_the_loss_of_a_whole_domain_loses_no_put(at_step_6, submit, monkeypatch, by):  # noqa: F811
    """Each has the two nodes that would otherwise hold each other's copies."""
    run, racks = at_step_6(), "node[1,4] node[2,5] node[3,6]"
    (run.path / "racks").write_text("# racks\n" + racks.replace(" ", "\n"))
    monkeypatch.setenv("SWITCHES", racks * (by == "topology"))
    steer = f"""{SETTLED} {PAIRS}
        pairs > pairs
        {lose("node2 node5")} {said("atmosphere . begins at 4", 4)}
        {SETTLED.replace("= 8", "-ge 8")}
        pairs >> pairs
        {FINISH}
    """
    submit(run, "--domains racks" * (by == "file"), nodes=6, spares=2, steer=steer).result()
    require_finished_in_one_job(run)
    pairs = re.findall(r"node(\d) node(\d)", (run.path / "pairs").read_text())
    assert len(pairs) > 4 and all((int(near) - int(far)) % 3 for near, far in pairs)
    assert reads(run, "ocean") == EVERY_STEP


def test_a_switch_with_nearly_all_the_nodes_is_no_domain_unless_the_user_says_so():
    places = dict(zip("abcdefgh", "xxxxxxyy", strict=True))
    assert domains_of([*places], None, places) == [""] * 6 + ["1"] * 2
    assert domains_of([*places], places, {}) == ["0"] * 6 + ["1"] * 2
    with pytest.raises(ConfigError, match="lacks i"):
        domains_of([*places, "i"], places, {})


def test_a_job_goes_on_without_a_first_broker_that_cannot_start(start_run, submit):  # noqa: F811
    run = start_run(coupled(), up=False)
    (run.path / "hold-atmosphere-5").touch()
    cluster = submit(run)
    wait_until((run.path / "atmosphere.0.held").exists)
    run.pause_broker("b0")
    for name in stamp.COPY, stamp.FILE:
        (damaged := run.folder.data_dir("b0") / name).write_text("damaged")
    run.kill_broker("b0")
    wait_until(lambda: "damaged" in run.folder.log_file("b0").read_text())
    (run.path / "hold-atmosphere-5").unlink()
    cluster.result()
    assert "All components finished" in output(run) and damaged.read_text() == "damaged"
    assert reads(run, "atmosphere") == EVERY_STEP


def test_a_spare_replaces_a_node_that_is_dead_from_the_start(at_step_6, submit):  # noqa: F811
    run, pause = at_step_6(), "touch began; until [ -e go ]; do sleep 0.1; done"
    within = f"sed -i '/^gridlink run/i {pause}' chain.sbatch;"
    steer = f"until [ -e began ]; do sleep 0.1; done {lose('node2')} touch go {FINISH}"
    submit(run, nodes=4, spares=1, within=within, steer=steer).result()
    require_finished_in_one_job(run)
    assert "has lost node2 before its start" in output(run)


@pytest.mark.parametrize(("count", "brokers"), [(1, 3), (2, 3), (129, 129), (1000, 1200)])
def test_brokers_keep_their_nodes_however_many_share_a_step(count, brokers):
    launcher = Mock(_job=Mock(nodes=[f"node{n}" for n in range(count)]))
    BrokerSteps.start_all(launcher, [f"b{n}" for n in range(brokers)], [])
    steps = [call.args for call in launcher.start.call_args_list]
    assert steps[0][0] == ["node0"] and min(count, 126) <= len(steps) <= 129
    placed = [pair for nodes, names in steps for pair in zip(names, cycle(nodes))]
    assert sorted(placed) == sorted((f"b{n}", f"node{n % count}") for n in range(brokers))
