"""Strikes a real cluster under load with random faults, and checks every promise."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
from contextlib import ExitStack, closing, redirect_stdout
from pathlib import Path

import msgspec

import gridlink
from tests.chaos import checker, disks, loads, network, record
from tests.chaos.cluster import Breakdown, Cluster
from tests.chaos.nemesis import EXTRAS, JOBS, KINDS, Nemesis
from tests.chaos.summary import report, verdict


def parse():
    parser = argparse.ArgumentParser("python -m tests.chaos", description=__doc__)
    add = parser.add_argument
    add("--seconds", type=float, help="strike for this long (default: 45)")
    add("--faults", type=int, default=0, help="strike at least this often")
    kinds = {"nargs": "+", "metavar": "KIND", "help": "%(choices)s"}
    add("--only", choices=KINDS | EXTRAS, default=list(KINDS), **kinds)
    add("--also", choices=EXTRAS, default=[], **kinds)
    add("--failovers", type=int, metavar="N", help="instead, time each kind of failover N times")
    add("--loopback", action="store_true", help="no namespaces, etcd or network faults")
    add("--one-core", action="store_true", help="on loopback, with no network threads")
    add("--dir", type=Path, help="a new folder to keep logs and records in: up to 16 GB")
    add("--brief", action="store_true", help="print only the verdict, and log the faults")
    loads.add_options(parser)
    options = parser.parse_args()
    options.job |= any(kind.startswith((*JOBS,)) for kind in options.only + options.also)
    options.guests |= "abandon_guest" in options.only + options.also
    options.redecomposes = "down_and_redecompose" in options.only + options.also
    options.loopback |= options.redecomposes or options.one_core
    return options


def strike(cluster, options):
    """Returns the breaches that no record of calls would show."""
    nemesis, found = Nemesis(cluster, options.only + options.also), {}
    seconds = (0 if options.faults else 45) if options.seconds is None else options.seconds
    try:
        if options.failovers:
            nemesis.time_failovers(options.failovers)
        else:
            nemesis.run(seconds, options.faults)
    except (Breakdown, gridlink.GridlinkError) as error:
        found["the_run_goes_on"] = [str(error)]
        if status := cluster.status():
            (cluster.path / "status.json").write_bytes(msgspec.json.encode(status))
            found["the_run_goes_on"] += [cause.text for cause in status.causes]
    record.write_faults(cluster.records, nemesis.faults)
    return found | checker.crashes((cluster.path / "logs").iterdir())


def main():
    options = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.environ["PATH"] += os.pathsep + os.pathsep.join(["/usr/sbin", "/sbin"])
    load = loads.chosen(options, options.redecomposes, naps=not options.failovers)
    if options.one_core:  # A broker has threads only if there are two cores for each.
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: 2 * load.machines - 1])
    namespaces = not options.loopback and network.leave_host_network()
    own_disks = namespaces and disks.leave_host_mounts()
    path = (options.dir or Path(tempfile.mkdtemp(prefix="gridlink-chaos-"))).absolute()
    print(
        f"Seed {load.seed}: {len(load.ranks)} ranks on {load.machines} machines",
        "in network namespaces, with etcd" if namespaces else "simulated on loopback",
        "and disks that lose unsynced writes" if own_disks else "and disks that keep all writes",
        f"(memory {load.memory}, durability {load.durability}, TLS {load.tls}), in {path}",
        flush=True,
    )
    with closing(Cluster(load, path, namespaces, own_disks)) as cluster, ExitStack() as quiet:
        if options.brief:
            quiet.enter_context(
                redirect_stdout(quiet.enter_context(open(path / "faults.log", "w")))
            )
        found = strike(cluster, options)
    if not options.brief:
        print("Checking the record. At full size, that takes minutes.", flush=True)
    history = checker.History.load(cluster.records)
    status = (verdict if options.brief else report)(history, found | checker.breaches(history))
    if not (status or options.dir):
        shutil.rmtree(path)
    return status


sys.exit(main())
