"""Of a guest that left long ago, the run keeps only the name."""

from gridlink.client import admin
from tests.harness import PATIENCE
from tests.support.stories import check, model, put


def test_their_records_go_and_their_names_are_not_given_again(story):
    run = story(model("ocean", puts=True))
    ocean, names = run.link("ocean"), []

    def visit(t):
        with run.guest("probe", {"ocean": {"from": "ocean.out"}}) as guest:
            assert guest.next_time("ocean") == t
            put(ocean, t)
            check(guest.get("ocean", t), t)
            names.append(guest.component)

    for t in range(0, 200, 10):
        visit(t)
    run.kill_broker(next(broker.name for broker in run.status().brokers if broker.coordinator))
    for t in range(200, 300, 10):
        visit(t)
    view = admin.browse(run.folder, PATIENCE)
    assert len(set(names)) == 30
    assert view.footprints.keys() == {"ocean", *names[-9:]}
    assert [name for name in names if view.specs[name].inputs] == names[-9:]
    ocean.close(), run.down()
    ocean = run.up().link("ocean")
    visit(300)
    assert names[-1] == "probe-31"
