"""Draws a run file that combines features, with its grids, its decompositions and its edits.

A run file is a nested dict here, and its times are seconds.
"""

import copy
import json
import math
import random
from dataclasses import dataclass

import numpy as np

import gridlink

ROUND = 12
"""A multiple of every period, and of every interval between checkpoints."""
ARCHIVER = "files"
OVER_LAND = 4
"""The layout in which the first of several ranks has all the land, and nothing else."""
MODELS, READERS = ("sea", "air", "ice"), ("log", "map")
READS = {
    "t": [{}, {"units": "degC"}, {"weight_by": "cover"}, {"method": "nearest"}, {"fill": -5.0}],
    "u": [{}, {"units": "cm/s"}, {"weight_by": "cover"}, {"fill": "nearest"}],
    "q": [{}, {"units": "km3 s-1"}],
    "stamp": [{}, {"method": "bilinear"}, {"method": "conservative2"}],
}
EDITS = ["ranks", "ranks", "input", "removal", "fields", "fields", "path", "interval"]
EXPRESSIONS = ["t * u", "max(t, 300) - t", "sqrt(u**2) / t"]


@dataclass
class Mesh:
    lon: np.ndarray
    lat: np.ndarray
    mask: np.ndarray

    @classmethod
    def draw(cls, chance):
        """Its edges are uneven, so that no two sources are equally near."""
        numbers = np.random.default_rng(chance.getrandbits(32))
        columns, rows = chance.randint(5, 14), chance.randint(4, 9)

        def edges(count):
            return np.append(0, (steps := numbers.uniform(1, 2, count)).cumsum() / steps.sum())

        lon = chance.uniform(-180, 0) + 360 * edges(columns).round(12)
        reach = chance.choice([90, 90, 50])
        mask = numbers.random(columns * rows) > chance.choice([0, 0.2, 0.5])
        return cls(lon, reach * (2 * edges(rows).round(12) - 1), mask)

    def grid(self):
        return gridlink.Grid.rectilinear(self.lon, self.lat, mask=self.mask)

    def cells(self, rank, ranks, layout):
        """In blocks, or scattered and in no order, and which are halo. A rank may have none."""
        order = np.arange(len(self.mask))
        if layout == OVER_LAND and ranks > 1:
            own = [order[~self.mask], *np.array_split(order[self.mask], ranks - 1)][rank]
            return own, np.zeros(len(own), bool)
        order = np.random.default_rng(layout).permutation(order) if layout % 2 else order
        own = np.array_split(order, max(1, ranks - (layout == 3)))[rank : rank + 1] or [order[:0]]
        halo = np.setdiff1d(order[::5], own[0]) if layout == 2 else order[:0]
        return np.append(halo, own[0]), np.arange(len(halo) + len(own[0])) < len(halo)


class Scenario:
    def __init__(self, seed, uneven=False, archived=False):
        self._chance = chance = random.Random(seed)
        self.meshes = {name: Mesh.draw(chance) for name in (*MODELS, *READERS, "guest")}
        if chance.random() < 0.4:
            self.meshes["ice"] = self.meshes["sea"]
        self.begin = chance.choice([0, 0, 6, 2 * ROUND])
        self.layouts = {name: chance.randrange(4) for name in self.meshes}
        if uneven:
            self.layouts |= dict.fromkeys(chance.sample([*MODELS, *READERS], 3), OVER_LAND)
        self.uneven = uneven
        self.cuts = []
        """Of the rewinds so far. After each, the models put other values."""
        self._levels, self._names = chance.choice([0, 2]), 0
        self.components = {name: self._model() for name in MODELS}
        self.components |= {name: self._reader() for name in READERS}
        for component in self.components.values():
            component["inputs"] = {self.name(): self.input() for _ in range(chance.randint(1, 3))}
        self.storage = self.draw_storage()
        self.archiver = self._archiver() if archived else None
        """It is no part of `components`, and no edit touches it."""
        self.end = 0
        self.earlier = []
        """The components as they were before each edit."""

    def draw_storage(self):
        chance = self._chance
        return {
            "durability": chance.choice(["memory", "disk"]),
            "keep_checkpoints": chance.randint(1, 3),
            "memory": chance.choice(["2GiB", "1MiB"]),
        }

    def name(self):
        self._names += 1
        return f"n{self._names}"

    def output(self, source):
        component, output = source.split(".")
        return self.components[component]["outputs"][output]

    def text(self):
        run = {"begin": self.begin} | ({"end": self.end} if self.end else {})
        tables = {"run": run, "storage": self.storage, "timeouts": {"lost": "40s"}}
        for name, keys in self.components.items():
            tables[f"components.{name}"] = dict(keys)
            if keys["inputs"] and "checkpoint_every" not in keys:  # It must outlast a power cut.
                choice = "prevent" if name == READERS[0] else "accept"
                tables[f"components.{name}"]["lost_reads"] = choice
        tables |= {f"components.{ARCHIVER}": self.archiver} if self.archiver else {}
        return "".join(
            f"[{name}]\n" + "".join(f"{key} = {_toml(value)}\n" for key, value in keys.items())
            for name, keys in tables.items()
        )

    def input(self):
        chance = self._chance
        keys = self._merged() if chance.random() < 0.35 else self._plain()
        lag = max(part["lag"] for part in keys.get("merge", {"": keys}).values())
        keys["max_behind"] = lag // keys["every"] + chance.choice([1, 1, 2, 5])
        return keys | {"delivery": chance.choice(["auto", "direct", "bundled"])}

    def edit(self):
        """Changes one thing, and says what. A field with another meaning gets another name."""
        chance = self._chance
        self.earlier.append(copy.deepcopy(self.components))
        component = self.components[name := chance.choice(list(self.components))]
        keys = component["inputs"][key := chance.choice(list(component["inputs"]))]
        kind = chance.choice(EDITS)
        if kind == "ranks":
            component["ranks"] = component["ranks"] % 3 + 1
        elif kind == "input":
            before = (key for era in self.earlier for key in era[name]["inputs"])
            free = [key for key in before if key not in component["inputs"]] or [self.name()]
            component["inputs"][key := free[0]] = self.input()
        elif kind == "removal" and len(component["inputs"]) > 1:
            del component["inputs"][key]
        elif kind == "fields" and "merge" not in keys:
            kept = dict(list(keys["fields"].items())[chance.randrange(2) :])
            keys["fields"] = kept | self._fields(keys)
        elif kind == "fields":
            field, read = self.name(), chance.choice([{"from": "t"}, {"from": "stamp"}])
            for part in keys["merge"].values():
                part["fields"] = dict(list(part["fields"].items())[1:]) | {field: read}
        elif kind == "interval" and name in READERS and chance.random() < 0.5:
            component.pop("checkpoint_every", None)
        elif kind == "interval":
            component["checkpoint_every"] = chance.choice([4, 6, ROUND])
        else:
            keys["delivery"] = "direct" if keys["delivery"] == "bundled" else "bundled"
            keys["max_behind"] += 1
        return f"{kind} of {name}.{key}"

    def undo_edit(self):
        self.components = self.earlier.pop()

    def _model(self):
        chance, outputs = self._chance, {}
        for name in ("out", "more")[: chance.randint(1, 2)]:
            fields = {
                "t": {"units": "K", "dtype": chance.choice(["float32", "float64"])},
                "u": {"units": "m s-1"} | ({"levels": self._levels} if self._levels else {}),
                "cover": {"units": chance.choice(["1", "%"])},
                "q": {"units": "m3 s-1", "extensive": True},
                "stamp": {"units": "1"},
            }
            outputs[name] = {"every": chance.choice([1, 1, 2, 3]), "fields": fields}
            if name == "more" and chance.random() < 0.4:
                del fields["q"]
                outputs[name]["scalars"] = True
        interval = chance.choice([4, 6, 6, ROUND])
        return {"ranks": chance.randint(1, 3), "checkpoint_every": interval, "outputs": outputs}

    def _reader(self):
        interval = self._chance.choice([0, 0, 4, ROUND])
        ranks = {"ranks": self._chance.randint(1, 2)}
        return ranks | ({"checkpoint_every": interval} if interval else {})

    def _archiver(self):
        chance = self._chance
        period = self.output(source := f"{chance.choice(MODELS)}.out")["every"]
        keys = {"from": source, "every": period * chance.choice([2, 3, 5]), "lag": 0}
        keys |= {"reduce": "mean", "normalize": "covered", "max_behind": chance.choice([1, 4])}
        fields = {"heat": {"from": "t"}, "flow": {"from": "u"}}
        return {"ranks": chance.randint(1, 3), "inputs": {"means": keys | {"fields": fields}}}

    def _sources(self):
        return [f"{name}.{key}" for name in MODELS for key in self.components[name]["outputs"]]

    def _plain(self):
        chance = self._chance
        period = self.output(source := chance.choice(self._sources()))["every"]
        keys = {
            "from": source,
            "every": period * chance.choice([1, 1, 2, 3, 5, 9]),
            "lag": period * chance.choice([0, 0, 1, 2, 7]),
            "reduce": chance.choice(["instant", "instant", "mean", "mean", "sum", "min", "max"]),
            "normalize": chance.choice(["covered", "covered", "cell"]),
        }
        keys |= {} if self.output(source).get("scalars") else {"strays": "drop"}
        return keys | {"fields": self._fields(keys) | self._fields(keys) | self._fields(keys)}

    def _fields(self, keys):
        """One field that suits the input's settings."""
        chance, output = self._chance, self.output(keys["from"])
        if chance.random() < 0.2:
            return {self.name(): {"expr": chance.choice(EXPRESSIONS), "units": "K"}}
        source = chance.choice([name for name in READS if name in output["fields"]])
        read, whole = chance.choice(READS[source]), keys["normalize"] == "cell"
        unsuitable = [
            read.get("units") == "degC" and (whole or keys["reduce"] == "sum"),
            "weight_by" in read and keys["reduce"] in ("min", "max"),
            read.keys() & {"method", "fill"} and (whole or output.get("scalars")),
        ]
        return {self.name(): {"from": source} | ({} if any(unsuitable) else read)}

    def _merged(self):
        chance = self._chance
        gridded = [source for source in self._sources() if not self.output(source).get("scalars")]
        sources = chance.sample(gridded, chance.randint(2, 3))
        period = math.lcm(*(self.output(source)["every"] for source in sources))
        keys = {"every": period * chance.choice([1, 1, 2, 5]), "merge": {}}
        keys |= chance.choice([{}, {}, {"normalize": "cell"}, {"fill": -5.0}])
        for k, source in enumerate(sources):
            weighted = {"weight_by": "cover"} if chance.random() < 0.5 else {}
            fields = {"t": {"from": "t"} | weighted, "u": {"from": "u", "units": "cm/s"}}
            fields |= {} if "fill" in keys else {"q": {"from": "q"}}
            keys["merge"][f"p{k}"] = {
                "from": source,
                "fields": fields,
                "strays": "drop",
                "lag": self.output(source)["every"] * chance.choice([0, 0, 1, 4]),
                "reduce": chance.choice(["instant", "mean"]),
            }
        if chance.random() < 0.4:
            chance.choice(list(keys["merge"].values()))["rest"] = True
        return keys


def _toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + " }"
    return json.dumps(value)
