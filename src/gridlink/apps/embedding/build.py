"""Compiles libgridlink for this Python and the user's compilers.

A Fortran module suits only the compiler that made it, and the library only the Python that it
embeds, so the package carries the sources. The library is static: a model that has been linked
needs nothing from the folder it was built in.
"""

import fcntl
import importlib.metadata
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from collections.abc import Sequence
from pathlib import Path

import xxhash

from gridlink.errors import ConfigError

SOURCES = Path(__file__).with_name("sources")


class Library:
    """libgridlink under a prefix, which by default lies in the user's cache."""

    def __init__(self, cc: str = "cc", fc: str = "", prefix: Path | None = None) -> None:
        """Without `fc`, the Fortran module is built if gfortran is installed."""
        self._cc = shlex.split(cc)
        self._fc = shlex.split(fc or ("gfortran" if shutil.which("gfortran") else ""))
        self._key = self._hash_of_inputs()
        cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
        self.prefix = (prefix or cache / "gridlink" / self._key).absolute()
        self.pkg_config_path = self.prefix / "lib" / "pkgconfig"
        self.cflags = [f"-I{self.prefix}/include"]
        self._static = _libpython().suffix == ".a"
        # Extension modules find the symbols of a static libpython in the program itself.
        python = [str(_libpython()), "-Wl,--export-dynamic"] if self._static else ["-lgridlink_py"]
        self._needs = [*python, "-lm", "-lpthread", "-ldl", "-lutil"]
        self.libs = [f"-L{self.prefix}/lib", "-lgridlink", *self._needs]

    def build(self) -> None:
        """Do nothing if it is built already. Many processes may call at once, as under make -j."""
        stamp = self.prefix / "lib" / "gridlink.built"
        try:
            if _holds(stamp, self._key):
                return
            for folder in ("include", "lib/pkgconfig", "lib/cmake/Gridlink"):
                (self.prefix / folder).mkdir(parents=True, exist_ok=True)
            with stamp.open("a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not _holds(stamp, self._key):
                    lock.truncate(0)
                    with tempfile.TemporaryDirectory() as scratch:
                        self._compile(Path(scratch))
                    self._write_finders()
                    lock.write(self._key)
        except OSError as error:
            raise ConfigError(f"Cannot build libgridlink: {error}. Try another --into.") from None

    def _hash_of_inputs(self) -> str:
        compilers = [
            (command, _run([*command, "--version"])) for command in (self._cc, self._fc) if command
        ]
        hasher = xxhash.xxh3_64(repr((_python(), sys.version, compilers)).encode())
        for source in (Path(__file__), *sorted(SOURCES.glob("*.*"))):
            hasher.update(source.read_bytes())
        return hasher.hexdigest()

    def _compile(self, scratch: Path) -> None:
        headers = Path(sysconfig.get_path("include"))
        if not (headers / "Python.h").exists():
            raise ConfigError(
                f"{headers} has no Python.h. Install Python's development files (python3-dev)."
            )
        path = json.dumps(_python(), ensure_ascii=False)
        (scratch / "python_path.h").write_text(f"#define GRIDLINK_PYTHON {path}\n")
        c_files = ["gridlink.c", "interpreter.c", *(["descriptor.c"] if self._fc else [])]
        flags = ["-c", "-O2", "-fPIC"]
        _run([*self._cc, *flags, "-I.", f"-I{headers}", *(SOURCES / f for f in c_files)], scratch)
        if self._fc:
            _run([*self._fc, *flags, SOURCES / "gridlink_c.f90"], scratch)
            _run([*self._fc, *flags, "-o", "module.o", SOURCES / "gridlink.f90"], scratch)
        _run(["ar", "rcs", "libgridlink.a", *sorted(scratch.glob("*.o"))], scratch)
        shutil.copy(scratch / "libgridlink.a", self.prefix / "lib")
        for file in (SOURCES / "gridlink.h", *scratch.glob("*.mod")):
            shutil.copy(file, self.prefix / "include")
        if not self._static:
            self._compile_signpost(scratch)

    def _compile_signpost(self, scratch: Path) -> None:
        """A stand-in for libpython at link time, which makes the model load it by its full path.

        With -L and -rpath instead, a conda environment's MPI, netCDF and libgfortran would take
        the place of the model's own, since they lie in the same folder.
        """
        symbols = set(re.findall(r"\b_?Py\w+", _run(["nm", "-u", "libgridlink.a"], scratch)))
        (scratch / "signpost.c").write_text("".join(f"void {s}(void) {{}}\n" for s in symbols))
        made = self.prefix / "lib" / "libgridlink_py.so"
        flags = ["-shared", "-fPIC", f"-Wl,-soname,{_libpython()}", "-o", str(made)]
        _run([*self._cc, *flags, "signpost.c"], scratch)

    def _write_finders(self) -> None:
        version = importlib.metadata.version("gridlink")
        (self.pkg_config_path / "gridlink.pc").write_text(
            "Name: gridlink\n"
            "Description: Gridded fields between parallel simulations\n"
            f"Version: {version}\n"
            f"Cflags: {shlex.join(self.cflags)}\n"
            f"Libs: {shlex.join(self.libs)}\n"
        )
        (self.prefix / "lib/cmake/Gridlink/GridlinkConfig.cmake").write_text(
            f'set(Gridlink_VERSION "{version}")\n'
            "if(NOT TARGET Gridlink::gridlink)\n"
            "  add_library(Gridlink::gridlink STATIC IMPORTED)\n"
            "  set_target_properties(Gridlink::gridlink PROPERTIES\n"
            f'    IMPORTED_LOCATION "{self.prefix}/lib/libgridlink.a"\n'
            f'    INTERFACE_INCLUDE_DIRECTORIES "{self.prefix}/include"\n'
            f'    INTERFACE_LINK_LIBRARIES "{";".join(self._needs)}"\n'
            f'    INTERFACE_LINK_DIRECTORIES "{self.prefix}/lib")\n'
            "endif()\n"
        )


def _python() -> str:
    """This interpreter, the same whether it was started as python or as python3."""
    return str(Path(sys.executable).with_name(f"python{sysconfig.get_python_version()}"))


def _libpython() -> Path:
    setting = sysconfig.get_config_vars()
    shared = Path(setting["LIBDIR"], f"libpython{setting['LDVERSION']}.so")
    return shared.resolve() if shared.exists() else Path(setting["LIBPL"], setting["LIBRARY"])


def _holds(stamp: Path, key: str) -> bool:
    return stamp.exists() and stamp.read_text() == key


def _run(command: Sequence[str | Path], folder: Path | None = None) -> str:
    try:
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    except OSError as error:
        raise ConfigError(
            f"Cannot run {command[0]}: {error.strerror}. Name the compilers with --cc and --fc."
        ) from None
    if done.returncode:
        raise ConfigError(f"{shlex.join(map(str, command))} failed:\n{done.stdout}{done.stderr}")
    return done.stdout
