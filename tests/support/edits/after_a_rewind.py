"""Readers as they stand after a rewind."""

from gridlink.launch.rewind import rewind
from tests.support.edits.owed_reads import edit, put_until, text
from tests.support.stories import NORTH, SOUTH


def readers_after_a_rewind(story, **edits):
    """To the edit's cut at t=60. They had closed before their reads at t=20 and t=50."""

    def readers():
        return [run.link("air", rank, cells=own) for rank, own in enumerate((SOUTH, NORTH))]

    def read_until(*ends):
        for air, end in zip(readers(), ends, strict=True):
            with air:
                for t in range(air.next_time("ocean"), end, 10):
                    air.get("ocean", t)

    put_until(run := story(text(ranks=2)), 60)
    read_until(10, 10)
    edit(run, text(ranks=2, **edits))
    put_until(run, 120)
    read_until(20, 50)
    run.down()
    assert not any("earlier run file" in line for line in rewind(run.folder, 60)[1])
    put_until(run.up(), 120)
    return readers()
