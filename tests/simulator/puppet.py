"""A simulated rank that makes whatever calls a script gives it."""

from concurrent.futures import Future
from math import inf

import numpy as np

from gridlink import GridlinkError
from tests.simulator.clock import until
from tests.simulator.rank import Rank
from tests.simulator.scenario import FIELD, INPUT, OUTPUT
from tests.simulator.scripting import expect


class Puppet(Rank):
    _order = None

    def _live(self):
        self.link = self._join()
        while until(lambda: self._order, inf):
            (action, outcome), self._order = self._order, None
            try:
                outcome.set_result(action(self.link))
            except GridlinkError as error:
                outcome.set_exception(error)

    def begin(self, action):
        self._order = action, Future()
        return self._order[1]

    def put(self, *times, varying=False):
        cells = self.link.cell_shapes[""]
        return self.begin(
            lambda link: [link.put(OUTPUT, t, {FIELD: np.ones(cells) + t * varying}) for t in times]
        )

    def get(self, *times):
        return self.begin(lambda link: [link.get(INPUT, t).time for t in times])

    def close(self):
        result(self.begin(lambda link: link.close()))


def result(outcome):
    expect(outcome.done)
    return outcome.result()


def joined(world, key):
    """A new life of that rank."""
    for name in world.names:
        world.start_broker(name)
    world.start_rank(key)
    expect(lambda: world.ranks[key].link)
    return world.ranks[key]
