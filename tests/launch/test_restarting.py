"""What the ranks of a run meet while some of them are being started again."""

import pytest

import gridlink
from tests.harness import gridlink_command, results, wait_until
from tests.support.launch.runs import EVERY_STEP, MODEL, coupled, free_seeds, reads, start_machine
from tests.support.stories import GRID


def test_a_rank_that_takes_longer_than_lost_to_restart_is_waited_for(start_run):
    text = coupled(checkpoints=True, ranks=1).replace('"60s"', '"3s"')
    run = start_run(text.replace(MODEL, f"[ -e ocean.0.reads ] && sleep 8; {MODEL}"), up=False)
    (run.path / "crash-ocean-0-6").touch()
    output = run.start(gridlink_command("run", run.file, "--dir", run.dir)).result()
    assert (output.count("ocean 0 begins"), output.count("atmosphere 0 begins")) == (2, 1)
    assert "is being restarted by its supervisor" in output
    assert reads(run, "atmosphere") == EVERY_STEP


def test_a_rank_that_never_gets_through_its_restart_ends_the_wait_at_stalled(start_run):
    text = coupled(checkpoints=True, ranks=1).replace('"60s"', '"2s"\nstalled = "6s"')
    run = start_run(text.replace(MODEL, f"[ -e ocean.0.reads ] && sleep 600; {MODEL}"), up=False)
    (run.path / "crash-ocean-0-6").touch()
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    assert supervisor.wait() == 1
    assert "RunFailed: ocean rank 0 has not joined for " in supervisor.output
    assert "PeerLost" not in supervisor.output
    assert supervisor.output.count("atmosphere 0 begins") == 1


def test_a_healthy_rank_is_told_that_its_component_restarts_and_is_not_blamed(start_run):
    """The ranks ignore SIGTERM. Only the machine with the crash is allowed a restart."""
    text = coupled(checkpoints=True).replace(MODEL, f"trap '' TERM; {MODEL}")
    run, seeds = start_run(text, up=False), free_seeds()
    (run.path / "crash-ocean-1-6").touch()
    restarts = ["0", "1", "0", "0"]
    machines = [
        start_machine(run, seeds, index, f"{index}/4", "--restarts", restarts[index])
        for index in range(4)
    ]
    outputs = results(machines)
    assert "this component is being restarted from its last checkpoint" in outputs[0]
    assert [output.count("begins") for output in outputs] == [2, 2, 1, 1]


def test_a_spare_replaces_only_machines_whose_ranks_can_start_again(start_run):
    text = coupled(checkpoints=True).replace("checkpoint_every = 4", "", 1)
    run, seeds = start_run(text.replace('"60s"', '"30s"'), up=False), free_seeds()
    (hold := run.path / "hold-ocean-6").touch()
    shares = ["0/5", "3/5", "1/5", "2/5", "4/5"]  # The last two run ocean 1 and atmosphere 1.
    *machines, _, doomed = (start_machine(run, seeds, *each) for each in enumerate(shares))
    spare = start_machine(run, seeds, 5, "spare")
    wait_until(lambda: len(list(run.path.glob("*.held"))) == 2)
    doomed.destroy()
    wait_until(lambda: "atmosphere 1 begins" in spare.output)
    hold.unlink()
    results([*machines, spare])
    assert sorted(set(reads(run, "atmosphere", 1))) == EVERY_STEP


def test_a_spare_leaves_a_machine_whose_producer_has_no_checkpoints(start_run):
    text = coupled(checkpoints=True).replace("checkpoint_every = 4", "", 1)
    run, seeds = start_run(text.replace('"60s"', '"8s"'), up=False), free_seeds()
    (run.path / "hold-ocean-6").touch()
    shares = ["0/4", "2/4", "3/4", "1/4"]
    *machines, doomed = (start_machine(run, seeds, *each) for each in enumerate(shares))
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: len(list(run.path.glob("*.held"))) == 2)
    doomed.destroy()
    wait_until(lambda: "PeerLost" in machines[1].output + machines[2].output)
    assert "Taking over" not in spare.output


def test_a_late_join_on_a_replaced_machine_displaces_no_rank_of_the_spare(start_run):
    run, seeds = start_run(coupled(checkpoints=True), up=False), free_seeds()
    (hold := run.path / "hold-ocean-6").touch()
    *machines, doomed = (start_machine(run, seeds, index, f"{index}/4") for index in range(4))
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: len(list(run.path.glob("*.held"))) == 2)
    doomed.destroy()
    wait_until(lambda: "atmosphere 1 begins" in spare.output)
    with pytest.raises(gridlink.ConfigError, match="m4 has taken over this machine's ranks"):
        gridlink.join("atmosphere", rank=1, grid=GRID, run=run.path / "disk3")
    hold.unlink()
    results([*machines, spare])
    assert spare.output.count("atmosphere 1 begins") == 1
