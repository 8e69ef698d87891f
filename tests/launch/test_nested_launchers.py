"""Launchers inside each other, and beside each other."""

import pytest

from gridlink.client.net.discovery import RANK_VARIABLES, find_rank
from gridlink.launch.launcher import LocalLauncher
from tests.support.launch.runs import MODEL, coupled

POLICY = "OMPI_MCA_hwloc_base_binding_policy"


@pytest.mark.parametrize(
    "settings",
    [
        "SLURM_PROCID=1 PMIX_RANK=1 PMI_RANK=3 PMI_SIZE=4",
        "SLURM_PROCID=1 PMIX_RANK=1 MV2_COMM_WORLD_RANK=3",
        "SLURM_PROCID=1 PMI_RANK=1 PMI_SIZE=2 PMIX_RANK=3",
        "PMIX_RANK=1 PMI_RANK=1 PMI_SIZE=2 FLUX_TASK_RANK=3 FLUX_JOB_SIZE=4",
    ],
)
def test_a_rank_does_not_take_its_daemon_s_number(monkeypatch, settings):
    for name in RANK_VARIABLES:
        monkeypatch.delenv(name, raising=False)
    for setting in settings.split():
        monkeypatch.setenv(*setting.split("="))
    assert find_rank("ocean", 4) == 3


@pytest.mark.parametrize(
    ("options", "chosen", "policy"),
    [("", "", "none"), ("--map-by slot:PE=2", "", None), ("", "core", None)],
)
def test_two_on_a_machine_bind_only_if_told_to(start_run, monkeypatch, options, chosen, policy):
    monkeypatch.delenv(POLICY, raising=False)
    if chosen:
        monkeypatch.setenv(POLICY, chosen)
    run = start_run(coupled().replace(MODEL, f"mpirun -n 2 {options} {MODEL}"), up=False)
    tasks = LocalLauncher(run.spec, run.folder).tasks()
    assert [task.variables.get(POLICY) for task in tasks] == [policy] * 2
