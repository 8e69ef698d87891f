"""Run files that are sound TOML, with odd keys, expressions, units and edits.

Each must be refused with its place, or give a run that the folder and the wire give back unchanged.
"""

import copy
import datetime
import json
import math
import re
import tomllib
import warnings
from functools import reduce

import msgspec
import numpy as np

from gridlink.config import expressions
from gridlink.config.coupling import couplings, inputs_of
from gridlink.config.cuts import cut_period
from gridlink.config.description import describe
from gridlink.config.edits.earlier_fields import Progress, Reads
from gridlink.config.edits.effects import edited, other_edits, refuse_at_sight, with_settings
from gridlink.config.runfile import parse
from gridlink.config.spec import RunSpec, own_program
from gridlink.errors import ConfigError
from gridlink.regrid.derivation import evaluate
from gridlink.wire.folder import RunFolder, RunManifest
from tests.fuzz.mutations import INTEGERS, REALS

EVERY_KEY = """\
run = { start = "2030-01-01", calendar = "noleap", begin = "1d", end = "2031-01-01" }
storage = { keep_checkpoints = 3 }
[components.ocean]
ranks = 4
checkpoint_every = "1d"
replay = "rewind"
command = "./ocean"
cwd = "."
env = { OMP_NUM_THREADS = 2 }
starts_ranks = false
[components.ocean.outputs.surface]
every = "30min"
vectors = [["u", "v"]]
fields.sst = { units = "degC", valid = [-3, 45] }
fields.rise = { units = "degC", difference = true }
fields.open = { units = "%" }
fields.u = { units = "m/s", dtype = "float32" }
fields.v = { units = "m/s", dtype = "float32" }
fields.salt = { units = "psu", levels = { values = [5, 15], units = "m", positive = "down" } }
fields.river = { units = "m3 s-1", extensive = true }
[components.ocean.inputs.gas]
from = "air.gas"
lag = "1h"
[components.ice]
ranks = 1
checkpoint_every = "12h"
outputs.top = { every = "1h", fields = { tice = "K", cover = "1" } }
[components.ice.inputs.sea]
from = "ocean.surface"
every = "1h"
lag = "2h"
reduce = "mean"
budget = "open"
fields.heat = { expr = "4e6 * (sst + 273.15) ** 2", units = "J m-3", fill = 0 }
fields.speed = { expr = "sqrt(u * u + v * v)", method = "bilinear" }
fields.warm = { from = "rise", units = "K", weight_by = "open", fill = "nearest" }
fields.flow = { from = "river", units = "Sv" }
fields.u = {}
fields.v = {}
[components.ice.inputs.rivers]
from = "ocean.surface"
fields = ["river"]
strays = "nearest"
strays_within = "100km"
[components.air]
ranks = 2
checkpoint_every = "1d"
outputs.gas = { every = "1h", scalars = true, fields.co2 = { units = "ppm" } }
[components.air.inputs.ground]
every = "1h"
fill = 271.5
merge.sea = { from = "ocean.surface", rest = true, fields.t = { from = "sst", units = "K" } }
merge.ice = { from = "ice.top", lag = "1h", fields.t = { from = "tice", weight_by = "cover" } }
[components.archiver]
ranks = 1
command = "gridlink archive"
inputs.sea = { from = "ocean.surface", every = "1d", reduce = "mean" }
"""
_SOUND = tomllib.loads(EVERY_KEY)
_FIELDS = ("sst", "rise", "open", "u", "v", "salt", "river")
_VALUES = (
    *INTEGERS,
    *REALS,
    *(10**30, 10**400, True, False, datetime.date(2030, 6, 1), datetime.time(1), [], {}, [[]]),
    *([-math.inf, math.inf], [0, math.inf], [math.nan, 1], [1e308, -1e308], [2**63, 2**63 + 1]),
    *("", "é", "3h", "0s", "3000000000d", "999999-12-31", "0001-01-01", "1e3km", "0.000000001m"),
    *("nearest", "sum", "max", "cell", "model", "direct", "conservative2", "keep-first", "360_day"),
    *("K", "degF", "kg", "1", "cm/s", "u - v", "-river", "salt * sst", "-0.0", "100km", "ice.top"),
)
_KEYS = (
    *("strays", "strays_within", "normalize", "areas", "delivery", "max_behind", "grid", "grids"),
    *("initial", "weights", "standard_name", "valid", "expr", "fill", "units"),
)


def _toml(value):
    match value:
        case dict():
            return "{" + ", ".join(f"{_toml(k)} = {_toml(v)}" for k, v in value.items()) + "}"
        case list():
            return f"[{', '.join(map(_toml, value))}]"
        case str() | bool():
            return json.dumps(value, ensure_ascii=False)
    return str(value)


def _entries(node):
    for key, child in node.items() if isinstance(node, dict) else enumerate(node):
        yield node, key
        if isinstance(child, dict | list):
            yield from _entries(child)


def _changed(dice, tree):
    """One key is gone, new, or has another value. That is often one which suits it elsewhere."""
    tree = copy.deepcopy(tree)
    entries = list(_entries(tree))
    (node, key), (other, its_key) = dice.choice(entries), dice.choice(entries)
    sound = [(n, k) for n, k in _entries(_SOUND) if k == key] or entries
    match dice.randrange(6) if isinstance(node, dict) else 0:
        case 0 | 1:
            node[key] = copy.deepcopy(dice.choice(_VALUES))
        case 2:
            del node[key]
        case 3:
            node[dice.choice((str(its_key), dice.choice(_KEYS)))] = copy.deepcopy(
                dice.choice(_VALUES)
            )
        case 4:
            node[str(its_key)] = copy.deepcopy(other[its_key])
        case _:
            other, its_key = dice.choice(sound)
            node[dice.choice((key, key, "new"))] = copy.deepcopy(other[its_key])
    return tree


def _read(folder, tree, briefly=False):
    """None if it is refused."""
    path, text = folder / "run.toml", "\n".join(f"{_toml(k)} = {_toml(v)}" for k, v in tree.items())
    try:
        run = parse(text, path)
        return run if briefly else _usable(folder, run)
    except ConfigError as error:
        assert str(error).startswith(str(path)) and len(str(error)) < 2000, error


def _usable(folder, run):
    describe(run)
    for name in run.components:
        for coupling in inputs_of(run.components, name).values():
            assert coupling.at(coupling.first).fields is not None
    for coupling in couplings(run.components).values():
        assert coupling.fields.keys() >= set().union(*coupling.vectors)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(run), type=RunSpec) == run
    (stored := RunFolder(folder / "run")).manifest_file.unlink(missing_ok=True)
    stored.create(RunManifest(run=run))
    assert stored.manifest().run == run, "another run than was stored"
    return run


def run_file_keys(folder):
    assert _read(folder, _SOUND)

    def case(dice):
        tree = reduce(lambda tree, _: _changed(dice, tree), range(dice.choice((1, 1, 2))), _SOUND)
        return "accepted" if _read(folder, tree) else "refused"

    return case


def edits(folder):
    """Each job has a few edits, and stops anywhere, so also before an earlier edit."""
    first = _read(folder, _SOUND)

    def case(dice):
        tree, stored, word = _SOUND, first, "refused"
        for _ in range(3):
            new = tree
            for _ in range(8):
                candidate = _changed(dice, new)
                new = candidate if _read(folder, candidate, briefly=True) else new
            run, now = _read(folder, new), dice.randrange(2, 6) * 86400
            streams = [
                f"{name}.{stream}"
                for name, spec in (*stored.components.items(), *run.components.items())
                for stream in (*spec.inputs, *spec.outputs)
            ]
            oldest = {
                key: c.round_up(now - 7200) for key, c in couplings(stored.components).items()
            }
            period = cut_period(stored)
            cuts = range(period, now + period, period) if period else range(0)
            reads = {key: Reads(time, time, time) for key, time in oldest.items()}
            archivers = {n for n, s in run.components.items() if own_program(s) == "archive"}
            progress = Progress(dict.fromkeys(streams, now), reads, cuts, archivers, {})
            try:
                refuse_at_sight(stored, run)
                after = edited(stored, run, progress)
            except ConfigError:
                word = "refused"
                continue
            assert not other_edits(_usable(folder, after), run), "the next job would edit it again"
            _usable(folder, with_settings(after, run))
            tree, stored, word = new, after, "accepted"
        return word

    return case


_NUMBERS = ("0", "1", "2", ".5", "3.", "273.15", "1e-320", "1e308", "2.5E+6", "16")
_STRAYS = (*"()+-*/,.=<%^[]'\"\\#;_ ", "**", "//", "1e999", "0x1", "1_0", "1j", "٣", "²", "if", "é")


def _expression(dice, depth):
    def inner():
        return _expression(dice, depth - dice.choice((1, 1, 3)))

    match dice.randrange(9) if depth > 0 else 0:
        case 0:
            return dice.choice(dice.choice((_FIELDS, ("u", "v"), _NUMBERS)))
        case 1:
            return f"{dice.choice('+-')}{inner()}"
        case 2:
            return f"{dice.choice(('abs', 'sqrt', ''))}({inner()})"
        case 3:
            values = ", ".join(inner() for _ in range(dice.choice((2, 2, 3))))
            return f"{dice.choice(('min', 'max'))}({values})"
        case 4:
            return f"({inner()}) ** {dice.choice((0, 1, 2, 2, -1, 3, 16, -16))}"
    return f"{inner()}{dice.choice(('+', ' - ', '*', ' / '))}{inner()}"


def _tower(dice):
    """Small to write, and huge if it is multiplied out."""
    wrap = dice.choice(("({}) ** 16", "({}) ** -16", "sqrt({})", "-{}", "({})", "abs({}) * u"))
    tower = reduce(lambda text, _: wrap.format(text), range(dice.choice((4, 20, 45, 300))), "u")
    return f"{tower} + {dice.choice((*_FIELDS, tower.replace('u', 'river')))}"


def _by_python(text, fields):
    """The oracle. Only text that the parser has accepted, and this file has made, comes here."""
    names = {"abs": np.abs, "sqrt": np.sqrt, "number": np.float64}
    names["min"] = lambda *values: reduce(np.minimum, values)
    names["max"] = lambda *values: reduce(np.maximum, values)
    text = re.sub(r"(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?", r"number('\g<0>')", text)
    with np.errstate(all="ignore"):
        return eval(text.strip(), {"__builtins__": {}}, names | fields)


def formulas(folder):
    """The fields are powers of two, so products are exact in any order."""
    tree = tomllib.loads(EVERY_KEY)
    read = tree["components"]["ice"]["inputs"]["sea"]["fields"]
    values = np.random.default_rng(0).choice([-2, -1, 0.5, 1, 2, 4], (len(_FIELDS), 16))
    fields = dict(zip(_FIELDS, values, strict=True))

    def case(dice):
        text = _tower(dice) if dice.random() < 0.1 else _expression(dice, dice.choice((2, 4, 7)))
        if dice.random() < 0.3:
            at = dice.randrange(len(text) + 1)
            text = text[:at] + dice.choice(_STRAYS) + text[at + dice.randrange(2) :]
        read["new"] = {"expr": text}
        if not _read(folder, tree):
            return "refused"
        found = evaluate(expressions.parse(text, fields), fields)
        np.testing.assert_allclose(found, _by_python(text, fields), 1e-9, 1e-290, err_msg=text)
        return "accepted"

    return case


_UNITS = (
    *("m", "km", "s", "day", "kg", "g", "K", "degC", "degF", "W", "Pa", "hPa", "mol", "%", "1"),
    *("psu", "Sv", "yr", "degree", "rad", "dB", "lg(re 1 mW)", "µm", "°C", "widgets", "unknown"),
    *("0", "-1", "10", "1e300", "1e-300", "1e999", "nan", "no_unit", "days since 2000-01-01"),
)
_POWERS = ("", "", "", "", "2", "-1", "^3", "**-2", "²", "^0", "255", "^256", "^99999999999", "^.5")


def _units(dice):
    words = [dice.choice(_UNITS) + dice.choice(_POWERS) for _ in range(dice.choice((1, 1, 2, 3)))]
    text = reduce(lambda a, b: a + dice.choice((" ", " ", "/", ".", " per ", "*")) + b, words)
    if dice.random() < 0.15:
        wrap = dice.choice(("({})", "({})^200", "{} m^99", "{}/", "{}\t\t.", "lg(re {})", "({}"))
        text = reduce(lambda text, _: wrap.format(text), range(dice.choice((1, 3, 400))), text)
    return text


def units(folder):
    """A conversion that is accepted loses nothing: the opposite one undoes it."""
    warnings.simplefilter("error")

    def read(given, wanted):
        output = {"every": 1, "fields": {"x": {"units": given}}}
        fields = {"x": {"units": wanted}, "y": {"expr": "abs(x) - x"}}
        sides = {"a": {"outputs": {"o": output}}, "b": {"inputs": {"i": {"from": "a.o"}}}}
        sides["b"]["inputs"]["i"]["fields"] = fields
        run = _read(folder, {"components": {n: {"ranks": 1, **s} for n, s in sides.items()}})
        return run and (run.components["b"].inputs["i"].fields["x"].conversion or "the same")

    def case(dice):
        given = _units(dice)
        alike = f"{dice.choice(('10', '1e300', '1e-300', 'km/m', 'g/kg'))} {given}"
        wanted = dice.choice((_units(dice), alike, given.replace("m", "km"), f"({given})"))
        there, back = read(given, wanted), read(wanted, given)
        if not (there and back):
            return "refused"
        if "the same" in (there, back):
            assert there == back, (given, wanted)
        else:
            assert math.isclose(there.factor * back.factor, 1), (given, wanted)
            assert math.isclose(there.offset * back.factor, -back.offset), (given, wanted)
        return "accepted"

    return case


TARGETS = {
    "run-file-keys": run_file_keys,
    "edits": edits,
    "expressions": formulas,
    "units": units,
}
