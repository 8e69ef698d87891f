"""What travels, by which path, and what damaged bytes do."""

import contextlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from gridlink.client.getting.assembler import FrameAssembler
from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan.codec import decode, encode
from gridlink.plan.packing import Packer, Unpacker, rank_schedule
from gridlink.plan.pieces import fold
from gridlink.plan.schedule import AssemblyPlan, ShardSchedule
from gridlink.plan.summary import reads_kept, summarize, worst_storage
from tests.support.plan.exchange import Exchange, couple, dealt, globe

FINE, COARSE = globe(16, 8), globe(4, 2)


def summary(exchange):
    return summarize(exchange.coupling, exchange.schedules.values())


def test_whole_cells_are_finished_at_the_producer_and_coarse_sources_travel_raw():
    for a, b in ((FINE, COARSE), (COARSE, FINE)):
        found = summary(Exchange(couple(delivery="direct"), a, b, dealt(a, 2), dealt(b, 2)))
        assert (found.pairs, found.bytes, found.border) == (2, 8 * COARSE.size, 0)


def test_a_cell_across_two_ranks_needs_border_cells_unless_their_shard_bundles():
    cells = np.split(np.arange(FINE.size), [3 * 16])
    direct = summary(Exchange(couple(delivery="direct"), FINE, COARSE, cells))
    assert (direct.messages, direct.border, direct.bytes) == (2, 64, 8 * (64 + 4))
    bundled = summary(Exchange(couple(delivery="bundled"), FINE, COARSE, cells))
    assert (bundled.messages, bundled.border, bundled.bytes) == (1, 0, 8 * 8)


def test_a_bundle_has_each_row_once_however_many_ranks_need_it():
    found = summary(
        Exchange(couple(delivery="bundled"), COARSE, FINE, None, dealt(FINE, 8), (1, 8))
    )
    assert (found.pairs, found.messages, found.bytes) == (8, 1, 8 * COARSE.size)


@pytest.mark.parametrize(
    ("producers", "consumers", "settings", "direct"),
    [
        (4, 4, {}, True),
        (4, 4, {"reduce": "mean", "steps": 2}, False),
        (64, 1, {}, False),
        (1, 64, {}, False),
        (64, 1, {"delivery": "direct"}, True),
    ],
)
def test_only_ranks_with_few_partners_exchange_directly(producers, consumers, settings, direct):
    cells = dealt(FINE, producers), dealt(FINE, consumers)
    exchange = Exchange(couple(**settings), FINE, FINE, *cells, (4, 4))
    assert {schedule.direct for schedule in exchange.schedules.values()} == {direct}


def test_a_delivery_is_made_of_whole_bundles_and_partial_ones_together():
    coupling = couple(delivery="bundled")
    exchange = Exchange(coupling, FINE, FINE, dealt(FINE, 4, 1), dealt(FINE, 3), (2, 3))
    pieces, schedule = exchange.pieces([{"f": np.arange(128.0)}]), exchange.schedules["s0"]
    whole = exchange.bundles(schedule, pieces, None)
    for rank, cells in enumerate(exchange.b.cells):
        partial = exchange.bundles(schedule, pieces, None, only=rank)
        delivery = Unpacker(coupling, schedule).delivery(rank, [whole["s0"], partial["s1"]])
        assert (
            exchange.assemblers[rank].frame(0, "delivery", [delivery])["f"].tolist()
            == cells.tolist()
        )


def test_worst_storage_bounds_what_is_really_kept():
    fields = {"a": FieldSpec(dtype="float32", levels=5), "b": FieldSpec()}
    instant, mean = couple(fields, max_behind=3), couple(fields, steps=6, reduce="mean")
    exchange, random = Exchange(instant, globe(60, 30), COARSE), np.random.default_rng(0)
    put = {k: np.ma.masked_less(random.random(n), 0.5) for k, n in (("a", (5, 1800)), ("b", 1800))}
    piece = exchange.piece(0, put)
    being_put, unfolded = 1, 16  # The four unread pieces are among those.
    kept = (being_put + unfolded) * len(piece) + (1 + 5) * len(fold(mean, None, [piece]))
    worst = worst_storage(
        {"out": mean.output}, exchange.a.footprints["s0"].piece_bytes, [instant, mean]
    )
    assert kept <= worst < 1.01 * kept
    assert reads_kept(structs.replace(instant, checkpoint_every=10)) == 32


SMALL = Exchange(
    couple(dict.fromkeys("fg", FieldSpec()), delivery="direct"), globe(5, 3), globe(3, 2)
)
PIECE = SMALL.piece(0, {"f": np.ma.masked_less(np.arange(15.0), 2), "g": np.ones(15)})


def damaged(draw, good, within):
    bad = np.frombuffer(good, np.uint8).copy()
    for _ in range(draw(st.integers(1, 3))):
        bad[draw(st.integers(0, within - 1))] ^= draw(st.integers(1, 255))
    return bad


@settings(deadline=None, max_examples=300)
@given(st.data())
def test_a_piece_that_is_cut_short_or_wrongly_described_is_refused(data):
    packer = Packer(SMALL.coupling, SMALL.schedules["s0"].tables["s0"])
    with pytest.raises(ValueError, match="block"):
        packer.pack({0: PIECE[: data.draw(st.integers(0, len(PIECE) - 1))]})
    bad = damaged(data.draw, PIECE, within=32)
    if (bad != PIECE).any():
        with pytest.raises(ValueError, match="block"):
            packer.pack({0: bad})


@settings(deadline=None, max_examples=500)
@given(st.data())
def test_a_damaged_schedule_raises_or_gives_a_frame_but_never_crashes(data):
    good = encode(SMALL.schedules["s0"])
    try:
        schedule = decode(damaged(data.draw, good, len(good)), ShardSchedule)
    except ValueError:
        return
    with contextlib.suppress(ValueError, LookupError, TypeError, OverflowError):
        packet = Packer(SMALL.coupling, schedule.parts[0].lanes[0]).pack({0: PIECE})
        frame = FrameAssembler(SMALL.coupling, rank_schedule(schedule, 0), SMALL.b.ranks[0]).frame(
            0, "packets", [packet]
        )
        assert frame["f"].shape == (6,)


def test_a_schedule_cannot_make_a_rank_set_aside_memory_for_rows_that_nothing_reads():
    exchange = Exchange(
        couple(reads={"f": ReadField(source="f", method="conservative2")}),
        globe(12, 6),
        globe(5, 4),
    )
    (finish,) = exchange.schedules["s0"].parts[0].finishes
    with pytest.raises(ValueError, match="nothing reads"):
        AssemblyPlan(2**31 - 1, finish.operator, finish.cover, finish.stages)
