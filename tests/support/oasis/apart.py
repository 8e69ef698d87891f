"""Runs an mpirun command on three machines, HOST0 to HOST2, that are network namespaces."""

import os
import subprocess
import sys
from pathlib import Path

from tests.chaos.network import Network, address, leave_host_network

if __name__ == "__main__":
    if not leave_host_network():
        sys.exit(os.EX_UNAVAILABLE)
    network, command, agent = Network(["m0", "m1", "m2"]), sys.argv[1], Path("enter").absolute()
    lines = ["#!/bin/sh", "host=$1; shift"]
    for n in range(3):
        command = command.replace(f"HOST{n}", address(n))
        lines.append(f'[ $host = {address(n)} ] && exec {" ".join(network.enter(n))} sh -c "$*"')
    agent.write_text("\n".join(lines))
    agent.chmod(0o700)
    settings = {"plm_rsh_agent": str(agent), "plm_rsh_no_tree_spawn": "1", "rtc": "^hwloc"}
    settings |= dict.fromkeys(["btl_tcp_if_include", "oob_tcp_if_include"], "10.1.0.0/24")
    os.environ.update({f"OMPI_MCA_{name}": value for name, value in settings.items()})
    sys.exit(subprocess.call(command, shell=True))
