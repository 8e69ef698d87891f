"""An edit is refused for a loss that is known not to have happened."""

from gridlink.launch import local
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.mishaps import cut_power
from tests.runs.stories import exchange, pair
from tests.runs.test_redecompose import resume

CHECKPOINTS = {"checkpoint_every": 20}


@open_bug("last16/04")
def test_a_power_cut_of_synced_copies_bars_no_edit_after_a_later_one(story):
    run = story(pair(CHECKPOINTS, CHECKPOINTS), simulate_machines=False)
    for t in (0, 20):
        links = run.link("ocean"), run.link("air")
        exchange(*links, t, t + 10)
        for link in links:
            link.checkpoint(t + 20)
        cut_power(run, links)
        local.up(run.spec, run.folder, simulate_machines=True)
    run.down()
    found = outcome(resume, run, pair(CHECKPOINTS, CHECKPOINTS, method="bilinear"))
    promised("nothing says which" not in str(found), found)
