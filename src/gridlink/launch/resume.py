"""What a job takes from its run file, when the folder holds a run."""

import logging
import os
import re

from msgspec.structs import replace

from gridlink.client.joining.mask_gate import lacks_notes, note_unknown
from gridlink.config.coupling import couplings
from gridlink.config.description import differences
from gridlink.config.edits.effects import other_edits, with_settings
from gridlink.config.inputs import refuse_unheeded
from gridlink.config.spec import RunSpec
from gridlink.edits.handover import has_store, refuse_earlier_carryovers
from gridlink.errors import ConfigError
from gridlink.folder import locks, map_digests
from gridlink.plan.second_order_maps import refuse_maps_for_gradients
from gridlink.util import module_cache_writer
from gridlink.util.mounts import mounts_of
from gridlink.wire.folder import RunFolder, RunManifest

log = logging.getLogger(__name__)

_OF_PROCESSES = re.compile(
    r"components\.[^.]+\.(command|starts_ranks|het_group|cwd|env|optional|ok_statuses|stalled)\b"
)


def begin_job(
    folder: RunFolder, manifest: RunManifest, token: str | None = None, apart: bool = False
) -> None:
    """The last step of every launcher before its brokers start. It must have the folder's turn."""
    _require_disks(manifest.run, folder)
    module_cache_writer.refresh()
    if apart and folder.manifest_file.exists():
        manifest = replace(manifest, unnoted=folder.manifest().unnoted)
    is_upgraded = lacks_notes(folder)
    folder.create(manifest, token, apart)
    if is_upgraded and not apart:
        note_unknown(folder, manifest.run)
    if folder.stopped_file.exists():
        folder.stopped_file.replace(folder.resumed_file)


def _require_disks(run: RunSpec, folder: RunFolder) -> None:
    """On a node with no disk, /tmp is in memory. A data folder may be a link that leads there."""
    if run.disposable or os.environ.get("GRIDLINK_DISPOSABLE") == "1":
        return
    data = folder.data_dir("")
    for path, mount in mounts_of([folder.path, data, *data.glob("*")]).items():
        if mount.is_in_memory:
            raise ConfigError(
                f"{path} is in memory ({mount.kind} at {mount.point}), so saved steps and "
                "checkpoints would be lost with it. Use a folder on a disk or on a shared file "
                "system. If the run may be lost, set `storage.disposable = true` in the run file, "
                "or GRIDLINK_DISPOSABLE=1."
            )


def resumed(run: RunSpec, folder: RunFolder, joins: bool = False) -> RunSpec:
    """The run that the folder holds, if any, with the settings of `run`.

    Other edits are refused here, since `carry_over` would have made them if it could. If none is,
    the folder notes the contents of the map files. A machine that `joins` has its seeds' run.
    """
    if not folder.manifest_file.exists():
        refuse_unheeded(run.components, run.components if joins else {})
        refuse_maps_for_gradients(() if joins else couplings(run.components).values())
        map_digests.record(run, folder)
        return run
    if folder.is_half_edited():
        raise ConfigError(f"A change was interrupted in {folder.path}. `gridlink up` ends it.")
    saved = folder.manifest().run
    maps = map_digests.in_words(map_digests.rewritten(run, folder))
    changes = other_edits(saved, run) + maps
    if not (changes or has_store(folder)) and [*saved.components] != [*run.components]:
        changes = ["its components are in another order"]  # A new machine would deal other ranks.
    if changes:
        raise ConfigError(
            f"{folder.path} holds a different run: {'; '.join(changes[:5])}. Only `gridlink up` "
            "and `run` make such edits, in a folder that all the machines share. Use a new --dir "
            "for a new run."
        )
    for text in refuse_unheeded(run.components, saved.components):
        log.warning("The run goes on as an earlier release began it, but %s", text)
    updated = with_settings(saved, run)
    changes = [each for each in differences(saved, updated) if not _OF_PROCESSES.match(each)]
    if changes and locks.running(folder):
        raise ConfigError(
            f"Brokers are running in {folder.path} with other settings: {'; '.join(changes)}. "
            "Stop them with `gridlink down` first."
        )
    map_digests.record(run, folder)
    return updated


def refuse_unchecked(run: RunSpec, folder: RunFolder) -> None:
    """For a broker that is started by hand on a whole run's folder, with no `carry_over`."""
    if has_store(folder):
        refuse_earlier_carryovers(run, folder)


def refuse_memory_only(run: RunSpec) -> None:
    """For a run whose brokers all share a machine."""
    if run.durability == "memory" and not run.recovers_together:
        raise ConfigError(
            'storage.durability = "memory" needs brokers on two machines: here both copies would '
            'be lost in one crash. Use "auto", or --simulate-machines for a test.'
        )
