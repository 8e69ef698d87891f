"""What the viewer arranges with a run, beyond the public interface."""

from contextlib import AbstractContextManager

from gridlink import RunHandle
from gridlink.client.join import joining_as
from gridlink.folder.stored_run import StoredRun
from gridlink.launch.supervision import notice as notices
from gridlink.launch.supervision import staying


def notice(handle: RunHandle) -> str:
    """Why `gridlink run` is ending its tasks just now, if for a failure or a rewind."""
    return notices.read(handle._folder)


def as_viewer() -> AbstractContextManager[None]:
    """A link that is made within it may read past a stand-in's region, as missing cells."""
    return joining_as("viewer")


def declare_staying(handle: RunHandle, component: str, has_ended: bool = False) -> None:
    """Asks `gridlink run` to leave this consumer running when the job fails or finishes."""
    staying.declare(handle._folder, component, has_ended)


class StoredRewinds:
    """Reads a stopped run's rewinds, which `last_status` may lack, whenever its records change."""

    def __init__(self, handle: RunHandle) -> None:
        self._folder = handle._folder
        self._version: list[tuple[int, int, int]] = []
        self._rewinds: tuple[int, ...] = ()

    def read(self) -> tuple[int, ...]:
        """Empty if the folder has no records."""
        pattern = f"{self._folder.store_file.name}*"
        files = (file.stat() for file in sorted(self._folder.path.glob(pattern)))
        version = [(each.st_ino, each.st_ctime_ns, each.st_size) for each in files]
        if version and version != self._version:
            self._version, self._rewinds = version, StoredRun(self._folder).view.run.rewinds
        return self._rewinds
