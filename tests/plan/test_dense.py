"""Cells dealt out finely: brokers pack all their bundles at once, and sum for their ranks."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan.packing import Packer, Unpacker, pack_together
from tests.support.plan.dense import as_stored
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe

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
    at_broker, at_rank = dense(coupling), dense(coupling, load=as_stored)
    assert all(schedule.sums for schedule in at_broker.schedules.values())
    assert not any(schedule.sums for schedule in at_rank.schedules.values())
    assert bits(at_broker.read(*puts, path=path)) == bits(at_rank.read(*puts, path=path))


@pytest.mark.parametrize("path", ["bundled", "alone"])
@pytest.mark.parametrize("holes", ["none", "in one shard", "everywhere"])
@pytest.mark.parametrize(
    "settings",
    [{}, {"normalize": "cell"}, {"reduce": "mean", "steps": 3}, {"reduce": "sum", "steps": 3}],
)
def test_a_sum_that_a_producer_shard_begins_has_the_same_bits(settings, holes, path):
    """Each shard has pairs of rows of the source, and every target cell spans several shards."""
    fields = {name: FIELDS[name] for name in ("deep", "holes", "share")}
    reads = {
        name: READS[name] for name in [*fields, "weighted"][: 3 if "reduce" in settings else 4]
    }
    coupling = couple(fields, reads, delivery="bundled", **settings)
    rows = np.arange(FINE.size).reshape(FINE.shape)
    bands = rows.reshape(12, 2, -1)
    sources = [bands[rank // 2 :: 3, :, rank % 2 :: 2].ravel() for rank in range(6)]
    puts = [{name: put(step)[name] for name in fields} for step in range(settings.get("steps", 1))]
    for each in puts:
        each["deep"][0, ::97], each["deep"][1, ::89], each["deep"][2] = np.inf, np.nan, -0.0
        if holes != "everywhere":
            each["holes"].mask[bands[1::3] if holes == "in one shard" else rows] = False
            each["holes"].mask[bands[2::3]] = False

    def exchange(**options):
        return Exchange(coupling, FINE, COARSE, sources, dealt(COARSE, 6, 2), (2, 3), **options)

    def rows_sent(exchange):
        tables = [table for each in exchange.schedules.values() for table in each.tables.values()]
        return sum(len(table.routes[0].operator) for table in tables)

    begun, plain = exchange(), exchange(load=as_stored)
    assert rows_sent(begun) < 0.85 * rows_sent(plain)
    assert bits(begun.read(*puts, path=path)) == bits(plain.read(*puts, path=path))


def test_a_rank_is_handed_one_row_for_each_cell_and_may_ask_for_it_again():
    coupling = couple(delivery="bundled")
    exchange = dense(coupling)
    pieces, schedule = exchange.pieces([{"f": np.ones(FINE.size)}]), exchange.schedules["s0"]
    unpacker, bundles = Unpacker(coupling, schedule), exchange.bundles(schedule, pieces, None)
    for rank, part in schedule.parts.items():
        own = [bundles[name] for name in schedule.senders[rank]]
        assert part.finishes[0].size == COARSE.mask.ravel()[exchange.b.cells[rank]].sum()
        assert unpacker.delivery(rank, own).tobytes() == unpacker.delivery(rank, own).tobytes()


def test_bundles_packed_together_are_those_packed_apart():
    coupling = couple(FIELDS, READS, delivery="bundled")
    exchange = dense(coupling)
    orders = [
        (Packer(coupling, table), {rank: pieces[rank] for rank in ranks})
        for pieces in (exchange.pieces([put(1)]), exchange.pieces([put(2)]))
        for schedule in exchange.schedules.values()
        for table in schedule.tables.values()
        for ranks in (pieces, table.needs[max(table.needs)])
    ]
    apart = [packer.pack(pieces).tobytes() for packer, pieces in orders]
    assert [bundle.tobytes() for bundle in pack_together(orders)] == apart
