"""What the next job will do with an edited run file, for `gridlink check --dir`."""

import re
from collections.abc import Iterator

from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.description import differences
from gridlink.config.edits.effects import other_edits, refuse_at_sight, with_settings
from gridlink.config.inputs import refuse_unheeded
from gridlink.config.spec import ReadField, RunSpec
from gridlink.edits.draft import Joins
from gridlink.edits.earlier_states import to_edit
from gridlink.edits.first_strays import with_first_strays
from gridlink.edits.handover import edit_of, refuse_earlier_carryovers
from gridlink.errors import ConfigError
from gridlink.folder import locks, map_digests
from gridlink.folder.stored_run import StoredRun
from gridlink.launch.resume import resumed
from gridlink.wire.folder import RunFolder

_END_OF_OUTPUT = re.compile(r"components\.[^.]+\.outputs\.[^.]+\.end ")
"""Each output has a copy of `run.end`, which is no key of the run file."""


def preview(run: RunSpec, folder: RunFolder, remask: bool = False) -> Iterator[str]:
    """It changes nothing. Raises `ConfigError` if the job would be refused."""
    if folder.is_half_edited():
        raise ConfigError(f"A change was interrupted in {folder.path}. `gridlink up` ends it.")
    stored = folder.manifest().run
    yield from refuse_unheeded(run.components, stored.components)
    settled = stored
    if folder.store_file.exists():
        refuse_earlier_carryovers(run, folder)
        settled = with_first_strays(stored, run, folder)
    settings, edits = differences(stored, with_settings(settled, run)), other_edits(settled, run)
    settings = [change for change in settings if not _END_OF_OUTPUT.match(change)]
    edits += map_digests.in_words(map_digests.rewritten(run, folder))
    edits += ["masks may change"] * remask
    if not (settings or edits):
        yield f"The run in {folder.path} goes on unchanged."
    yield from (f"Edit for the next job: {change}." for change in settings + edits)
    if not edits:
        return
    if not folder.store_file.exists():
        resumed(run, folder)
    if locks.running(folder):
        refuse_at_sight(stored, run, remask)
        yield "The run is live. Where it stops decides when these take effect, and if they may."
        return
    try:
        source = to_edit(StoredRun(folder))
        edit = edit_of(run, folder, source, Joins(masks=remask))
    except ConfigError as error:
        raise ConfigError(f"the run in {folder.path} cannot be edited yet: {error}") from None
    before, after = source.view.spec, edit.run
    if source.folder is not folder:
        yield "The run has not moved since its last edit, so this one replaces that."
    yield from edit.gaps
    if saved := [name for name, spec in before.components.items() if spec.outputs]:
        yield f"The saved steps of {', '.join(saved)} are served once their ranks join again."
    for consumer in (name for name in after.components if name not in edit.detached):
        olds = inputs_of(before.components, consumer) if consumer in before.components else {}
        for name, new in inputs_of(after.components, consumer).items():
            if name not in olds or new.first != olds[name].first:
                yield f"The first read of {new.key} is at t={new.first}."
            elif new.input.versions and _fields(new) != _fields(olds[name]):
                first = new.first_from(new.input.versions[-1].until)
                yield f"{new.key} has its new fields from the read at t={first}."


def _fields(coupling: Coupling) -> list[dict[str, ReadField]]:
    return [part.input.fields for part in coupling.each_part()]
