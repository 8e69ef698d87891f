"""The geometry that a grid derives, and its digests."""

import numpy as np

from tests.support.grids.gridfiles import quads, write

EAST, NORTH, PLANE = {"units": "degrees_east"}, {"units": "degrees_north"}, "y x"
DIGESTS = {
    "centres": "04284bd93960",
    "rotated": "8da06cc9e7bb",
    "pop": "ebe0c445f63b",
    "pop_angle": "720a5586f98a",
    "nodes": "45f502f62298",
}
"""Stored runs and recordings have these. If one changes, `upgrade/` needs its earlier reading."""


def derived(kind, folder):
    """A file and its options. Its own numbers come of arithmetic alone."""
    path, (j, i) = folder / f"{kind}.nc", np.indices((60, 70))
    lon, lat = 10 + 1.3 * i - j / 7, -50 + 1.7 * j + i / 11
    if kind == "centres":
        data = PLANE, lon, {"coordinates": "lon lat"}
        variables = {"lon": (PLANE, lon, EAST), "lat": (PLANE, lat, NORTH), "v": data}
    elif kind == "rotated":
        pole = {"grid_north_pole_longitude": -162.0, "grid_north_pole_latitude": 39.25}
        variables = {
            "rlon": ("rlon", lon[0], {"units": "degrees"}),
            "rlat": ("rlat", lat[:, 0], {"units": "degrees"}),
            "pole": ("", 0, {"grid_mapping_name": "rotated_latitude_longitude", **pole}),
            "v": ("rlat rlon", lon, {"grid_mapping": "pole"}),
        }
    elif kind == "nodes":
        mesh = {"cf_role": "mesh_topology", "topology_dimension": 2}
        variables = {
            "mesh": ("", 0, mesh | {"node_coordinates": "lon lat", "face_node_connectivity": "f"}),
            "lon": ("node", lon.ravel(), EAST),
            "lat": ("node", lat.ravel(), NORTH),
            "f": ("face four", quads(70 * j + i).reshape(-1, 4), {"start_index": 0}),
        }
    else:
        angle = PLANE, (i - j) / 9, {"units": "degrees"}
        variables = {"ulon": (PLANE, lon, EAST), "ulat": (PLANE, lat, NORTH), "angle": angle}
    write(path, variables)
    options = {"nodes": {"location": "node"}, "pop_angle": {"angle": "angle"}}
    return str(path), options.get(kind, {"angle": True})
