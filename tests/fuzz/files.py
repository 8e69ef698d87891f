"""Spoilt files. Each must give a result, or the error that its reader promises."""

import re
import shutil
import sqlite3
from itertools import count
from types import SimpleNamespace

import netCDF4
import numpy as np

from gridlink.broker import vault
from gridlink.broker.blob import Meter
from gridlink.broker.ledger import freeze
from gridlink.broker.storage import Storage, Unreadable
from gridlink.client.playback import Playback
from gridlink.client.recording import Track
from gridlink.cluster import sqlite_clerk
from gridlink.config.runfile import load
from gridlink.errors import ConfigError, DataLost, EndOfStream
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from gridlink.regrid.mapfile import needed, read_rows
from gridlink.regrid.weights import weights
from tests.fuzz.mutations import spoil_array, spoil_bytes
from tests.grids import gridfiles
from tests.plan.exchange import Exchange, bits, couple, globe, tripolar
from tests.runs.test_stored_run import store

RUN_FILE = """\
[run]
name = "halvard"
start = "2030-01-01"
calendar = "noleap"
[timeouts]
lost = "60s"
[storage]
memory = "2GiB"
durability = "auto"
[components.ocean]
ranks = 4
command = "python ocean.py" # naïve
checkpoint_every = "1d"
[components.ocean.outputs.surface]
every = "30min"
fields.sst = { units = "K", levels = 2 }
fields.u = { units = "m s-1", dtype = "float32" }
fields.v = { units = "m/s", dtype = "float32" }
[components.ocean.inputs.wind]
from = "air.wind"
lag = "1h"
[components.air]
ranks = 2
outputs.wind = { every = 3600, fields = ["u"] }
[components.air.inputs.sea]
from = "ocean.surface"
fields = ["sst", "u", "v"]
vectors = [["u", "v"]]
every = "1h"
lag = "PT30M"
reduce = "mean"
max_behind = 4
"""
_TOML_VALUES = (
    *("0", "-1", "1.5", "nan", "inf", "1e308", "true", "9" * 30, "9" * 5000, "0x7fffffffffffffff"),
    *("[]", "{}", "[[]]", "[1]", '[["u"]]', '["u", "u"]', "[{}]", "{ a = 1 }", "[" * 2000),
    *("2030-02-30", "0001-01-01", "12:00:00", "2030-01-01T00:00:00+05:00", '"0000-00-00"'),
    *('""', '" "', '"."', '"\\u0000"', '"٣h"', '"²"', '"1e400s"', '"nan"', '"-1h"', '"P"', '"~x"'),
    *(f'"{"9" * 4000}d"', '"99999999999999999d"', '"1000003s"', '"air.wind"', '"ocean.surface"'),
)
_TOML_KEYS = ("grid", "grids", "weights", "initial", "fields", "every", "budget", "fields.sst")
_ATTRIBUTES = ("units", "bounds", "coordinates", "scale_factor", "missing_value", "start_index")
_WORDS = ("", "radians", "degrees_east", "degrees_north", "lon lat", "lat", 0, 1, -1e30, [1, 2])
_ANGLES = {"units": "degrees"}


def run_files(folder):
    path = folder / "run.toml"

    def case(dice):
        lines = RUN_FILE.splitlines()
        at, value = dice.randrange(len(lines)), dice.choice(_TOML_VALUES)
        if spans := [found.span() for found in re.finditer(r'"[^"]*"|\b\d+\b', lines[at])]:
            start, end = dice.choice(spans)
            inner = lines[at][:start] + value + lines[at][end:]
            lines[at] = dice.choice((inner, inner, f"{lines[at].split(' = ')[0]} = {value}", ""))
        elif dice.random() < 0.7:
            lines[at] += f"\n{dice.choice(_TOML_KEYS)} = {value}"
        else:
            lines[at] = dice.choice((f"[{lines[at]}]", "", dice.choice(lines)))
        content = "\n".join(lines).encode()
        path.write_bytes(spoil_bytes(dice, content) if dice.random() < 0.2 else content)
        try:
            load(path)
        except ConfigError as error:
            assert str(path) in str(error), error
            return "refused"
        return "accepted"

    return case


def _grid_samples():
    """The variables of a file in each format."""
    east, north = gridfiles.EAST, gridfiles.NORTH
    lon, lat = gridfiles.sheared(5, 6, offset=-0.5)
    corners, centres = [gridfiles.quads(nodes) for nodes in (lon, lat)], gridfiles.sheared()
    faces = gridfiles.quads(np.arange(30).reshape(5, 6)).reshape(20, 4)
    bounded = {
        "lon": ("lon", gridfiles.LON, east | {"bounds": "lon_b"}),
        "lat": ("lat", gridfiles.LAT, north | {"bounds": "lat_b"}),
        "lon_b": ("lon two", gridfiles.pairs(gridfiles.LON_EDGES)),
        "lat_b": ("lat two", gridfiles.pairs(gridfiles.LAT_EDGES)),
        "sst": ("time lat lon", [np.where(gridfiles.SEA, 280.0, np.nan)] * 2),
    }
    bare = {"lon": ("y x", centres[0], east), "lat": ("y x", centres[1], north)}
    curved = {
        "lon": ("y x", centres[0], east | {"bounds": "lon_b"}),
        "lat": ("y x", centres[1], north | {"bounds": "lat_b"}),
        "lon_b": ("y x four", corners[0]),
        "lat_b": ("y x four", corners[1]),
        "sst": ("y x", np.ones((4, 5)), {"coordinates": "lon lat"}),
    }
    scrip = {"grid_dims": ("rank", [5, 4]), "grid_imask": ("n", np.arange(20) % 4)}
    scrip["grid_area"] = "n", np.full(20, 1e-3), {"units": "steradian"}
    for k, axis in enumerate(("lon", "lat")):
        scrip[f"grid_center_{axis}"] = "n", centres[k].ravel(), _ANGLES
        scrip[f"grid_corner_{axis}"] = "n four", corners[k].reshape(20, 4), _ANGLES
    esmf = {
        "nodeCoords": ("node two", np.column_stack([lon.ravel(), lat.ravel()]), _ANGLES),
        "elementConn": ("n four", faces + 1),
        "numElementConn": ("n", np.full(20, 4)),
        "elementMask": ("n", np.arange(20) % 4),
    }
    mesh = {"cf_role": "mesh_topology", "topology_dimension": 2, "node_coordinates": "lon lat"}
    ugrid = {
        "mesh": ("", 0, mesh | {"face_node_connectivity": "faces"}),
        "lon": ("node", lon.ravel(), east),
        "lat": ("node", lat.ravel(), north),
        "faces": ("n four", faces, {"start_index": 0}),
    }
    mpas = {"verticesOnCell": ("n four", faces + 1), "nEdgesOnCell": ("n", np.full(20, 4))}
    for axis, nodes, middles in (("lon", lon, centres[0]), ("lat", lat, centres[1])):
        mpas[f"{axis}Vertex"] = "node", np.radians(nodes.ravel())
        mpas[f"{axis}Cell"] = "n", np.radians(middles.ravel())
    return [bounded, bare, curved, scrip, esmf, ugrid, mpas]


def _write_spoilt(dice, path, variables, **attributes):
    """A sound netCDF file with odd contents, or the bytes of one damaged."""
    variables, name = dict(variables), dice.choice(list(variables))
    dimensions, values, *rest = variables[name]
    values, own, kind = np.asarray(values), dict(*rest), dice.randrange(8)
    if kind < 2:
        values = spoil_array(dice, values)
    elif kind == 2:
        own[dice.choice([*own, *_ATTRIBUTES])] = dice.choice(_WORDS)
    elif kind == 3 and values.ndim:
        shapes = values[1:], values[:1], values[0], values.T, values[..., :1], values[None]
        values = dice.choice(shapes)
        dimensions = " ".join(f"d{k}" for k in range(values.ndim))
    elif kind == 4:
        with np.errstate(all="ignore"):
            values = values.astype(dice.choice(("i1", "i2", "f4", "S1")))
    variables[name] = dimensions, values, own
    if kind == 5:
        del variables[name]
    form = dice.choice(("NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "NETCDF4"))
    clashes = kind == 3  # HDF5 cannot write a misshapen axis.
    gridfiles.write(path, variables, "NETCDF3_CLASSIC" if clashes else form, **attributes)
    if kind > 5:
        path.write_bytes(spoil_bytes(dice, path.read_bytes(), dice.choice((1000, None))))
    return path


def _fresh_names(folder):
    """HDF5 remembers a file that it failed to open by its inode, so none is reused."""
    return (folder / f"{number}.nc" for number in count())


def grid_files(folder):
    samples, target, names = _grid_samples(), globe(8, 4).cells(), _fresh_names(folder)
    for sample in samples:
        assert Grid.from_file(gridfiles.write(next(names), sample)).size in (20, 72)

    def case(dice):
        path = _write_spoilt(dice, next(names), dice.choice(samples))
        try:
            grid = Grid.from_file(path)
        except ConfigError:
            return "refused"
        assert (grid.area[grid.mask] > 0).all()
        assert (weights("conservative", grid.cells(), target).weights > 0).all()
        return "accepted"

    return case


def map_files(folder):
    source, target, names = tripolar().cells(), globe(5, 4).cells(), _fresh_names(folder)
    write_map(folder / "map.nc", "conservative", source, target, 1)
    with netCDF4.Dataset(folder / "map.nc") as file:
        attributes = {key: file.getncattr(key) for key in ("map_method", "normalization")}
        variables = {
            name: (" ".join(found.dimensions), found[...].data, vars(found))
            for name, found in file.variables.items()
        }

    def case(dice):
        stated = attributes | {"normalization": dice.choice(("destarea", "fracarea", "none"))}
        path = _write_spoilt(dice, next(names), variables, **stated)
        try:
            needed(path, target)
            rows = read_rows(path, source, target)
        except ConfigError:
            return "refused"
        assert len(rows) == len(target) and np.isin(rows.sources, source.index).all()
        assert (rows.weights > 0).all() and np.isfinite(rows.sums()).all()
        return "accepted"

    return case


def spoil_one(dice, sound, folder):
    """A copy of the folder in which one file is damaged, gone, or has another's bytes."""
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(sound, folder)
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    victim, chance = dice.choice(files), dice.random()
    if chance < 0.05:
        victim.unlink()
    elif chance < 0.15:
        victim.write_bytes(dice.choice(files).read_bytes())
    else:
        victim.write_bytes(spoil_bytes(dice, victim.read_bytes()))
    return folder


def _stored_run(folder):
    store(folder / "stored.tar.gz")
    shutil.unpack_archive(folder / "stored.tar.gz", folder / "stored")
    return folder / "stored"


def _shards(folder):
    """Each shard's ledger, and the bytes of each of its blobs that can be read."""
    disk, found = vault.FolderDisk(folder), {}
    for shard, files in disk.files().items():
        storage = Storage(SimpleNamespace(), disk, Meter(0), shard, files)
        if ledger := storage.load():
            found[shard], blobs = freeze(ledger)
            for blob in blobs:
                try:
                    found[blob.digest] = storage.reader(blob)().tobytes()
                except Unreadable:
                    found[blob.digest] = None
    return found


def shard_files(folder):
    disks = sorted({path.parent for path in _stored_run(folder).rglob("*.shard")})
    sound = {disk: _shards(disk) for disk in disks}
    assert all(found and None not in found.values() for found in sound.values())

    def case(dice):
        disk = dice.choice(disks)
        found = _shards(spoil_one(dice, disk, folder / "spoilt"))
        for name, content in found.items():
            assert not isinstance(name, bytes) or content in (None, sound[disk].get(name, content))
        return "accepted" if found == sound[disk] else "refused"

    return case


def store_files(folder):
    keys = {f"placement/b{k}": bytes([k]) * 90 * k for k in range(20)}
    db = sqlite_clerk.connect(str(folder / "sound"))
    assert sqlite_clerk.swap(db, "leader", None, keys)
    db.close()

    def case(dice):
        for old in folder.glob("spoilt*"):
            old.unlink()
        content = spoil_bytes(dice, (folder / "sound").read_bytes())
        (folder / "spoilt").write_bytes(content)
        try:
            db = sqlite_clerk.connect(str(folder / "spoilt"))
            try:
                found = sqlite_clerk.read_all(db)
                assert found == (keys if len(content) > 1 else {}), "other keys than were written"
                assert found == {key: sqlite_clerk.get(db, key) for key in found}
            finally:
                db.close()
        except (sqlite3.Error, UnicodeDecodeError):
            return "refused"
        return "accepted"

    return case


def recordings(folder):
    grid, coupling = globe(6, 4), couple()
    exchange = Exchange(coupling, grid, grid)
    share, frame = exchange.b.ranks[0].grids[""], exchange.frames({"f": np.arange(24.0)})[0]
    (folder / "sound").mkdir()
    Track.create(folder / "sound", coupling, share).write(frame)

    def case(dice):
        try:
            found = Playback(spoil_one(dice, folder / "sound", folder / "spoilt"), coupling, share)
            frames = found.frame(0), frame
        except (ConfigError, DataLost, EndOfStream):
            return "refused"
        replayed, recorded = (bits({"f": (each["f"], each.fraction("f"))}) for each in frames)
        assert replayed == recorded
        return "accepted"

    return case


TARGETS = {
    target.__name__.replace("_", "-"): target
    for target in (run_files, grid_files, map_files, shard_files, store_files, recordings)
}
