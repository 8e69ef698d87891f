"""Ports that stay free for one test, also while its server is starting or is dead."""

import random
import socket
from contextlib import ExitStack, suppress
from pathlib import Path

_LOWEST = 10000


def first_ephemeral_port():
    """From here on, the kernel gives ports to connections, and to servers that ask for any."""
    return int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])


def free_port():
    """A port that nobody else will be given, on any address. So is the port after it.

    The kernel does not hand out ports this low. The name of a socket, which this process holds
    until it ends, keeps them from other workers and from other runs of pytest.
    """
    ports = range(_LOWEST, first_ephemeral_port() - 1, 2)
    for port in random.SystemRandom().sample(ports, min(len(ports), 1000)):
        with suppress(OSError), ExitStack() as held:
            claim = held.enter_context(socket.socket(socket.AF_UNIX))
            claim.bind(f"\0gridlink-test-port-{port}")
            for number in (port, port + 1):
                held.enter_context(socket.socket()).bind(("", number))
            claim.detach()
            return port
    raise OSError(f"No port is free between {ports.start} and the ephemeral ones.")
