"""Ends a job's first node, and tells whether the job was requeued."""

VERDICT = """
    until scontrol show job 1 | tee verdict | grep -Eq 'Restarts=1|=(FAILED|CANCELLED|COMPLETED)'
    do sleep 0.1; done
    scontrol show job 1 > verdict
    exit
"""


def terminate(*names):
    """Those of the first node's programs that have these names."""
    return f"""
        for pid in $(ip netns pids node1); do
            grep -Eqsx '{"|".join(names)}' /proc/$pid/comm && kill $pid
        done
    """


def was_requeued(run):
    return "Restarts=0" not in (run.path / "verdict").read_text()
