"""Lets a rank finish a file that others began before an edit of the run file.

A new label or level axis changes the header's length, and so every value's place. The header of
each form is therefore kept, and a later rank writes its values behind that one.
"""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.series import Extents
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole


class Forms:
    def __init__(self, folder: Path, finished: Callable[[], list[Path]]) -> None:
        self._folder, self._finished = folder, finished
        self.layouts: dict[str, Layout] = {}

    def keep(self, layout: Layout) -> None:
        """Before any draft is begun in its form."""
        self.layouts[layout.form] = layout
        if not (file := self._file(layout.form)).exists():
            write_whole(file, layout.opening(), 0o666)

    def refit(self, extents: Extents, own: str, form: str) -> Extents:
        if not self._file(form).exists():
            self._recover(self.layouts[own], form)
        with suppress(FileNotFoundError):
            fitted = self.layouts[own].behind(self._file(form).read_bytes(), form, extents)
            if fitted is not None:
                return fitted
        raise ConfigError(
            f"{self._folder} has files that other ranks began before an edit of the run file, and "
            "this rank's values do not fit them. Undo the edit, and make it again after a job in "
            "which the archiver catches up: no read is lost."
        )

    def _recover(self, layout: Layout, form: str) -> None:
        """0.4.0 kept no headers, but each file whose first cells are written begins with one."""
        drafts = [mark.with_name("data") for mark in self._folder.glob("*/*.draft/0-*written")]
        for file in drafts + sorted(self._finished(), reverse=True):
            if opening := layout.opening_in(file, form):
                break
        else:
            opening = layout.unlabelled(form)
        if opening:
            write_whole(self._file(form), opening, 0o666)

    def _file(self, form: str) -> Path:
        return self._folder / f"{form}.header"
