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
from contextlib import suppress
from pathlib import Path

import xxhash

from gridlink.errors import ConfigError
from gridlink.util.own_files import ONLY_OWNER_WRITES, secure_folder

SOURCES = Path(__file__).with_name("sources")

FLAGS = "-c", "-O2", "-fPIC"
_HEADER = "ISO_Fortran_binding.h"
_STUBS = "void gridlink_check(int status) {}\n"
"""What the probe links in place of the library, so that it needs no Python."""
_STARTS = "Py_Initialize", "Py_InitializeEx", "Py_InitializeFromConfig", "Py_IsInitialized"
_WRAPPED = "-Wl" + "".join(f",--wrap={name}" for name in _STARTS)
"""See bindings/models_python.c."""


class Library:
    """libgridlink under a prefix, which by default lies in the user's cache."""

    def __init__(self, cc: str = "cc", fc: str = "", prefix: Path | None = None) -> None:
        """Without `fc`, the Fortran module is built if gfortran is installed."""
        self._cc = shlex.split(cc)
        self._fc = shlex.split(fc or ("gfortran" if shutil.which("gfortran") else ""))
        self._key = self._hash_of_inputs()
        cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
        self.prefix = (prefix or cache / "gridlink" / self._key).absolute()
        self._is_cached = prefix is None
        self.pkg_config_path = self.prefix / "lib" / "pkgconfig"
        self.cflags = [f"-I{self.prefix}/include"]
        self._static = libpython().suffix == ".a"
        # Extension modules find the symbols of a static libpython in the program itself.
        python = [str(libpython()), "-Wl,--export-dynamic"] if self._static else ["-lgridlink_py"]
        self._needs = [*python, _WRAPPED, "-lm", "-lpthread", "-ldl", "-lutil"]
        self.libs = [f"-L{self.prefix}/lib", "-lgridlink", *self._needs]

    def build(self) -> None:
        """Do nothing if it is built already. Many processes may call at once, as under make -j."""
        stamp = self.prefix / "lib" / "gridlink.built"
        try:
            if self._is_cached:
                secure_folder(self.prefix.parent, ONLY_OWNER_WRITES, ())
                secure_folder(self.prefix, ONLY_OWNER_WRITES)
            if _holds(stamp, self._key):
                return
            for folder in ("include", "lib/pkgconfig", "lib/cmake/Gridlink"):
                (self.prefix / folder).mkdir(parents=True, exist_ok=True)
            with stamp.open("a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not _holds(stamp, self._key):
                    lock.truncate(0)
                    # Not in /tmp, where the probe may not be allowed to run.
                    with tempfile.TemporaryDirectory(dir=self.prefix) as scratch:
                        self._compile(Path(scratch))
                    self._write_finders()
                    lock.write(self._key)
        except OSError as error:
            raise ConfigError(f"Cannot build libgridlink: {error}. Try another --into.") from None

    def _hash_of_inputs(self) -> str:
        compilers = [
            (command, run([*command, "--version"])) for command in (self._cc, self._fc) if command
        ]
        hasher = xxhash.xxh3_64(repr((_python(), _folders(), sys.version, compilers)).encode())
        for source in (Path(__file__), *sorted(SOURCES.glob("*.*"))):
            hasher.update(source.read_bytes())
        return hasher.hexdigest()

    def _compile(self, scratch: Path) -> None:
        compile_embedded(self._cc, SOURCES / "gridlink.c", "apps.embedding.calls", scratch)
        headers = f"-I{sysconfig.get_path('include')}"
        run([*self._cc, *FLAGS, headers, SOURCES / "models_python.c"], scratch)
        if self._fc:
            self._compile_module(scratch)
            self._compile_descriptor(scratch)
        run(["ar", "rcs", "libgridlink.a", *sorted(scratch.glob("*.o"))], scratch)
        shutil.copy(scratch / "libgridlink.a", self.prefix / "lib")
        for file in (SOURCES / "gridlink.h", *scratch.glob("*.mod")):
            shutil.copy(file, self.prefix / "include")
        if not self._static:
            signpost(self._cc, scratch / "libgridlink.a", self.prefix / "lib/libgridlink_py.so")

    def _compile_module(self, scratch: Path) -> None:
        try:
            run([*self._fc, *FLAGS, SOURCES / "gridlink_c.f90"], scratch)
            run([*self._fc, *FLAGS, "-o", "module.o", SOURCES / "gridlink.f90"], scratch)
        except ConfigError as error:
            raise ConfigError(
                f"{shlex.join(self._fc)} cannot compile Gridlink's module, which needs the "
                "assumed-rank arrays of Fortran 2018. gfortran 12 and flang 22 have them, and "
                f"flang 19 has not. Name another compiler with --fc.\n{error}"
            ) from None

    def _compile_descriptor(self, scratch: Path) -> None:
        """With the first ISO_Fortran_binding.h by which the compiler's arrays are read rightly.

        The header is copied, since its folder may hold others that do not suit the C compiler.
        """
        trial, failure = scratch / "trial", None
        trial.mkdir()
        (trial / "stubs.c").write_text(_STUBS)
        run([*self._cc, *FLAGS, "stubs.c"], trial)
        probe = "-I..", SOURCES / "probe.f90", "../gridlink_c.o", "../descriptor.o", "stubs.o"
        for header in (None, *_headers_of(self._fc)):
            try:
                if header:
                    shutil.copyfile(header, trial / header.name)
                run([*self._cc, *FLAGS, "-Itrial", SOURCES / "descriptor.c"], scratch)
                run([*self._fc, "-o", "probe", *probe], trial)
                run([trial / "probe"], trial)
                return
            except ConfigError as error:
                failure = error
        raise ConfigError(
            f"Found no {_HEADER} by which C reads the arrays of {shlex.join(self._fc)} rightly. "
            f'Give the folder of that compiler\'s own, as in --cc "cc -I FOLDER".\n{failure}'
        )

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


def compile_embedded(cc: list[str], source: Path, calls: str, scratch: Path) -> None:
    """A C file, and the interpreter through which it calls the module `calls`."""
    headers = Path(sysconfig.get_path("include"))
    if not (headers / "Python.h").exists():
        raise ConfigError(
            f"{headers} has no Python.h. Install Python's development files (python3-dev)."
        )
    path, *folders = (json.dumps(p, ensure_ascii=False) for p in (_python(), *_folders()))
    (scratch / "python_path.h").write_text(
        f'#define GRIDLINK_CALLS "gridlink.{calls}"\n'
        f"#define GRIDLINK_PYTHON {path}\n"
        f"#define GRIDLINK_FOLDERS {''.join(f'{folder}, ' for folder in folders)}\n"
    )
    includes = "-I.", f"-I{SOURCES}", f"-I{headers}"
    run([*cc, *FLAGS, "-D_GNU_SOURCE", *includes, source, SOURCES / "interpreter.c"], scratch)


def signpost(cc: list[str], archive: Path, made: Path) -> Path:
    """A stand-in for libpython at link time, which makes the model load it by its full path.

    With -L and -rpath instead, a conda environment's MPI, netCDF and libgfortran would take
    the place of the model's own, since they lie in the same folder.
    """
    symbols = set(
        re.findall(r"(?:\b|__real_)(_?Py\w+)", run(["nm", "-u", archive.name], archive.parent))
    )
    source = archive.with_name("signpost.c")
    source.write_text("".join(f"void {symbol}(void) {{}}\n" for symbol in symbols))
    run([*cc, "-shared", "-fPIC", f"-Wl,-soname,{libpython()}", "-o", made, source])
    return made


def _python() -> str:
    """This interpreter, the same whether it was started as python or as python3."""
    return str(Path(sys.executable).with_name(f"python{sysconfig.get_python_version()}"))


def _folders() -> list[str]:
    """PYTHONPATH, if that is how Gridlink itself is found, as under Spack or `pip --target`."""
    given = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    folders = [Path(folder).resolve() for folder in given if folder]
    return list(map(str, folders)) if Path(__file__).resolve().parents[3] in folders else []


def _headers_of(fc: list[str]) -> list[Path]:
    """Those installed with a Fortran compiler, which may stand behind a wrapper such as mpifort."""
    found = []
    for folder in re.findall(r"InstalledDir: (.+)", run([*fc, "--version"])):
        found.append(Path(folder).parent / "include/flang" / _HEADER)
    with suppress(ConfigError):
        found.append(Path(run([*fc, f"-print-file-name=include/{_HEADER}"]).strip()))
    home = Path(shutil.which(fc[0]) or fc[0]).resolve().parents[1]
    for folder in ("include/flang", "include", "opt/compiler/include", "compiler/include"):
        found.append(home / folder / _HEADER)
    return [header for header in dict.fromkeys(found) if os.path.isfile(header)]


def libpython() -> Path:
    setting = sysconfig.get_config_vars()
    shared = Path(setting["LIBDIR"], f"libpython{setting['LDVERSION']}.so")
    for library in (shared, Path(setting["LIBPL"], setting["LIBRARY"])):
        if library.exists():
            return library.resolve()
    raise ConfigError(
        f"{shared.parent} has no {shared.name}. Install Python's library: python3-dev on Debian, "
        "or libpython with conda."
    )


def _holds(stamp: Path, key: str) -> bool:
    return stamp.exists() and stamp.read_text() == key


def run(command: Sequence[str | Path], folder: Path | None = None) -> str:
    try:
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    except OSError as error:
        raise ConfigError(
            f"Cannot run {command[0]}: {error.strerror}. Name the compilers with --cc and --fc."
        ) from None
    if done.returncode:
        raise ConfigError(f"{shlex.join(map(str, command))} failed:\n{done.stdout}{done.stderr}")
    return done.stdout
