from gridlink import GridlinkError
from gridlink.launch.rewind import rewind
from tests.harness import wait_until
from tests.support.copies import across_jobs as across
from tests.support.copies import backups
from tests.support.stories import exchange, pair
from tests.support.verdict import open_bug, outcome, promised


@open_bug("edits21/04")
def test_a_copy_that_cannot_rewind_goes_on_though_a_whole_shard_is_from_after_a_checkpoint(story):
    run = story(pair({}, backups.CUTS), brokers=4, simulate_machines=False)
    air = run.link("air", broker="b0")
    wait_until(lambda: "b0" in run.holders("air"))
    early = {*run.holders("air")}
    ocean = run.link("ocean", broker=min(late := {"b0", "b1", "b2", "b3"} - early))
    wait_until(lambda: min(late) in run.holders("ocean"))
    assert {*run.holders("ocean")} == late
    for start, disks, records in (0, early, backups.RECORDS), (40, late, []):
        exchange(ocean, air, *range(ocean.next_time("out"), start + 40, 10))
        air.checkpoint(start + 40), exchange(ocean, air, start + 40, start + 50)
        backups.copy_live(run, [*records, *(f"data/{name}" for name in disks)])
    air.close(), ocean.close(), run.down()
    (data := run.path / "backup" / "data").mkdir(0o700)
    for name in early | late:
        (data.parent / name).rename(data / name)
    found = outcome(backups.goes_on_from, backups.restore(run))
    assert not isinstance(found, GridlinkError) or "records are older" in str(found)
    promised(not isinstance(found, GridlinkError), found)


@open_bug("tools40/02")
def test_a_copy_goes_on_though_a_runs_first_job_ended_between_its_records_and_their_log(story):
    run = story(pair(backups.CUTS, backups.CUTS))
    across.job(run, 40, ["cluster.sqlite", "run.json", "token"])
    backups.copy(run, *backups.STEPS, "stopped")
    found = outcome(rewind, backups.restore(run).folder, 40)
    promised(not isinstance(found, GridlinkError), found)
