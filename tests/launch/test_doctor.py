"""`gridlink doctor` passes a sound cluster, and names what is wrong with another."""

import re
import socket
import sys
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import pytest

from gridlink.launch.slurm import doctor
from gridlink.wire.folder import RunFolder
from tests.harness import cli
from tests.support.compiling import need
from tests.support.launch.runs import coupled
from tests.support.slurm.cluster import CLUSTER, submit  # noqa: F401


def examine(run, before="", options=""):
    session = f"""
        export PATH={Path(sys.executable).parent}:$PATH
        export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
        {before}
        sbatch --wait --nodes=3 --output=doctor.out --wrap "gridlink doctor {options}"
    """
    status = run.start([CLUSTER, run.path / "slurm", "bash", "-c", session]).wait()
    output = (run.path / "doctor.out").read_text()
    return status, output, re.findall(r"^CHANGE (\w+)", output, re.M)


def test_a_sound_cluster_passes(start_run, submit):  # noqa: F811
    need("mpicc")
    run = start_run(coupled(), up=False)
    status, output, changes = examine(run, options="--dir not/there/yet")
    assert (status, changes) == (0, []), output
    assert "ib0 will be used" in output and output.count("one world of 3 ranks") == 2
    assert re.search(r"ib0 carries [\d,]+ MB/s in one stream and [1-9][\d,]* in 16", output)
    assert re.search(r"Writing 1 MiB without a sync takes [\d.]+ ms on node\d", output)
    assert not list(run.path.glob("gridlink-doctor-*"))


def test_each_fault_is_named(start_run, submit):  # noqa: F811
    need("mpicc")
    faults = """
        ip -n node2 link set ib0 down
        export SLURM_MPI_TYPE=none
        ulimit -Sf 1000000
        ip netns exec node1 python -m http.server --directory /nonexistent 20001 &
    """
    status, output, changes = examine(start_run(coupled(), up=False), faults)
    assert (status, changes) == (1, ["port", "limits", "srun"]), output
    assert "eth0 will be used" in output and "ib0 is out of node2's reach" in output
    assert "export SLURM_MPI_TYPE=pmi" in output


def test_a_folder_that_the_nodes_do_not_share_is_named(start_run, submit):  # noqa: F811
    status, output, changes = examine(start_run(coupled(), up=False), options="--dir /dev/shm/run")
    assert status == 1 and changes[0] == "locks" and "does not see the folder" in output


def puts_finding(folder):
    (folder / "run.lock").touch()
    return {each.topic: each for each in doctor._disk(RunFolder(folder))}["puts"]


@pytest.mark.parametrize(("seconds", "is_slow"), [(0.01, False), (0.3, True)])
def test_a_file_system_that_is_slow_to_take_a_put_is_named(tmp_path, monkeypatch, seconds, is_slow):
    monkeypatch.setattr(doctor, "time", Mock(monotonic=count(0, seconds).__next__))
    finding = puts_finding(tmp_path)
    assert f"takes {seconds * 1e3:.1f} ms" in finding.text
    assert ("a faster file system" in finding.change) == is_slow
    assert not list(tmp_path.glob("*.puts"))


def test_a_file_system_with_no_room_for_puts_is_named(tmp_path):
    (tmp_path / f"{socket.gethostname()}.puts").symlink_to("/dev/full")
    finding = puts_finding(tmp_path)
    assert "cannot write: No space left" in finding.text and finding.change


def test_outside_a_job_it_says_where_to_run():
    assert "salloc" in cli("doctor").stderr


@pytest.mark.parametrize(("nodes", "is_short"), [(2, False), (960, False), (1000, True)])
def test_a_table_of_neighbours_that_is_too_small_is_named(tmp_path, monkeypatch, nodes, is_short):
    monkeypatch.setattr(doctor, "_NEIGHBOUR_LIMIT", limit := tmp_path / "gc_thresh3")
    assert not [*doctor._neighbours(nodes)]
    limit.write_text("1024\n")
    (finding,) = doctor._neighbours(nodes)
    assert "room for a job of 960 nodes" in finding.text
    assert ("gc_thresh3 to 2000" in finding.change) == bool(finding.change) == is_short
