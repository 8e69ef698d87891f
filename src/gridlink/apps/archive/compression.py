"""Turns a whole draft into netCDF-4, compressed without loss."""

import os
import shutil
import weakref
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import SpooledTemporaryFile
from typing import IO, Any

import netCDF4

from gridlink.apps.archive import chunks
from gridlink.apps.archive.dataset import dataset
from gridlink.apps.archive.layout import Layout
from gridlink.util.full_disk import FULL

_TRIES = 5
_OVERHEAD = 16 << 10
"""Bytes that each variable may take beyond its values."""
_IN_MEMORY = 4 << 20
"""Bytes of compressed coordinates. More are kept in a nameless file."""


class Compressor:
    """The coordinates may be ten times a field, so they are compressed once for all files."""

    def __init__(self) -> None:
        self._openings: dict[Layout, IO[bytes]] = {}

    def compressed(self, draft: Path, layout: Layout) -> Path:
        """Another file beside the draft, on disk. The same draft always gives the same bytes.

        The library cannot tell of a full disk. So each try first makes sure of the room, and it is
        the next that tells if another writer took that meanwhile.
        """
        for _ in range(_TRIES - 1):
            with suppress(RuntimeError):
                return self._try(draft, layout)
        return self._try(draft, layout)

    def _try(self, draft: Path, layout: Layout) -> Path:
        small = draft.with_name(f"{draft.name}.small")
        size = draft.stat().st_size * 65 // 64 + _OVERHEAD * layout.most_variables
        small.unlink(missing_ok=True)  # The library keeps a file open that it failed to close.
        with small.open("wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, size)
                try:
                    self._write(draft, small, layout)
                except OSError as error:
                    if error.errno in FULL:
                        raise
                    raise RuntimeError(f"Cannot compress {draft.name}: {error}") from error
                finally:
                    # Drafts may be removed at any moment, and the library would make this anew.
                    if not os.path.samestat(os.fstat(file.fileno()), small.stat()):
                        raise FileNotFoundError(small)
                os.fsync(file.fileno())
            except Exception:
                file.truncate(0)
                raise
        return small

    def _write(self, draft: Path, small: Path, layout: Layout) -> None:
        with dataset(draft) as source:
            is_cut = chunks.is_large(source)
            if layout not in self._openings:
                _write_opening(source, small, is_cut)
                self._openings[layout] = self._kept(small)
            self._openings[layout].seek(0)
            with small.open("wb") as file:
                shutil.copyfileobj(self._openings[layout], file)
            with dataset(small, "r+") as target:
                for name, variable in source.variables.items():
                    if "time" in variable.dimensions:
                        _copy(variable, target[name], is_cut)

    def _kept(self, opening: Path) -> IO[bytes]:
        """Outside the folder of drafts, which any rank may empty."""
        with ExitStack() as stack, opening.open("rb") as file:
            folder = str(opening.parents[1])
            kept = stack.enter_context(SpooledTemporaryFile(_IN_MEMORY, dir=folder))
            shutil.copyfileobj(file, kept)
            kept.flush()
            weakref.finalize(self, stack.pop_all().close)
        return kept


def _copy(old: "netCDF4.Variable[Any]", new: "netCDF4.Variable[Any]", is_cut: bool) -> None:
    if is_cut:
        new.set_var_chunk_cache(size=1)  # Each chunk is written once, and whole.
    for at in chunks.chunks(old, is_cut):
        new[at] = old[at]


def _write_opening(source: netCDF4.Dataset, path: Path, is_cut: bool) -> None:
    """All but the record."""
    with dataset(path, "w") as target:
        target.setncatts(source.__dict__)
        for name, dimension in source.dimensions.items():
            target.createDimension(name, None if dimension.isunlimited() else len(dimension))
        for name, old in source.variables.items():
            labels, is_fixed = dict(old.__dict__), "time" not in old.dimensions
            new = target.createVariable(
                name,
                old.dtype,
                old.dimensions,
                compression="zlib",
                complevel=1,
                chunksizes=None if is_fixed and not is_cut else chunks.chunk_of(old, is_cut),
                fill_value=labels.pop("_FillValue", None),
            )
            new.setncatts(labels)
            if is_fixed:
                new.set_auto_maskandscale(False)
                new.set_auto_chartostring(False)
                _copy(old, new, is_cut)
