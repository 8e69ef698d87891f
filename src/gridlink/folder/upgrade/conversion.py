"""The one place where a folder that an earlier release wrote is brought to this one's format.

The manifest's format number is raised last, by one rename. After a crash before that, the next
start takes every step again. So each step must be repeatable, and must leave the folder whole.
"""

from collections.abc import Callable

from gridlink.wire.folder import FORMAT, RunFolder

STEPS: tuple[Callable[[RunFolder], None], ...] = ()
"""They run in this order, after every refusal and after any edit that the same start makes."""


def convert(folder: RunFolder) -> None:
    """Take every step, if the folder needs them. The caller has its turn, and then calls `create`,
    which seals the folder and raises its format."""
    if folder.manifest_file.exists() and folder.manifest().format < FORMAT:
        for step in STEPS:
            step(folder)
