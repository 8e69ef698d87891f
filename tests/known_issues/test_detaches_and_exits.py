"""Jobs that fail around a component that has ended early."""

import os
import signal
from itertools import product

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.hidden_exits import KILL
from tests.support.launch.machines import frozen_while_the_run_ends
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.launch.scripts import job, with_reader
from tests.support.rewind.together import ARCHIVE, TOGETHER
from tests.support.stories import GRID, check, model, pair, put
from tests.support.verdict import open_bug, outcome, promised

_CHECKPOINTS_AND_WAITS = """
import gridlink, pathlib, sys, time
with gridlink.join(name := sys.argv[1], grid=gridlink.Grid.rectilinear([0, 1], [0, 1])) as link:
    if not link.restart_time:
        link.put("out", 0, {"x": [[1.0]]})
        link.checkpoint(10)
    while pathlib.Path(f"hold-{name}").exists():
        time.sleep(0.1)
    if name == "ocean":
        link.put("out", 10, {"x": [[2.0]]})
"""


def test_a_job_outlives_all_its_brokers_though_one_component_had_finished(start_run):
    keys = {"puts": True, "checkpoint_every": 10}
    text = "".join(model(n, command=f"python model.py {n}", **keys) for n in ("land", "ocean"))
    run = start_run(text, up=False)
    (run.path / "model.py").write_text(_CHECKPOINTS_AND_WAITS)
    (hold := run.path / "hold-ocean").touch()
    job = run.start(gridlink_command("run", run.file, "--dir", run.dir, "--simulate-machines"))

    def only_the_ocean_is_left():
        view = admin.browse(run.folder, PATIENCE, ("run", "component/", "ended/"))
        return bool(view.components["ocean"].checkpoint and view.has_exited("land", 0, 1))

    wait_until(lambda: outcome(only_the_ocean_is_left) is True)
    for blow, broker in product((signal.SIGSTOP, signal.SIGKILL), run.status().brokers):
        os.kill(broker.pid, blow)
    hold.unlink()
    assert job.wait() == 0 or "Restarting it" in job.output, job.output
    promised(job.wait() == 0, job.output)


def test_so_does_a_job_of_shares(start_run):
    etcd_or_skip()
    keys = {"puts": True, "checkpoint_every": 10}
    text = "".join(model(n, command=f"python model.py {n}", **keys) for n in ("land", "ocean"))
    run, seeds = start_run(text, up=False), free_seeds()
    (run.path / "model.py").write_text(_CHECKPOINTS_AND_WAITS)
    (hold := run.path / "hold-ocean").touch()
    machines = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    folders = [RunFolder(run.path / f"disk{index}") for index in range(3)]

    def only_the_ocean_is_left():
        view = admin.browse(folders[0], PATIENCE, ("run", "component/", "ended/"))
        return bool(view.components["ocean"].checkpoint and view.has_exited("land", 0, 1))

    wait_until(lambda: outcome(only_the_ocean_is_left) is True)
    pids = [folder.card(f"m{index}").pid for index, folder in enumerate(folders)]
    for blow, pid in product((signal.SIGSTOP, signal.SIGKILL), pids):
        os.kill(pid, blow)
    hold.unlink()
    statuses = [machine.wait() for machine in machines]
    promised(not any(statuses), [machine.output for machine in machines])


@open_bug("copies2/07")
def test_a_machine_that_was_cut_off_at_the_end_exits_with_0(start_run, tmp_path):
    etcd_or_skip()
    _, straggler = frozen_while_the_run_ends(start_run, tmp_path, late=2)
    promised(straggler.wait() == 0, straggler.output)


def test_the_last_cut_is_kept_by_a_model_that_a_detach_lets_run_ahead(start_run):
    every = {"checkpoint_every": 10}
    archiver = model("archiver", reads={"ocean": {"every": 30, "reduce": "mean"}}, command=ARCHIVE)
    run = start_run(TOGETHER + pair(every, every | {"puts": True}) + archiver)
    ocean, air, archiver = links = [run.join(name, grid=GRID) for name in run.spec.components]
    air.detach()
    for t in range(0, 500, 10):
        put(ocean, t), ocean.checkpoint(t + 10)
        if archiver.due("ocean", t):
            archiver.get("ocean", t)
    put(air, 0, 10, 20, 30, 40), air.checkpoint(50)
    for link in links:
        link.close()
    done = cli("rewind", "--dir", run.dir)
    promised("cannot go back to t=50" not in done.stderr, done.stderr)
    with run.join("ocean", grid=GRID) as ocean, run.join("archiver", grid=GRID) as archiver:
        put(ocean, 50, 60)
        check(archiver.get("ocean", 60), 50)


@open_bug("killed-daemon")
def test_a_daemon_that_is_killed_after_its_close_has_crashed(start_run):
    air = f"""
        import multiprocessing
        def work():
            with join() as link:
                for t in range(link.next_time("ocean"), 200, 10): link.get("ocean", t)
            once("crashed") and {KILL}
            once("summary")
        (worker := multiprocessing.get_context("fork").Process(target=work, daemon=True)).start()
        worker.join()
    """
    output = job(run := with_reader(start_run, air)).result()
    assert (run.path / "crashed").exists()
    promised((run.path / "summary").exists(), output)
