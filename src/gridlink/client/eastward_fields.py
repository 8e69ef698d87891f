"""Keeps a guest from turning a stand-in's eastward and northward fields by their grid's angle.

A grid has one angle, which the stand-in keeps if other variables may lie along it. Only its files
say which do not, so it notes them in the run's folder.
"""

from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridlink.config.meaning import put_vectors, vectors_in_expressions
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder


class _Note(msgspec.Struct):
    command: str
    """A model may take the stand-in's place."""
    fields: Mapping[str, set[str]]
    """By output."""


def note_eastward(folder: RunFolder, component: str, fields: Mapping[str, set[str]]) -> None:
    if any(fields.values()):
        note = _Note(folder.manifest().run.components[component].command, fields)
        write_whole(_file(folder, component), msgspec.json.encode(note), 0o666)
    else:
        _file(folder, component).unlink(missing_ok=True)


def refuse_eastward_vectors(
    folder: RunFolder, run: RunSpec, name: str, guest: ComponentSpec
) -> None:
    producers = {each: replace(spec, inputs={}) for each, spec in run.components.items()}
    run = replace(run, components=producers | {name: guest})
    for read in guest.inputs.values():
        if not (file := _file(folder, read.producer)).exists():
            continue
        note = msgspec.json.decode(file.read_bytes(), type=_Note)
        fields, output = note.fields.get(read.output, set()), (run, read.producer, read.output)
        vectors = *put_vectors(*output), *vectors_in_expressions(*output, fields.__contains__)
        turned = sorted(fields & set().union(*vectors))
        if turned and note.command == run.components[read.producer].command:
            raise ConfigError(
                f'"{turned[0]}" is eastward or northward in the files of {read.producer}, but as a '
                "vector it would be turned by the grid's angle. Read the components as plain "
                "fields, or begin a new run that has them in their output's `vectors`."
            )


def _file(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.eastward"
