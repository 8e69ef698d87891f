"""Which lives have written a recording's frames.

A run that is restored from a backup usually makes all later reads again, and so finds those that
differ. But after a trial from an older backup, it may go on past the trial's frames. So each life
signs a track with the time of the first frame that it adds: HASH.TIME.WRITER.SIGNER.life. A life
that will compare an abandoned one's frames with its own signs for those too.
"""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from gridlink.client.frame import Frame
from gridlink.client.offline.recording import BY_UMASK, is_undone
from gridlink.client.offline.recording_file import Track
from gridlink.config.coupling import Coupling
from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.exclusive import exclusively
from gridlink.util.lives import Course, begin_life
from gridlink.wire.folder import RunFolder


class _Stretch(NamedTuple):
    """The frames that one life has added to a track."""

    track: str
    first: str
    writer: str


class TrackSignatures:
    def __init__(self, folder: RunFolder, course: Course | None) -> None:
        self._folder, self._place = folder, home.nonce if (home := folder.manifest().home) else ""
        self._course = course
        self._life: str | None = None
        self._signed: set[Path] = set()
        self._followed: set[Path] = set()

    def write(self, track: Track, coupling: Coupling, frame: Frame) -> None:
        """A frame that was there already, to the bit, stays the other life's."""
        if self._life is None:
            self._life = begin_life(self._folder.path, self._place)
        if track.path not in self._followed:
            self._leave_abandoned(track, coupling, frame.time)
            self._followed.add(track.path)
        if track.path in self._signed or not self._life:
            return track.write(frame)
        before = track.read(frame.time)
        signature = track.path.with_suffix(f".{frame.time}.{self._life}.{self._life}.life")
        write_whole(signature, b"", BY_UMASK)
        track.write(frame)
        after = track.read(frame.time)
        if before is not None and after is not None and before.tobytes() == after.tobytes():
            return signature.unlink()
        self._signed.add(track.path)

    def _leave_abandoned(self, own: Track, coupling: Coupling, t: int) -> None:
        """Frames from `t` on will be compared. The other history may have had other ranks."""
        if not self._abandoned(folder := own.path.parent):
            return
        tracks = Track.every(folder.parent, coupling)
        sharing = {each.path.stem: each for each in tracks if np.isin(each.index, own.index).any()}

        def passed() -> list[_Stretch]:
            found = self._abandoned(folder)
            return [each for each in found if each.track in sharing and int(each.first) < t]

        if passed():
            with exclusively(folder.parent / ".lock"):
                for stretch in passed():
                    sharing[stretch.track].cut_off(int(stretch.first))
                    for file in folder.glob(f"{'.'.join(stretch)}.*"):
                        file.unlink(missing_ok=True)
                sync_folder(folder)
        for stretch in self._abandoned(folder) if self._life else ():
            if stretch.track in sharing:
                write_whole(folder / ".".join([*stretch, f"{self._life}.life"]), b"", BY_UMASK)

    def _abandoned(self, folder: Path) -> set[_Stretch]:
        """Those that no life of the present history has signed."""
        found, kept = set[_Stretch](), set[_Stretch]()
        for file in folder.glob("[!.]*.*.*.*.life"):
            track, first, writer, signer, _ = file.name.split(".")
            is_gone = is_undone(folder.parent, self._folder, self._course, signer)
            (found if is_gone else kept).add(_Stretch(track, first, writer))
        return found - kept
