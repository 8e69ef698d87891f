"""Keeps a guest from turning a stand-in's eastward and northward fields by their grid's angle.

A grid has one angle, which the stand-in keeps if other variables may lie along it. Only its files
say which do not, so it notes them in its component's record.
"""

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.cluster.metadata import COMMON
from gridlink.config.meaning import put_vectors, vectors_in_expressions
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.errors import ConfigError
from gridlink.wire.folder import RunFolder


def refuse_eastward_vectors(
    folder: RunFolder, run: RunSpec, name: str, guest: ComponentSpec, timeout: float
) -> None:
    if not any(read.vectors or read.gained_vectors for read in guest.inputs.values()):
        return
    records = admin.browse(folder, timeout, COMMON).components
    producers = {each: replace(spec, inputs={}) for each, spec in run.components.items()}
    run = replace(run, components=producers | {name: guest})
    for read in guest.inputs.values():
        if not (note := records[read.producer].eastward):
            continue
        fields, output = set(note.by_output.get(read.output, ())), (run, read.producer, read.output)
        vectors = *put_vectors(*output), *vectors_in_expressions(*output, fields.__contains__)
        turned = sorted(fields & set().union(*vectors))
        if turned and note.command == run.components[read.producer].command:
            raise ConfigError(
                f'"{turned[0]}" is eastward or northward in the files of {read.producer}, but as a '
                "vector it would be turned by the grid's angle. Read the components as plain "
                "fields, or begin a new run that has them in their output's `vectors`."
            )
