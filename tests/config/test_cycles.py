import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridlink.config.coupling import couplings
from gridlink.config.cycles import find_cycle
from gridlink.config.runfile import parse
from gridlink.config.spec import ComponentSpec, InputSpec, OutputSpec
from gridlink.errors import ConfigError

PAIR = """
[components.ocean]
ranks = 1
outputs.surface = {{ every = "1h", fields = ["sst"] }}
inputs.forcing = {{ from = "atmosphere.fluxes", lag = "{lag}", max_behind = {max_behind} }}

[components.atmosphere]
ranks = 1
outputs.fluxes = {{ every = "1h", fields = ["heat"] }}
inputs.sea = {{ from = "ocean.surface", {sea} }}
"""


def test_no_lag_both_ways_is_accepted_because_the_models_may_put_first():
    assert len(parse(PAIR.format(lag="0h", max_behind=1, sea="max_behind = 1")).components) == 2


def test_a_lag_beyond_max_behind_is_refused_with_the_ring_and_a_remedy_that_works():
    with pytest.raises(ConfigError) as caught:
        parse(PAIR.format(lag="6h", max_behind=2, sea="max_behind = 1"))
    message = str(caught.value)
    assert message.startswith("run.toml:5: components.ocean.inputs.forcing.lag: ")
    assert 'put("fluxes", t=7200) is held by max_behind until ocean\'s get("forcing"' in message
    assert "Raise max_behind to 6" in message
    parse(PAIR.format(lag="6h", max_behind=6, sea="max_behind = 1"))


@st.composite
def runs(draw):
    periods = draw(st.lists(st.integers(1, 2), min_size=2, max_size=3))
    components = {}
    for index, period in enumerate(periods):
        inputs = {}
        for source in draw(st.lists(st.integers(0, len(periods) - 1), max_size=2)):
            inputs[f"in{len(inputs)}"] = InputSpec(
                producer=f"c{source}",
                output="out",
                fields={},
                every=periods[source] * draw(st.integers(1, 3)),
                lag=periods[source] * draw(st.integers(0, 12)),
                reduce=draw(st.sampled_from(["instant", "mean"])),
                max_behind=draw(st.integers(1, 4)),
            )
        components[f"c{index}"] = ComponentSpec(
            ranks=1,
            checkpoint_every=draw(st.integers(0, 3)),
            outputs={"out": OutputSpec(every=period, fields={})},
            inputs=inputs,
        )
    return components


def gets_stuck(components, end=400):
    """Play the run one call at a time, each as soon as it is free."""
    inputs = list(couplings(components).values())
    clock = dict.fromkeys(components, 0)
    put = dict.fromkeys(components, 0)
    get = {c.key: c.first for c in inputs}

    def is_held(name):
        for c in inputs:
            if c.producer == name:
                if put[name] >= c.held_from(get[c.key]):
                    return True
                if (every := c.checkpoint_every) and put[name] >= c.overdue_from(
                    clock[c.consumer] // every * every
                ):
                    return True
        return False

    before = None
    while before != (before := (dict(clock), dict(put), dict(get))):
        for name, spec in components.items():
            mine = [c for c in inputs if c.consumer == name]
            if put[name] == clock[name] < end and not is_held(name):
                put[name] += spec.outputs["out"].every
            for c in mine:
                if get[c.key] == clock[name] and c.window(clock[name])[1] < put[c.producer]:
                    get[c.key] += c.input.every
            clock[name] = min([put[name], *(get[c.key] for c in mine)])
    return min(clock.values()) < end // 2


@settings(max_examples=400, deadline=None)
@given(runs())
def test_exactly_the_runs_that_get_stuck_are_refused(components):
    assert (find_cycle(components) is not None) == gets_stuck(components)


def test_periods_with_a_huge_common_multiple_do_not_hang_the_check():
    text = PAIR.format(lag="2h", max_behind=1, sea="lag = 3600")
    text += 'outputs.rare = { every = 1000000007, fields = ["x"] }'
    assert parse(text).components["atmosphere"].outputs["rare"].every == 1000000007
