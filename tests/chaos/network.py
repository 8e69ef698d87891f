"""A network namespace and a host name for each machine, joined by a bridge.

This process first moves to a namespace of its own, so the host's network is never touched. No
namespace has a name, so each ends with its last process.
"""

import ctypes
import os
import shutil
import subprocess
from functools import partial

from gridlink.util.orphans import die_with

_CLONE_NEWNET = 0x40000000
_SWITCH = 253
_TOOLS = "ip", "nft", "nsenter", "unshare"
_TABLE = """
table ip chaos {
    set unheard { type ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr @unheard drop; }
    chain lossy { type filter hook input priority 1; }
}
"""


def leave_host_network():
    """False if this process lacks the tools or the rights."""
    return all(map(shutil.which, _TOOLS)) and ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0


def address(machine):
    return f"10.1.0.{machine + 1}"


def _interface(name, machine, count):
    """Neighbours are fixed, since all namespaces share one table of about 1,000 learnt ones."""
    lines = [
        f"link set {name} address 02:00:00:00:00:{machine:02x} up",
        f"address add {address(machine)}/24 dev {name}",
        "link set lo up",
        *(
            f"neighbour add {address(other)} lladdr 02:00:00:00:00:{other:02x} dev {name}"
            for other in (*range(count), _SWITCH)
        ),
    ]
    return "\n".join(lines) + "\n"


def _run(*command, script):
    subprocess.run(command, input=script, text=True, check=True)


class Network:
    """To be made only after `leave_host_network` has succeeded."""

    def __init__(self, names):
        self._anchors, self._cuts = [], []
        self._count = len(names)
        bridge = "link add name switch type bridge\n" + _interface("switch", _SWITCH, len(names))
        _run("ip", "-batch", "-", script=bridge)
        for machine, name in enumerate(names):
            self._add(machine, name)

    def _add(self, machine, name):
        anchor = subprocess.Popen(
            ["unshare", "--net", "--uts", "sh", "-c", f"hostname {name} && echo && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            preexec_fn=partial(die_with, os.getpid()),
        )
        self._anchors.append(anchor)
        anchor.stdout.readline()
        outside = (
            f"link add name port{machine} type veth peer name eth0 netns {anchor.pid}\n"
            f"link set port{machine} master switch up\n"
        )
        inside = _interface("eth0", machine, self._count)
        _run("ip", "-batch", "-", script=outside)
        _run(*self.enter(machine), "ip", "-batch", "-", script=inside)
        _run(*self.enter(machine), "nft", "-f", "-", script=_TABLE)

    def enter(self, machine):
        """The words that run a command on a machine."""
        return ["nsenter", "--target", str(self._anchors[machine].pid), "--net", "--uts"]

    def cut(self, paths):
        """Silently lose all packets on these (sender, receiver) paths."""
        self._cuts += paths
        self._apply(paths)

    def heal(self, paths):
        for path in paths:
            self._cuts.remove(path)
        self._apply(paths)

    def lose(self, machine, percent):
        """Of the packets that reach this machine from others, until it is told another share."""
        rule = f"add rule ip chaos lossy iifname eth0 numgen random mod 100 < {percent} drop"
        script = "flush chain ip chaos lossy\n" + rule * bool(percent) + "\n"
        _run(*self.enter(machine), "nft", "-f", "-", script=script)

    def shut(self, machine, port, sender=None, but_for=0):
        """To all of the sender but one process's open connections. With no sender, to nobody."""
        script = "flush chain ip chaos lossy\n"
        if sender is not None:
            flows = subprocess.check_output([*self.enter(sender), "ss", "-tanpH"], text=True)
            own = (flow.split()[3] for flow in flows.splitlines() if f"pid={but_for}," in flow)
            ports = ", ".join({each.rpartition(":")[2] for each in own})
            source = f"ip saddr {address(sender)} tcp sport != {{ {ports} }}"
            script += f"add rule ip chaos lossy {source} tcp dport {port} drop\n"
        _run(*self.enter(machine), "nft", "-f", "-", script=script)

    def limit(self, machine, mbit):
        """Both ways: where packets leave the machine, and where they leave the switch for it."""
        bucket = f"root tbf rate {mbit}mbit burst 128kb latency 50ms" if mbit else "root pfifo"
        for place, device in [(self.enter(machine), "eth0"), ([], f"port{machine}")]:
            _run(*place, "tc", "qdisc", "replace", "dev", device, *bucket.split(), script="")

    def _apply(self, paths):
        changes = []
        for machine in {receiver for _, receiver in paths}:
            senders = {address(sender) for sender, receiver in self._cuts if receiver == machine}
            script = "flush set ip chaos unheard"
            script += "".join(f"; add element ip chaos unheard {{ {ip} }}" for ip in senders)
            changes.append(subprocess.Popen([*self.enter(machine), "nft", script]))
        assert not any([change.wait() for change in changes]), "nft failed"  # noqa: C419

    def close(self):
        for anchor in self._anchors:
            anchor.communicate()
