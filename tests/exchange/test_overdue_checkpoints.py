"""A deadlock that only a checkpoint could end says so."""

import pytest

from gridlink import Deadlock
from tests.support.stories import GRID, model, put, read


def test_a_deadlock_names_the_checkpoint_that_is_overdue(start_run):
    reads = {"ocean": {"max_behind": 1000}}
    run = start_run(model("ocean", puts=True, reads=reads, checkpoint_every=20))
    with run.join("ocean", grid=GRID) as link:
        for t in range(0, 70, 10):
            put(link, t)
            read(link, t)
        with pytest.raises(Deadlock, match="ocean has completed no checkpoint since t=0"):
            put(link, 70)
        link.checkpoint(60)
        put(link, 70)
