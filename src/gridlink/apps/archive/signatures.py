"""Which lives have written an input's files, and whether the run's folder remembers them.

A folder that was restored from a backup, or copied, lacks what came after. The archiver may then
go on past the reads that were abandoned, so each life notes how far it has come, both here and in
the run's folder.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from gridlink import RunHandle
from gridlink.spec import Period
from gridlink.util import lives
from gridlink.util.durable import sync_folder, write_whole


def reads_in(signature: Path) -> list[int]:
    """Its life's first and last, if it has noted any."""
    return [int(word) for word in signature.read_bytes().split() if word.isdigit()]


def seen_by(signature: Path) -> Path:
    return signature.with_suffix(".seen")


def _note_course(signature: Path, course: lives.Course) -> None:
    seen = lives.Course(course.starts, course.reached)
    write_whole(seen_by(signature), msgspec.json.encode(seen), 0o666)


def course_seen(signature: Path) -> lives.Course | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(seen_by(signature).read_bytes(), type=lives.Course)
    return None


class Signatures:
    def __init__(self, handle: RunHandle, work: Path, in_run_folder: bool) -> None:
        self._handle, self._work, self._in_run_folder = handle, work, in_run_folder
        self._life = ""

    def begin_life(self) -> bool:
        """Whether it could, for which it must write to the run's folder."""
        self._life = self._life or lives.begin_life(self._handle.path, self._handle.folder_id)
        return bool(self._life)

    def sign(self) -> None:
        if self._life:
            self._file().touch()

    def note(self, first: int, last: int) -> None:
        """Before this life writes the read at `last`."""
        if self._life:
            lives.note_progress(self._handle.path, self._life, last)
            write_whole(self._file(), f"{first} {last}".encode(), 0o666)

    def witness(self, course: lives.Course) -> None:
        if self._life and self._file().exists():
            _note_course(self._file(), course)

    def adopt(self, course: lives.Course) -> None:
        """An earlier release's lives name no start. Those that the folder remembers are given the
        present one, so that they stay valid if the machine ever comes back with an older disk."""
        for file in self.files():
            life = file.name.partition(".")[0]
            is_remembered = lives.noted_progress(self._handle.path, life) is not None
            if is_remembered and not (lives.start_of(life) or self._is_adopted(file)):
                _note_course(file, course)

    def _is_adopted(self, file: Path) -> bool:
        seen = None if reads_in(file) else course_seen(file)
        return bool(seen and seen.starts and lives.has_start(self._handle.path, seen.starts[-1]))

    def files(self) -> list[Path]:
        return [*self._work.glob("*.life")]

    def are_a_twins(self) -> bool:
        """A copy on another file system may have the same `run_id`."""
        handle = self._handle
        return not self._in_run_folder and any(
            crossing != handle.crossing
            and lives.may_have_gone_on(handle.path, handle.folder_id, life)
            for life, crossing, _ in (file.name.split(".") for file in self._work.glob("*.life"))
        )

    def show_a_twins_reads(self) -> bool:
        """Whether a twin is known to have written reads that this folder's history lacks."""
        if self._in_run_folder or not self._life or self._handle.removed:
            return False
        path, place, own = self._handle.path, self._handle.folder_id, self._handle.crossing
        signed = ((file, file.name.split(".")) for file in self._work.glob("*.life"))
        return any(
            crossing != own and lives.is_abandoned(path, place, life) and file.read_bytes()
            for file, (life, crossing, _) in signed
        )

    def may_be_anothers(self) -> bool:
        """A twin or a restored backup may have chosen another `--out` to spare these very files."""
        crossings = {file.name.split(".")[1] for file in self._work.glob("*.life")}
        has_crossed = self._handle.crossing not in (crossings or {""})
        return not self._in_run_folder and (
            has_crossed or self.are_a_twins() or bool(self.abandoned(1))
        )

    def abandoned(self, every: Period) -> dict[Path, int | None]:
        """Those that a restored backup lacks, each with the first such read if that is known."""
        handle, found = self._handle, dict[Path, int | None]()
        for file in self._work.glob("*.life"):
            life, crossing, _ = file.name.split(".")
            if crossing != handle.crossing and not self._in_run_folder:
                continue
            if self._is_adopted(file):
                continue
            times = reads_in(file)
            known = lives.progress(handle.path, life) if times else None
            if lives.is_abandoned(handle.path, handle.folder_id, life):
                found[file] = times[0] if times else None
            elif times and known is not None and known < times[-1]:
                found[file] = times[0] if known < times[0] else known + every
        return found

    def forget(self, files: list[Path]) -> None:
        for file in files:
            file.unlink(missing_ok=True)
            seen_by(file).unlink(missing_ok=True)
        sync_folder(self._work)

    def places(self) -> set[str]:
        """The `folder_id` of each run that has signed."""
        return {file.name.partition("-")[0] for file in self._work.glob("*.life")}

    def _file(self) -> Path:
        return self._work / f"{self._life}.{self._handle.crossing}.life"
