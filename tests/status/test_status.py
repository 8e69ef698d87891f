"""The commands that watch a run, on real runs."""

import json
import time
from urllib.request import urlopen

import pytest

import gridlink
from tests.harness import cli, gridlink_command, results, wait_until
from tests.support.archive.ocean import OCEAN, PERIOD, grid, run_ocean

COUPLED = f"""{OCEAN}
[components.air]
ranks = 1
inputs.sea = {{ from = "ocean.surface", max_behind = 1 }}
outputs.fluxes = {{ every = "6h", fields = ["rain"] }}
"""


def first_line(run):
    return cli("status", "--dir", run.dir).stdout.partition("\n")[0]


def air(steps, seconds):
    with gridlink.join("air", rank=0, grid=grid()) as link:
        for step in range(steps):
            link.get("sea", step * PERIOD)
            time.sleep(seconds)


def test_status_leads_with_the_cause_as_it_changes(start_run):
    run = start_run(COUPLED)
    run.spawn(run_ocean, 10)

    def leads_with(kind):
        causes = run.status().causes
        found = causes and (causes[0].kind, causes[0].component) == (kind, "air")
        return found and first_line(run).split()[:4] == causes[0].text.split()[:4]

    wait_until(lambda: leads_with("absent"))
    sleeper = run.spawn(air, 1, 1000)
    wait_until(lambda: leads_with("behind"))
    sleeper.pause()
    wait_until(lambda: "stopped by a signal" in run.status().causes[0].text)
    sleeper.resume()
    wait_until(lambda: "stopped" not in run.status().causes[0].text)
    sleeper.kill()
    wait_until(lambda: leads_with("lost"))
    told = json.loads(cli("status", "--dir", run.dir, "--json").stdout)
    assert {rank["component"]: rank["state"] for rank in told["ranks"]}["air"] == "lost"


def test_the_report_after_the_run_tells_who_computed_and_who_waited(start_run):
    run = start_run(COUPLED)
    watcher = run.start(gridlink_command("status", "--watch", "--json"))
    screen = run.start(gridlink_command("status", "--watch"))
    follower = run.start(gridlink_command("report", "--follow", "--plot", "timeline.svg"))
    server = run.start(gridlink_command("metrics", "--port", 0))
    address = wait_until(lambda: server.output.split()[3:])[0]
    wait_until((run.dir / "history.jsonl").exists)
    results([run.spawn(run_ocean, 4), run.spawn(air, 17, 0.25)])
    metrics = urlopen(address).read().decode()
    assert 'gridlink_model_time_seconds{component="ocean",run="bay"} 345600' in metrics
    run.down()

    assert json.loads(watcher.result().splitlines()[0])["run"] == "bay"
    assert "Run bay. Brokers: 3 up." in screen.result()
    assert screen.output.endswith("The run has stopped.\n")
    assert "Timeline" in follower.result()
    assert "ocean" in (run.path / "timeline.svg").read_text()
    assert 'gridlink_up{run="bay"} 0' in urlopen(address).read().decode()
    assert "is stopped" in cli("status", "--dir", run.dir).stderr
    told = json.loads(cli("report", "--dir", run.dir, "--json").stdout)
    accounts = {each["name"]: each for each in told["components"]}
    assert accounts["air"]["computing"] >= 16 * 0.25
    assert accounts["ocean"]["waiting"] > accounts["ocean"]["computing"]


@pytest.mark.parametrize("command", ["status", "report", "metrics", "view", "archive"])
def test_a_folder_without_a_run_is_named(tmp_path, command):
    done = cli(command, "--dir", tmp_path)
    assert done.returncode == 1
    assert f"{tmp_path} holds no run" in done.stderr


def test_a_rank_s_speed_is_that_of_its_recent_steps(start_run):
    run = start_run(COUPLED)
    run.spawn(run_ocean, 40)
    with gridlink.join("air", run=run.dir, rank=0, grid=grid()) as link:
        for step in range(150):
            link.get("sea", step * PERIOD)
            time.sleep(0.1 if step else 5)
        (found,) = [rank for rank in run.status().ranks if rank.component == "air"]
    timing = found.timing
    mean = timing.model_seconds / (timing.computing + timing.waiting + timing.inside)
    assert found.speed > 1.1 * mean
