"""Finds an unmasked cell that is only in halos, on a grid of which no rank knows the whole.

Its owner may be in any shard, and may know it by another index, as with a cyclic column. So the
first shard puts up to three questions to all: which indices they own and seek, what corners the
unowned ones have, and which of those corners an owned cell has.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridlink.config.spec import ComponentSpec
from gridlink.grids.arrays import Ints, distinct, locate
from gridlink.grids.cells import Cells
from gridlink.plan import codec
from gridlink.plan.footprint import Footprint, no_owner
from gridlink.plan.registration import LocalCells, Registration
from gridlink.regrid.blocks import Buffer

_WINDOW = 1 << 26
"""So many indices are searched at a time, with a byte for each, however large the grid is."""


class Question(Struct, frozen=True, eq=False):
    grids: list[str]
    """Those that are yet to be checked. It is about the first."""
    number: int = 0
    unowned: Ints | None = None
    """In the second question."""
    cells: Cells | None = None
    """In the third."""


class _Answer(Struct, frozen=True, eq=False):
    digests: list[str]
    owned: Ints
    """Masked ones too. To the third question: the places of the cells of which it owns a copy."""
    sought: Ints
    """The unmasked cells of its halos that it does not own."""
    cells: Cells | None = None
    """To the second question."""


def first_question(spec: ComponentSpec, footprint: Footprint) -> Question | None:
    written = sorted({output.grid for output in spec.outputs.values()} & footprint.grids.keys())
    grids = [name for name in written if footprint.grids[name].partial]
    return Question(grids) if grids else None


def answer(question: Question, ranks: Mapping[int, Registration]) -> bytes:
    """That of one shard's ranks."""
    shares = [each.grids[question.grids[0]] for each in ranks.values()]
    digests, none = sorted({share.digest for share in shares}), np.empty(0, np.int64)
    if question.cells is not None:
        found = _Answer(digests, _copied(question.cells, shares), none)
    elif question.unowned is not None:
        given = (share.cells for share in shares)
        asked = [
            cells.take(cells.mask & locate(question.unowned, cells.index)[1]) for cells in given
        ]
        found = _Answer(digests, none, none, Cells.merge(list(map(_corners, asked))))
    else:
        owned = distinct(np.concatenate([s.cells.index[_own_places(s)] for s in shares]))
        unmasked = distinct(np.concatenate([s.cells.index[s.cells.mask] for s in shares]))
        found = _Answer(digests, owned, unmasked[~locate(owned, unmasked)[1]])
    return codec.encode(found, compact=True)


def conclude(
    component: str, question: Question, answers: Sequence[bytes | Buffer]
) -> Question | str:
    """From every shard's answer: the next question, or else the fault, which may be empty."""

    def unpacked() -> Iterator[_Answer]:
        return (codec.decode(each, _Answer) for each in answers)

    (grid, *others), number = question.grids, question.number + 1
    if question.cells is not None:
        copied = np.concatenate([each.owned for each in unpacked()])
        for cell in np.delete(question.cells.index, copied)[:1]:
            return f"{component}: {no_owner(int(cell), grid)}"
    elif question.unowned is not None:
        cells = Cells.merge([each.cells for each in unpacked() if each.cells])
        return Question(question.grids, number, cells=cells)
    elif len({digest for each in unpacked() for digest in each.digests}) > 1:
        return ""  # The footprints show that the grids differ, which is the better message.
    elif len(unowned := _unowned(unpacked)):
        return Question(question.grids, number, unowned)
    return Question(others, number) if others else ""


def find_fault(
    component: str, spec: ComponentSpec, footprint: Footprint, ranks: Mapping[int, Registration]
) -> str:
    """The whole search, for a process that has all the ranks."""
    step = first_question(spec, footprint) or ""
    while isinstance(step, Question):
        step = conclude(component, step, [answer(step, ranks)])
    return step


def _own_places(share: LocalCells) -> Ints:
    places = share.places.ravel().astype(np.int64)
    return distinct(places if share.halo is None else places[~share.halo])


def _corners(cells: Cells) -> Cells:
    """With no mask, since an owner may have masked the cell."""
    mask = np.ones(len(cells), bool)
    return Cells(
        shape=cells.shape,
        index=cells.index,
        mask=mask,
        lon=cells.lon,
        lat=cells.lat,
        parallels=cells.parallels,
    )


def _copied(cells: Cells, shares: Sequence[LocalCells]) -> Ints:
    """The places of those whose corners an owned cell has."""
    own = Cells.merge([_corners(share.cells).take(_own_places(share)) for share in shares])
    after = replace(cells, index=own.index.max(initial=0) + 1 + np.arange(len(cells)))
    return np.flatnonzero(Cells.merge([own, after]).originals[len(own) :] < len(own))


def _unowned(answers: Callable[[], Iterator[_Answer]]) -> Ints:
    """Only one answer is unpacked at a time."""
    found = [np.empty(0, np.int64)]
    for window in sorted({int(n) for each in answers() for n in distinct(each.sought // _WINDOW)}):
        is_unowned = np.zeros(_WINDOW, bool)
        for each in answers():
            is_unowned[_within(window, each.sought)] = True
        for each in answers():
            is_unowned[_within(window, each.owned)] = False
        found.append(window * _WINDOW + np.flatnonzero(is_unowned))
    return np.concatenate(found)


def _within(window: int, index: Ints) -> Ints:
    return np.asarray(index[index // _WINDOW == window] % _WINDOW)
