"""Turns a namcouple and the models' definitions into a run: its outputs, inputs, grids and maps.

An entry is one output, put at the time of the get that it answers, and one input, which reads it
through a map file. So a step costs each side one call, and Gridlink's schedule does the sums.
"""

import math
import re
from collections.abc import Collection, Iterator
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.oasis import netcdf
from gridlink.oasis.definitions import IN, OUT, Model
from gridlink.oasis.entries import End, Entry, Namcouple
from gridlink.oasis.planning import scrip
from gridlink.oasis.planning.grid_files import FileGrid, write_grids
from gridlink.oasis.planning.maps import Links, find_map, read_map, store_map
from gridlink.oasis.roles import Domain, Port, Role, Store
from gridlink.regrid.mapfile import AS_WRITTEN

Table = dict[str, Any]
"""Of a run file."""
PLACELESS = "-by-index"
"""Ends the name of a grid whose coordinates are made up."""
_SLACK = 4
"""Puts that a sender may be ahead besides."""


def run_name(wanted: str, taken: Collection[str]) -> str:
    """The nearest name that a run file allows, and that is not taken."""
    name = stem = re.sub(r"[^A-Za-z0-9_-]", "_", wanted).lstrip("_-")[:58] or "unnamed"
    count = 1
    while name in taken:
        name = f"{stem}-{(count := count + 1)}"
    return name


class _Party:
    """A model, with its role and its table so far."""

    def __init__(self, name: str, model: Model, table: Table, store: Store) -> None:
        self.model, self._store = model, store
        teams = {key: partition.ranks for key, partition in model.partitions.items()}
        owners = {key: store.keep(each.owners) for key, each in model.partitions.items()}
        ranks = sorted({rank for team in teams.values() for rank in team})
        self.role = Role(name=name, ranks=ranks, teams=teams, owners=owners)
        table["ranks"] = len(ranks)
        self.outputs: Table = table.setdefault("outputs", {})
        self.inputs: Table = table.setdefault("inputs", {})
        self.unclaimed = set(self.inputs)
        """The run file's own inputs, which no entry has asked for yet."""

    def add(self, streams: Table, wanted: str, table: Table) -> str:
        streams[name := run_name(wanted, {*self.outputs, *self.inputs})] = table
        return name

    def domain(
        self, wanted: str, cells: Cells, partition: str, copies: int = 1, extra: str = ""
    ) -> str:
        domains = self.role.domains
        made = replace(Domain.of(cells, partition, copies, self._store), extra=extra)
        name = next((n for n, each in domains.items() if each == made), run_name(wanted, domains))
        domains[name] = made
        return name


class Wiring:
    def __init__(
        self,
        namcouple: Namcouple,
        models: dict[str, Model],
        components: Table,
        store: Store,
    ) -> None:
        """Completes `components`, which may hold native ones, and inputs from them."""
        self._namcouple, self._store = namcouple, store
        self._has_natives = bool(components.keys() - models.keys())
        self._lead = -sum({entry.lag for entry in namcouple.entries if entry.lag < 0})
        """How far one model may have to be ahead of another."""
        self._file_grid = cache(FileGrid)
        self._links: dict[object, Links] = {}
        self._maps: dict[object, str] = {}
        self._parties = [
            _Party(name, model, components.setdefault(name, {}), store)
            for name, model in models.items()
            if model.variables
        ]
        self.roles = {party.role.name: party.role for party in self._parties}
        for model in models.values():
            write_grids(model, namcouple.file_format)
        for entry in namcouple.entries:
            try:
                self._connect(entry)
            except ConfigError as error:
                raise ConfigError(f"{entry}: {error}") from None
        for party in self._parties:
            for name in party.unclaimed:
                raise ConfigError(
                    f"components.{party.role.name}.inputs.{name}: no entry of the namcouple has "
                    "this as its first target, and lacks a source among the OASIS models."
                )

    def _connect(self, entry: Entry) -> None:
        senders = list(self._ports(entry, entry.source, OUT)) if entry.status != "INPUT" else []
        takers = list(self._ports(entry, entry.target, IN)) if entry.status != "OUTPUT" else []
        for party, port in senders:
            party.role.sends.append(port)
        for party, port in takers:
            party.role.receives.append(port)
        if not senders and entry.status != "INPUT" and not (takers and self._has_natives):
            raise ConfigError(f"no model defines {entry.source.fields[0]} as a field to put.")
        if not takers and entry.status != "OUTPUT" and not (senders and self._has_natives):
            raise ConfigError(f"no model defines {entry.target.fields[0]} as a field to get.")
        if not entry.travels:
            return
        if len(senders) > 1:
            first, second = (party.model.name for party, _ in senders[:2])
            raise ConfigError(f"both {first} and {second} put it. Rename it in one of them.")
        for sender, sent in senders:
            shown = self._offer(sender, sent)
            for taker, taken in takers:
                self._deliver(sender, sent, shown, taker, taken)
        for taker, taken in () if senders else takers:
            self._take_from_native(taker, taken)

    def _ports(self, entry: Entry, end: End, way: int) -> Iterator[tuple[_Party, Port]]:
        for party in self._parties:
            model = party.model
            lacking = [field for field in end.fields if not model.has(field, way)]
            if len(lacking) == len(end.fields):
                continue
            if lacking:
                raise ConfigError(f"{model.name} defines part of this group, but not {lacking[0]}.")
            key, *others = {model.variables[field].partition for field in end.fields}
            if others:
                raise ConfigError(f"{model.name} has this group's fields on different partitions.")
            size = model.partitions[key].size
            names: dict[str, str] = {}
            for field in end.fields:
                names[field] = run_name(field, names.values())
            levels = {field: model.variables[field].levels for field in end.fields}
            shape = self._shape_in_files(model, key)
            port = Port(entry=entry, partition=key, levels=levels, names=names, shape=shape)
            port.begins_at_zero = self._has_natives and entry.travels
            home = self._home_of_map(entry) if entry.conserves else model.home
            grid = self._file_grid(home, end.grid, size)
            if entry.conserves or (end.checked and grid.has("msk")):
                port.unmasked = self._store.keep(grid.unmasked)
            if entry.conserves:
                self._give_areas(port, grid, model.partitions[key].owners >= 0, way == IN)
            yield party, port

    def _home_of_map(self, entry: Entry) -> Path:
        """Models may have a folder each. The side that applies a map has it, and its grids."""
        end, way = (entry.target, IN) if entry.maps_at_target else (entry.source, OUT)
        models = [party.model for party in self._parties]
        return max(models, key=lambda model: model.has(end.fields[0], way)).home

    def _true_cells(self, party: _Party, port: Port, end: End) -> Cells:
        grid = self._file_grid(party.model.home, end.grid, math.prod(port.shape))
        if not (self._has_natives and grid.has("srf")):
            return grid.cells
        port.has_odd_areas = grid.own_areas is None
        return replace(grid.cells, model_area=grid.own_areas)

    def _give_areas(self, port: Port, grid: FileGrid, owned: Bools, is_target: bool) -> None:
        """In OASIS, the side that applies the map sums its own cells, and all of the other's."""
        areas = grid.active_areas
        if is_target == port.entry.maps_at_target:
            areas = np.where(owned, areas, 0)
        elif is_target and len(extra := np.flatnonzero(~owned & (areas != 0))):
            port.extra = self._store.keep(extra)
        port.areas, port.area = self._store.keep(areas), math.fsum(areas)
        if not port.area > 0:
            raise ConfigError(f"CONSERV needs unmasked cells with areas in {grid.name}.")

    def _shape_in_files(self, model: Model, partition: str) -> tuple[int, int]:
        size = model.partitions[partition].size
        for entry in self._namcouple.entries:
            for end, way in ((entry.source, OUT), (entry.target, IN)):
                is_own = model.has(field := end.fields[0], way)
                if end.shape and is_own and model.variables[field].partition == partition:
                    return end.shape if math.prod(end.shape) == size else (1, size)
        return 1, size

    def _offer(self, party: _Party, port: Port) -> Cells:
        """Add the output that anyone may read: on the true grid, if the files have that."""
        end, owned = port.entry.source, party.model.partitions[port.partition].owners >= 0
        cells, grid = _placeholder(port.shape), f"{end.grid}{PLACELESS}"
        try:
            cells, grid = self._true_cells(party, port, end), end.grid
        except ConfigError as error:  # OASIS needs no grid to copy a field or to apply a map.
            port.why_placeless = str(error)
        cells = replace(cells, mask=cells.mask & owned)
        output = _output(port, party.domain(grid, cells, port.partition), grid == end.grid)
        port.stream = party.add(party.outputs, end.fields[0], output)
        return cells

    def _deliver(
        self, sender: _Party, sent: Port, shown: Cells, taker: _Party, taken: Port
    ) -> None:
        entry, sizes = sent.entry, (math.prod(sent.shape), math.prod(taken.shape))
        for (ours, given), (theirs, wanted) in zip(
            sent.levels.items(), taken.levels.items(), strict=True
        ):
            if given != wanted:
                raise ConfigError(
                    f"{sender.model.name} defines {ours} as a bundle of {given}, but "
                    f"{taker.model.name} defines {theirs} as one of {wanted}."
                )
        owned = sender.model.partitions[sent.partition].owners >= 0
        home = (taker if entry.maps_at_target else sender).model.home
        if (key := (home / entry.map_file, entry.scrip, sizes)) not in self._links:
            self._links[key] = self._links_of(entry, sizes, home)
        links, sent.map_file = self._links[key], entry.map_file
        sent.sets, links = links.sets, links.where(owned[links.sources]).stacked(sizes[0])
        if not sent.raw_stream and (sent.sets > 1 or not shown.mask[links.sources].all()):
            cells = _placeholder((sent.sets * sent.shape[0], sent.shape[1]))
            cells = replace(cells, mask=np.tile(owned, sent.sets))
            grid = sender.domain(entry.source.grid + PLACELESS, cells, sent.partition, sent.sets)
            raw = _output(sent, grid, is_placed=False)
            sent.raw_stream = sender.add(sender.outputs, f"{sent.stream}-raw", raw)
        if (use := (key, sender, sent.partition)) not in self._maps:
            self._maps[use] = str(path := self._store.path / f"map-{len(self._maps) + 1}.nc")
            with netcdf.dataset(path, "w", "NETCDF3_64BIT_OFFSET") as file:
                store_map(file, links, (sent.sets * sizes[0], sizes[1]), AS_WRITTEN)
        cells = _placeholder(taken.shape)  # The map says all, and masked targets are filled too.
        read = {
            "from": f"{sender.role.name}.{sent.raw_stream or sent.stream}",
            "fields": dict(zip(taken.names.values(), sent.names.values(), strict=True)),
            "grid": taker.domain(
                entry.target.grid + PLACELESS, cells, taken.partition, extra=taken.extra
            ),
            "weights": self._maps[use],
            "normalize": "cell",
            "max_behind": _SLACK + math.ceil(self._lead / entry.period),
        }
        taken.stream = taker.add(taker.inputs, entry.target.fields[0], read)
        if entry.conserves:
            _deliver_sums(sender, sent, taker, taken)

    def _links_of(self, entry: Entry, sizes: tuple[int, int], home: Path) -> Links:
        if not entry.map_file:
            if sizes[0] != sizes[1]:
                raise ConfigError(
                    f"the source has {sizes[0]} cells and the target {sizes[1]}, but there is "
                    "neither MAPPING nor SCRIPR."
                )
            return Links.copying(sizes[0])
        if path := find_map(entry, home):
            links = read_map(path, sizes, self._namcouple.drops_bad_links)
            if entry.scrip and entry.scrip.method == "CONSERV" and not entry.scrip.second_order:
                return links._replace(weights=links.weights[:, :1])
            return links
        if not entry.scrip:
            raise ConfigError(f"its map, {home / entry.map_file}, does not exist.")
        source = self._file_grid(home, entry.source.grid, sizes[0])
        target = self._file_grid(home, entry.target.grid, sizes[1])
        links = scrip.compute(entry.scrip, source, target)
        with netcdf.changing(home / entry.map_file, self._namcouple.file_format) as file:
            store_map(file, links, sizes, f"SCRIPR {entry.scrip.label}")
        return links

    def _take_from_native(self, party: _Party, port: Port) -> None:
        end, name = port.entry.target, port.names[port.entry.target.fields[0]]
        if name not in party.unclaimed:
            raise ConfigError(
                f"no OASIS model puts {port.entry.source.fields[0]}. To take it from another "
                f"component, add [components.{party.role.name}.inputs.{name}] to the run file."
            )
        party.unclaimed.remove(name)
        given = party.inputs[name]
        read = dict(given) if isinstance(given, dict) else {"from": given}
        for key in read.keys() & {"every", "grid"}:
            raise ConfigError(f"this entry sets the `{key}` of inputs.{name}. Remove that key.")
        cells = self._true_cells(party, port, end)
        read |= {"every": port.entry.period, "grid": party.domain(end.grid, cells, port.partition)}
        if "merge" not in read:
            read.setdefault("fields", list(port.names.values()))
        party.inputs[name], port.stream = read, name


def _placeholder(shape: tuple[int, int]) -> Cells:
    lon, lat = np.linspace(0, 360, shape[1] + 1), np.linspace(-90, 90, shape[0] + 1)
    return Grid.rectilinear(lon, lat).cells()


def _output(port: Port, grid: str, is_placed: bool) -> Table:
    note = "" if is_placed else ", by index: its coordinates are made up"
    fields = {
        port.names[field]: {"levels": levels * (levels > 1), "long_name": field + note}
        for field, levels in port.levels.items()
    }
    return {"every": port.entry.period, "grid": grid, "fields": fields}


def _deliver_sums(sender: _Party, sent: Port, taker: _Party, taken: Port) -> None:
    one_cell = _placeholder((1, 1))
    if not sent.sums_stream:
        output = {
            "every": sent.entry.period,
            "grid": sender.domain("sums", one_cell, sent.partition, copies=0),
            "fields": {"sums": {"levels": 2 * sum(sent.levels.values())}},
        }
        sent.sums_stream = sender.add(sender.outputs, f"{sent.stream}-sums", output)
    read = {
        "from": f"{sender.role.name}.{sent.sums_stream}",
        "grid": taker.domain("sums", one_cell, taken.partition, copies=0),
        "max_behind": taker.inputs[taken.stream]["max_behind"],
    }
    taken.sums_stream = taker.add(taker.inputs, f"{taken.stream}-sums", read)
