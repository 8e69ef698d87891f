"""Models that do not restart to the same bits, and rewinding through the brokers."""

import psutil
import pytest

import gridlink
from tests.harness import gridlink_command, wait_until
from tests.support.experiment import DAY, STEP, run_file
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.mishaps import down_after_a_loss
from tests.support.rewind.inexact import INEXACT, require_one_version
from tests.support.rewind.jobs import CHECKPOINTS, advance, rewind
from tests.support.stories import check, pair, put, read, values


def kill_a_rank_at(run, supervisors, component, t):
    hold = run.path / f"hold-{component}-{t}"
    (held := run.path / f"held-{component}-{t}").unlink(missing_ok=True)  # An earlier life's.
    wait_until(held.exists)
    for process in (p for s in supervisors for p in psutil.Process(s.pid).children(True)):
        words = process.as_dict(["cmdline"])["cmdline"] if process.is_running() else None
        if words and words[-2:-1] == [component] and "python" in words[0]:
            process.kill()
            break
    hold.unlink()


def test_a_model_that_restarts_only_to_round_off_survives_ten_kills(start_run):
    run = start_run(run_file(24, **INEXACT), up=False)
    kills = [(("ocean", "air")[k % 2], (2 * k + 2) * DAY + 3 * STEP) for k in range(10)]
    for name in ["round-off", *(f"hold-{component}-{t}" for component, t in kills)]:
        (run.path / name).touch()
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir, "--restarts", 2))
    for count, kill in enumerate(kills, 1):
        kill_a_rank_at(run, [supervisor], *kill)
        wait_until(lambda count=count: supervisor.output.count("Rewound to") == count)
    assert supervisor.wait() == 0, supervisor.output
    require_one_version(run, 24, run.dir)


def test_machines_that_share_no_folder_rewind_together(start_run):
    text = run_file(9, **INEXACT).replace("--monthly", "--out archive")
    run, seeds, t = start_run(text, up=False), free_seeds(), 7 * DAY + 2 * STEP
    for name in ("round-off", f"hold-air-{t}"):
        (run.path / name).touch()
    machines = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    kill_a_rank_at(run, machines, "air", t)
    assert [machine.wait() for machine in machines] == [0] * 3, [m.output for m in machines]
    assert all(
        "to t=518400 (2030-02-04 00:00). Every component starts again" in m.output for m in machines
    )
    require_one_version(run, 9, run.path)


def test_a_holder_that_was_away_during_the_rewind_never_serves_the_abandoned_history(story):
    run = story(pair(CHECKPOINTS, max_behind=20))
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b1")
    advance(ocean, air, range(0, 70, 10))
    guest = run.guest("guest", {"ocean": {"from": "ocean.out"}})
    assert "ocean rank 0 is running" in rewind(run, status=1)
    near, far = run.holders("ocean")
    ocean.close(), air.close()
    run.pause_broker(far)
    assert 'guest gets "ocean" again from t=40' in rewind(run)
    with pytest.raises(gridlink.RunStopped, match="rewound to t=40"):
        guest.get("ocean", 70, timeout=30)
    ocean = run.link("ocean", broker="b0")
    ocean.put("out", 40, {"x": values(4000)})
    run.resume_broker(far)
    wait_until(lambda: all(broker.state == "up" for broker in run.status().brokers))
    run.holders("ocean")
    run.kill_broker(near)
    air = run.link("air", broker="b1")
    check(air.get("ocean", air.next_time("ocean")), 4000)
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 50, timeout=1)


def test_when_both_holders_have_crashed_the_message_leads_back_to_the_checkpoints(story):
    run = story(pair(CHECKPOINTS, CHECKPOINTS), brokers=5)
    ocean, air = run.link("ocean", broker="b3"), run.link("air", broker="b1")
    advance(ocean, air, range(0, 70, 10))
    run.kill_broker(*run.holders("ocean"))
    run.up()
    with pytest.raises(gridlink.DataLost, match="gridlink down"):
        air.get("ocean", 70)
    down_after_a_loss(run)
    ocean, air = run.up().link("ocean", broker="b3"), run.link("air", broker="b1")
    assert ocean.restart_time == air.restart_time == 40
    put(ocean, 40, 50)
    read(air, 40, 50)
