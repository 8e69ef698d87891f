"""Run files for `model.py`, and machines with a folder and a loopback address each."""

import random
import shlex
import socket
from contextlib import ExitStack, suppress
from hashlib import sha256
from pathlib import Path

from tests.harness import gridlink_command

MODEL = f"python {shlex.quote(str(Path(__file__).with_name('model.py')))}"
STEPS = 12
EVERY_STEP = list(range(STEPS))
HOSTS = [f"127.0.0.{n}" for n in range(1, 65)]


def free_seeds():
    """Each seed needs its port and the next, below those that the kernel gives to connections.

    The ports are unbound while a seed starts or is dead. So a socket's name keeps other tests from
    drawing them, until this process ends.
    """
    while True:
        with suppress(OSError), ExitStack() as held:
            port = random.SystemRandom().randrange(10000, 20000, 2)
            for host in HOSTS[:3]:
                for number in (port, port + 1):
                    held.enter_context(socket.create_server((host, number)))
            claim = held.enter_context(socket.socket(socket.AF_UNIX))
            claim.bind(f"\0gridlink-test-seeds-{port}")
            claim.detach()
            return ",".join(f"{host}:{port}" for host in HOSTS[:3])


def token_file(run):
    """The runs of one test have one token, and no other test's has it."""
    path = run.path / "secret"
    if not path.exists():
        path.touch(0o600)
        path.write_text(sha256(bytes(run.path.parent)).hexdigest()[:32] + "\n")
    return path


def start_machine(run, seeds, index, share, *options):
    return run.start(
        gridlink_command(
            *("broker", run.file, "--dir", run.path / f"disk{index}", "--name", f"m{index}"),
            *("--seeds", seeds, "--token-file", token_file(run), "--listen", HOSTS[index]),
            *("--machine", f"m{index}", "--share", share, *options),
        )
    )


def coupled(checkpoints=False, ranks=2, viewer=False):
    """An ocean and an atmosphere that read each other at every second of model time."""
    text = '[timeouts]\nlost = "60s"\n'
    for name, other in [("ocean", "atmosphere"), ("atmosphere", "ocean")]:
        text += f"""
[components.{name}]
ranks = {ranks}
command = "{MODEL} {name} {STEPS}"
{"checkpoint_every = 4" if checkpoints else ""}
outputs.state = {{ every = 1, fields = ["x"] }}
inputs.partner = "{other}.state"
"""
    if viewer:
        text += f"""
[components.viewer]
ranks = 2
command = "{MODEL} viewer {STEPS}"
inputs.sea = "ocean.state"
"""
    return text


def reads(run, component, rank=0):
    return [int(t) for t in (run.path / f"{component}.{rank}.reads").read_text().split()]
