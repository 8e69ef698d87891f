"""Open bugs of runs that an earlier release began."""

import numpy as np

from tests.known_issues.verdict import open_bug, promised
from tests.runs.test_what_0_4_0_began_goes_on import HALVES, read_air, run  # noqa: F401


@open_bug("values2/01")
def test_steps_put_after_the_upgrade_have_the_right_weights(run):  # noqa: F811
    read_air(run, [1, 2])
    run.down(), run.up()
    for rank, cells in enumerate(HALVES):
        with run.join("ocean", rank, cells=cells) as link:
            link.put("out", 3, {"x": np.full(324, 300.0 + rank)})
    (found,) = read_air(run, [3])
    promised(np.allclose(found[-1], 301), f"the northern row has {found[-1]}")
