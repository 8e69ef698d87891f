"""Runs whose checkpoints, windows and lags are months. A day lasts one second, and so one step."""

from contextlib import contextmanager
from functools import cache
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from gridlink.config import coupling
from gridlink.config.times import periods
from gridlink.config.times.calendars import CALENDARS
from gridlink.config.times.periods import Months, Origin
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.scenario import with_density
from tests.simulator.together import Crasher, Supervised, recovering_together
from tests.simulator.world import World


def simulate(seed, trace=None, harsh=False, dense=False):
    """Raises on any breach, and returns the world. With odd seeds, the models recover together."""
    scenario, random = scenario_of(seed, harsh), Random(f"months {seed}")
    scenario = with_density(scenario, random) if dense else scenario
    scenario = recovering_together(scenario, random) if seed % 2 else scenario
    kind, nemesis = (Supervised, Crasher) if seed % 2 else (World, Nemesis)
    with _short_days():
        world = kind(_in_months(scenario, random), seed, trace)
        return world.play(lambda world: nemesis(world).run(harsh))


@contextmanager
def _short_days():
    """With caches of its own, since the others hold times of real days."""
    cached = "_beginning", "_greatest_divisor"
    fresh = {name: cache(getattr(periods, name).__wrapped__) for name in cached}
    with patch.multiple(periods, DAY=1, **fresh), patch.object(coupling, "DAY", 1):
        yield


def _in_months(scenario, random):
    origin = Origin(
        random.choice(CALENDARS), 24000 + random.randint(-2, 13), random.choice([1, 28])
    )
    month = Months(1, origin)

    def read(spec, produces):
        if spec.every == 1:
            return spec
        lag = random.choice([spec.lag, 1, 3, month])
        # Or else each of two models could hold the other's put until its own get at that time.
        least = 2 if lag is month and produces else 1
        return replace(spec, every=month, lag=lag, max_behind=max(spec.max_behind, least))

    components = {
        name: replace(
            spec,
            checkpoint_every=spec.checkpoint_every and random.choice([month, month, month, 1]),
            inputs={key: read(each, bool(spec.outputs)) for key, each in spec.inputs.items()},
        )
        for name, spec in scenario.run.components.items()
    }
    scenario.run = replace(scenario.run, components=components)
    scenario.steps, scenario.pace = random.randint(70, 130), 0.04
    scenario.differing = False  # The referee would try every mixture of a month's variants.
    return scenario
