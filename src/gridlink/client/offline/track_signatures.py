"""Which lives have written a recording's frames.

A run that is restored from a backup usually makes all later reads again, and so finds those that
differ. But after a trial from an older backup, it may go on past the trial's frames. So each life
signs a track with the time of the first frame that it adds: HASH.TIME.LIFE.life.
"""

from pathlib import Path

import numpy as np

from gridlink.client.frame import Frame
from gridlink.client.offline.recording import BY_UMASK
from gridlink.client.offline.recording_file import Track
from gridlink.config.coupling import Coupling
from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.exclusive import exclusively
from gridlink.util.lives import begin_life, is_abandoned
from gridlink.wire.folder import RunFolder


class TrackSignatures:
    def __init__(self, folder: RunFolder) -> None:
        self._folder, self._place = folder, home.nonce if (home := folder.manifest().home) else ""
        self._life: str | None = None
        self._signed: set[Path] = set()
        self._followed: set[Path] = set()

    def write(self, track: Track, coupling: Coupling, frame: Frame) -> None:
        """A frame that was there already, to the bit, stays the other life's."""
        if track.path not in self._followed:
            self._leave_abandoned(track, coupling, frame.time)
            self._followed.add(track.path)
        if self._life is None:
            self._life = begin_life(self._folder.path, self._place)
        if track.path in self._signed or not self._life:
            return track.write(frame)
        before = track.read(frame.time)
        signature = track.path.with_suffix(f".{frame.time}.{self._life}.life")
        write_whole(signature, b"", BY_UMASK)
        track.write(frame)
        after = track.read(frame.time)
        if before is not None and after is not None and before.tobytes() == after.tobytes():
            return signature.unlink()
        self._signed.add(track.path)

    def _leave_abandoned(self, own: Track, coupling: Coupling, t: int) -> None:
        """Frames from `t` on will be compared. The other history may have had other ranks."""
        folder = own.path.parent

        def abandoned() -> list[tuple[Path, str, int]]:
            names = ((file, file.name.split(".")) for file in folder.glob("[!.]*.*.*.life"))
            return [
                (file, stem, int(first))
                for file, (stem, first, life, _) in names
                if is_abandoned(self._folder.path, self._place, life)
            ]

        if not abandoned():
            return
        sharing = {
            track.path.stem: track
            for track in Track.every(folder.parent, coupling)
            if np.isin(track.index, own.index).any()
        }
        if any(stem in sharing and first < t for _, stem, first in abandoned()):
            with exclusively(folder.parent / ".lock"):
                for file, stem, first in abandoned():
                    if stem in sharing and first < t:
                        sharing[stem].cut_off(first)
                        file.unlink(missing_ok=True)
        for file, stem, _ in abandoned():
            if stem in sharing:
                file.unlink(missing_ok=True)
        sync_folder(folder)
