"""An open bug of budgets, in replays by ranks that each hold all cells of a ring."""

import numpy as np
import pytest

from tests.known_issues.verdict import open_bug, promised
from tests.runs.stories import pair, put
from tests.runs.test_recording_is_faithful import tape
from tests.runs.test_recording_of_own_corners import columns, first_frames

__all__ = ["tape"]
HALVES, LOPSIDED = [range(1, 7), range(7, 13)], [range(2, 14), range(2)]


@pytest.mark.parametrize(
    ("recorded", "replayed"),
    [([range(14)], HALVES), (HALVES, LOPSIDED), (LOPSIDED, LOPSIDED[:1])],
    ids=["two ranks for one", "rank 0 owns every place", "one rank for two"],
)
@open_bug("values52/02")
def test_a_repeated_column_counts_once_with_other_halos(story, tape, recorded, replayed):
    def received(link, owned):
        whole = columns(0, 14, width=14)
        parts = [whole | {"halo": ~np.isin(whole["cells"] % 14, each)} for each in owned]
        frames = first_frames(link(rank=rank, **part) for rank, part in enumerate(parts))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": len(recorded)}, budget=True))
    put(run.link("ocean"), 0)
    live = received(lambda **options: tape.record(run, **options), recorded)
    assert live > 0
    promised(np.isclose(ratio := received(tape.replay, replayed) / live, 1), ratio)
