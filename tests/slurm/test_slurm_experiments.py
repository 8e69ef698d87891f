"""Rewinding, branching and editing between the jobs of a real Slurm, from its login node."""

from tests.harness import Run, wait_until
from tests.support.archive.contents import contents
from tests.support.edits.editing import variables
from tests.support.experiment import DAY, HOUR, STEP, run_file
from tests.support.rewind.inexact import INEXACT, require_one_version
from tests.support.rewind.jobs import job
from tests.support.slurm.cluster import submit  # noqa: F401

DAYS = 8
IDLE = "while squeue --noheader | grep -q .; do sleep 0.2; done"
BOTH = 'fields = ["x", "y"], every = "1d"'


def test_a_blow_up_is_rewound_and_a_branch_of_it_goes_on_with_an_edit(start_run, submit, tmp_path):  # noqa: F811
    job(unbroken := Run(tmp_path / "unbroken", run_file(DAYS)))
    run = start_run(run_file(DAYS), up=False)
    (run.path / "blow-up").write_text(str(4 * DAY + 6 * HOUR))
    edited = run_file(DAYS, ranks=3).replace('fields = ["x"], every = "1d"', BOTH)
    (run.path / "edited.toml").write_text(edited)
    steer = f"""
        set -e; {IDLE}; rm blow-up
        gridlink branch child --dir run
        gridlink rewind --dir run
        sbatch chain.sbatch run.toml run; {IDLE}
        gridlink check edited.toml --dir child
        sbatch chain.sbatch edited.toml child
    """
    said = submit(run, "--restarts 0", steer=steer).result()
    assert "the model blew up" in (run.path / "slurm-1.out").read_text()
    assert (
        "Rewound to t=345600 (2030-02-02 00:00)" in said
        and "new fields from the read at t=432000" in said
    )
    assert contents(run.dir) == contents(unbroken.dir)
    wanted, days = variables(unbroken.dir), sorted(variables(run.path / "child").items())
    assert ["".join(fields) for _, fields in days] == ["x", "xy", "xy", "xy"]
    assert all(fields["x"].tobytes() == wanted[name]["x"].tobytes() for name, fields in days)


def test_inexact_models_rewind_by_themselves_when_a_node_is_lost(start_run, submit):  # noqa: F811
    run, t = start_run(run_file(9, ranks=5, **INEXACT), up=False), 7 * DAY + 2 * STEP
    for name in ("round-off", f"hold-ocean-{t}"):
        (run.path / name).touch()
    steer = f"""
        until [ -e held-ocean-{t} ]; do sleep 0.1; done
        ip -n node2 link set eth0 down
        ip -n node2 link set ib0 down
        kill -KILL $(ip netns pids node2)
        scontrol update nodename=node2 state=down reason=test
    """
    cluster = submit(run, steer=steer, nodes=4, spares=1)

    def said():
        return "".join(file.read_text() for file in run.path.glob("slurm-*.out"))

    wait_until(lambda: "Rewound to t=518400 (2030-02-04 00:00)" in said() or not cluster.alive)
    (run.path / f"hold-ocean-{t}").unlink()
    cluster.result()
    assert (
        "Rewound to t=518400 (2030-02-04 00:00)" in said() and "All components finished" in said()
    )
    require_one_version(run, 9, run.dir)


def test_a_job_that_was_killed_outright_is_rewound_and_goes_on_without_one_node(start_run, submit):  # noqa: F811
    run, t = start_run(run_file(9, ranks=5), up=False), 5 * DAY + 2 * STEP
    for name in ("round-off", f"hold-ocean-{t}"):
        (run.path / name).touch()
    steer = f"""
        until [ -e held-ocean-{t} ]; do sleep 0.1; done
        scancel --full --signal=KILL 1; {IDLE}; rm hold-ocean-{t}
        scontrol update nodename=node2 state=down reason=test
        gridlink rewind --dir run --to 2d && sbatch chain.sbatch run.toml run
    """
    assert "Rewound to t=172800 (2030-01-31 00:00)" in submit(run, steer=steer).result()
    assert "All components finished" in (run.path / "slurm-2.out").read_text()
    require_one_version(run, 9, run.dir)
