"""The names of a run's folder that the libraries beneath Gridlink cannot use."""

import os
from pathlib import Path

from gridlink.config.spec import RunSpec, own_program
from gridlink.errors import ConfigError

_LONGEST = 512 - len("/cluster.sqlite-journal")
"""SQLite's limit, once it has followed all links."""


def require_usable(path: Path) -> None:
    try:
        str(path).encode()
    except UnicodeEncodeError:
        raise ConfigError(f"The name {path!s} is not in UTF-8. Give another --dir.") from None
    if (length := len(os.fsencode(os.path.realpath(path)))) > _LONGEST:
        raise ConfigError(
            f"The path of {path} has {length} bytes, and may have {_LONGEST}. Give another --dir."
        )


def require_archivable(path: Path, run: RunSpec) -> None:
    """The netCDF library takes a backslash for a slash."""
    for name, spec in run.components.items() if "\\" in str(path) else ():
        if own_program(spec) == "archive" and "--out" not in spec.command:
            raise ConfigError(
                f"{name} cannot write to {path}, whose name has a backslash. Give it another "
                "folder with --out, or give another --dir."
            )
