"""Starts `gridlink broker` for each machine, and a user's own etcd."""

import socket
from functools import partial

import psutil

from gridlink.cluster.store.embedded_etcd.member import find_etcd
from gridlink.launch.broker_config import split_address
from gridlink.wire.folder import RunFolder
from tests.harness import cli, results, wait_until
from tests.support.launch.runs import MODEL, STEPS, coupled, free_seeds, start_machine


def is_listening(url):
    with socket.socket() as probe:
        return probe.connect_ex(split_address(url.removeprefix("http://"))) == 0


def start_machines(run, *options, seeds=None):
    seeds = seeds or free_seeds()
    return [start_machine(run, seeds, index, f"{index}/4", *options) for index in range(4)]


def start_etcd(run):
    clients, peers, _ = (f"http://{address}" for address in free_seeds().split(","))
    etcd = [find_etcd(), "--listen-client-urls", clients, "--advertise-client-urls", clients]
    run.start([*etcd, "--listen-peer-urls", peers])
    wait_until(lambda: is_listening(clients) and is_listening(peers))
    return clients


def slow_to_restart(text, component, seconds):
    """Its rank 1 is. A rank that crashes also takes two seconds to exit."""
    model = f"{MODEL} {component} {STEPS}"
    nap = f"[ $GRIDLINK_RANK = 1 -a -e {component}.1.reads ] && sleep {seconds}"
    return text.replace(model, f"{nap}; {model} || {{ sleep 2; exit 1; }}")


_NO_NEWS_OF_THE_END = """
import sys, time

if "--share" in sys.orig_argv:
    from gridlink.client import admin
    admin.await_end = lambda *_: time.sleep(1000)
"""


def frozen_while_the_run_ends(start_run, tmp_path, late):
    text = coupled(ranks=1).replace('lost = "60s"', 'lost = "10s"')
    run, seeds = start_run(text, up=False), free_seeds()
    (hold := run.path / "hold-ocean-6").touch()
    (tmp_path / "sitecustomize.py").write_text(_NO_NEWS_OF_THE_END)
    run.start = partial(run.start, env={"PYTHONPATH": str(tmp_path)})
    shares = ["1/4", "3/4", "0/4", "2/4"]  # The last two have no ranks.
    machines = [start_machine(run, seeds, index, share) for index, share in enumerate(shares)]
    wait_until((run.path / "ocean.0.held").exists)
    card = wait_until(lambda: RunFolder(run.path / f"disk{late}").card(f"m{late}"))
    wait_until(lambda: f"m{late}" in cli("status", "--json", "--dir", run.path / "disk0").stdout)
    broker, straggler = psutil.Process(card.pid), machines.pop(late)
    broker.suspend()
    hold.unlink()
    results(machines)
    broker.kill()  # Whatever the others sent it last is lost, as it is behind a cut.
    return run, straggler
