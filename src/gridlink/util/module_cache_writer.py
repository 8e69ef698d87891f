"""Keeps the file of `module_cache.py` up to date. A rank that lacks it only starts slower."""

import marshal
import os
import subprocess
import sys
from contextlib import suppress
from importlib import import_module
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from pathlib import Path
from tempfile import NamedTemporaryFile

from gridlink.errors import ConfigError
from gridlink.util import module_cache

_OF_A_RANK = (
    "gridlink.client.join",
    "gridlink.apps.embedding.calls",
    "gridlink.apps.embedding.model_path",
)
_PATIENCE = 60


def refresh() -> None:
    """A new process writes it, since this one has other modules than a rank."""
    _, versions = module_cache.read()
    if versions and all(module_cache.version(path) == was for path, was in versions.items()):
        return
    folder = Path(module_cache.location()).parent
    if not folder.is_absolute():  # The user has no home.
        return
    program = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import write; write()"
    search = [*map(os.path.abspath, sys.path), str(Path(__file__).parents[2])]
    with suppress(OSError, subprocess.TimeoutExpired):
        folder.mkdir(parents=True, exist_ok=True)
        if os.access(folder, os.W_OK):
            command = [sys.executable, "-I", "-c", program, *search]
            subprocess.run(command, input=b"", capture_output=True, timeout=_PATIENCE)
    _remove_if_misleading()


def _remove_if_misleading() -> None:
    """A rank sees that a folder has changed, but not that a file was patched in place."""
    versions = module_cache.read()[1]
    changed = {path for path, was in versions.items() if module_cache.version(path) != was}
    patched = {p for p in changed if os.path.isfile(p) and os.path.dirname(p) not in changed}
    try:
        if patched:
            Path(module_cache.location()).unlink(missing_ok=True)
    except OSError as error:
        raise ConfigError(
            f"Ranks would run an old {min(patched)} from the cache {module_cache.location()}, "
            f"which cannot be removed: {error.strerror}. Set XDG_CACHE_HOME to another folder."
        ) from None


def write() -> None:
    for name in _OF_A_RANK:
        import_module(name)
    modules, versions = module_cache.Modules(), dict[str, module_cache.Version]()
    for name, module in list(sys.modules.items()):
        loader = getattr(module, "__loader__", None)
        if isinstance(loader, SourceFileLoader | ExtensionFileLoader) and loader.name == name:
            for path in (loader.path, os.path.dirname(loader.path)):
                versions.setdefault(path, module_cache.version(path))
            code = loader.get_code(name)  # After its version, in case it changes meanwhile.
            modules[name] = loader.path, marshal.dumps(code) if code else b""
    target = Path(module_cache.location())
    with suppress(FileNotFoundError), NamedTemporaryFile(dir=target.parent) as draft:
        draft.write(module_cache.encode(modules, versions))
        draft.flush()
        os.replace(draft.name, target)
