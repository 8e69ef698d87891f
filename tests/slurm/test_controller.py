"""Slurm's controller may be away, and may list steps that are over. These commands are mocks."""

import logging
import os

import pytest

from gridlink.errors import GridlinkError
from gridlink.launch.slurm import networks
from gridlink.launch.slurm.brokers import BrokerSteps
from gridlink.launch.slurm.job import Job
from gridlink.launch.slurm.networks import Network
from gridlink.util import slurmctld
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until

AWAY = "Unable to contact slurm controller (connect failure)"


@pytest.fixture
def command(tmp_path, monkeypatch):
    """`command(name, script)` mocks a command of job 7, which has the nodes a and b."""

    def mock(name, script):
        (tmp_path / name).touch(0o700)
        (tmp_path / name).write_text(f"#!/bin/sh\ncd {tmp_path}\necho $* >> $0.calls\n{script}\n")
        return tmp_path / f"{name}.calls"

    for name, value in {"ID": "7", "NODELIST": "a,b", "CPUS_PER_NODE": "4(x2)"}.items():
        monkeypatch.setenv(f"SLURM_JOB_{name}", value)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setattr(slurmctld, "_REST", 0)
    mock("scontrol", 'echo "$3" config | tr , " " | sed "s/\\(.\\) config/\\1/"')
    return mock


def failing(times, words, then):
    return f'[ $(wc -l < $0.calls) -gt {times} ] && {then}\necho "{words}" >&2; exit 1'


def test_a_question_is_repeated_while_the_controller_is_away(command):
    command("squeue", failing(3, AWAY, "exec echo RUNNING 10:00 2 a,b"))
    assert slurmctld.outwait(Job().what_is_left) == (600, ["a", "b"])


def test_a_refusal_is_not_repeated(command):
    calls = command("squeue", failing(3, "Access/permission denied", "exit"))
    with pytest.raises(GridlinkError, match="permission denied"):
        slurmctld.outwait(Job().what_is_left)
    assert len(calls.read_text().splitlines()) == 1


def test_a_controller_that_is_away_does_not_pass_for_the_end_of_another_job(command):
    command("squeue", failing(1, AWAY, "echo Invalid job id >&2 && exit 1"))
    with pytest.raises(slurmctld.ControllerAway):
        Job().comes_after("/6")
    assert Job().comes_after("/6")


def test_a_step_that_was_written_off_is_not_taken_for_the_next_of_its_name(command):
    job, calls = Job(), command("scancel", "")
    command("squeue", "echo 7.1 ocean 7.batch batch")
    assert job.signal_steps("ocean", "KILL", last=True)
    assert not job.signal_steps("ocean", "KILL")
    command("squeue", "echo 7.1 ocean 7.2 ocean 7.3 air")
    assert job.signal_steps("ocean", "TERM")
    assert calls.read_text().splitlines() == [
        "--ctld --signal=KILL 7.1",
        "--ctld --signal=TERM 7.2",
    ]


def test_a_brokers_srun_is_repeated_until_it_has_had_a_step(command, tmp_path, monkeypatch):
    monkeypatch.setattr("gridlink.launch.slurm.brokers._RETRY_SECONDS", 0)
    words = f"srun: error: Unable to confirm allocation for job 7: {AWAY}"
    calls = command("srun", failing(2, words, "touch served && exec sleep 999"))
    steps = BrokerSteps(Job(), RunFolder(tmp_path / "run"))
    (tmp_path / "run").mkdir()
    steps.start(["a"], ["b0"])
    try:
        wait_until(lambda: steps.require_all() or (tmp_path / "served").exists())
    finally:
        steps.end()
    assert len(calls.read_text().splitlines()) == 3


def test_a_node_that_has_missed_a_network_dials_again(command, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_NODELIST", "a,b,c")
    reached = '[{"interface":"ib0","address":"1"}]'
    missed = reached.replace("}", ',"unreached_by":["c"]}')
    script = f"""case "$*" in
        *--nodelist=a*) echo '0: {{"networks":{reached},"port":1,"secret":""}}'; cat ;;
        *--nodelist=b,c*) echo '0: {reached}'; echo '1: {missed}' ;;
        *--nodelist=c*) echo '0: {reached}' ;;
    esac"""
    command("srun", script)
    assert networks.survey(Job()) == [Network("ib0", "1")]


def test_the_node_that_keeps_a_job_from_its_fast_network_is_named(caplog):
    found = [Network("eth0", "1", 1000, 1e8), Network("ib0", "2", 200_000, 3e9, ["node9"])]
    with caplog.at_level(logging.WARNING, networks.__name__):
        assert networks.choose(found).interface == "eth0"
    assert caplog.messages == ["ib0 looks faster than eth0, but node9 cannot reach it."]
