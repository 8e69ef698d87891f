"""Two fields become a vector while a mean of them is half added up."""

import numpy as np
import pytest

from gridlink.config.coupling import couplings
from gridlink.config.edits.late_declarations import with_gains
from gridlink.config.runfile import parse
from gridlink.plan.carryover import Cut, cut_total
from gridlink.plan.pieces import fold
from gridlink.regrid.blocks import Column, assemble, columns

RUN = """
[components.ocean]
ranks = 1
outputs.s = { every = 1, fields = ["u", "v"] }
[components.air]
ranks = 1
inputs.i = { from = "ocean.s", every = 3, reduce = "mean" }
"""


def piece(u, v):
    planes = (Column(np.full(1, x or 0.0), None if x else np.zeros(1, np.uint8)) for x in (u, v))
    return assemble(list(planes), steps=1, mask_width=1)


def test_each_keeps_all_its_valid_puts():
    gained = with_gains(parse(RUN), parse(RUN.replace('"mean"', '"mean", vectors = ["u", "v"]')))
    before, after = (couplings(run.components)["air.i"] for run in (parse(RUN), gained))
    pieces = [piece(None, 2.0), piece(2.0, 4.0), piece(3.0, None)]
    total = fold(after, fold(before, None, pieces[:2]), pieces[2:])
    assert [plane.values[0] for plane in columns(total)] == [5, 6]


def couplings_of_a_gain():
    gained = with_gains(parse(RUN), parse(RUN.replace('"mean"', '"mean", vectors = ["u", "v"]')))
    return [couplings(run.components)["air.i"] for run in (parse(RUN), gained)]


@pytest.mark.parametrize("carried_over", [False, True])
@pytest.mark.parametrize("gained, sums", [(True, [12, 2]), (False, [0, 0])])
def test_equal_counts_do_not_hide_other_valid_puts(gained, sums, carried_over):
    before, after = couplings_of_a_gain()
    before = before if gained else after
    total = fold(before, None, [piece(None, 2.0), piece(4.0, None)])
    if carried_over:
        total = cut_total(after, 1, 1, [(total, Cut(np.arange(1), np.arange(1)))], before)
    total = fold(after, total, [piece(8.0, None)])
    assert [plane.values[0] for plane in columns(total)] == sums
