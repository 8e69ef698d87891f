"""Loses or reboots a node in the middle of a job."""

import pytest

from tests.support.launch.runs import coupled

FINISH = """
    rm -f hold-*
    while squeue --noheader --states=running | grep -q .; do sleep 0.1; done
    exit
"""
REBOOT = """
    while ip netns pids node6 | grep -q .; do sleep 0.1; done
    ip netns exec node1 ss --kill dst 10.2.0.6 # This kernel would close them in good order.
    ip link set port6 master switch
    nsenter --net=/run/netns/node6 unshare --uts --pid --fork --mount-proc \
        bash -c 'hostname node6; slurmd -b -D & wait' >node6.log 2>&1 &
    until grep -qi aborting run/logs/srun.brokers.log; do sleep 0.1; done
"""


def lose(nodes):
    """All their cables are pulled before any of their processes dies."""
    return f"""
        nodes="{nodes}"
        for n in ${{nodes//node}}; do
            echo link set cable$n nomaster; echo link set port$n nomaster
        done | ip -batch -
        for node in $nodes; do kill -STOP $(ip netns pids $node); done # None sees another die.
        for node in $nodes; do kill -KILL $(ip netns pids $node); done
    """


def said(words, count=1):
    return f"""
        until [ "$(grep -Ec "{words}" slurm-1.out)" -ge {count} ]; do
            squeue --noheader --jobs=1 --states=running | grep -q . || break
            sleep 0.1
        done
    """


def output(run):
    return (run.path / "slurm-1.out").read_text()


@pytest.fixture
def at_step_6(start_run, monkeypatch):
    def make(settings="", lost="20s"):
        monkeypatch.setenv("NODES", "6")
        run = start_run(settings + coupled(True, 4).replace("60s", lost), up=False)
        (run.path / "hold-ocean-6").touch()
        return run

    return make
