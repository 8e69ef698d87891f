"""`gridlink broker`, with a folder and a loopback address for each machine, and real etcd."""

import shutil
import time

import msgspec
import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.runfile import parse
from gridlink.errors import ConfigError
from gridlink.launch.broker_config import BrokerConfig, locate
from gridlink.launch.broker_setup import settle
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import PATIENCE, cli, results, wait_until
from tests.support.launch.machines import (
    frozen_while_the_run_ends,
    slow_to_restart,
    start_etcd,
    start_machines,
)
from tests.support.launch.runs import (
    EVERY_STEP,
    STEPS,
    coupled,
    free_seeds,
    reads,
    start_machine,
    token_file,
)


def test_one_command_on_each_machine_runs_the_whole_run_and_ends(start_run):
    run = start_run(coupled(), up=False)
    outputs = results(start_machines(run))
    for output, rank in zip(
        outputs, ["ocean 0", "ocean 1", "atmosphere 0", "atmosphere 1"], strict=True
    ):
        assert f"{rank} begins" in output
    assert reads(run, "ocean", 1) == reads(run, "atmosphere", 1) == EVERY_STEP


def test_every_machine_s_folder_knows_that_the_run_has_ended(start_run):
    run = start_run(coupled(), up=False)
    results(start_machines(run))
    for index in range(4):
        assert "is stopped" in cli("status", "--dir", run.path / f"disk{index}").stderr
    down = cli("down", "--dir", run.path / "disk3")
    assert (down.returncode, down.stderr) == (0, "")
    reports = [cli("report", "--dir", run.path / f"disk{seed}") for seed in range(3)]
    assert any("atmosphere" in report.stdout for report in reports)


def test_seeds_whose_ranks_have_finished_ask_for_no_status_while_others_run(start_run):
    run, seeds = start_run(coupled(ranks=1), up=False), free_seeds()
    (hold := run.path / "hold-ocean-6").touch()
    shares = ["0/4", "2/4", "1/4", "3/4"]  # The first two have no ranks.
    machines = [start_machine(run, seeds, index, share) for index, share in enumerate(shares)]
    wait_until((run.path / "ocean.0.held").exists)
    wait_until(lambda: "ocean" in admin.progress(RunFolder(run.path / "disk0")).running)
    time.sleep(2)  # Until that heartbeat had come, a seed was right to ask.
    for early in run.path.glob("disk*/status.json"):
        early.unlink()
    time.sleep(3)
    assert not list(run.path.glob("disk*/status.json"))
    hold.unlink()
    results(machines)
    assert list(run.path.glob("disk*/status.json"))


def test_the_run_ends_without_a_detached_consumer_that_never_came(start_run):
    viewer = '[components.viewer]\nranks = 1\ninputs.sea = "ocean.state"\n'
    run = start_run(coupled() + viewer, up=False)
    machines = start_machines(run)
    wait_until((run.path / "ocean.0.reads").exists)
    assert cli("detach", "viewer", "--dir", run.path / "disk0").returncode == 0
    results(machines)
    assert reads(run, "atmosphere", 1) == EVERY_STEP


def test_the_users_own_etcd_replaces_the_seeds_members(start_run):
    run = start_run(coupled(), up=False)
    results(start_machines(run, "--etcd", start_etcd(run)))
    assert reads(run, "atmosphere", 1) == EVERY_STEP
    assert not list(run.path.glob("disk*/data/*/etcd"))


def test_a_crash_on_one_machine_ends_the_run_on_all(start_run):
    run = start_run(coupled(), up=False)
    (run.path / "crash-atmosphere-1-3").touch()
    machines = start_machines(run)
    assert [machine.wait() for machine in machines] == [1, 1, 1, 1]
    assert "RunFailed: atmosphere rank 1 exited" in machines[3].output
    assert all("The run failed on machine m3" in machine.output for machine in machines[:3])


def test_a_machine_with_another_run_file_is_refused_and_the_run_waits_for_a_right_one(start_run):
    run, seeds = start_run(coupled(), up=False), free_seeds()
    machines = [start_machine(run, seeds, index, f"{index}/4") for index in range(3)]
    first = RunFolder(run.path / "disk0")
    wait_until(lambda: first.card("m0") and len(admin.status(first, PATIENCE).brokers) == 3)
    run.file.write_text(coupled().replace('["x"]', '["w", "x"]'))
    odd = start_machine(run, seeds, 3, "3/4")
    assert odd.wait() == 1
    assert "run file differs from that of the coordinator" in odd.output
    assert "begins" not in odd.output
    run.file.write_text(coupled().replace('"60s"', '"70s"').replace("python ", "python -u "))
    results([*machines, start_machine(run, seeds, 4, "3/4")])
    assert reads(run, "atmosphere", 1) == EVERY_STEP


def test_a_rank_with_another_run_file_cannot_join_through_any_broker(start_run):
    run = start_run(coupled())
    ignored = shutil.ignore_patterns("cluster.*", "data", "locks")
    other = RunFolder(shutil.copytree(run.dir, run.path / "other", ignore=ignored))
    text = other.manifest_file.read_text().replace('"lag":0', '"lag":1')
    other.write_manifest(msgspec.json.decode(text, type=RunManifest))
    grid = gridlink.Grid.rectilinear([0, 180, 360], [-90, 90])
    with pytest.raises(ConfigError, match="run file differs"):
        gridlink.join("ocean", rank=0, grid=grid, run=other)


def test_down_without_a_coordinator_does_not_claim_to_have_stopped_the_run(start_run):
    run = start_run(coupled(), up=False)
    machine = start_machine(run, free_seeds(), 3, "3/4")
    wait_until(lambda: RunFolder(run.path / "disk3").card("m3"))
    down = cli("down", "--dir", run.path / "disk3")
    assert (down.returncode, down.stdout) == (1, "")
    assert "No broker runs on this machine now, but others may" in down.stderr
    assert "with this machine's token" in down.stderr
    assert machine.wait() == 1


def test_a_crash_on_one_machine_restarts_the_component_on_all(start_run):
    run = start_run(coupled(checkpoints=True), up=False)
    (hold := run.path / "hold-ocean-6").touch()
    (run.path / "hold-atmosphere-6").touch()
    machines = start_machines(run)
    wait_until(lambda: len(list(run.path.glob("*.held"))) == 4)
    (run.path / "crash-ocean-1-7").touch()
    (run.path / "hold-ocean-9").touch()
    hold.unlink()
    (run.path / "hold-atmosphere-6").unlink()
    wait_until(lambda: "ocean 0 begins at 4" in machines[0].output)
    (run.path / "hold-ocean-9").unlink()
    outputs = results(machines)
    assert [output.count("begins") for output in outputs] == [2, 2, 1, 1]
    assert reads(run, "atmosphere", 0) == EVERY_STEP


def test_the_run_waits_for_a_rank_that_had_closed_before_its_component_restarted(start_run):
    run = start_run(slow_to_restart(coupled(checkpoints=True), "ocean", 8), up=False)
    (run.path / f"crash-ocean-0-{STEPS - 1}").touch()
    results(start_machines(run))
    assert reads(run, "ocean", 1) == EVERY_STEP + EVERY_STEP[8:]


def test_a_run_older_than_lost_waits_for_a_consumer_that_crashes_at_its_end(start_run):
    """The seeds' own ranks exit late, so none of them has looked at the run before."""
    text = slow_to_restart(coupled(viewer=True).replace('"60s"', '"15s"'), "viewer", 6)
    run = start_run(text.replace(f' {STEPS}"', f' {STEPS} && sleep 4"'), up=False)
    (hold := run.path / "hold-ocean-6").touch()
    (run.path / f"crash-viewer-1-{STEPS - 1}").touch()
    machines = start_machines(run)
    wait_until((run.path / "ocean.0.held").exists)
    time.sleep(12)
    hold.unlink()
    results(machines)
    assert reads(run, "viewer", 1) == EVERY_STEP


def test_a_spare_takes_over_a_lost_machine_and_its_component_restarts(start_run):
    run, seeds = start_run(coupled(checkpoints=True), up=False), free_seeds()
    holds = [run.path / f"hold-{name}-6" for name in ("ocean", "atmosphere")]
    for hold in holds:
        hold.touch()
    *machines, doomed = start_machines(run, seeds=seeds)
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: len(list(run.path.glob("*.held"))) == 4)
    doomed.destroy()
    wait_until(lambda: "atmosphere 0 begins at 4" in machines[2].output)
    for hold in holds:
        hold.unlink()
    outputs = results([*machines, spare])
    assert [output.count("begins") for output in outputs] == [1, 1, 2, 1]
    assert "atmosphere 1 begins at 4" in outputs[3]
    assert reads(run, "ocean", 0) == EVERY_STEP
    assert reads(run, "atmosphere", 1) == [*range(6), *EVERY_STEP[4:]]


@pytest.mark.parametrize("late", [2, 3], ids=["seed", "other"])
def test_a_machine_that_was_frozen_while_the_run_ended_ends_too(start_run, tmp_path, late):
    run, straggler = frozen_while_the_run_ends(start_run, tmp_path, late)
    assert straggler.wait() == 75
    assert "the seeds are gone, and have not said whether the run did" in straggler.output
    assert reads(run, "atmosphere") == EVERY_STEP


def test_an_only_seed_whose_ranks_have_finished_stays_for_the_others(start_run):
    text = coupled(ranks=1).replace('lost = "60s"', 'lost = "6s"')
    run, seed = start_run(text, up=False), free_seeds().split(",")[0]
    (hold := run.path / "hold-ocean-6").touch()
    machines = start_machines(run, "--etcd", start_etcd(run), seeds=seed)  # The seed has no ranks.
    wait_until((run.path / "ocean.0.held").exists)
    time.sleep(8)
    hold.unlink()
    assert "the seeds are gone" not in results(machines)[0]
    assert reads(run, "atmosphere") == EVERY_STEP


def test_down_ends_every_machine_and_the_next_job_resumes(start_run):
    run, seeds = start_run(coupled(checkpoints=True), up=False), free_seeds()
    (hold := run.path / "hold-ocean-6").touch()
    machines = start_machines(run, seeds=seeds)
    wait_until(lambda: len(list(run.path.glob("*.held"))) == 2)
    down = cli("down", "--dir", run.path / "disk3")
    assert (down.returncode, down.stderr) == (0, "")
    hold.unlink()
    assert [machine.wait() for machine in machines] == [1, 1, 1, 1]
    assert all("stopped from outside" in machine.output for machine in machines)
    assert all("begins at 4" in output for output in results(start_machines(run, seeds=seeds)))


def test_a_spare_is_refused_where_a_producer_cannot_restart(start_run):
    spare = start_machine(start_run(coupled(), up=False), free_seeds(), 4, "spare")
    assert spare.wait() == 1
    assert "could not restart ocean" in spare.output


def test_a_token_must_be_given_and_private(start_run):
    run = start_run(coupled(), up=False)
    token = token_file(run)
    broker = ["broker", run.file, "--dir", run.dir, "--seeds", free_seeds()]
    assert "the same --token-file" in cli(*broker).stderr
    token.chmod(0o644)
    assert "chmod 600" in cli(*broker, "--token-file", token).stderr


def test_a_token_is_the_same_when_saved_on_windows(tmp_path):
    (file := tmp_path / "token").touch(0o600)
    file.write_text("f" * 256 + "\r\n", "utf-8-sig")
    folder = RunFolder(tmp_path / "run")
    settle(parse(coupled()), folder, BrokerConfig(name="b0", machine="m"), [], file)
    assert folder.token() == "f" * 256


def test_a_seed_whose_own_name_is_on_loopback_must_listen_there_too():
    """Nothing is sent to these addresses, which are for documentation."""
    seeds = ["192.0.2.1:7700", "localhost:7700", "192.0.2.3:7700"]
    found = locate(
        BrokerConfig(name="b", machine="m", listen="0.0.0.0", advertise="192.0.2.2"), seeds
    )
    assert (found.seed, found.advertise) == (1, "192.0.2.2")
    with pytest.raises(ConfigError, match="/etc/hosts"):
        locate(BrokerConfig(name="b", machine="m", listen="192.0.2.2"), seeds)


def test_a_broker_knows_itself_among_the_seeds_by_address_and_port():
    seeds = ["localhost:7700", "127.0.0.1:7702", "127.0.0.2:7700"]

    def place(**options):
        found = locate(BrokerConfig(name="b", machine="m", **options), seeds)
        return found.seed, found.port

    assert place(port=7700) == (0, 7700)
    assert place(port=7702) == (1, 7702)
    assert place(listen="127.0.0.2") == (2, 7700)
    assert place(port=7800) == (None, 7800)
    assert place(listen="127.0.0.3") == (None, 0)
    with pytest.raises(ConfigError, match="Several seeds"):
        place()


def test_a_seed_without_a_port_is_refused():
    with pytest.raises(ConfigError, match="not host:port"):
        locate(BrokerConfig(name="b", machine="m"), ["localhost"])
