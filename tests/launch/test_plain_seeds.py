"""Seeds that run no ranks, beside machines that do."""

from tests.harness import cli, gridlink_command, results
from tests.support.launch.runs import (
    EVERY_STEP,
    HOSTS,
    coupled,
    free_seeds,
    reads,
    start_machine,
    token_file,
)


def start_seed(run, seeds, index):
    return run.start(
        gridlink_command(
            *("broker", run.file, "--dir", run.path / f"disk{index}", "--name", f"m{index}"),
            *("--seeds", seeds, "--token-file", token_file(run), "--listen", HOSTS[index]),
            *("--machine", f"m{index}"),
        )
    )


def test_the_run_ends_with_its_ranks_and_each_broker_leaves_a_log(start_run):
    run, seeds = start_run(coupled(), up=False), free_seeds()
    machines = [start_seed(run, seeds, index) for index in range(3)]
    machines += [start_machine(run, seeds, 3 + index, f"{index}/2") for index in range(2)]
    results(machines)
    assert reads(run, "ocean", 1) == reads(run, "atmosphere", 1) == EVERY_STEP
    logs = [(run.path / f"disk{k}/logs/m{k}.log").read_text() for k in range(5)]
    assert all("etcd member" in log for log in logs[:3])
    reports = [cli("report", "--dir", run.path / f"disk{k}") for k in (3, 4)]
    assert any("atmosphere" in report.stdout for report in reports)
