"""A field gains a meaning, or units, while an exact model has reads and puts to repeat."""

import pytest

from gridlink import ConfigError
from tests.support.edits.editing import edit
from tests.support.edits.gains_in_a_replay import EDITS, TEXT, job


@pytest.mark.parametrize("key", EDITS)
def test_it_is_taken_at_a_checkpoint(start_run, key):
    job(run := start_run(TEXT, up=False), 4)
    assert job(edit(run, EDITS[key]), 5) == 5


@pytest.mark.parametrize("key", EDITS)
def test_elsewhere_only_if_the_models_keep_their_first_puts(start_run, key):
    job(run := start_run(TEXT, up=False), 3)
    with pytest.raises(ConfigError, match="rewind, or finish the job"):
        job(edit(run, EDITS[key]), 3)
    lenient = EDITS[key].replace("ranks = 1", 'ranks = 1\nreplay = "keep-first"')
    assert job(edit(run, lenient), 5) == 5
    assert job(edit(run, EDITS[key]), 7) == 7
