"""How a component's command starts its ranks. Every launcher asks here.

Most commands are one rank, and are run once for each. One that calls a launcher is run once. The
run file may say which, and otherwise the command's words do. A rank catches a wrong guess when it
joins: see `client/net/discovery.py`.
"""

import re
from typing import Literal

from msgspec import UNSET

from gridlink.config.spec import ComponentSpec

Starts = Literal["one rank", "its ranks", "and places its ranks"]

_WRAPPER = r"\w+=(?:\"[^\"]*\"|'[^']*'|\S*)|env|exec|time|nice|nohup|timeout\s+[\d.]+[smhd]?"
_PROGRAM = (
    r"(?:\S*/)?(?:mpirun|mpiexec|srun|aprun|ibrun|jsrun|ccc_mprun)(?:\.(?!sh\b|py\b)\w+)?"
    r"|flux\s+run|\$\{?(?:MPIRUN|MPIEXEC)\}?"
)
_LAUNCHER = re.compile(rf"(?:^|[;&|(\n])\s*(?:(?:{_WRAPPER})\s+)*+[\"']?(?:{_PROGRAM})[\"']?\s")
_SRUN_OPTIONS = re.compile(r"\bsrun[\"']?((?:\s+(?:-[AJDeino]\s+\S+|-\S+|[\d$\"]\S*))*)")
_SRUN_PLACES = re.compile(
    r"\s(?:-[BFGNcmrwx]|--(?:node|relative|distribution|exclu|exact|overlap|gres|gpus|tres"
    r"|cpus-per|ntasks-per|het-group))"
)
_MPIRUN_PLACES = re.compile(r"\s(?:-H|--?(?:hosts?|hostfile|machinefile|rankfile))[\s=]")
_BINDS = re.compile(r"-bind|-cpu-(?:set|list)|-cpus-per|rankfile|\s-rf\s|:pe[=-]", re.IGNORECASE)


def starts(spec: ComponentSpec) -> Starts:
    if not (has_launcher(spec.command) if spec.starts_ranks is UNSET else spec.starts_ranks):
        return "one rank"
    options = " ".join(_SRUN_OPTIONS.findall(spec.command))
    places = _SRUN_PLACES.search(options) or _MPIRUN_PLACES.search(spec.command)
    return "and places its ranks" if places else "its ranks"


def has_launcher(command: str) -> bool:
    return bool(_LAUNCHER.search(command))


def chooses_cores(command: str) -> bool:
    return bool(_BINDS.search(command))


def calls_srun(command: str) -> bool:
    return bool(_SRUN_OPTIONS.search(command))
