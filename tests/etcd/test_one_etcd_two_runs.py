"""Two runs are given one token and one `--etcd`."""

import shutil

from tests.harness import cli, results, wait_until
from tests.support.launch.machines import start_etcd, start_machines
from tests.support.launch.runs import EVERY_STEP, coupled, free_seeds, reads


def test_the_second_is_kept_out_and_the_first_resumes_though_a_seed_has_lost_its_disk(start_run):
    first, second = (start_run(coupled(checkpoints=True), up=False) for _ in range(2))
    etcd, seeds = ("--etcd", start_etcd(first)), free_seeds()
    (hold := first.path / "hold-ocean-6").touch()
    machines = start_machines(first, *etcd, seeds=seeds)
    wait_until(lambda: len(list(first.path.glob("*.held"))) == 2)
    assert cli("down", "--dir", first.path / "disk3").returncode == 0
    hold.unlink()
    assert [machine.wait() for machine in machines] == [1] * 4

    machines = start_machines(second, *etcd)
    for seed in range(3):
        log = second.path / f"disk{seed}" / "logs" / f"m{seed}.log"
        wait_until(lambda log=log: log.exists() and "a token of its own" in log.read_text())
    assert not any("begins" in machine.output for machine in machines)
    second.close()

    shutil.rmtree(first.path / "disk0")
    outputs = results(start_machines(first, *etcd, seeds=seeds))
    assert all("begins at 4" in output for output in outputs)
    assert sorted(set(reads(first, "atmosphere"))) == EVERY_STEP
