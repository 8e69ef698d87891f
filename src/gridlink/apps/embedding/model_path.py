"""Where a compiled model's own Python finds its modules, if Gridlink has started the interpreter.

A process has one interpreter. Gridlink starts it without the job's variables, which may be meant
for another Python. A scheme that the model embeds later must still find what they name.
"""

import os
import shutil
import site
import sys
import traceback
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType


class _OwnModules:
    """Keeps Gridlink's later imports in its own environment."""

    def __init__(self, folders: Sequence[str]) -> None:
        self._folders = list(folders)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        callers = (frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_stack(None))
        if path is None and any(caller.startswith("gridlink.") for caller in callers):
            return PathFinder.find_spec(name, self._folders)
        return None


def restore() -> None:
    """Puts PYTHONPATH first, and then the packages of the Python that the job would start."""
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _OwnModules(sys.path))
    python = Path(shutil.which("python3") or sys.executable).absolute()
    homes = os.environ.get("PYTHONHOME") or str(python.parent.parent)
    own = list(sys.path)
    for folder in site.getsitepackages(homes.split(os.pathsep)):
        if folder not in own and os.path.isdir(folder):
            site.addsitedir(folder)  # It also reads the .pth files of editable installs.
    packages = [folder for folder in sys.path if folder not in own]
    named = filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))
    sys.path[:] = [*map(os.path.abspath, named), *packages, *own]
