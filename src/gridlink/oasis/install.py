"""Builds the library in OASIS3-MCT's layout, so that a model's own build script finds it."""

import shlex
import shutil
import tempfile
from pathlib import Path

from gridlink.apps.embedding import build
from gridlink.errors import ConfigError

_SOURCES = build.SOURCES / "oasis"
_MODULES = "constants.f90", "bridge.f90", "sections.f90", "mod_oasis.f90", "mod_prism.f90"
_MODULE_FOLDERS = (
    "include",
    *(
        f"{tree}/lib/{part}"
        for tree in ("build", "build-static")
        for part in ("psmile.MPI1", "mct")
    ),
)
_OWN_NAMES = "-Dgridlink_call=gridlink_oasis_call", "-Dgridlink_message=gridlink_oasis_message"
"""So that a model may link libgridlink too."""


def install(prefix: Path, cc: str, fc: str) -> None:
    prefix = prefix.absolute()
    if build.libpython().suffix == ".a":
        raise ConfigError(
            "This Python has no shared library, and a model's build could not link its static one "
            "unchanged. Install Gridlink in a Python that has, such as Debian's or conda-forge's."
        )
    try:
        for folder in ("lib", *_MODULE_FOLDERS):
            (prefix / folder).mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=prefix) as scratch:
            _compile(prefix, shlex.split(cc), shlex.split(fc), Path(scratch))
    except OSError as error:
        raise ConfigError(f"Cannot install into {prefix}: {error}.") from None


def _compile(prefix: Path, cc: list[str], fc: list[str], scratch: Path) -> None:
    try:
        for module in _MODULES:
            build.run([*fc, *build.FLAGS, _SOURCES / module], scratch)
    except ConfigError as error:
        raise ConfigError(
            f"{shlex.join(fc)} cannot compile the library. With --fc, name the MPI wrapper that "
            f"builds your models. It needs the assumed-rank arrays of Fortran 2018.\n{error}"
        ) from None
    build.compile_embedded([*cc, *_OWN_NAMES], _SOURCES / "calls.c", "oasis.calls", scratch)
    main = scratch / "libpsmile.MPI1.a"
    build.run(["ar", "rcs", main, *sorted(scratch.glob("*.o"))])
    for unused in ("libmct.a", "libmpeu.a"):
        build.run(["ar", "rcs", unused], scratch)
    # Builds name these four files and no others, so the last is a script that adds Python.
    python = build.signpost(cc, main, prefix / "lib/libgridlink_oasis_py.so")
    (scratch / "libscrip.a").write_text(f'INPUT("{python}" -lm -lpthread)\n')
    for archive in scratch.glob("*.a"):
        archive.replace(prefix / "lib" / archive.name)
    for folder in _MODULE_FOLDERS:
        for made in scratch.glob("*.mod"):
            shutil.copy(made, prefix / folder)
