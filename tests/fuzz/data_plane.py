"""Spoilt tables, registrations and pieces on their way to the C kernels.

A broker contains any exception from these, so only a crash, a hang or a want of memory is a fault.
A rank that packs for a lane must not raise at all, since that would fail its put.
"""

import warnings
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from gridlink.client.direct import Sender
from gridlink.client.getting.assembler import FrameAssembler
from gridlink.config.spec import ComponentSpec, FieldSpec, ReadField
from gridlink.plan import planner
from gridlink.plan.codec import decode, encode
from gridlink.plan.footprint import footprint, is_sound
from gridlink.plan.packing import Packer, Unpacker, pack_together, rank_schedule
from gridlink.plan.pieces import fold
from gridlink.plan.registration_set import pack_registrations, unpack_registrations
from gridlink.plan.rivers import surroundings
from gridlink.plan.sums import offload
from gridlink.plan.sums.broker_sums import summed_early
from gridlink.plan.sums.early_sums import begun_early
from gridlink.plan.tiling import tiles
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from tests.fuzz.mutations import spoil_bytes, spoil_encoded
from tests.support.plan.dense import as_stored
from tests.support.plan.exchange import Exchange, couple, dealt, globe, loaded, tripolar

FIELDS = {"f": FieldSpec(), "g": FieldSpec(), "deep": FieldSpec(dtype="float32", levels=2)}


def _sample(source, target, method="conservative", weight_by="", **settings):
    reads = {name: ReadField(source=name, method=method) for name in FIELDS}
    reads["deep"] = ReadField(source="deep", method=method, weight_by=weight_by)
    coupling = couple(FIELDS, reads, **settings)
    cells = dealt(source, 3, 1), dealt(target, 2)
    exchange = Exchange(coupling, source, target, *cells, load=as_stored)
    noise = np.random.default_rng(0).random((4, source.size))
    put = {"f": np.ma.masked_less(noise[0], 0.2), "g": noise[1], "deep": noise[2:]}
    return exchange, put, exchange.pieces([put] * coupling.input.every)


def _with_running_totals():
    """Each producer shard has rows of the source, and every target cell spans both shards."""
    fields, source = {"f": FieldSpec(), "deep": FieldSpec(levels=2)}, globe(32, 8)
    rows = np.arange(source.size).reshape(source.shape)
    cells = [rows[rank // 2 :: 2, rank % 2 :: 2].ravel() for rank in range(4)]
    coupling, target = couple(fields, delivery="bundled"), globe(4, 2)
    exchange = Exchange(coupling, source, target, cells, dealt(target, 2), load=as_stored)
    assert loaded(coupling, exchange.schedules["s0"]).begun
    noise = np.random.default_rng(0).random((3, source.size))
    put = {"f": np.ma.masked_less(noise[0], 0.2), "deep": noise[1:]}
    return exchange, put, exchange.pieces([put])


def samples():
    warnings.simplefilter("ignore", RuntimeWarning)
    regular, coarse, curved = globe(12, 6, np.arange(72) % 7 > 0), globe(5, 4), tripolar()
    scattered = _sample(regular, coarse, delivery="bundled")
    assert summed_early(scattered[0].schedules["s0"]).sums
    return [
        _sample(regular, coarse, delivery="direct"),
        _sample(regular, regular, delivery="direct"),
        _sample(curved, coarse, "conservative2", vectors=(("f", "g"),), delivery="direct"),
        _sample(regular, curved, steps=2, reduce="mean", weight_by="g", budget=True),
        _sample(curved, curved, "bilinear", steps=2, reduce="max", fill="nearest"),
        _sample(curved, regular, strays="nearest"),
        scattered,
        _with_running_totals(),
    ]


def _spoilt(dice, struct):
    spoil = spoil_encoded if dice.random() < 0.9 else spoil_bytes
    return decode(spoil(dice, encode(struct, compact=dice.random() < 0.2)), type(struct))


def _spoilt_block(dice, block):
    content = spoil_bytes(dice, block.tobytes(), dice.choice((32, 96, None)))
    return np.frombuffer(content, np.uint8).copy()


def _contained(work, make_samples=samples):
    def target(_folder):
        made = make_samples()

        def case(dice):
            try:
                work(dice, *dice.choice(made))
            except (MemoryError, SystemError):
                raise
            except Exception:
                return "refused"
            return "accepted"

        return case

    return target


def _read(exchange, schedule, pieces, alone, spoil=lambda block: block):
    """`alone` says that each rank is served by partial bundles, of just the pieces it needs."""
    coupling = exchange.coupling
    for rank, part in schedule.parts.items():
        tables = [schedule.tables[shard] for shard in schedule.senders[rank]]
        orders = [
            (
                Packer(coupling, table),
                {k: pieces[k] for k in table.needs[rank]} if alone else pieces,
            )
            for table in tables
        ]
        bundles = [spoil(bundle) for bundle in pack_together(orders)]
        assembler = FrameAssembler(coupling, rank_schedule(schedule, rank), exchange.b.ranks[rank])
        rows = {"delivery": [spoil(Unpacker(coupling, schedule).delivery(rank, bundles))]}
        if part.lanes:
            rows["packets"] = [spoil(Packer(coupling, k).pack(pieces)) for k in part.lanes.values()]
        else:
            rows["bundles"] = bundles
        frames = [assembler.frame(coupling.first, *each) for each in rows.items()]
        for frame in frames:
            for name in coupling.input.fields:
                frame[name].sum(), frame.fraction(name)


def _schedule(dice, exchange, _put, pieces):
    """It is spoilt either as it is stored, or as a broker has rewritten it for its partners."""
    coupling, schedule = exchange.coupling, exchange.schedules["s0"]
    if dice.random() < 0.7:
        schedule = loaded(coupling, _spoilt(dice, schedule))
    else:
        schedule = loaded(coupling, schedule)
        shard, table = dice.choice(list(schedule.tables.items()))
        schedule = replace(schedule, tables=schedule.tables | {shard: _spoilt(dice, table)})
    _read(exchange, schedule, pieces, dice.random() < 0.5)


def _piece(dice, exchange, put, pieces):
    def sometimes(block):
        return _spoilt_block(dice, block) if dice.random() < 0.15 else block

    if exchange.coupling.reduced:
        piece = exchange.piece(0, put)
        total = sometimes(fold(exchange.coupling, None, [sometimes(piece)]))
        pieces = {**pieces, 0: fold(exchange.coupling, total, [sometimes(piece)])}
    pieces = {rank: sometimes(piece) for rank, piece in pieces.items()}
    schedule = loaded(exchange.coupling, exchange.schedules["s0"])
    _read(exchange, schedule, pieces, dice.random() < 0.5, sometimes)


def _registration(dice, exchange, _put, _pieces):
    def sometimes(struct):
        return _spoilt(dice, struct) if dice.random() < 0.2 else struct

    coupling = exchange.coupling
    sources = {rank: sometimes(each) for rank, each in exchange.a.ranks.items()}
    targets = {rank: sometimes(each) for rank, each in exchange.b.ranks.items()}
    producer = ComponentSpec(ranks=1, outputs={"out": coupling.output})
    found = sometimes(footprint(producer, sources))
    is_sound(producer, [found])
    footprint(ComponentSpec(ranks=1, inputs={"in": coupling.input}), targets)
    targets = surroundings.with_cells(coupling, targets, [])
    query = sometimes(planner.query(coupling, targets, {"s0": found})["s0"])
    planner.build(coupling, targets, {"s0": sometimes(planner.answer(coupling, query, sources))})


def _with_workers():
    warnings.simplefilter("ignore", RuntimeWarning)
    with (
        patch.multiple(tiles, SOURCES=10, MOST_LANES=0),
        patch.multiple(offload, SOURCES=10, FEWEST=1, COARSER=0),
    ):
        samples = [
            _sample(globe(12, 6), globe(5, 4), delivery="bundled"),
            _sample(tripolar(), globe(5, 4), "bilinear", steps=2, reduce="mean", weight_by="g"),
        ]
    assert all(len(exchange.workers) > 1 for exchange, *_ in samples)
    return samples


def _offloading(dice, exchange, _put, pieces):
    """One of an assignment, an outline and the schedule that is assembled from them is spoilt."""
    coupling, stage = exchange.coupling, dice.choice(("assignment", "outline", "schedule"))
    charges = exchange.schedules["s0"].workers
    victim, theirs, outlines = dice.choice(list(charges)), dict(exchange.workers), []
    for name, plan in charges.items():
        cells = plan.assignment
        if (name, stage) == (victim, "assignment"):
            run = unpack_registrations(np.frombuffer(cells, np.uint8))
            run[rank] = _spoilt(dice, run[rank := dice.choice(list(run))])
            cells = pack_registrations(run)
            with patch.multiple(tiles, SOURCES=40):
                drafted = exchange._draft(tiles.bundled(coupling), run, exchange.a.footprints, 0)
            theirs[name] = begun_early(coupling, summed_early(drafted, gain=0))
        outline = offload.outline(coupling, name, cells, theirs[name])
        outlines.append(_spoilt(dice, outline) if (name, stage) == (victim, "outline") else outline)
    schedule = offload.assemble(outlines)
    schedule = _spoilt(dice, schedule) if stage == "schedule" else schedule
    served = offload.from_workers(schedule)
    for rank in schedule.parts:
        with patch.multiple(exchange, workers=theirs):
            bundles = exchange.bundles(schedule, pieces, None, dice.choice((None, rank)))
        assembler = FrameAssembler(coupling, rank_schedule(served, rank), exchange.b.ranks[rank])
        assembler.frame(coupling.first, "bundles", [bundles[name] for name in served.senders[rank]])


class _Line(SimpleNamespace):
    __hash__ = object.__hash__
    backlog = 0
    word = "accepted"

    def send(self, message, body=None):
        pass

    def close(self):
        self.word = "refused"


def lanes(_folder):
    direct = samples()[:3]

    def case(dice):
        exchange, put, pieces = dice.choice(direct)
        rank, table = dice.choice(list(exchange.schedules["s0"].parts[0].lanes.items()))
        coupling, content = exchange.coupling, encode(table)
        if dice.random() < 0.3:
            try:
                coupling = _spoilt(dice, coupling)
            except ValueError:
                return "refused"
        else:
            content = spoil_encoded(dice, content)
        sender, line = Sender(rank), _Line()
        sender.receive(line, m.Lane(coupling), Body.of(content))
        writer = exchange.writers[rank]
        own = {name: values[..., exchange.a.cells[rank]] for name, values in put.items()}
        for _ in range(2):  # The second packet is made in the put's own pass.
            due = sender.due("out", 0)
            orders = [*sender.orders(due)]
            sizes = writer.write(own, np.empty(writer.capacity, np.uint8), orders)[2]
            sender.send(sender.pack(due, 0, Body(pieces[rank]), sizes), True)
        return line.word

    return case


TARGETS = {
    "schedules": _contained(_schedule),
    "pieces": _contained(_piece),
    "registrations": _contained(_registration),
    "workers": _contained(_offloading, _with_workers),
    "lanes": lanes,
}
