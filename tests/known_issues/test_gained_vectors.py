"""Open bugs of two fields that become a vector between jobs."""

import numpy as np

from gridlink.plan.pieces import fold
from gridlink.regrid.blocks import Column, assemble, columns
from tests.known_issues.verdict import open_bug, promised
from tests.plan.test_vector_gained_in_a_window import couplings_of_a_gain


@open_bug("tools4/10")
def test_the_open_mean_of_a_cell_does_not_depend_on_the_other_cells_of_its_rank():
    def total_of_the_last(cells):
        def piece(invalid):
            ones = np.ones(len(cells))
            valid = (np.array(cells) != invalid).astype(np.uint8)
            u = Column(ones * valid, None if valid.all() else valid)
            return assemble([u, Column(ones, None)], steps=1, mask_width=1)

        before, after = couplings_of_a_gain()
        return columns(fold(after, fold(before, None, [piece(0)]), [piece(1)]))[1].values[-1]

    totals = total_of_the_last([0, 1]), total_of_the_last([1])
    promised(totals[0] == totals[1], totals)
