"""One link to the coordinator is down, and every machine is sound."""

from gridlink.cluster.membership import TICK
from tests.support.etcd.coordinator import Cluster
from tests.support.verdict import open_bug, promised


@open_bug("links41/03")
def test_a_stop_succeeds_though_the_cut_has_left_the_coordinators_own_member_without_a_vote():
    """The other two have the records. If the far member is the one, the stop succeeds at once."""
    cluster = Cluster("abc", stopping=True)
    cluster.mute = {"m0"}
    cluster.enlist(0), cluster.enlist(1, tunnelled=True)
    waited = next(n * TICK for n in range(round(120 / TICK)) if cluster.stop_is_over(TICK))
    failure = cluster.stopping.failure
    assert not failure or "m0 has not rejoined" in failure.text
    promised(waited < 30 and not failure, (waited, failure))
