"""With copies in memory, no disk hears which reads were made."""

import gridlink
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.mishaps import cut_power
from tests.runs.stories import pair, put, read


@open_bug("a-power-cut-forgets-which-reads-were-made")
def test_a_first_get_cannot_skip_reads_that_were_never_made(story):
    run = story(pair({"checkpoint_every": 40}, max_behind=9), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    put(ocean, 0, 10, 20, 30), ocean.checkpoint(40), read(air, 0)
    cut_power(run, [ocean, air])
    run.up().link("ocean", broker="b1")
    got = outcome(run.link("air", broker="b2").get, "ocean", 30)
    assert isinstance(got, gridlink.Frame | gridlink.UsageError), got
    promised(isinstance(got, gridlink.UsageError), "the reads at 10 and 20 were skipped")
