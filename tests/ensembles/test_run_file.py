"""How a run file's ensemble is expanded, and what is refused."""

import pytest

from gridlink import ConfigError
from gridlink.config.coupling import inputs_of
from gridlink.config.description import describe
from gridlink.config.members import own_component
from gridlink.config.runfile import guest, parse
from gridlink.oasis.supervised import MixedRunFile

RUN = """
[run]
members = 2
[components.weather]
ranks = 1
checkpoint_every = 20
outputs.air = { every = 10, fields = ["tair"] }
[components.ocean]
per_member = true
ranks = 3
checkpoint_every = 20
inputs.air = "weather.air"
inputs.analysis = "filter.analysis"
[components.ocean.outputs.surface]
every = 10
vectors = [["u", "v"]]
fields = { sst = "K", u = "m/s", v = "m/s" }
[components.ocean.outputs.waves]
every = 10
fields.from = { units = "degree", standard_name = "sea_surface_wave_from_direction" }
[components.filter]
ranks = 1
checkpoint_every = 20
outputs.analysis = { every = 10, per_member = true, fields = ["increment"] }
inputs.prior = { from = "ocean.surface" }
"""
PRIOR = '{ from = "ocean.surface" }'


def prior(keys):
    return PRIOR, f'{{ from = "ocean.surface", {keys} }}'


def sources(spec):
    return {name: f"{read.producer}.{read.output}" for name, read in spec.inputs.items()}


def test_a_member_reads_its_own_and_a_single_component_reads_all():
    run = parse(RUN)
    assert list(run.components) == ["weather", "ocean@0", "ocean@1", "filter"]
    own = {"air": "weather.air", "analysis": "filter.analysis@1"}
    assert sources(run.components["ocean@1"]) == own
    every = {"prior.0": "ocean@0.surface", "prior.1": "ocean@1.surface"}
    assert sources(run.components["filter"]) == every
    assert inputs_of(run.components, "filter")["prior"].fields["sst"].axes == (2,)
    assert sources(guest(run, "guest", 1, {"in": {"from": "filter.analysis"}})) == {
        "in.0": "filter.analysis@0",
        "in.1": "filter.analysis@1",
    }
    said = describe(run)
    for words in "ocean: 2 members of 3 ranks", "all members of ocean.surface", "for each member":
        assert said.count(words) == 1


def test_each_member_merges_its_own_parts():
    merge = 'inputs.all.merge = { own = "ice.cover", shared = "weather.air" }\ninputs.air ='
    ice = "[components.ice]\nper_member = true\nranks = 1\noutputs.cover.every = 10\n"
    run = parse(RUN.replace("inputs.air =", merge) + ice + 'outputs.cover.fields = ["tair"]')
    parts = inputs_of(run.components, "ocean@1")["all"].parts
    assert [part.producer for part in parts.values()] == ["ice@1", "weather"]


def test_a_component_with_members_counts_once_towards_the_limit_of_components():
    assert len(parse(RUN.replace("members = 2", "members = 300")).components) == 302


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        ("members = 2", "", "ocean.per_member: the run has no members"),
        ("members = 2", "members = 0", "run.members: must be a whole number from 1 to 512"),
        ("members = 2", "members = 2\nmin_members = 3", "run.min_members: must be .* from 1 to 2"),
        ("members = 2", "min_members = 1", "run.min_members: only an ensemble"),
        ("per_member = true", "per_member = false", "run.members: nothing has members"),
        ("per_member = true\n", "per_member = 1\n", "must be true or false"),
        ("every = 10\nvectors", "every = 10\nper_member = true\nvectors", "has its own already"),
        ("ranks = 3", 'ranks = 3\ncommand = "gridlink archive"', "one `gridlink archive` reads"),
        (PRIOR, f'{PRIOR}\ncommand = "gridlink stand-in filter a.nc"', "stand-in has no member"),
        ('"weather.air"', '{ from = "weather.air", fields.tair.across = "mean" }', "only its own"),
        (PRIOR, '{ from = "weather.air", fields.tair.across = "mean" }', "air has no members"),
        (*prior('fields.sst.across = "max"'), "sst.across: unknown value"),
        (*prior('between = "hold"'), "prior.between: this input reads all members"),
        (*prior("budget = true"), "prior.budget: this input reads all members"),
        (*prior(f'initial = "{__file__}"'), "prior.initial: this input reads all members"),
        (PRIOR, '{ merge.sea = "ocean.surface" }', "prior.merge: this input reads all members"),
        (*prior('fields = { u.across = "mean", v = "v" }'), "need the same `across`"),
        (PRIOR, '{ from = "ocean.waves", fields.from.across = "mean" }', "is a direction"),
        (
            PRIOR,
            f'{PRIOR}\n[components.archiver]\nranks = 1\ncommand = "gridlink archive --monthly"\n'
            'inputs.sea = { from = "ocean.surface", fields.sst.across = "std" }',
            "--monthly cannot be combined with `across`",
        ),
    ],
)
def test_what_cannot_be_done_is_refused_by_name(old, new, words):
    assert old in RUN
    with pytest.raises(ConfigError, match=rf"run.toml:\d+: .*{words}"):
        parse(RUN.replace(old, new))


def test_members_count_towards_a_components_inputs():
    with pytest.raises(ConfigError, match="there are 600, since each member counts as one"):
        parse(RUN.replace("members = 2", "members = 300") + 'inputs.more = "ocean.waves"')


def test_members_can_be_lost_only_if_every_model_can_go_back():
    text = RUN.replace("members = 2", "members = 2\nmin_members = 1")
    assert parse(text).rewinds_by_itself and not parse(RUN).rewinds_by_itself
    with pytest.raises(ConfigError, match=r"run.min_members: .* and weather could not go"):
        parse(text.replace("checkpoint_every = 20", "", 1))


def test_an_oasis_model_has_no_members(tmp_path):
    text = RUN + '[components.old]\noasis = true\nper_member = true\nranks = 1\ncommand = "./a"'
    (file := tmp_path / "run.toml").write_text(text)
    with pytest.raises(ConfigError, match=r"old.per_member: an OASIS model cannot have members"):
        MixedRunFile(file)


@pytest.mark.parametrize("given", ["", "2", "-1", "one"])
def test_a_process_of_a_member_must_say_which(given, monkeypatch):
    components = parse(RUN).components
    monkeypatch.setenv("GRIDLINK_MEMBER", given)
    assert own_component(components, "filter") == "filter"
    with pytest.raises(ConfigError, match="Set GRIDLINK_MEMBER to a whole number from 0 to 1"):
        own_component(components, "ocean")
