"""Cells dealt out finely: brokers pack all their bundles at once, and sum for their ranks."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan.packing import Packer, Tray, pack_together
from tests.plan.exchange import Exchange, bits, couple, dealt, globe

RANDOM = np.random.default_rng(0)
FINE = globe(48, 24, RANDOM.random((24, 48)) < 0.8)
COARSE = globe(10, 6, RANDOM.random((6, 10)) < 0.8)
FIELDS = {
    "deep": FieldSpec(levels=5),
    "single": FieldSpec(dtype="float32"),
    "holes": FieldSpec(),
    "share": FieldSpec(),
}
READS = {name: ReadField(source=name) for name in FIELDS} | {
    "weighted": ReadField(source="holes", weight_by="share"),
    "sloped": ReadField(source="share", method="conservative2"),
}


def put(seed):
    random = np.random.default_rng(seed)
    fields = {name: random.random(FINE.size) for name in FIELDS}
    holes = np.ma.masked_less(fields["holes"], 0.8)
    return fields | {"deep": random.random((5, FINE.size)), "holes": holes}


def dense(coupling, **options):
    return Exchange(
        coupling, FINE, COARSE, dealt(FINE, 9, 1), dealt(COARSE, 6, 2), (3, 3), **options
    )


@pytest.mark.parametrize("path", ["bundled", "alone"])
@pytest.mark.parametrize(
    "settings",
    [{}, {"normalize": "cell"}, {"reduce": "mean", "steps": 3}, {"reduce": "max", "steps": 3}],
)
def test_a_cell_has_the_same_bits_whether_the_broker_or_the_rank_sums_it(settings, path):
    reads = READS if "reduce" not in settings else {name: READS[name] for name in FIELDS}
    coupling = couple(FIELDS, reads, delivery="bundled", **settings)
    puts = [put(step) for step in range(settings.get("steps", 1))]
    at_broker, at_rank = dense(coupling), dense(coupling, load=lambda stored: stored)
    assert all(intake.sums for intake in at_broker.intakes.values())
    assert not any(intake.sums for intake in at_rank.intakes.values())
    assert bits(at_broker.read(*puts, path=path)) == bits(at_rank.read(*puts, path=path))


def test_a_rank_is_handed_one_row_for_each_cell_and_may_ask_for_it_again():
    coupling = couple(delivery="bundled")
    exchange = dense(coupling)
    pieces, intake = exchange.pieces([{"f": np.ones(FINE.size)}]), exchange.intakes["s0"]
    tray = Tray(coupling, intake)
    for shard, table in intake.tables.items():
        tray.add(shard, None, Packer(coupling, table).pack(pieces))
    for rank, part in intake.parts.items():
        assert part.finishes[0].size == COARSE.mask.ravel()[exchange.b.cells[rank]].sum()
        assert tray.take(rank).tobytes() == tray.take(rank).tobytes()


def test_bundles_packed_together_are_those_packed_apart():
    coupling = couple(FIELDS, READS, delivery="bundled")
    exchange = dense(coupling)
    orders = [
        (Packer(coupling, table), pieces, ranks)
        for pieces in (exchange.pieces([put(1)]), exchange.pieces([put(2)]))
        for intake in exchange.intakes.values()
        for table in intake.tables.values()
        for ranks in (None, [max(table.needs)], [])
    ]
    apart = [packer.pack(pieces, ranks).tobytes() for packer, pieces, ranks in orders]
    assert [bundle.tobytes() for bundle in pack_together(orders)] == apart
