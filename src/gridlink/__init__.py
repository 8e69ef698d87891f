"""Gridlink: gridded fields between separately running parallel simulations."""

import os

from gridlink.util import module_cache as _module_cache

if "GRIDLINK_RUN" in os.environ:  # That run's launcher has checked the cache.
    _module_cache.use()

from importlib import import_module
from typing import TYPE_CHECKING, Any

from gridlink.errors import (
    ConfigError,
    DataLost,
    Deadlock,
    EndOfStream,
    GridlinkError,
    NotSaved,
    OutOfRange,
    PeerLost,
    PeerStalled,
    ReplayMismatch,
    RunStopped,
    StepReleased,
    Timeout,
    UsageError,
)
from gridlink.upgrade import EARLIER_GRIDS

if TYPE_CHECKING:
    from gridlink.client.frame import Frame
    from gridlink.client.join import attach, join
    from gridlink.client.link import Link, Receipt
    from gridlink.client.net.discovery import find_rank
    from gridlink.grids.grid import Grid
    from gridlink.run_handle import RunHandle

__all__ = [
    "ConfigError",
    "DataLost",
    "Deadlock",
    "EndOfStream",
    "Frame",
    "Grid",
    "GridlinkError",
    "Link",
    "NotSaved",
    "OutOfRange",
    "PeerLost",
    "PeerStalled",
    "Receipt",
    "ReplayMismatch",
    "RunHandle",
    "RunStopped",
    "StepReleased",
    "Timeout",
    "UsageError",
    "attach",
    "find_rank",
    "join",
]

# These load numpy, which starts threads, and which most commands do not need.
_MODULES = {
    "Frame": "client.frame",
    "Grid": "grids.grid",
    "Link": "client.link",
    "Receipt": "client.link",
    "RunHandle": "run_handle",
    "attach": "client.join",
    "find_rank": "client.net.discovery",
    "join": "client.join",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'gridlink' has no attribute {name!r}")
    if os.environ.get(EARLIER_GRIDS) == "1":
        import_module("gridlink.upgrade.grids").defer_all_refusals()
    found = globals()[name] = getattr(import_module(f"gridlink.{_MODULES[name]}"), name)
    return found
