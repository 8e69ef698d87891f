"""A field that the planner refuses, and that has saved steps before anyone can know."""

import pytest

from gridlink import ConfigError
from tests.support.edits.earlier_fields import OVERLAPPING, by, job
from tests.support.edits.redecompose import resume
from tests.support.verdict import outcome, promised


def test_a_method_that_was_refused_from_the_start_can_be_corrected(story):
    run = story(by("conservative"))
    with pytest.raises(ConfigError, match="overlap"):
        job(run, [0, 1], [0], OVERLAPPING)
    run.down(), resume(run, by("nearest"))
    got = outcome(job, run, [], [0], OVERLAPPING)
    run.down(), resume(run, by("nearest").replace("inputs.in", "inputs.renamed"))
    assert job(run, [2], [2], OVERLAPPING, input="renamed") == [{"sst": 300}]
    promised(got == [{"sst": 300}], got)
