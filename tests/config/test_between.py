import pytest

from gridlink.config.coupling import gets_of
from gridlink.config.runfile import guest, parse
from gridlink.errors import ConfigError

HOUR = 3600
RUN = """
[run]
end = "12h"

[components.air]
ranks = 1
outputs.state = {{ every = "6h", fields = ["x", "y"] }}
inputs.sea = {{ from = "sea.surface", every = "{back}" }}

[components.sea]
ranks = 1
command = "{command}"
outputs.surface = {{ every = "1h", fields = ["sst"] }}
inputs.air = {{ {read} }}
"""
HOURLY = 'from = "air.state", every = "1h"'


def run_with(read, back="6h", command="model"):
    return parse(RUN.format(read=read, back=back, command=command))


@pytest.mark.parametrize(
    ("rule", "at_a_put", "after_it"),
    [("linear", (6, 6), (6, 12)), ("hold", (6, 6), (6, 6)), ("next", (12, 12), (12, 12))],
)
def test_a_window_has_only_the_puts_that_are_used(rule, at_a_put, after_it):
    coupling = gets_of(run_with(f'{HOURLY}, between = "{rule}"').components, "sea")["air"]
    assert [t for t in range(24) if coupling.exists(t * HOUR)] == [*range(12)]
    for t, window in (6, at_a_put), (7, after_it), (11, after_it):
        assert coupling.window(t * HOUR) == tuple(HOUR * each for each in window)


@pytest.mark.parametrize(
    ("read", "reason"),
    [
        (HOURLY, "say with `between` what each field is"),
        (f'{HOURLY}, fields.x.between = "hold", fields.y = {{}}', "needs a `between`"),
        (f'{HOURLY}, between = "cubic"', "linear"),
        (f'{HOURLY}, between = "hold", reduce = "mean"', "no window of puts"),
        (f'{HOURLY}, between = "hold", budget = true', "nothing is sent"),
        (f'{HOURLY}, between = "hold", lag = "1h"', "multiple of 21600 s"),
        ('from = "air.state", between = "hold", every = "4h"', "must always divide 6h"),
        ('from = "air.state", between = "hold", every = "12h"', "must always divide 6h"),
        ('from = "air.state", between = "hold", every = 0', "must always divide 6h"),
        ('merge.a = "air.state", between = "hold"', "a merge takes no"),
        ('merge.a = { from = "air.state", between = "hold" }', "a merge takes no"),
        ('merge.a = { from = "air.state", fields.x.between = "hold" }', "a merge takes no"),
    ],
)
def test_what_has_no_meaning_between_puts_is_refused(read, reason):
    with pytest.raises(ConfigError, match=reason):
        run_with(read)


def test_guests_and_the_archiver_read_only_real_puts():
    read = f'{HOURLY}, between = "hold"'
    with pytest.raises(ConfigError, match="only real puts"):
        run_with(read, command="gridlink archive sea")
    with pytest.raises(ConfigError, match="a guest cannot"):
        guest(run_with(read), "guest", 1, {"air": {"from": "air.state", "between": "hold"}})


@pytest.mark.parametrize("rule", ["linear", "next"])
def test_a_get_that_its_own_later_put_must_precede_is_refused_with_remedies_that_work(rule):
    with pytest.raises(ConfigError, match=r'(?s)cycle of waits.*"hold", or a lag of 6h'):
        run_with(f'{HOURLY}, between = "{rule}"', back="1h")
    run_with(f'{HOURLY}, between = "{rule}", lag = "6h"', back="1h")
    run_with(f'{HOURLY}, between = "hold"', back="1h")
    run_with(f'{HOURLY}, between = "{rule}", max_behind = 1')
