"""Each shard is sent all the couplings at once, those of all guests included."""

from msgspec import msgpack

from gridlink import errors
from gridlink.client import admin
from gridlink.config import runfile
from gridlink.config.coupling import couplings
from gridlink.wire import messages as m
from tests.simulator.clock import Breach
from tests.simulator.scenario import component
from tests.simulator.scripting import OCEAN, after, one_way, play


def test_a_guest_that_fits_only_without_another_is_refused_until_that_has_left(monkeypatch):
    scenario, guest = one_way(), component(1, "ocean", produces=False, max_behind=100)
    with_one = couplings(scenario.run.components | {"first": guest})
    monkeypatch.setattr(runfile, "MAX_COUPLING_BYTES", len(msgpack.encode(with_one)))

    def story(world):
        def attach(name):
            admin._ask(world.folder, m.AttachGuest(1, name, guest), 10)

        after(world, OCEAN, "put", 1)
        attach("first")
        try:
            attach("other")
        except errors.ConfigError as error:
            assert "other guests" in str(error)
        else:
            raise Breach("error", "the second guest was let in")
        admin.detach(world.folder, "first")
        attach("other")
        admin.detach(world.folder, "other")

    play(scenario, story)
