"""Spoilt netCDF files. Each must give a result, or a ConfigError."""

from itertools import count

import netCDF4
import numpy as np

from gridlink.client.offline.stored_field import GridCheck
from gridlink.config.runfile import parse
from gridlink.config.spec import METHODS, FieldSpec
from gridlink.errors import ConfigError
from gridlink.forcing.series import Series, find_records
from gridlink.grids.grid import Grid
from gridlink.regrid.export import write_map
from gridlink.regrid.mapfile import needed, read_rows
from gridlink.regrid.weights import weights
from tests.fuzz.mutations import spoil_array, spoil_bytes
from tests.support.grids import gridfiles
from tests.support.grids.encodings import characters, streamed
from tests.support.grids.map_files import SCRIP_NAMES
from tests.support.plan.exchange import globe, tripolar
from tests.support.stories import pair

_ATTRIBUTES = (
    *("units", "bounds", "coordinates", "scale_factor", "missing_value", "start_index"),
    *("_Unsigned", "valid_range", "valid_max", "calendar", "compress", "climatology"),
)
_WORDS = (
    *("", "radians", "degrees_east", "degrees_north", "lon lat", "lat", "true", "lat lat lon"),
    *("days since 9999999999-1-1", "days since 0-1-1 25:61", "360_day", 0, 1, -1e30, [1, 2]),
)
_ANGLES = {"units": "degrees"}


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
    gathered = gridfiles.axes()
    gathered["point"] = "point", np.flatnonzero(gridfiles.SEA), {"compress": "lat lon"}
    pole = {"grid_north_pole_longitude": -162.0, "grid_north_pole_latitude": 39.25}
    rotated = {
        "rlon": ("rlon", np.arange(5.0), _ANGLES),
        "rlat": ("rlat", np.arange(4.0), _ANGLES),
        "pole": ("", 0, pole | {"grid_mapping_name": "rotated_latitude_longitude"}),
    }
    return [bounded, bare, curved, gathered, rotated, scrip, esmf, ugrid, mpas]


def _write_spoilt(dice, path, variables, **attributes):
    """A sound netCDF file with odd contents, or the bytes of one damaged."""
    variables, name = dict(variables), dice.choice(list(variables))
    dimensions, values, *rest = variables[name]
    values, own, kind = np.asarray(values), dict(*rest), dice.randrange(8)
    if kind < 2 and values.dtype.kind == "S":
        spoilt = spoil_bytes(dice, values.tobytes(), 8).ljust(values.size, b"\0")
        values = np.frombuffer(spoilt[: values.size], "S1").reshape(values.shape)
    elif kind < 2:
        values = spoil_array(dice, values)
    elif kind == 2:
        own[dice.choice([*own, *_ATTRIBUTES])] = dice.choice(_WORDS)
    elif kind == 3 and values.ndim:
        shapes = values[1:], values[:1], values[0], values.T, values[..., :1], values[None]
        values = dice.choice(shapes)
        dimensions = " ".join(f"d{k}" for k in range(values.ndim))
    elif kind == 4:
        with np.errstate(all="ignore"):
            values = values.view("i1") if values.dtype.kind == "S" else values
            values = values.astype(dice.choice(("i1", "i2", "f4", "S1")))
    variables[name] = dimensions, values, own
    if kind == 5:
        del variables[name]
    form = dice.choice(("NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "NETCDF4"))
    clashes = kind == 3  # HDF5 cannot write a misshapen axis.
    form = "NETCDF3_CLASSIC" if clashes else form
    gridfiles.write(path, variables, form, ("time",) if kind != 3 else (), **attributes)
    if form != "NETCDF4" and dice.random() < 0.2:
        path.write_bytes(streamed(path, form))
    if kind > 5:
        path.write_bytes(spoil_bytes(dice, path.read_bytes(), dice.choice((1000, None))))
    return path


def _fresh_names(folder):
    """HDF5 remembers a file that it failed to open by its inode, so none is reused."""
    return (folder / f"{number}.nc" for number in count())


def _try_grid(path, method="conservative", **options):
    try:
        grid = Grid.from_file(path, **options)
    except ConfigError:
        return "refused"
    assert (grid.area[grid.mask] > 0).all()
    found = weights(method, grid.cells(), globe(24, 12).cells()).weights
    assert np.isfinite(found).all() and (method != "conservative" or (found > 0).all())
    return "accepted"


def grid_files(folder):
    samples, names = _grid_samples(), _fresh_names(folder)
    for sample in samples:
        assert Grid.from_file(gridfiles.write(next(names), sample)).size in (20, 72)

    def case(dice):
        path = _write_spoilt(dice, next(names), dice.choice(samples))
        return _try_grid(path, dice.choice(("conservative", *METHODS)))

    return case


def mask_files(folder):
    """A sound grid whose mask, areas or angles are in a spoilt file, its own or another."""
    names, sea = _fresh_names(folder), gridfiles.SEA
    area = Grid.rectilinear(gridfiles.LON_EDGES, gridfiles.LAT_EDGES).area * 4e13
    packing = {"scale_factor": 0.001, "add_offset": 0.5}
    fields = {
        "sea": ("lat lon", sea.astype("i1")),
        "kinds": ("time level lon lat", [[sea.T * 3, sea.T * 2]]),
        "share": ("lat lon", np.int16(sea * 1000 - 500), packing),
        "area": ("lat lon", area, {"units": "m2"}),
        "angle": ("lat lon", area * 0, _ANGLES),
    }
    choices = (
        {"mask": "sea"},
        {"mask": "kinds", "mask_keep": [2, 3], "mask_level": 1},
        {"mask": "share", "mask_above": 0.5},
        {"mask": False, "area": "area"},
        {"mask": False, "angle": "angle"},
    )
    bare = gridfiles.write(next(names), gridfiles.axes())

    def case(dice):
        options = dice.choice(choices)
        kind, name = next((key, value) for key, value in options.items() if value)
        path = _write_spoilt(dice, next(names), gridfiles.axes() | {name: fields[name]})
        if kind == "angle" or dice.random() < 0.4:
            return _try_grid(path, **options)
        return _try_grid(bare, **options, **{f"{kind}_file": path})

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

    layouts = variables, {theirs: variables[ours] for ours, theirs in SCRIP_NAMES.items()}

    def case(dice):
        stated = attributes | {"normalization": dice.choice(("destarea", "fracarea", "none"))}
        stated["title"] = dice.choice(("", "CDO remapping"))
        path = _write_spoilt(dice, next(names), dice.choice(layouts), **stated)
        if dice.random() < 0.2:
            return _try_grid(path, grid=dice.choice(("source", "target")))
        try:
            needed(path, target)
            rows = read_rows(path, source, target)
        except ConfigError:
            return "refused"
        assert len(rows) == len(target) and np.isin(rows.sources, source.index).all()
        assert (rows.weights > 0).all() and np.isfinite(rows.sums()).all()
        return "accepted"

    return case


def _grid_sets():
    """The files of each set, the one to open, and its options."""
    lon, lat = gridfiles.sheared(7, 9, step=1.0)
    tile = {"x": ("nyp nxp", lon), "y": ("nyp nxp", lat), "area": ("ny nx", np.full((6, 8), 1e10))}
    fms = {
        "a.nc": tile,
        "b.nc": tile | {"y": ("nyp nxp", lat + 20)},
        "C3_mosaic.nc": {
            "gridfiles": ("ntiles string", characters("a.nc", "b.nc")),
            "gridtiles": ("ntiles string", characters("tile1", "tile2")),
            "gridlocation": ("string", characters("./")[0]),
        },
        "grid_spec.nc": {
            "atm_mosaic_file": ("string", characters("C3_mosaic.nc")[0]),
            "atm_mosaic_dir": ("string", characters("./")[0]),
        },
    }
    grids = {}
    for axis, nodes, centres in zip(
        ("lon", "lat"), gridfiles.sheared(5, 6, offset=-0.5), gridfiles.sheared(), strict=True
    ):
        grids[f"sea.{axis}"] = "y x", centres
        grids[f"sea.c{axis[:2]}"] = "c y x", np.moveaxis(gridfiles.quads(nodes), -1, 0)
    oasis = {
        "grids.nc": grids,
        "masks.nc": {"sea.msk": ("y x", np.eye(4, 5, dtype=int))},
        "areas.nc": {"sea.srf": ("y x", np.full((4, 5), 4e10))},
    }
    return [
        (fms, "a.nc", {"angle": True}),
        (fms, "", {}),
        (fms, "", {"grid": "tile2"}),
        (fms, "grid_spec.nc", {"grid": "atm"}),
        (oasis, "", {}),
        (oasis, "", {"angle": True}),
        (oasis, "", {"bounds": False}),
    ]


def grid_sets(folder):
    """OASIS's and FMS's grids, which are spread over several files."""
    samples, places = _grid_sets(), _fresh_names(folder)

    def written(files, victim=None, dice=None):
        (place := next(places)).mkdir()
        for name, variables in files.items():
            if name == victim:
                _write_spoilt(dice, place / name, variables)
            else:
                gridfiles.write(place / name, variables, "NETCDF3_CLASSIC")
        return place

    for files, entry, options in samples:
        assert Grid.from_file(written(files) / entry, **options).size in (12, 20, 24)

    def case(dice):
        files, entry, options = dice.choice(samples)
        victim = entry if entry == "a.nc" else dice.choice(list(files))
        return _try_grid(written(files, victim, dice) / entry, **options)

    return case


def forcing_files(folder):
    run, names = parse('run.start = "2030-01-01"\n' + pair()), _fresh_names(folder)
    packed = {"scale_factor": 0.1, "_Unsigned": "true", "valid_range": np.int16([0, -2])}
    sample = gridfiles.axes() | {
        "time": ("time", [0.5, 1.5], {"units": "days since 2030-01-01", "bounds": "time_b"}),
        "time_b": ("time two", [[0.0, 1], [1, 2]]),
        "x": ("time lat lon", np.int16([gridfiles.SEA - 2] * 2), packed),
    }
    grid = Grid.from_file(gridfiles.write(next(names), sample))

    seasonal = sample | {
        "time": (*sample["time"][:2], sample["time"][2] | {"climatology": "time_b"})
    }

    def case(dice):
        path = _write_spoilt(dice, next(names), dice.choice((sample, seasonal)))
        try:
            records = find_records(run, [path], "x", FieldSpec(), GridCheck(grid))
            field = Series(records, grid.index.ravel(), 0, "linear", 0).at(86400)
        except ConfigError:
            return "refused"
        assert field.shape == (grid.size,)
        return "accepted"

    return case


TARGETS = {
    target.__name__.replace("_", "-"): target
    for target in (grid_files, mask_files, grid_sets, map_files, forcing_files)
}
