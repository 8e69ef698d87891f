"""A merge does not average fluxes that count in opposite directions."""

import pytest

from gridlink import ConfigError
from gridlink.config.runfile import parse


def merged(*names):
    text = "[components.air]\nranks = 1\n"
    text += "".join(f'inputs.in.merge.p{n} = "c{n}.out"\n' for n in range(len(names)))
    for n, name in enumerate(names):
        text += f"[components.c{n}]\nranks = 1\noutputs.out.every = 1\n"
        text += f"outputs.out.fields.x = {{ {name and f'standard_name = {name!r}'} }}\n"
    return parse(text)


@pytest.mark.parametrize(
    "names",
    [
        ("surface_upward_latent_heat_flux", "surface_downward_latent_heat_flux"),
        ("", "surface_downward_heat_flux_in_sea_water", "surface_upward_heat_flux_in_air"),
        ("water_flux_into_sea_water", "water_flux_out_of_sea_ice_and_sea_water"),
    ],
)
def test_opposite_names_are_refused(names):
    with pytest.raises(ConfigError, match="Change the sign"):
        merged(*names)


def test_names_that_differ_in_other_ways_are_merged():
    assert merged("sea_surface_temperature", "sea_ice_surface_temperature").components["air"].inputs


def test_a_rivers_outflow_is_the_seas_inflow():
    outflow = "outgoing_water_volume_transport_along_river_channel"
    assert merged(outflow, "water_volume_transport_into_sea_water_from_rivers").components["air"]
    with pytest.raises(ConfigError, match="Change the sign"):
        merged(outflow, outflow.replace("outgoing", "incoming"))
