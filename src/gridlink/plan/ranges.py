"""Holds each piece to its fields' `valid` ranges. It has just the owned, unmasked cells."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.config.spec import SCALARS, FieldSpec, OutputSpec
from gridlink.errors import OutOfRange
from gridlink.plan.field_groups import piece_order, planes_of
from gridlink.plan.registration import LocalCells
from gridlink.regrid.blocks import Buffer, columns


def _ends(field: FieldSpec) -> NDArray[Any]:
    """In the field's own precision, so that a float32 may hold the very end of its range."""
    largest = float(np.finfo(field.dtype).max)
    return np.array(np.clip(np.array(field.valid), -largest, largest), field.dtype)


class Ranges:
    def __init__(self, output: OutputSpec, share: LocalCells) -> None:
        self._output, self._share = output, share
        fields = output.fields
        planes = [(n, level) for n in piece_order(output) for level in range(planes_of(fields[n]))]
        self._limits = [
            (plane, name, level, _ends(fields[name]))
            for plane, (name, level) in enumerate(planes)
            if fields[name].valid and len(share.piece_places)
        ]

    def check(self, piece: Buffer) -> None:
        planes = columns(piece)
        for plane, name, level, (least, most) in self._limits:
            values, counts = planes[plane]
            if not least <= values.min() <= values.max() <= most:
                outside = ~((values >= least) & (values <= most))
                if len(
                    rows := np.flatnonzero(outside if counts is None else outside & (counts > 0))
                ):
                    raise OutOfRange(self._text(name, level, rows.tolist(), float(values[rows[0]])))

    def _text(self, name: str, level: int, rows: list[int], value: float) -> str:
        field, share = self._output.fields[name], self._share
        where = f" at level {level}" if field.levels else ""
        if self._output.grid != SCALARS:
            lon, lat = (
                float(c[0]) for c in share.cells.take(share.piece_places[rows[:1]]).centres()
            )
            lon = (lon + 180) % 360 - 180
            place = f"{abs(lat):.2f}°{'NS'[lat < 0]} {abs(lon):.2f}°{'EW'[lon < 0]}"
            where += f" in cell {share.piece_index[rows[0]]}, at {place}"
        more = f" So are {len(rows) - 1} more of this rank's cells." if len(rows) > 1 else ""
        return (
            f'field "{name}" is {f"{value!r} {field.units}".strip()}{where}, which is outside its '
            f"valid range, {list(field.valid or ())}.{more} Nothing of this put was saved."
        )
