"""Open bugs by which a sound broker is given up, or a run at its limits stands still."""

from contextlib import suppress
from subprocess import TimeoutExpired

import numpy as np

import gridlink
from gridlink.config import runfile
from tests.config.test_couplings_fit_a_message import INPUTS, run_file
from tests.known_issues.verdict import open_bug, promised
from tests.runs.stories import GRID, globe

MANY_LEVELS = f"""
[components.ocean]
ranks = 1
outputs.out = {{ every = 1, fields = {{ {", ".join(f"{n}.levels = 10000" for n in "abcdefgh")} }} }}
[components.air]
ranks = 1
inputs.ocean = {{ from = "ocean.out", every = 3, lag = 1, reduce = "mean" }}
"""


def puts_a_mask_for_each_level():
    random, shape = np.random.default_rng(0).random, (10000, 4, 8)
    link = gridlink.join("ocean", rank=0, grid=globe(8, 4))
    for t in range(6):
        fields = {n: np.ma.array(np.ones(shape), mask=random(shape) < 0.3) for n in "abcdefgh"}
        link.put("out", t, fields)


@open_bug("clients1/26")
def test_a_mean_of_levels_with_their_own_masks_does_not_stall_the_puts(story):
    """With one mask for all levels they take a few seconds, with the start."""
    run = story(MANY_LEVELS)
    run.link("air", grid=globe(8, 4))
    ocean = run.spawn(puts_a_mask_for_each_level)
    with suppress(TimeoutExpired):
        ocean.wait(15)
    promised(not ocean.alive, "six puts took over 15 s")
    ocean.result()


@open_bug("scale/01")
def test_of_two_guests_whose_couplings_fit_only_apart_the_second_is_refused(story):
    each = runfile._size(runfile.parse(run_file(1)).components).total()
    run = story(run_file(runfile.MAX_COUPLING_BYTES // each - 1))
    run.guest("first", INPUTS)
    second = run.spawn(lambda: gridlink.attach("second", INPUTS, grid=GRID).close())
    with suppress(TimeoutExpired):
        second.wait(10)
    promised("ConfigError" in second.output, "it was not refused")
