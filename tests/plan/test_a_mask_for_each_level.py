"""Tens of thousands of levels may each have their own invalid cells."""

import time

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec
from gridlink.plan.pieces import fold
from gridlink.regrid import blocks
from tests.support.plan.exchange import Exchange, couple, globe


def exchange(fields, levels, columns=8):
    specs = {f"f{k}": FieldSpec(levels=levels) for k in range(fields)}
    return Exchange(couple(specs, steps=2, reduce="mean"), globe(columns, 3), globe(columns, 3))


def written(exchange, masks):
    [writer] = exchange.writers
    out = np.zeros(writer.capacity, np.uint8)
    fields = {f"f{k}": np.ma.array(np.ones(m.shape), mask=m) for k, m in enumerate(masks)}
    return out[: writer.write(fields, out, [])[0]]


def in_order_of_first_use(keys):
    numbers = {}
    return [numbers.setdefault(k.tobytes(), len(numbers) + 1) if k.any() else 0 for k in keys]


@pytest.mark.parametrize("columns", [2, 7, 8])
@pytest.mark.parametrize("kinds", [1, 2, 40, 3000])
def test_equal_masks_are_shared_however_far_apart(kinds, columns):
    """The numbers are part of a piece's bytes, with which a replay is compared."""
    random, link = np.random.default_rng(kinds), exchange(1, 2000, columns)
    drawn = random.random((kinds, 3 * columns)) < 0.2
    masks = drawn[random.integers(kinds, size=(2, 2000))]
    pieces = [written(link, [each]) for each in masks]
    for piece, each in zip(pieces, masks, strict=True):
        assert blocks.masks_of(piece).tolist() == in_order_of_first_use(each)
    total = fold(link.coupling, None, pieces)
    assert blocks.masks_of(total).tolist() == in_order_of_first_use(np.hstack(masks))
    counts = blocks.read(total).counts
    assert ((2 if counts is None else counts) == (~masks).sum(0)).all()


def test_the_work_is_in_proportion_to_the_levels():
    """Comparing each mask with all before it would take hundreds of times as long as one mask."""
    link, random = exchange(8, 10000), np.random.default_rng(0)

    def seconds(masks):
        began = time.thread_time()
        fold(link.coupling, None, [written(link, masks)] * 2)
        return time.thread_time() - began

    own = random.random((8, 10000, 24)) < 0.4
    alike = np.ascontiguousarray(np.broadcast_to(own[0, 0], own.shape))
    assert min(seconds(own) for _ in range(3)) < 50 * seconds(alike)
