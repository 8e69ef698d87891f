"""The data plane driven in one process, with everything encoded as it would be between them."""

from unittest.mock import patch

import numpy as np
import xxhash

from gridlink.client.getting.assembler import FrameAssembler
from gridlink.config.coupling import Coupling
from gridlink.config.spec import ComponentSpec, FieldSpec, InputSpec, OutputSpec, ReadField
from gridlink.grids.grid import Grid
from gridlink.plan import planner
from gridlink.plan.codec import decode, encode
from gridlink.plan.footprint import diameters, footprint, is_sound
from gridlink.plan.integrals.columns import added
from gridlink.plan.integrals.trailer import Integrator
from gridlink.plan.neighbours import Neighbours
from gridlink.plan.packing import Packer, Unpacker, rank_schedule
from gridlink.plan.pieces import PieceWriter, fold
from gridlink.plan.registration import register
from gridlink.plan.registration_set import unpack_registrations
from gridlink.plan.rivers import surroundings
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.sums import offload, rank_rows
from gridlink.plan.sums.broker_sums import summed_early
from gridlink.plan.sums.early_sums import begun_early
from gridlink.plan.tiling import tiles
from gridlink.plan.tiling.splicing import splice


def carried(struct):
    return decode(encode(struct), type(struct))


def loaded(coupling, schedule):
    return begun_early(coupling, summed_early(schedule))


def couple(fields=None, reads=None, steps=1, **settings):
    """A coupling of an output put every second to an input read every `steps`."""
    fields = fields or {"f": FieldSpec()}
    reads = reads or {name: ReadField(source=name) for name in fields}
    spec = InputSpec(producer="a", output="out", fields=reads, every=steps, **settings)
    return Coupling("b", "in", spec, OutputSpec(every=1, fields=fields))


def dealt(grid, ranks, seed=None):
    """Runs of cells, or with a seed, cells scattered very unevenly."""
    if seed is None:
        return np.array_split(np.arange(grid.size), ranks)
    random = np.random.default_rng(seed)
    return np.split(
        random.permutation(grid.size), np.sort(random.integers(0, grid.size, ranks - 1))
    )


class Side:
    """One component's ranks, `per_shard` to a shard. `grid` may be a list with one for each."""

    def __init__(self, spec, grid, cells, per_shard, halos=None, inputs=()):
        self.cells = [np.arange(grid.size)] if cells is None else cells
        grids = grid if isinstance(grid, list) else [grid] * len(self.cells)
        halos = halos or [None] * len(self.cells)
        self.size = grids[0].size
        name = next(iter((spec.outputs | spec.inputs).values())).grid
        self.ranks = {
            rank: carried(register(spec, {name: grids[rank]}, {name: mine}, {name: halos[rank]}))
            for rank, mine in enumerate(self.cells)
        }
        self.shards = {}
        for rank, registration in self.ranks.items():
            self.shards.setdefault(f"s{rank // per_shard}", {})[rank] = registration
        self.footprints = {k: carried(footprint(spec, v, inputs)) for k, v in self.shards.items()}
        self.sound = is_sound(spec, list(self.footprints.values()))


class Exchange:
    def __init__(
        self,
        coupling,
        source,
        target,
        sources=None,
        targets=None,
        shards=(2, 2),
        halos=None,
        everything=False,
        load=loaded,
    ):
        """With `everything`, the planner is given all source cells, whatever it asks for."""
        self.coupling, self.everything = coupling, everything
        producer = ComponentSpec(ranks=1, outputs={"out": coupling.output})
        consumer = ComponentSpec(ranks=1, inputs={"in": coupling.input})
        self.a = Side(producer, source, sources, shards[0], halos)
        self.b = Side(consumer, target, targets, shards[1], inputs=[coupling])
        assert self.a.sound and self.b.sound
        sides = {coupling.producer: self.a.footprints, coupling.consumer: self.b.footprints}
        self.neighbours = Neighbours(coupling, sides)
        self.tiles = self.most_sources = 0
        self.workers = {}
        """The schedule of each."""
        self.schedules = {shard: self._plan(shard) for shard in self.b.shards}
        self.schedules = {
            k: v if v.workers else load(coupling, v) for k, v in self.schedules.items()
        }
        self.writers = [PieceWriter(coupling.output, each) for each in self.a.ranks.values()]
        self.served = {
            shard: offload.from_workers(schedule) if schedule.workers else schedule
            for shard, schedule in self.schedules.items()
        }
        self.assemblers = {
            rank: FrameAssembler(
                coupling, carried(rank_schedule(schedule, rank)), self.b.ranks[rank]
            )
            for schedule in self.served.values()
            for rank in schedule.parts
        }

    def _plan(self, shard):
        coupling, targets = self.coupling, self.b.shards[shard]
        names = self.a.footprints if self.everything else self.neighbours.senders(shard)
        near = {name: self.a.footprints[name] for name in names}
        ranks = sum(len(self.a.shards[name]) for name in near)
        others = [f"{name}'" for name in self.a.shards]  # Both sides count their shards from 0.
        eligible = offload.eligible(shard, self.b.shards, others)
        assignments = offload.assignments(coupling, targets, near, ranks, eligible)
        if not assignments:
            return self._draft(coupling, targets, near, ranks)
        outlines = []
        for name, cells in assignments.items():
            assert name not in self.workers
            run = unpack_registrations(np.frombuffer(cells, np.uint8))
            drafted = self._draft(tiles.bundled(coupling), run, near, 0)
            schedule = summed_early(drafted, gain=0)
            self.workers[name] = begun_early(coupling, schedule)
            outlines.append(carried(offload.outline(coupling, name, cells, schedule)))
        return decode(encode(offload.assemble(outlines), compact=True), ShardSchedule)

    def _draft(self, coupling, targets, near, ranks):
        targets = self._surrounded(coupling, targets)
        cut = tiles.cut(coupling, targets, near, ranks)
        self.tiles += len(cut)
        if len(cut) == 1:
            return carried(self._plan_tile(coupling, targets, near))
        whole = splice([self._plan_tile(tiles.bundled(coupling), tile, near) for tile in cut])
        return decode(encode(whole, compact=True), ShardSchedule)

    def _surrounded(self, coupling, targets):
        if self.everything or coupling.input.strays == "drop":
            return surroundings.among(coupling, targets, self.b.ranks)
        shard = next(name for name, ranks in self.b.shards.items() if min(targets) in ranks)
        sizes = diameters(coupling, self.a.footprints, self.b.footprints)
        asked = surroundings.question(coupling, targets, sizes)
        rivals = surroundings.rivals(coupling, shard, self.b.footprints)
        cells = [carried(surroundings.answer(coupling, asked, self.b.shards[n])) for n in rivals]
        return surroundings.with_cells(coupling, targets, cells)

    def _plan_tile(self, coupling, targets, near):
        queries = planner.query(coupling, targets, near)
        if self.everything:
            queries = dict.fromkeys(self.a.shards, planner.Query())
        source_cells = {
            name: carried(planner.answer(coupling, carried(query), self.a.shards[name]))
            for name, query in queries.items()
        }
        self.most_sources = max(self.most_sources, sum(len(e.cells) for e in source_cells.values()))
        sizes = diameters(coupling, self.a.footprints, self.b.footprints)
        return planner.build(coupling, targets, source_cells, fellows=self.b.ranks, diameters=sizes)

    def piece(self, rank, fields):
        """`fields` cover the whole grid, flat."""
        return self._put(rank, fields, [])[0]

    def _put(self, rank, fields, packers):
        """The piece, and the rows that the same pass makes for each packer."""
        out = np.full(self.writers[rank].capacity, 0xAB, np.uint8)
        mine = {name: values[..., self.a.cells[rank]] for name, values in fields.items()}
        orders = [(np.full(each.capacity, 0xAB, np.uint8), *each.programs) for each in packers]
        size, digest, sizes = self.writers[rank].write(mine, out, orders)
        assert digest == xxhash.xxh3_128_digest(out[:size])
        return out[:size], *(order[0][:used] for order, used in zip(orders, sizes, strict=True))

    def pieces(self, puts):
        pieces = {rank: [self.piece(rank, fields) for fields in puts] for rank in self.a.ranks}
        if self.coupling.reduced:
            return {rank: fold(self.coupling, None, window) for rank, window in pieces.items()}
        return {rank: window[-1] for rank, window in pieces.items()}

    def frames(self, *puts, path="best"):
        """By `path`: "best" (lanes if any), "bundled" (from the board, and by way of the ranks' own
        rows if there can be any) or "alone" (a delivery of partial bundles)."""
        coupling, pieces, frames = self.coupling, self.pieces(puts), {}
        for shard, schedule in self.schedules.items():
            served = self.served[shard]
            whole = None if path == "alone" else self.bundles(schedule, pieces, puts[-1])
            for rank, part in schedule.parts.items():
                if path == "best" and schedule.direct:
                    layout = "packets"
                    rows = [self._packet(k, v, pieces[k], puts[-1]) for k, v in part.lanes.items()]
                else:
                    bundles = whole or self.bundles(schedule, pieces, None, only=rank)
                    layout, rows = "bundles", [bundles[name] for name in served.senders[rank]]
                    if path == "alone" or schedule.direct:
                        layout, rows = "delivery", [Unpacker(coupling, served).delivery(rank, rows)]
                frames[rank] = self.assemblers[rank].frame(coupling.first, layout, rows)
        return frames

    def _packet(self, rank, lane, piece, put):
        packer = Packer(self.coupling, lane)
        return (
            self._put(rank, put, [packer])[1]
            if packer.reads_one_piece
            else packer.pack({rank: piece})
        )

    def bundles(self, schedule, pieces, put, only=None):
        """By sender. With `only`, they are made of just the pieces that this rank needs."""
        coupling, found = self.coupling, {}
        for name, charge in schedule.workers.items():
            own, ranks = self.workers[name], [r for r in charge.rows if only in (None, r)]
            theirs, unpacker = self.bundles(own, pieces, put, only), Unpacker(coupling, own)
            sums = {r: unpacker.delivery(r, [theirs[s] for s in own.senders[r]]) for r in ranks}
            if sums:
                found[name] = Packer(coupling, offload.deliveries_end_to_end(own), True).pack(sums)
        for name, table in {} if schedule.workers else schedule.tables.items():
            needs = table.needs.values() if only is None else [table.needs.get(only, ())]
            if not (needed := {k: pieces[k] for own in needs for k in own}):
                continue
            packer = Packer(coupling, carried(table))
            if put is not None and rank_rows.applies(coupling):
                with patch.multiple(rank_rows, GAIN=0, LEAST_BYTES=-(1 << 30)):
                    by_rank, (_, rest) = rank_rows.split(coupling, [table, table])
                if rest:
                    packer = Packer(coupling, rest, of_rows=True)
                    makers = {k: Packer(coupling, carried(own)) for k, own in by_rank.items()}
                    needed = {k: self._put(k, put, [maker])[1] for k, maker in makers.items()}
            found[name] = packer.pack(needed)
            if coupling.input.conserves:
                parts = (each.columns[name] for each in self.schedules.values() if each.columns)
                integrator = Integrator(coupling, [*map(added, zip(*parts, strict=True))])
                found[name] = np.append(found[name], integrator.trailer(pieces))
        return found

    def read(self, *puts, path="best"):
        """For each field: its masked values and its fractions on the whole target grid, flat."""
        frames, found = self.frames(*puts, path=path), {}
        for name, read in self.coupling.input.fields.items():
            spec = read.sent(self.coupling.output)
            shape = (spec.levels, self.b.size) if spec.levels else (self.b.size,)
            values, fractions = np.ma.masked_all(shape, spec.dtype), np.zeros(shape)
            for rank, frame in frames.items():
                assert frame[name].dtype == spec.dtype
                values[..., self.b.cells[rank]] = frame[name]
                fractions[..., self.b.cells[rank]] = frame.fraction(name)
            found[name] = values, fractions
        return found


def bits(read):
    return {
        name: (values.filled(0).tobytes(), values.mask.tobytes(), fractions.tobytes())
        for name, (values, fractions) in read.items()
    }


def globe(columns, rows, mask=None, **extras):
    edges = np.linspace(0, 360, columns + 1), np.linspace(-90, 90, rows + 1)
    return Grid.rectilinear(*edges, mask, **extras)


def tripolar_corners(columns=24, rows=12):
    """Regular south of 45°N; north of it, rows close onto a fold between two grid poles."""
    lon, lat = np.meshgrid(np.linspace(0, 360, columns + 1), np.linspace(-75, 90, rows + 1))
    join = lat[lat <= 50].max()
    squeeze = np.clip((90 - lat) / (90 - join), 0, 1)
    x, y = np.cos(np.radians(lon)), np.sin(np.radians(lon)) * squeeze
    cap = lat > join
    lon = np.where(cap, np.degrees(np.arctan2(y, x)), lon)
    lat = np.where(cap, 90 - (90 - join) * np.hypot(x, y), lat)
    return [np.stack([v[:-1, :-1], v[:-1, 1:], v[1:, 1:], v[1:, :-1]], -1) for v in (lon, lat)]


def tripolar(mask=None, **extras):
    return Grid.polygons(*tripolar_corners(), mask, **extras)
