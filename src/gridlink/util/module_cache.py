"""Loads a rank's modules from one file, which spares a parallel file system most of its start.

`module_cache_writer.py` writes the file, and compares it with every source as a job begins. A
rank looks only at the sources' folders, which any installer changes. It imports from a changed
folder as usual. This module runs before all others, so it imports only what costs little.
"""

import marshal
import os
import sys
import zlib
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder, SourceFileLoader

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from types import CodeType

Version = tuple[int, ...]
Modules = dict[str, tuple[str, bytes]]
"""By name: the file, and its byte code. An extension module has none."""

_ENVIRONMENT = os.fsencode(f"{sys.version} {sys.prefix} {__file__}")


def location() -> str:
    cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return f"{cache}/gridlink/modules-{zlib.crc32(_ENVIRONMENT):08x}"


def version(path: str) -> Version:
    try:
        found = os.stat(path)
    except OSError:
        return ()
    return found.st_mtime_ns, found.st_ctime_ns, found.st_size


def encode(modules: Modules, versions: dict[str, Version]) -> bytes:
    content = marshal.dumps((modules, versions))
    return _checksum(content) + content


def read() -> tuple[Modules, dict[str, Version]]:
    """With the versions of their files and folders. Empty unless it is sound, and this user's."""
    try:
        with open(location(), "rb", buffering=0) as file:
            found, checksum, content = os.fstat(file.fileno()), file.read(4), file.readall()
    except OSError:
        return {}, {}
    is_own = found.st_uid == os.geteuid() and not found.st_mode & 0o022
    return marshal.loads(content) if is_own and checksum == _checksum(content) else ({}, {})


def _checksum(content: bytes) -> bytes:
    return zlib.crc32(content, zlib.adler32(_ENVIRONMENT)).to_bytes(4, "little")


def use() -> None:
    if not sys.flags.optimize and PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder(*read()))


def stop_using() -> None:
    sys.meta_path[:] = [each for each in sys.meta_path if not isinstance(each, _Finder)]


class _Loader(SourceFileLoader):
    code = b""

    def get_code(self, fullname: str) -> "CodeType | None":
        code, self.code = self.code, b""
        return marshal.loads(code) if code else super().get_code(fullname)


class _Finder:
    def __init__(self, modules: Modules, versions: dict[str, Version]) -> None:
        self._modules = {name: each for name, each in modules.items() if name not in sys.modules}
        self._versions = versions
        self._unchanged: dict[str, bool] = {}
        self._listings: dict[str, set[str] | None] = {}

    def invalidate_caches(self) -> None:
        self._unchanged, self._listings = {}, {}

    def find_spec(
        self, name: str, path: "Sequence[str] | None", target: object = None
    ) -> ModuleSpec | None:
        """Only where Python's own search would find the same file."""
        file, code = self._modules.pop(name, ("", b""))
        folder, is_package = os.path.dirname(file), file.endswith("/__init__.py")
        home = os.path.dirname(folder) if is_package else folder
        if not (file and self._is_first(home, name, path) and self._is_unchanged(folder)):
            return None
        spec = ModuleSpec(name, (_Loader if code else ExtensionFileLoader)(name, file), origin=file)
        if isinstance(spec.loader, _Loader):
            spec.loader.code = code
        spec.has_location, spec.submodule_search_locations = True, [folder] if is_package else None
        return spec

    def _is_unchanged(self, folder: str) -> bool:
        if (unchanged := self._unchanged.get(folder)) is None:
            unchanged = self._unchanged[folder] = version(folder) == self._versions[folder]
        return unchanged

    def _is_first(self, home: str, name: str, path: "Sequence[str] | None") -> bool:
        for entry in sys.path if path is None else path:
            if entry == home:
                return True
            if (names := self._names_in(entry)) is None or name.rpartition(".")[2] in names:
                break
        return False

    def _names_in(self, entry: str) -> set[str] | None:
        """None if they are unknown, as in a zip file."""
        if entry not in (listings := self._listings):
            try:
                listings[entry] = {name.partition(".")[0] for name in os.listdir(entry or ".")}
            except OSError as error:
                listings[entry] = set() if isinstance(error, FileNotFoundError) else None
        return listings[entry]
