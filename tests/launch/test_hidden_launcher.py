"""A command may say whether it starts its own ranks, and a wrong guess ends the run at once."""

import re

import pytest

from tests.harness import gridlink_command
from tests.support.compiling import need
from tests.support.launch.runs import EVERY_STEP, MODEL, coupled, reads
from tests.support.slurm.cluster import submit  # noqa: F401

ON_THEIR_NODES = "OMPI_MCA_ras=^slurm OMPI_MCA_plm=isolated"


@pytest.fixture
def scripted(start_run, monkeypatch):
    need("mpirun")
    for name in ("ALLOW_RUN_AS_ROOT", "ALLOW_RUN_AS_ROOT_CONFIRM", "MCA_rmaps_base_oversubscribe"):
        monkeypatch.setenv(f"OMPI_{name}", "1")
    run = start_run(coupled(checkpoints=True, ranks=3).replace(MODEL, "sh launch.sh"), up=False)
    (run.path / "launch.sh").write_text(f'mpirun -n 3 {MODEL} "$@"')
    return run


def say(run, starts_ranks):
    run.file.write_text(
        run.file.read_text().replace("command =", f"starts_ranks = {starts_ranks}\ncommand =")
    )


def mend(run):
    """Copies of a rank may have read before the first job was ended."""
    say(run, "true")
    for file in run.path.glob("*.reads"):
        file.unlink()


def run_here(run):
    process = run.start(gridlink_command("run", run.file, "--dir", run.folder.path))
    return process.wait(), process.output


def test_a_launcher_in_a_script_is_caught_and_the_key_mends_the_same_run(scripted):
    status, output = run_here(scripted)
    assert status == 1 and "starts_ranks = true" in output and "Restarting" not in output
    mend(scripted)
    assert run_here(scripted)[0] == 0
    assert reads(scripted, "atmosphere", 2) == EVERY_STEP


def test_so_it_is_under_slurm(scripted, submit):  # noqa: F811
    """The copies of mpirun stay on their nodes, or they fail by chance before a rank starts."""
    submit(scripted, within=ON_THEIR_NODES).result()
    output = (scripted.path / "slurm-1.out").read_text()
    assert "starts_ranks = true" in output and "Restarting" not in output
    mend(scripted)
    submit(scripted).result()
    assert reads(scripted, "atmosphere", 2) == EVERY_STEP


def test_and_if_the_copies_of_mpirun_each_spread_over_the_job(scripted, submit):  # noqa: F811
    """They may then crash before any rank has started, which alone may cause a restart."""
    submit(scripted).result()
    output = (scripted.path / "slurm-1.out").read_text()
    assert "needs `starts_ranks = true`" in output
    for name in ("ocean", "atmosphere"):
        after_refusal = re.split(rf"Add `starts_ranks = true` to \[components.{name}\]", output)[1:]
        assert not re.search(rf"gridlink: {name} .* Restarting", "".join(after_refusal))
    mend(scripted)
    submit(scripted).result()
    assert reads(scripted, "atmosphere", 2) == EVERY_STEP


def crash_each_copy_once(run):
    """As copies of mpirun do by chance, if each spreads over the whole job."""
    script = run.path / "launch.sh"
    once = 'mkdir "crashed-$1-${GRIDLINK_RANK:-$SLURM_PROCID}" 2>/dev/null && exit 1'
    script.write_text(f"{once}\n{script.read_text()}")


def assert_restarts_end_with_the_refusal(output):
    assert "Restarting" in output and "needs `starts_ranks = true`" in output
    for name in ("ocean", "atmosphere"):
        after_refusal = re.split(rf"Add `starts_ranks = true` to \[components.{name}\]", output)[1:]
        assert not re.search(rf"gridlink: {name} .* Restarting", "".join(after_refusal))


def test_it_is_caught_though_the_launcher_first_crashes_by_itself(scripted, submit):  # noqa: F811
    script = (scripted.path / "launch.sh").read_text()
    crash_each_copy_once(scripted)
    submit(scripted, within=ON_THEIR_NODES).result()
    assert_restarts_end_with_the_refusal((scripted.path / "slurm-1.out").read_text())
    (scripted.path / "launch.sh").write_text(script)
    mend(scripted)
    submit(scripted).result()
    assert reads(scripted, "atmosphere", 2) == EVERY_STEP


def test_a_command_that_only_mentions_a_launcher_can_say_so(start_run):
    run = start_run(coupled().replace(MODEL, f"false && mpirun x; {MODEL}"), up=False)
    status, output = run_here(run)
    assert status == 1 and "nothing says which this one is" in output
    say(run, "false")
    assert run_here(run)[0] == 0
    assert reads(run, "atmosphere", 1) == EVERY_STEP
