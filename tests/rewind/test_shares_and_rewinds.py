"""What a machine has done, or can do no more, must be judged again after a rewind."""

import pytest

from gridlink import RunStopped
from gridlink.client import admin
from gridlink.wire import messages as m
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, results, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.launch.scripts import notes, write
from tests.support.stories import GRID, model, pair

TOGETHER = 'timeouts.lost = "10s"\nstorage.recover = "together"\n' + pair(
    *(
        {"command": f"python {n}.py", "checkpoint_every": 10} | keys
        for n, keys in [("ocean", {}), ("air", {"puts": True})]
    )
)


def test_an_exit_from_before_a_rewind_is_not_booked_to_the_new_history(start_run):
    run = start_run(TOGETHER)
    ranks = {name: [*range(spec.ranks)] for name, spec in run.spec.components.items()}
    admin.tell(run.folder, m.Relaunch(1, ranks, 7, 1, [*ranks]), PATIENCE)
    for name in run.spec.components:
        run.join(name, grid=GRID).close()
    admin.rewind(run.folder, None)
    with pytest.raises(RunStopped, match="rewound"):
        admin.tell(run.folder, m.Exited(1, ranks, 7, 2), PATIENCE)
    admin.tell(run.folder, m.Relaunch(1, ranks, 7, 3, [*ranks]), PATIENCE)
    admin.tell(run.folder, m.Exited(1, ranks, 7, 4), PATIENCE)


@pytest.mark.parametrize("fate", ["lost", "drained"])
def test_a_rewind_overlooks_no_machine_without_a_broker(start_run, fate):
    etcd_or_skip()
    run, seeds = start_run(TOGETHER, up=False), free_seeds()
    ocean = """
        with join() as link:
            once("joined"), until("go")
            os._exit(1) if once("crashed") else link.put("out", 0, {"x": [1.0]})
            until("air.0.notes")
    """
    air = """
        with join() as link:
            try: once("waiting"), note(link.get("ocean", 0).time)
            except gridlink.RunStopped: pass
    """
    write(run, ocean=ocean, air=air)
    *others, last = [start_machine(run, seeds, i, f"{i}/4", "--restarts", 1) for i in range(4)]
    wait_until(lambda: (run.path / "joined").exists() and (run.path / "waiting").exists())
    if fate == "lost":
        last.destroy()
    else:
        admin.drain(RunFolder(run.path / "disk0"), "m3")
        wait_until(lambda: admin.losses(RunFolder(run.path / "disk0"), PATIENCE).absent)
    (run.path / "go").touch()
    assert [machine.wait() for machine in others] == [75 if fate == "lost" else 0] * 3
    assert fate == "lost" or (last.wait(), notes(run, "air")) == (0, [0])


def test_no_spare_restarts_a_model_without_checkpoints_that_has_moved_to_a_new_machine(start_run):
    etcd_or_skip()
    text = 'timeouts.lost = "10s"\n' + model("river", puts=True, command="python river.py")
    run, seeds = (
        start_run(text + model("sea", reads={"river": {}}, command="python sea.py"), up=False),
        free_seeds(),
    )
    write(run, river="join().close()", sea="join().close()")
    results([start_machine(run, seeds, i, f"{i}/3") for i in range(3)])
    write(run, river="with join(): note(0), once('began') and until('never')")
    machines = [start_machine(run, seeds, i, f"{i}/4" if i < 4 else "spare") for i in range(5)]
    wait_until(lambda: (run.path / "began").exists() and "Standing by" in machines[4].output)
    machines.pop(3).destroy()
    assert [machine.wait() for machine in machines] == [75] * 4
    assert notes(run, "river") == [0]
