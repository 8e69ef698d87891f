"""Open bugs of runs that an earlier release began."""

import gridlink
from tests.harness import cli
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import globe
from tests.runs.test_what_0_4_0_began_goes_on import PAST_A_TURN, run  # noqa: F401

WATCHER = '[components.watcher]\nranks = 1\ninputs.in = "sun.out"\n'


@open_bug("last3/01")
def test_edges_past_a_turn_go_on_after_an_edit(run):  # noqa: F811
    run.down()
    run.file.write_text(run.file.read_text() + WATCHER)
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    run.join("sun", grid=globe(8, 4)).close()
    with run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN)) as link:
        got = outcome(link.get, "in", 1, timeout=30)
    promised(not isinstance(got, gridlink.GridlinkError), str(got))
