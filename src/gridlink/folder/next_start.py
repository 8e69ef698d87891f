"""Shows the files outside a folder the start or rewind that is about to be made."""

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.errors import ConfigError
from gridlink.folder import locks, outside_files
from gridlink.folder.stored_run import StoredRun
from gridlink.wire.folder import RunFolder


def check_start(folder: RunFolder) -> None:
    """Raises `ConfigError` if a stopped folder that all the brokers share must not start."""
    if folder.store_file.exists() and folder.manifest_file.exists() and not locks.running(folder):
        try:
            stored_run = StoredRun(folder)
        except ConfigError:  # The start goes on to say what is wrong with the records.
            return
        view = stored_run.view
        is_clean = view.run.stopping or not stored_run.has_had_brokers
        run = view.run.started("", view.last_cut(), is_clean)
        outside_files.check(folder, folder.past(run))


def check_rewind(folder: RunFolder, view: ClusterMetadata, cut: int) -> None:
    """Raises `ConfigError` if the run must not go back to that cut."""
    outside_files.check(folder, folder.past(view.run.rewound(cut, "")))
