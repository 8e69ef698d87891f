"""The Python side of `block.h`: the layout of pieces, fold totals, packets and deliveries."""

import struct
from collections.abc import Hashable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Floats

Buffer = NDArray[np.uint8]

BYTE = np.dtype(np.uint8)
_HEADER = struct.Struct("=Q6I")
_MAGIC = 0x314B4C47


class Planes(NamedTuple):
    """A block of float64 planes, as arrays."""

    values: Floats
    """(planes, rows)"""
    counts: Floats | None
    """(planes, rows): in how many puts each value was valid. None if in all of them."""
    steps: int


def padded(size: int) -> int:
    return size + -size % 8


def size_of(widths: Iterable[int], rows: int, mask_width: int = 0) -> int:
    """The bytes of a block with planes of these widths, each with a mask of `mask_width`."""
    return _HEADER.size + sum(8 + padded(rows * w) + padded(rows * mask_width) for w in widths)


def zeros(like: Buffer, rows: int) -> Buffer:
    """A block with the same planes and window, and this many rows that are zero and valid."""
    _, _, planes, _, steps, _, mask_width = _HEADER.unpack_from(like.data)
    described = np.frombuffer(like.data, np.uint32, 2 * planes, _HEADER.size).reshape(-1, 2) * [
        1,
        0,
    ]
    block = np.zeros(size_of(described[:, 0].tolist(), rows), BYTE)
    _HEADER.pack_into(block.data, 0, len(block), _MAGIC, planes, rows, steps, 0, mask_width)
    block[_HEADER.size : _HEADER.size + 8 * planes] = described.astype(np.uint32).view(BYTE).ravel()
    return block


def join(blocks: Sequence[Buffer]) -> Buffer:
    return np.concatenate(blocks) if blocks else np.empty(0, BYTE)


def split(buffer: Buffer, count: int) -> list[Buffer]:
    """The `count` blocks that lie end to end in a buffer. The kernels check each one."""
    blocks = []
    for _ in range(count - 1):
        size = int.from_bytes(buffer[:8].data, "little")
        blocks.append(buffer[:size])
        buffer = buffer[size:]
    return [*blocks, buffer] if count else []


def read(block: Buffer) -> Planes:
    """The arrays of a float64 block that a kernel has just made or checked."""
    _, _, planes, rows, steps, masks, mask_width = _HEADER.unpack_from(block.data)
    begin = _HEADER.size + 8 * planes
    end = begin + 8 * planes * rows
    values = block[begin:end].view(np.float64).reshape(planes, rows)
    if not masks:
        return Planes(values, None, steps)
    counts = block[end:].view(BYTE if mask_width == 1 else np.float64).reshape(masks, -1)[:, :rows]
    numbers = mask_numbers(block[_HEADER.size : begin].tobytes())
    return Planes(values, counts_of(numbers, counts, steps), steps)


def write(planes: Planes) -> Buffer:
    count, rows = planes.values.shape
    described = np.full((count, 2), (8, 0), np.uint32)
    body = [planes.values]
    if planes.counts is not None:
        fresh = np.append(True, (planes.counts[1:] != planes.counts[:-1]).any(axis=1))
        described[:, 1] = np.cumsum(fresh)
        body.append(planes.counts[fresh])
    size = _HEADER.size + described.nbytes + sum(part.nbytes for part in body)
    header = _HEADER.pack(size, _MAGIC, count, rows, planes.steps, described[-1, 1], 8)
    parts = (np.ascontiguousarray(part).reshape(-1).view(BYTE) for part in (described, *body))
    return np.concatenate([np.frombuffer(header, BYTE), *parts])


def mask_numbers(described: bytes) -> NDArray[np.uint32]:
    """Each plane's mask, counted from 1, from a block's list of planes."""
    return np.frombuffer(described, np.uint32)[1::2]


def masks_of(block: Buffer) -> NDArray[np.uint32]:
    """Each plane's mask, counted from 1."""
    planes = _HEADER.unpack_from(block.data)[2]
    return np.frombuffer(block.data, np.uint32, 2 * planes, _HEADER.size)[1::2]


def rows_of(block: Buffer) -> int:
    return int(_HEADER.unpack_from(block.data)[3])


def steps_of(block: Buffer) -> int:
    return int(_HEADER.unpack_from(block.data)[4])


def counts_of(numbers: NDArray[np.uint32], masks: NDArray[Any], steps: int) -> Floats:
    """The counts of the planes whose masks have these numbers."""
    counts = np.full((len(numbers), masks.shape[1]), float(steps))
    counts[numbers > 0] = masks[numbers[numbers > 0] - 1]
    return counts


class Column(NamedTuple):
    """One plane of any block."""

    values: NDArray[Any]
    counts: NDArray[Any] | None


def columns(block: Buffer) -> list[Column]:
    """Views of a block's planes, whatever their widths. Raises ValueError if it is cut short."""
    _, _, planes, rows, _, masks, mask_width = _HEADER.unpack_from(block.data)
    described = np.frombuffer(block.data, np.uint32, 2 * planes, _HEADER.size).reshape(-1, 2)
    widths = [*described[:, 0].tolist(), *[mask_width] * masks]
    arrays, at = [], _HEADER.size + described.nbytes
    for width in widths:
        arrays.append(np.frombuffer(block.data, BYTE if width == 1 else f"f{width}", rows, at))
        at += padded(rows * width)
    counts = [None, *arrays[planes:]]
    return [Column(arrays[k], counts[mask]) for k, mask in enumerate(described[:, 1])]


def assemble(
    planes: Sequence[Column], steps: int, mask_width: int, kinds: Sequence[Hashable] = ()
) -> Buffer:
    """The reverse of `columns`. Equal masks are shared, and numbered as the kernels do.

    With `kinds`, only planes of one kind share them.
    """
    masks: dict[tuple[bytes, Hashable], int] = {}
    described = [
        (
            values.itemsize,
            0 if counts is None else masks.setdefault((counts.tobytes(), kind), len(masks) + 1),
        )
        for (values, counts), kind in zip(planes, kinds or [0] * len(planes), strict=True)
    ]
    rows, at = len(planes[0].values), _HEADER.size
    parts = [
        np.array(described, np.uint32).ravel().data,
        *(np.ascontiguousarray(values).data for values, _ in planes),
        *(memoryview(mask) for mask, _ in masks),
    ]
    block = np.zeros(at + sum(padded(part.nbytes) for part in parts), BYTE)
    memory = block.data
    _HEADER.pack_into(
        memory, 0, len(block), _MAGIC, len(planes), rows, steps, len(masks), mask_width
    )
    for part in parts if rows else parts[:1]:
        memory[at : at + part.nbytes] = part.cast("B")
        at += padded(part.nbytes)
    return block
