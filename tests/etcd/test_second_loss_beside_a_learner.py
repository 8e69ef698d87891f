"""A second seed loses its disk while the first is still a learner, and runs."""

from tests.support.etcd.members import seeds, unstarted  # noqa: F401
from tests.support.etcd.seeds import eventually


def test_the_sound_seed_goes_on_and_fills_both(seeds):  # noqa: F811
    seeds.write("key", b"kept")
    seeds.kill(2)
    seeds.empty(2)
    seeds.start(2)
    eventually(lambda: "rejoining as a learner" in seeds.log(2))
    supervisor = seeds.family(2)[1]
    supervisor.suspend()  # before it has its member promoted
    seeds.kill(1)
    seeds.empty(1)
    supervisor.resume()
    seeds.start(1)
    seeds.serving(0, 1, 2)
    for index in range(3):
        assert seeds.read(index) == {"key": b"kept"}
