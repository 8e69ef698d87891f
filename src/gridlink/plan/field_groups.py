"""An input's fields, sorted into *field groups*: those that share one set of weights and one
operator.

Most inputs have one field group. Each field group is planned on its own, and is one block of every
packet.
"""

from array import array
from dataclasses import dataclass, replace
from typing import NamedTuple

from gridlink.config.bearings import bearings
from gridlink.config.coupling import Coupling
from gridlink.config.expressions import operands, parse
from gridlink.config.measures import whole_in
from gridlink.config.other_levels import in_units_of, source_levels
from gridlink.config.spec import LAYER_SHARE, FieldSpec, Method, OutputSpec, Vectors
from gridlink.regrid.columns import Level, LevelMap
from gridlink.regrid.compass import COMPONENTS
from gridlink.regrid.derivation import Component, Derivation, Derived, Formula
from gridlink.regrid.preparation import ComponentPlanes, Preparation, Source
from gridlink.regrid.sparse_operator import Arithmetic, Pick

CONSERVING = ("conservative", "conservative2")


def planes_of(field: FieldSpec) -> int:
    return max(field.levels, 1)


def width_of(field: FieldSpec) -> int:
    return 4 if field.dtype == "float32" else 8


def piece_order(output: OutputSpec) -> list[str]:
    """An output's fields as they lie in a piece: like ones together, for the kernel's batches."""
    return sorted(output.fields, key=lambda name: (-width_of(output.fields[name]), name))


@dataclass(frozen=True)
class FieldGroup:
    method: Method
    weighted: bool
    vector: bool
    """If so, `fields` are all first components, then all second components."""
    extensive: bool
    filled: bool
    """Does a cell that no source covers take its nearest one's value?"""
    conserved: bool
    """Are its fields corrected after the map, to keep their integrals?"""
    per_area: bool
    """Do its totals arrive as fluxes?"""
    fields: dict[str, FieldSpec]
    """By the consumer's names, in the order of their planes."""
    preparation: Preparation | None
    packing: list[Pick]
    """From what the producer's side holds (a piece or a fold total) to the wire."""
    arithmetic: Arithmetic
    bearings: dict[str, float]
    """With a full turn of each. On the wire, their components follow the planes of the `fields`."""
    budget: bool = False
    """This field group carries not cells but the producer's integrals of its fields."""
    budgeted_extreme: bool = False
    """Its budget needs to know which source cells were valid at any put, which no fraction says."""

    @property
    def staged(self) -> bool:
        """Is there more to a cell than a weighted sum? Then only the consumer can finish it."""
        own_values = self.vector or self.extensive or self.method in ("conservative2", "patch")
        return not self.budget and (own_values or self.budgeted_extreme)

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


class Totals(NamedTuple):
    """The planes of an input's totals over a window.

    Totals are stored. So their order depends on nothing that a run may gain between jobs.
    """

    sources: tuple[Source, ...]
    vectors: tuple[tuple[int, int], ...]
    """Pairs of these planes that are valid only together."""
    derivation: Derivation
    """If there is one, `sources` are planes of what it makes of each piece."""
    names: tuple[tuple[str, str, int], ...]
    """What each plane is a total of: a field or expression, any field that weights it, a level."""
    components: ComponentPlanes

    def pair(self, x: int, y: int) -> str:
        """The name of a vector, which no edit changes."""
        return f"{self.names[x][0]}; {self.names[y][0]}"


_recent: dict[int, tuple[Coupling, list[FieldGroup], Totals]] = {}


def field_groups(coupling: Coupling) -> list[FieldGroup]:
    return _sorted(coupling)[1]


def totals(coupling: Coupling) -> Totals:
    return _sorted(coupling)[2]


def gained_pairs(old: Coupling, new: Coupling, unput: int) -> dict[str, int]:
    """For `Retention.paired_from`, if the puts before `unput` were made for `old`."""
    if not new.reduced or not new.vectors or old == new:
        return {}
    had, has = ({each.pair(*xy) for xy in each.vectors} for each in map(totals, (old, new)))
    return dict.fromkeys(sorted(has - had), new.first_from(unput))


def _sorted(coupling: Coupling) -> tuple[Coupling, list[FieldGroup], Totals]:
    known = _recent.get(id(coupling))  # A Coupling holds dicts, so it cannot be hashed.
    if known is None:
        if len(_recent) > 256:
            _recent.clear()
        sorter = _Sorter(coupling)
        known = _recent[id(coupling)] = coupling, sorter.field_groups(), sorter.totals()
    return known


class _Kind(NamedTuple):
    method: Method
    weighted: bool
    vector: bool
    extensive: bool
    filled: bool
    conserved: bool
    per_area: bool


class _Sorter:
    def __init__(self, coupling: Coupling) -> None:
        self._coupling, self._read, self._output = coupling, coupling.input, coupling.output
        self._first_plane, count = {}, 0
        for name in piece_order(self._output):
            self._first_plane[name] = count
            count += planes_of(self._output.fields[name])
        self._formulas: dict[int, Derived] = {}
        """The planes that are derived, numbered on from those of a piece."""
        for source, spec in sorted(
            {f.source: f.derived for f in self._read.fields.values() if f.derived}.items()
        ):
            term, self._first_plane[source] = parse(source, self._output.fields), count
            for level in range(planes_of(spec)):
                planes = {name: self._plane(name, level) for name in operands(term)}
                self._formulas[count + level] = Formula(term, tuple(planes.items()))
            count += planes_of(spec)
        self._first_level: dict[str, int] = {}
        """By the consumer's name for a field on other levels. Any layers' shares follow those."""
        for name in sorted(n for n, field in self._read.fields.items() if field.levels):
            self._first_level[name], levels = count, self._levels_of(name)
            self._formulas |= enumerate(levels, count)
            count += len(levels)
        self._bearings, self._first_made = bearings(coupling), count
        self._components: dict[str, range] = {}
        """In a total, by bearing."""
        self._folded: list[Source] = []
        self._places: dict[tuple[str, str], range] = {}
        """In a total: of a field, weighted by a field or by none."""
        for names in self._groups(self._read.vectors, finely=False).values():
            for name in names:
                self._place(name, self._read.fields[name].weight)

    def field_groups(self) -> list[FieldGroup]:
        groups = self._groups(self._coupling.vectors, finely=True)
        budgets = [
            self._budget(kind, names)
            for kind, names in groups.items()
            if self._read.budget and kind.method in CONSERVING and not kind.vector
        ]
        for name in sorted(self._bearings):
            begin = len(self._folded)
            self._folded += self._component_sources(name)
            self._components[name] = range(begin, len(self._folded))
        return [self._field_group(kind, names) for kind, names in groups.items()] + budgets

    def totals(self) -> Totals:
        """After `field_groups`, whose budgets may add planes."""
        pairs: list[tuple[int, int]] = []
        for x, y in self._coupling.vectors:
            by = self._read.fields[x].weight
            pairs += zip(self._place(x, by), self._place(y, by), strict=True)
        derivation, sources = self._derived(self._folded)
        names = tuple(
            (self._read.fields[name].quantity, by, level)
            for (name, by), places in self._places.items()
            for level in range(len(places))
        )
        components = self._component_planes()
        names += tuple(
            (f"{names[place][0]}: component {k}", *names[place][1:])
            for name in self._components
            for k in range(COMPONENTS)
            for place in self._place(name, self._read.fields[name].weight)
        )
        return Totals(tuple(sources), tuple(pairs), derivation, names, components)

    def _component_planes(self) -> ComponentPlanes:
        own = (self._place(name, self._read.fields[name].weight) for name in self._components)
        places = tuple(place for each in own for place in [*each] * COMPONENTS)
        return ComponentPlanes(len(self._folded) - len(places), places)

    def _component_sources(self, name: str) -> list[Source]:
        found = []
        for k in range(COMPONENTS):
            for plane, by in self._sources(name, self._read.fields[name].weight):
                bearing, made = self._formulas.get(plane, plane), self._first_made
                assert not isinstance(bearing, Component)
                self._formulas[made] = Component(bearing, self._bearings[name], k)
                self._first_made += 1
                found.append((made, by))
        return found

    def _derived(self, sources: list[Source]) -> tuple[Derivation, list[Source]]:
        """If any is derived: how to make a piece of just these, and their places in it."""
        used = sorted(set().union(*sources) - {-1})
        if self._formulas.keys().isdisjoint(used):
            return (), sources
        place = {plane: k for k, plane in enumerate(used)} | {-1: -1}
        derivation = tuple(self._formulas.get(plane, plane) for plane in used)
        return derivation, [(place[plane], place[by]) for plane, by in sources]

    def _groups(self, vectors: Vectors, finely: bool) -> dict[_Kind, list[str]]:
        """`finely` also sets apart the fields that are extensive, filled or conserved."""
        fields = self._read.fields
        components = dict.fromkeys(pair[k] for k in (0, 1) for pair in vectors)
        scalars = sorted(
            fields.keys() - components, key=lambda n: (self._first_plane[fields[n].source], n)
        )
        groups: dict[_Kind, list[str]] = {}
        for name in [*scalars, *components]:
            shared = finely and bool(self._spec(name).extensive)
            method = "conservative" if shared else fields[name].method
            filled = finely and not shared and self._read.fill_of(name) == "nearest"
            weighted = bool(fields[name].weight)
            conserved = finely and bool(self._read.conserve_of(name))
            per_area = finely and fields[name].per_area
            kind = _Kind(method, weighted, name in components, shared, filled, conserved, per_area)
            groups.setdefault(kind, []).append(name)
        return groups

    def _spec(self, name: str) -> FieldSpec:
        return self._read.fields[name].sent(self._output)

    def _plane(self, field: str, level: int) -> int:
        """A field with no levels stands for all of them."""
        return self._first_plane[field] + level % planes_of(self._output.fields[field])

    def _sources(self, name: str, by: str) -> list[Source]:
        plane, levels = self._first_plane[self._read.fields[name].source], self._spec(name).levels
        plane = self._first_level.get(name, plane)
        if by == LAYER_SHARE:
            return [(plane + k, plane + levels + k) for k in range(levels)]
        return [(plane + k, self._plane(by, k) if by else -1) for k in range(levels or 1)]

    def _levels_of(self, name: str) -> list[Level]:
        """A vector's levels count only where both its components are valid."""
        fields, output = self._read.fields, self._output
        source, levels = fields[name].source, fields[name].levels
        assert levels
        own, is_of_layers = source_levels(levels, source, output), bool(levels.wanted.bounds)
        map = LevelMap(
            output.fields[source].levels,
            self._first_plane[levels.along] if levels.along else -1,
            array("d", (own.bounds or ()) if is_of_layers else own.values).tobytes(),
            array("d", in_units_of(own, levels.wanted)).tobytes(),
            is_of_layers,
            levels.extend,
        )
        partners = [y if x == name else x for x, y in self._coupling.vectors if name in (x, y)]
        partner = self._first_plane[fields[partners[0]].source] if partners else -1
        count = len(levels.wanted.values) * (1 + is_of_layers)
        return [Level(map, (self._first_plane[source], partner), k) for k in range(count)]

    def _place(self, name: str, by: str) -> range:
        if (name, by) not in self._places:
            begin = len(self._folded)
            self._folded += self._sources(name, by)
            self._places[name, by] = range(begin, len(self._folded))
        return self._places[name, by]

    def _field_group(
        self, kind: _Kind, names: list[str], weight_by: str = "", budget: bool = False
    ) -> FieldGroup:
        """`weight_by` is for the fields that have none of their own."""
        read, reduced = self._read, self._coupling.reduced
        sources: list[Source] = []
        packing: list[Pick] = []
        wholes: list[float] = []
        turns = {n: self._bearings[n] for n in names if n in self._bearings and not budget}
        for k, name in enumerate([*names, *turns]):
            by, width = read.fields[name].weight or weight_by, width_of(self._spec(name))
            if k < len(names):
                own, places = self._sources(name, by), self._place(name, by) if reduced else ()
            else:
                places, width = self._components[name], 8
                own = [self._folded[place] for place in places]
            if reduced:
                packing += [Pick(plane, 8, 8) for plane in places]
            elif by:
                packing += [Pick(len(sources) + k, 8, 8) for k in range(len(own))]
            else:
                packing += [Pick(plane, width, width) for plane, _ in own]
            sources += own
            share = self._output.fields.get(by)
            wholes += [(share and whole_in(share.units)) or 1] * len(own)
        derivation, sources = ((), sources) if reduced else self._derived(sources)
        if derivation and not kind.weighted:
            packing = [p._replace(source=k) for p, (k, _) in zip(packing, sources, strict=True)]
        arithmetic = Arithmetic(
            steps=self._coupling.steps,
            by_cell=read.normalize == "cell" or kind.extensive,
            total=read.reduce == "sum",
            extreme=read.reduce in ("min", "max"),
            weighted=kind.weighted,
        )
        averaged = kind.weighted or read.reduce == "mean"
        preparation = Preparation(
            derivation=derivation,
            weighing=tuple(sources) if kind.weighted and not reduced else (),
            wholes=tuple((pick.source, whole) for pick, whole in zip(packing, wholes, strict=True)),
            any_put=arithmetic.total and not kind.weighted,
            own_mean=kind.extensive and averaged and read.normalize == "covered",
            components=self._component_planes() if turns and reduced else None,
        )
        needed = turns or derivation or preparation.weighing
        is_needed = needed or preparation.recounts or preparation.rescales
        fields = {name: self._spec(name) for name in names}
        extreme = bool(read.budget) and arithmetic.extreme and not arithmetic.by_cell
        prepared = preparation if is_needed else None
        return FieldGroup(*kind, fields, prepared, packing, arithmetic, turns, budget, extreme)

    def _budget(self, kind: _Kind, names: list[str]) -> FieldGroup:
        over = self._read.budget
        over = over if isinstance(over, str) and not kind.extensive else ""
        field_group = self._field_group(
            kind._replace(weighted=kind.weighted or bool(over)), names, over, budget=True
        )
        return replace(
            field_group,
            conserved=False,
            packing=[pick._replace(width_out=8) for pick in field_group.packing],
            arithmetic=field_group.arithmetic._replace(by_cell=True),
        )
