"""Lets an input take `strays = "nearest"` without an edit, as long as it has never been planned.

A job that is refused for lack of `strays` stops anywhere, and seldom where a run can be edited. No
edit is needed either: producers keep every cell of every step until the input has been planned.
"""

from msgspec.structs import replace

from gridlink.config.coupling import couplings
from gridlink.config.edits.effects import OF_ALL_FIELDS, has_same_sources, with_inputs
from gridlink.config.spec import InputSpec, RunSpec
from gridlink.folder import locks
from gridlink.folder.stored_run import StoredRun
from gridlink.plan.losses.question import may_lose
from gridlink.plan.vectors_and_totals import latest_revision
from gridlink.wire.folder import RunFolder


def with_first_strays(stored: RunSpec, run: RunSpec, folder: RunFolder) -> RunSpec:
    """The `stored` run, in which such inputs have the settings of `run` that choose weights."""
    were, are = couplings(stored.components), couplings(run.components)
    gaining = [
        old
        for key, old in were.items()
        if key in are and are[key].input.strays == "nearest"
        if may_lose(old) and has_same_sources(old, are[key])
    ]
    if not gaining or locks.running(folder):
        return stored
    stored_run, unplanned = StoredRun(folder), set()
    planners = stored_run.planners()
    for old in gaining:
        record = stored_run.view.components[old.consumer]
        # An edit, or an earlier release, has kept only the cells that the old weights need.
        is_earlier = record.registration == "sealed" and record.revision < latest_revision(old)
        if not (planners.get(old.key) or is_earlier or old.name in record.whole_from):
            unplanned.add(old.key)

    def settle(consumer: str, name: str, read: InputSpec) -> InputSpec:
        if (key := f"{consumer}.{name}") not in unplanned:
            return read
        return replace(read, **{each: getattr(are[key].input, each) for each in OF_ALL_FIELDS})

    return with_inputs(stored, settle)


def store_first_strays(run: RunSpec, folder: RunFolder) -> None:
    """The caller has the folder's turn."""
    manifest = folder.manifest()
    if (updated := with_first_strays(manifest.run, run, folder)) != manifest.run:
        folder.write_manifest(replace(manifest, run=updated))
