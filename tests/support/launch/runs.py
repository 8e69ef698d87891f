"""Run files for `model.py`, and machines with a folder and a loopback address each."""

import shlex
from hashlib import sha256
from pathlib import Path

from tests.harness import gridlink_command
from tests.support.ports import free_port

MODEL = f"python {shlex.quote(str(Path(__file__).with_name('model.py')))}"
STEPS = 12
EVERY_STEP = list(range(STEPS))
HOSTS = [f"127.0.0.{n}" for n in range(1, 65)]


def free_seeds():
    """Three addresses for `--seeds`. Each seed needs its port and the next."""
    port = free_port()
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
