"""What the models put, and what each read must then hold, by plain numpy and the manual."""

import zlib

import numpy as np

_CONVERSIONS = {"degC": (1, -273.15), "cm/s": (100, 0), "km3 s-1": (1e-9, 0)}
_FUNCTIONS = {"max": np.ma.maximum, "sqrt": np.ma.sqrt}
_REDUCTIONS = {"sum": np.ma.sum, "min": np.ma.min, "max": np.ma.max}


def version(scenario, t):
    """The number of the last rewind that forgot the put at `t`."""
    return max((k for k, cut in enumerate(scenario.cuts, 1) if cut <= t), default=0)


def put(scenario, source, t):
    """The whole fields. Every third put has no invalid cell."""
    output, drift = scenario.output(source), version(scenario, t)
    size = 1 if output.get("scalars") else len(scenario.meshes[source.split(".")[0]].mask)
    numbers, fields = np.random.default_rng([zlib.crc32(source.encode()), t, drift]), {}
    for name, spec in output["fields"].items():
        shape = (spec["levels"], size) if "levels" in spec else (size,)
        data = {
            "t": 280 + 40 * numbers.random(shape),
            "cover": numbers.choice([0, 0.25, 0.6, 1], shape) * _whole(spec),
            "stamp": np.full(shape, t + drift / 64),
        }.get(name, numbers.normal(size=shape))
        hidden = numbers.random(shape) < (0.3 if t % 3 and name != "stamp" else 0)
        fields[name] = np.ma.array(data.astype(spec.get("dtype", float)), mask=hidden)
    return fields


def parts(keys):
    if "merge" not in keys:
        return [keys]
    shared = {"every": keys["every"], "normalize": "covered"}
    return [shared | part for part in keys["merge"].values()]


def window(scenario, part, t):
    period, last = scenario.output(part["from"])["every"], t - part["lag"]
    span = 0 if part["reduce"] == "instant" else part["every"] - period
    return range(last - span, last + 1, period)


def puts_of(scenario, keys, t):
    return sorted({s for part in parts(keys) for s in window(scenario, part, t)})


def exists(scenario, keys, t):
    puts = puts_of(scenario, keys, t)
    return t % keys["every"] == 0 and scenario.begin <= puts[0] and puts[-1] < (scenario.end or 1e9)


def read(scenario, consumer, keys, name, t):
    """One field's values, with NaN where it is missing, and its fractions if they are known."""
    if "merge" not in keys:
        value, fraction, bare = _regridded(scenario, consumer, keys, keys["fields"][name], t)
        fill = keys["fields"][name].get("fill")
        return np.where(bare, fill, value) if isinstance(fill, float) else value, fraction
    found = [_regridded(scenario, consumer, p, p["fields"][name], t) for p in parts(keys)]
    values, own, bare = map(np.array, zip(*found, strict=True))
    if name == "q" and keys.get("normalize") == "cell":
        wholes = (p | {"normalize": "cell"} for p in parts(keys))
        values = np.array([_regridded(scenario, consumer, p, {"from": "q"}, t)[0] for p in wholes])
    shares = own.copy()
    for k in (k for k, part in enumerate(parts(keys)) if part.get("rest")):
        shares[k] = np.maximum(own[k] - np.delete(own, k, 0).sum(0), 0)
    fraction = shares.sum(0)
    total = np.where(shares > 0, values * (shares / own if name == "q" else shares), 0).sum(0)
    value = total if name == "q" or keys.get("normalize") == "cell" else total / fraction
    value = np.where(fraction > 0, value, np.nan)
    return np.where(bare.all(0), keys["fill"], value) if "fill" in keys else value, fraction


def _regridded(scenario, consumer, keys, field, t):
    """The values, the fractions, and the cells that no source covers."""
    output, how = scenario.output(keys["from"]), keys["reduce"]
    source, target = scenario.meshes[keys["from"].split(".")[0]], scenario.meshes[consumer]
    scalars, method = output.get("scalars"), field.get("method")
    shares = np.ones((1, 1)) if scalars else _shares(source, target, method)
    if method == "nearest":
        shares *= _shares(source, target, None).any(0)
    bare = ~shares.any(0) & (scalars or target.mask)
    if field.get("fill") == "nearest":
        shares = np.where(bare, _shares(source, target, "nearest"), shares)
    puts = [put(scenario, keys["from"], s) for s in window(scenario, keys, t)]
    puts = [{name: array.astype(float) for name, array in each.items()} for each in puts]
    data = np.ma.stack([eval(field.get("expr") or field["from"], _FUNCTIONS, p) for p in puts])
    weight = valid = ~np.ma.getmaskarray(data) * 1.0
    if cover := field.get("weight_by"):
        covers = np.array([p[cover].filled(0) for p in puts]) / _whole(output["fields"][cover])
        weight *= covers if covers.ndim == data.ndim else covers[:, None]
    elif how in _REDUCTIONS:
        data = _REDUCTIONS[how](data, 0)[None]
        weight = ~np.ma.getmaskarray(data) * 1.0
    total, fraction = (data.filled(0) * weight).mean(0) @ shares, weight.mean(0) @ shares
    value = total if keys["normalize"] == "cell" else total / fraction
    if field.get("from") == "q":
        mean = data.filled(0).mean(0) if keys["normalize"] == "cell" else data.mean(0).filled(0)
        value = mean / _area(source) @ shares * _area(target)
    value = np.where(fraction > 0, value * (len(puts) if cover and how == "sum" else 1), np.nan)
    factor, offset = _CONVERSIONS.get(field.get("units"), (1, 0))
    fraction = valid.mean(0) @ shares if how in ("min", "max") else fraction
    fraction = None if method == "bilinear" else fraction * ~bare
    return value * factor + offset, fraction, bare


def _whole(cover):
    return 100 if cover["units"] == "%" else 1


def _area(mesh):
    return np.outer(np.diff(np.sin(np.radians(mesh.lat))), np.diff(mesh.lon)).ravel()


def _shares(source, target, method):
    """Of each target cell, by source and target."""
    if method == "nearest":
        closeness = np.where(source.mask[:, None], _centres(source) @ _centres(target).T, -2)
        return (closeness == closeness.max(0)) * 1.0 * target.mask

    def along(these, those):
        low = np.maximum(these[:-1, None], those[:-1])
        shares = (np.minimum(these[1:, None], those[1:]) - low) / np.diff(those)
        return np.where(shares > 1e-11, shares, 0)

    lon = sum(along(source.lon + turn, target.lon) for turn in (-360, 0, 360))
    lat = along(np.sin(np.radians(source.lat)), np.sin(np.radians(target.lat)))
    return np.kron(lat, lon) * source.mask[:, None] * target.mask


def _centres(mesh):
    lon, lat = np.meshgrid(*(np.radians(e[1:] + e[:-1]) / 2 for e in (mesh.lon, mesh.lat)))
    points = np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)
    return np.stack(points, -1).reshape(-1, 3)
