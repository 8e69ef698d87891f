"""The standard names of a vector's components, once it has been turned to other axes."""

_IRREGULAR = {
    "x_wind": "eastward_wind",
    "y_wind": "northward_wind",
    "grid_eastward_wind": "eastward_wind",
    "grid_northward_wind": "northward_wind",
}
_GEOGRAPHIC = (
    ("{}_sea_water_velocity", "sea_water_{}_velocity"),
    ("{}_sea_water_velocity", "{}_sea_water_velocity"),
    ("{}_sea_ice_velocity", "sea_ice_{}_velocity"),
    ("{}_sea_ice_displacement", "sea_ice_{}_displacement"),
    ("{}_land_ice_velocity", "land_ice_{}_velocity"),
    ("barotropic_{}_sea_water_velocity", "barotropic_sea_water_{}_velocity"),
    ("surface_{}_sea_water_velocity", "surface_sea_water_{}_velocity"),
    ("surface_geostrophic_{}_sea_water_velocity", "surface_geostrophic_sea_water_{}_velocity"),
    ("surface_downward_{}_stress", "surface_downward_{}_stress"),
    ("downward_{}_stress_at_sea_ice_base", "downward_{}_stress_at_sea_ice_base"),
    ("upward_{}_stress_at_sea_ice_base", "upward_{}_stress_at_sea_ice_base"),
    ("sea_surface_wave_stokes_drift_{}_velocity", "sea_surface_wave_stokes_drift_{}_velocity"),
)
"""CF's names for components towards east and north, and for those along a grid's axes."""
ON_EARTH = _IRREGULAR | {
    on_grid.format(axis): on_earth.format(direction)
    for on_earth, on_grid in _GEOGRAPHIC
    for axis, direction in (("x", "eastward"), ("y", "northward"))
}
_ON_GRID = {earth: grid for grid, earth in reversed(ON_EARTH.items())}


def on_earth(name: str) -> str:
    """Towards east or north. One that CF does not have is made in its manner."""
    return ON_EARTH.get(name) or _reworded(name, x="eastward", y="northward")


def on_grid(name: str) -> str:
    """Likewise along a grid's axis."""
    return _ON_GRID.get(on_earth(name)) or _reworded(name, eastward="x", northward="y")


def _reworded(name: str, **words: str) -> str:
    return "_".join(words.get(word, word) for word in name.split("_"))
