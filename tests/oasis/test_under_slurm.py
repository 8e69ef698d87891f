"""OASIS models get their part of a Slurm job, in their rehearsal too."""

import shlex

from tests.harness import gridlink_command
from tests.support.oasis.jobs import entry
from tests.support.slurm.cluster import CLUSTER, submit  # noqa: F401


def batch(job, *models, steer=""):
    """The status and output of `gridlink run`. Each model's `mpirun` takes all that it is given."""
    tables = ["storage.disposable = true"]
    for model in models:
        model.do("terminate")
        command = f"mpirun sh -c 'exec {job.puppet} {model.name}.$OMPI_COMM_WORLD_RANK'"
        tables += [f"[components.{model.name}]", "oasis = true", f"ranks = {len(model.cells)}"]
        tables += [f'command = "{command}"']
    (job.folder / "run.toml").write_text("\n".join(tables))
    run = shlex.join(map(str, gridlink_command("run", "run.toml", "--dir", "run")))
    wrapped = shlex.quote(f"{run}; echo $? > status")
    session = f"""
        unset OMPI_MCA_btl_tcp_if_include OMPI_MCA_oob_tcp_if_include
        sbatch --nodes=2 --ntasks-per-node=3 --time=10:00 --wrap {wrapped}
        {steer}
        while squeue --noheader | grep -q .; do sleep 0.2; done
    """
    job.start([CLUSTER, job.folder / "slurm", "bash", "-c", session]).result()
    return int((job.folder / "status").read_text()), (job.folder / "slurm-1.out").read_text()


def test_a_model_that_couples_through_its_root_has_seats_for_all(new_job, submit):  # noqa: F811
    job = new_job(10, entry("A B"))
    one, two = job.model("one", 2, "A", cells=[[0, 1], [], []]), job.model("two", 2, "", "B", 2)
    one.put("A", 0, [3, 4]), two.get("B", 0)
    status, output = batch(job, one, two)
    assert status == 0, output
    assert one.codes("put", "A") == [4] and two.got("B").tolist() == [[3, 4]]


def test_a_job_that_is_out_of_time_does_not_ask_for_a_next_one(new_job, submit):  # noqa: F811
    job = new_job(10, entry("A B"))
    one = job.model("one", 1, "A", "B")
    one.do("touch", ["begun"]), one.do("await", ["never"])
    steer = """
        until [ -e begun -o -e status ]; do sleep 0.1; done
        scontrol update jobid=1 timelimit=3:00
    """
    status, output = batch(job, one, steer=steer)
    assert status == 1 and "Repeat it with a new --dir" in output and "can resume" not in output
