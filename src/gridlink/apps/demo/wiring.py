"""What the demo's components put and get, and the run file that says so."""

import json
from typing import NamedTuple

from gridlink.apps.demo.scenario import DAY, STEP, Scenario
from gridlink.apps.demo.synthetic import CLOCK

OUTPUT = "surface"
START = "2030-01-01"
CALENDAR = "noleap"
_COMMAND = "exec python -P -m gridlink.apps.demo"

FIELDS: dict[str, dict[str, tuple[str, float]]] = {
    "ocean": {
        "sst": ("K", 285.0),
        "salinity": ("1e-3", 35.0),
        "u": ("m s-1", 0.31),
        "v": ("m s-1", -0.12),
        "height": ("m", 0.62),
        "slope_x": ("1", 2.1e-6),
        "slope_y": ("1", -1.3e-6),
        "mixed_layer": ("m", 55.0),
        "freezing_heat": ("W m-2", -42.0),
        "albedo": ("1", 0.066),
        "roughness": ("m", 2.4e-4),
        "wave_height": ("m", 2.2),
        "wave_period": ("s", 8.5),
        "pco2": ("Pa", 39.0),
        "oxygen": ("mol m-3", 0.25),
        "nitrate": ("mol m-3", 5.2e-3),
        "chlorophyll": ("kg m-3", 3.1e-7),
        "dms": ("mol m-3", 2.3e-6),
        "density": ("kg m-3", 1025.0),
        CLOCK: ("s", 1.0),
    },
    "atmosphere": {
        "air_temperature": ("K", 281.0),
        "shortwave": ("W m-2", 185.0),
        "rain": ("kg m-2 s-1", 3.1e-5),
        "snow": ("kg m-2 s-1", 2.6e-6),
        "longwave": ("W m-2", 342.0),
        "diffuse_light": ("W m-2", 61.0),
        "sensible_heat": ("W m-2", -21.0),
        "latent_heat": ("W m-2", -82.0),
        "evaporation": ("kg m-2 s-1", 3.3e-5),
        "stress_x": ("Pa", 0.071),
        "stress_y": ("Pa", -0.023),
        "wind_u": ("m s-1", 5.4),
        "wind_v": ("m s-1", -1.7),
        "pressure": ("Pa", 98500.0),
        "humidity": ("1", 0.0094),
        "air_density": ("kg m-3", 1.22),
        "co2": ("1e-6", 432.0),
        "dust": ("kg m-2 s-1", 4.4e-11),
        "soot": ("kg m-2 s-1", 5.1e-13),
        CLOCK: ("s", 1.0),
    },
    "ice": {"thickness": ("m", 1.8), CLOCK: ("s", 1.0)},
}
"""Each model's fields, with their units and typical sizes."""


class Feed(NamedTuple):
    """One input."""

    producer: str
    width: int = 20
    """It takes this many of the producer's fields, the clock among them."""
    every: int = STEP
    lag: int = 0
    mean: bool = False

    @property
    def scales(self) -> dict[str, float]:
        fields = FIELDS[self.producer]
        return {name: fields[name][1] for name in [*list(fields)[: self.width - 1], CLOCK]}

    def steps_in(self, t: int) -> range:
        """The producer's steps that the read at `t` holds."""
        last = (t - self.lag) // STEP
        return range(last + 1 - (self.every // STEP if self.mean else 1), last + 1)

    def reads(self, steps: int) -> list[int]:
        """The times of all its reads in a run of that length."""
        times = range(0, steps * STEP + 1, self.every)
        return [t for t in times if self.steps_in(t).start >= 0]


FEEDS: dict[str, dict[str, Feed]] = {
    "ocean": {"air": Feed("atmosphere"), "ice": Feed("ice", 2, lag=STEP)},
    "atmosphere": {"sea": Feed("ocean"), "ice": Feed("ice", 2, lag=STEP)},
    "ice": {"sea": Feed("ocean", 2), "air": Feed("atmosphere", 2)},
    "archiver": {name: Feed(name, every=DAY, mean=True) for name in ("ocean", "atmosphere")},
    "viewer": {name: Feed(name, 4, every=3600) for name in ("ocean", "atmosphere")},
}

BUDGETS = {"ocean": "air", "atmosphere": "sea"}
"""The two inputs whose global integrals are compared with what was sent."""


def run_file(scenario: Scenario, command: str = _COMMAND, disposable: bool = True) -> str:
    """Without `disposable`, an earlier release can read it too."""
    lines = ["[run]", 'name = "halvard"', f'start = "{START}"', f'calendar = "{CALENDAR}"']
    if disposable:
        lines += ["", "[storage]", "disposable = true"]
    if scenario.tls:
        lines += ["", "[network]", "tls = true"]
    for component in scenario.components:
        table = f"components.{component}"
        lines += [
            "",
            f"[{table}]",
            f"ranks = {scenario.ranks[component]}",
            f"command = {json.dumps(command)}",
        ]
        if component in FIELDS:
            if scenario.checkpoint_steps:
                lines += [f"checkpoint_every = {scenario.checkpoint_steps * STEP}"]
            lines += ["", f"[{table}.outputs.{OUTPUT}]", f"every = {STEP}"]
            for name, (units, _) in FIELDS[component].items():
                lines += [f'fields.{name} = {{ units = "{units}" }}']
        for name, feed in FEEDS[component].items():
            lines += ["", f"[{table}.inputs.{name}]", f'from = "{feed.producer}.{OUTPUT}"']
            if len(feed.scales) < len(FIELDS[feed.producer]):
                lines += [f"fields = {list(feed.scales)}"]
            lines += [f"every = {feed.every}"]
            if scenario.interpolates(component, feed.producer):
                lines += ['method = "bilinear"']
            if feed.lag:
                lines += [f"lag = {feed.lag}"]
            if feed.mean:
                lines += ['reduce = "mean"', f'grid = "{feed.producer}"']
    return "\n".join(lines) + "\n"
