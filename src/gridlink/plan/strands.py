"""An input's fields, sorted into *strands*: those that share one set of weights and one recipe.

Most inputs have one strand. Each strand is planned on its own, and is one block of every packet.
"""

from dataclasses import dataclass, replace

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.config.spec import FieldSpec, Method, OutputSpec
from gridlink.regrid.recipe import Arithmetic, Pick

CONSERVING = ("conservative", "conservative2")


def planes_of(field: FieldSpec) -> int:
    return max(field.levels, 1)


def width_of(field: FieldSpec) -> int:
    return 4 if field.dtype == "float32" else 8


def piece_order(output: OutputSpec) -> list[str]:
    """An output's fields as they lie in a piece: like ones together, for the kernel's batches."""
    return sorted(output.fields, key=lambda name: (-width_of(output.fields[name]), name))


@dataclass(frozen=True)
class Strand:
    method: Method
    weighted: bool
    vector: bool
    """If so, `fields` are all first components, then all second components."""
    fields: dict[str, FieldSpec]
    """By the consumer's names, in the order of their planes."""
    sources: bytes
    """For each plane, as int32: its plane in a piece, and the plane that weights it or -1."""
    packing: list[Pick]
    """From what the producer's side holds (a piece or a fold total) to the wire."""
    arithmetic: Arithmetic
    budget: bool = False
    """This strand carries not cells but the producer's integrals of its fields."""

    @property
    def staged(self) -> bool:
        """Is there more to a cell than a weighted sum? Then only the consumer can finish it."""
        return not self.budget and (self.vector or self.method == "conservative2")

    @property
    def passing(self) -> list[Pick]:
        """From the wire to the wire."""
        return [Pick(k, pick.width_out, pick.width_out) for k, pick in enumerate(self.packing)]

    @property
    def widths(self) -> list[int]:
        """Of the planes of a frame."""
        return [width_of(f) for f in self.fields.values() for _ in range(planes_of(f))]

    @property
    def row_bytes(self) -> int:
        return sum(pick.width_out for pick in self.packing)


_recent: dict[int, tuple[Coupling, list[Strand]]] = {}


def strands(coupling: Coupling) -> list[Strand]:
    known = _recent.get(id(coupling))  # A Coupling holds dicts, so it cannot be hashed.
    if known is None:
        if len(_recent) > 256:
            _recent.clear()
        known = _recent[id(coupling)] = coupling, _sort(coupling)
    return known[1]


def _sort(coupling: Coupling) -> list[Strand]:
    read, output = coupling.input, coupling.output
    first_plane, count = {}, 0
    for name in piece_order(output):
        first_plane[name] = count
        count += planes_of(output.fields[name])

    components = [pair[k] for k in (0, 1) for pair in read.vectors]
    scalars = sorted(
        read.fields.keys() - components, key=lambda n: (first_plane[read.fields[n].source], n)
    )
    groups: dict[tuple[Method, bool, bool], list[str]] = {}
    for name in scalars + components:
        field = read.fields[name]
        kind = field.method, bool(field.weight_by), name in components
        groups.setdefault(kind, []).append(name)

    arithmetic = Arithmetic(
        steps=coupling.span // output.every + 1,
        by_cell=read.normalize == "cell",
        total=read.reduce == "sum",
        extreme=read.reduce in ("min", "max"),
    )
    found, folded = [], 0
    for (method, weighted, vector), names in groups.items():
        sources: list[tuple[int, int]] = []
        packing = []
        for field in (read.fields[name] for name in names):
            spec = output.fields[field.source]
            for level in range(planes_of(spec)):
                plane, by = first_plane[field.source] + level, -1
                if weighted:
                    by = first_plane[field.weight_by]
                    by += level % planes_of(output.fields[field.weight_by])
                if coupling.reduced or weighted:
                    packing.append(Pick(folded * coupling.reduced + len(sources), 8, 8))
                else:
                    packing.append(Pick(plane, width_of(spec), width_of(spec)))
                sources.append((plane, by))
        folded += len(sources)
        fields = {name: output.fields[read.fields[name].source] for name in names}
        pairs = np.array(sources, np.int32).tobytes()
        found.append(Strand(method, weighted, vector, fields, pairs, packing, arithmetic))
    if read.budget:
        found += [_budget(each) for each in found if each.method in CONSERVING and not each.vector]
    return found


def _budget(strand: Strand) -> Strand:
    return replace(
        strand,
        budget=True,
        packing=[pick._replace(width_out=8) for pick in strand.packing],
        arithmetic=strand.arithmetic._replace(by_cell=True),
    )
