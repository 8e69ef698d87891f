"""A gained `vectors` or `extensive` is a setting, unless its new weights may need steps that were
not kept. Then it is checked, and made, as an edit is."""

from contextlib import suppress

from gridlink.broker.disk import FolderDisk
from gridlink.broker.planning.gains_report import stored_couplings
from gridlink.broker.storage.shard_file import read_log
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits import with_settings
from gridlink.config.late_declarations import declarations
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch.edits.plans import (
    lack_producers,
    last_ranks,
    may_be_refused,
    planned,
    refuse_unplannable,
)
from gridlink.launch.edits.progress import is_archiver
from gridlink.launch.edits.refusals import refuse_half_made_read
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.launch.edits.upgrade.earlier_carryovers import refuse_other_cells
from gridlink.plan import codec
from gridlink.plan.vectors_and_totals import plan_name, undeclared
from gridlink.wire.folder import RunFolder


def gains_lack_producers(stored: RunSpec, run: RunSpec, folder: RunFolder) -> bool:
    """Raises `ConfigError` if not even an edit could make them."""
    were, now = couplings(stored.components), couplings(with_settings(stored, run).components)
    stored_run = StoredRun(folder)
    records = stored_run.view.components
    gaining = {key: old for key, old in were.items() if plan_name(old) != plan_name(now[key])}
    divided = [key for key, old in gaining.items() if stored.components[old.consumer].ranks > 1]
    replanned = [
        key
        for key, old in gaining.items()
        if stored.components[old.producer].ranks > 1 or old.name in records[old.consumer].whole_from
    ]
    if replanned or divided:
        stored_run.open_states(after_a_crash=True)
    elif any(may_be_refused(old, now[key]) for key, old in gaining.items()):
        with suppress(ConfigError):  # The brokers say what is damaged, and serve the rest.
            stored_run.open_states(after_a_crash=True)
    for key, old in gaining.items():
        if not records[old.consumer].detached:
            refuse_unplannable(stored_run, old, now[key])
    for key in replanned:
        refuse_other_cells(stored_run, were[key], [now[key]])
    if any(lack_producers(stored_run, were[key], now[key], now[key]) for key in replanned):
        return True
    for key in divided:
        refuse_within_a_read(stored_run, run, were[key], now[key])
    return False


def refuse_within_a_read(
    stored_run: StoredRun, run: RunSpec, old: Coupling, gained: Coupling
) -> None:
    """Unless it is known to change no value. The archiver keeps a file's meaning by itself."""
    if plan_name(old) == plan_name(gained) or is_archiver(stored_run, run, old.consumer):
        return
    try:
        refuse_half_made_read(stored_run, old, archived=False)
    except ConfigError as error:
        if not _are_planned_alike(stored_run, old, gained):
            raise ConfigError(
                f"{error} If its gets are refused as it was, let the release that began the read "
                "finish it, or go back with `gridlink rewind`. An archiver need not wait, if the "
                "run file has its command."
            ) from None


def _are_planned_alike(stored_run: StoredRun, old: Coupling, gained: Coupling) -> bool:
    sources, targets = (last_ranks(stored_run, name) for name in (old.producer, old.consumer))
    if sources and targets:
        with suppress(ConfigError):
            was, now = (next(planned(stored_run, c, sources, [targets])) for c in (old, gained))
            return codec.encode(was) == codec.encode(now)
    return False


def refuse_unseen(stored: RunSpec, gained: RunSpec) -> None:
    """For a machine that cannot see which steps are kept. An input that cannot be planned until
    its fields say whether they are totals has released none."""
    from gridlink.regrid import mapfile

    now = couplings(gained.components)
    for key, old in couplings(stored.components).items():
        if (
            (path := old.input.weights)
            and stored.components[old.producer].ranks > 1
            and _has_totals(now[key])
            and not (_has_totals(old) or undeclared(old, old.input.fields))
            and (mapfile.misstates_overlaps(path) or mapfile.needs_negatives(path))
        ):
            raise ConfigError(
                f"{key} has gained `extensive`. A total needs cells that {path} does not link, "
                "and their saved steps may not have been kept. Only `gridlink up` and `run` can "
                "check that, in a folder that all the machines share. Take the gain out of the "
                "run file, or use a new --dir for a new run."
            )


def disks_have_more(folder: RunFolder, run: RunSpec) -> bool:
    """Whether a shard in this folder may have taken `vectors` or `extensive` that `run` lacks."""
    now = couplings(run.components)
    try:
        return any(
            declarations(old) - declarations(now.get(key, old))
            for disk in map(FolderDisk, folder.data_dir("").glob("*/"))
            for shard, files in disk.files().items()
            for key, old in stored_couplings(read_log(disk, shard, files)).items()
        )
    except OSError:
        return True


def _has_totals(coupling: Coupling) -> bool:
    return any(field.extensive for field in coupling.fields.values())
