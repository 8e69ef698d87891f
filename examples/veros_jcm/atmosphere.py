"""Couples jcm."""

import sys

from atmosphere_setup import CELLS, GRID, atmosphere, load_checkpoint, run_a_day, save_checkpoint
from planet import DAY

import gridlink

TILED = "tile_fraction", "net_heat_flux", "evaporation", "stress_u", "stress_v", "air_temperature"

with gridlink.join("atmosphere", grid=GRID, cells=CELLS) as link:
    restart_file = f"{link.folder.path}/atmosphere.{{}}.msgpack".format
    model = atmosphere(sea=link.coverage("surface", part="sea"))
    if link.restart_time:
        load_checkpoint(model, restart_file(link.restart_time))
    for t in range(link.restart_time, int(sys.argv[1]) * DAY, DAY):
        skin, ice = link.get("surface", t)["skin"], link.get("ice", t)["cover"]
        day = run_a_day(model, sea_surface_temperature=skin, sea_ice_temperature=skin, sice_am=ice)
        fluxes = {name: day.tile(name, "sea") for name in TILED}
        link.put("fluxes", t, fluxes | {"precipitation": day.precipitation})
        if link.checkpoint_due(t + DAY):
            save_checkpoint(model, restart_file(t + DAY))
            link.checkpoint(t + DAY)
