from gridlink import GridlinkError
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs import test_backups_of_many_moments as backups
from tests.runs import test_slow_copies_of_a_live_run as slow
from tests.runs.stories import pair


@open_bug("operator/02")
def test_a_copy_that_cannot_rewind_goes_on_though_one_disk_heard_of_a_later_checkpoint(story):
    run = story(pair({}, backups.CUTS), **slow.THREE_DISKS)
    slow.copy_slowly(run, slow.ALL_BUT_ONE_DISK, slow.LAST_DISK, {"air": [80]})
    found = outcome(lambda: backups.goes_on_from(run))
    assert not isinstance(found, GridlinkError) or "records are older" in str(found)
    promised(not isinstance(found, GridlinkError), found)
