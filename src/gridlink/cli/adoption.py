"""The work of `gridlink adopt`. Each function yields what there is to tell the user."""

from collections.abc import Iterator, Sequence
from functools import partial
from os.path import normpath
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps.archive import hooks, retired
from gridlink.cli.abandoned_files import prepare
from gridlink.client.offline import recording_manifest
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.folder.past import seal_now
from gridlink.util.file_errors import StrictPath
from gridlink.util.outside import notes
from gridlink.util.outside.claims import is_recording
from gridlink.wire.folder import RunFolder


def adopt(folder: RunFolder, named: Sequence[Path], lag: int | None) -> Iterator[str]:
    """The folders that are `named`, or else all that the run knows."""
    handle, run = RunHandle(folder), folder.manifest().run
    for root in named:
        if not (is_recording(root) or retired.inputs_in(root)):
            raise ConfigError(f"{root} holds no archive and no recording.")
    if not seal_now(folder).seal:
        raise ConfigError(
            f"{folder.path} is one machine's part of a run, and does not know the run's starts. "
            "Start the brokers without ranks, as `gridlink broker` does with no --share, and give "
            "this command again."
        )
    prepare(handle)
    claimant, has_any = hooks.claimant(handle), False
    for root in map(StrictPath, named or notes.known_folders(folder.path)):
        if is_recording(root):
            inputs = recording_manifest.adopt(folder, claimant, root)
        else:
            inputs = retired.adopt(handle, claimant, root, partial(_stretch_lag, run, lag))
        if inputs:
            notes.note_folder(folder.path, root)
            has_any = True
            yield f"Adopted {', '.join(inputs)} in {normpath(root)}."
        elif named:
            raise ConfigError(
                f"{root} has only the files of another run, which this is no copy of."
            )
    if not has_any:
        yield "The run knows no archive or recording that is still there. Name one to add it."


def forget(folder: RunFolder, named: Sequence[Path]) -> Iterator[str]:
    """The folders that are `named`, or else all that are outside the run's."""
    folder.manifest()  # It refuses a folder that holds no run.
    known = [
        each for each in notes.known_folders(folder.path) if not notes.is_inside(each, folder.path)
    ]
    for root in named:
        if root.resolve() not in map(Path.resolve, known):
            raise ConfigError(
                f"{root} is none of the run's outside folders, so nothing is forgotten."
            )
    for root in named or known:
        notes.forget_folder(folder.path, root)
        yield f"Forgot {normpath(root)}. Its files stay as they are."
    if not known:
        yield "The run knows no archive or recording outside its folder."


def _stretch_lag(run: RunSpec, lag: int | None, name: str) -> int | None:
    """A guest's file lacks the put at its end only with a lag of just one period of its output."""
    if not lag:
        return lag
    outputs = ((c, *each) for c, spec in run.components.items() for each in spec.outputs.items())
    periods = [output.every for component, key, output in outputs if f"{component}_{key}" == name]
    return int(not periods or lag in periods)
