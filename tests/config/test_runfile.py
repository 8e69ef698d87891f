import datetime

import pytest

from gridlink.config.description import differences
from gridlink.config.document import MAX_BYTES
from gridlink.config.runfile import guest, load, parse
from gridlink.config.spec import FieldSpec, GridSource, InputSpec, ReadField
from gridlink.errors import ConfigError
from tests.harness import REPOSITORY, cli

RUN = """\
[components.ocean]
ranks = 4

[components.ocean.outputs.surface]
every = "30min"
fields.sst = { units = "K" }
fields.u = { units = "m s-1", dtype = "float32" }
fields.v = { units = "m/s", dtype = "float32" }
fields.cover = {}

[components.atmosphere]
ranks = 2

[components.atmosphere.inputs.sea]
from = "ocean.surface"
"""


def sea(more):
    return parse(RUN + more).components["atmosphere"].inputs["sea"]


def refusal(text):
    with pytest.raises(ConfigError) as caught:
        parse(text)
    return str(caught.value)


def test_defaults_are_filled_in():
    run = parse(RUN)
    assert (run.lost, run.stalled, run.memory, run.durability) == (60, 900, 2**31, "auto")
    assert run.components["ocean"].outputs["surface"].fields["u"] == FieldSpec(
        units="m s-1", dtype="float32"
    )
    assert sea("") == InputSpec(
        producer="ocean",
        output="surface",
        fields={name: ReadField(source=name) for name in ("sst", "u", "v", "cover")},
        every=1800,
        lag=0,
        reduce="instant",
        normalize="covered",
        max_behind=4,
    )


def test_a_table_of_fields_renames_and_overrides_the_method():
    read = sea("""method = "bilinear"
fields.tos = "sst"
fields.u = { method = "nearest", units = "m/s" }
fields.ice_t = { from = "sst", weight_by = "cover", units = "kelvin" }""")
    assert read.fields == {
        "tos": ReadField(source="sst", method="bilinear"),
        "u": ReadField(source="u", method="nearest"),
        "ice_t": ReadField(source="sst", method="bilinear", weight_by="cover"),
    }


def test_a_number_that_a_template_put_in_quotes_is_a_number():
    assert sea('max_behind = "7"').max_behind == 7


def test_one_vector_needs_no_outer_list():
    assert sea('vectors = ["u", "v"]').vectors == sea('vectors = [["u", "v"]]').vectors
    assert sea('vectors = ["u", "v"]').vectors == (("u", "v"),)


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ("max_behnd = 2", ['max_behnd: unknown key. Did you mean "max_behind"?']),
        ('fields = ["SST"]', ['no field "SST". Did you mean "sst"?']),
        ('fields = ["u", "sst", "u"]', ['"u" is listed twice']),
        ("fields = []", ["names no field"]),
        ("every = 2700", ["2700 s", "1800 s", "3600 s"]),
        ("every = 0", ["positive multiple"]),
        ('lag = "10min"', ["600 s", "1800 s"]),
        ("lag = 0.3", ["whole number of seconds"]),
        ('every = "1m"', ["minutes or months"]),
        ('every = "P1M"', ["needs a date", "Set start"]),
        ("every = 30min", ["not valid TOML", "needs quotes"]),
        ("reduce = “mean”", ["curly quotes"]),
        ('reduce = "means"', ['Did you mean "mean"?']),
        ("max_behind = 0", ["from 1 to"]),
        ("max_behind = true", ["whole number"]),
        ('budget = "false"', ["true or false"]),
        ('fields.sst = { units = "m" }', ['"K"', '"m"', "different things"]),
        ('fields.cover = { units = "1" }', ["gives no units"]),
        ('fields.sst = { weight_by = "covr" }', ['Did you mean "cover"?']),
        ('vectors = [["u", "sst"]]', ["same units"]),
        ('vectors = [["u", "u"]]', ["twice"]),
        ('vectors = "u"', ["pairs of fields"]),
        ('reduce = "max"\nfields.sst.weight_by = "cover"', ["no meaning for a max"]),
        ('vectors = ["u", "v"]\nreduce = "min"', ["cannot be rotated"]),
        ('weights = "."\nmethod = "nearest"', ["map file decides"]),
        ('areas = "model"\nweights = "."', ["cannot change the weights"]),
        ('budget = true\nmethod = "bilinear"', ["conservative method"]),
        ('weights = "absent.nc"', ["cannot find", "absent.nc"]),
        ('fields."../x" = "sst"', ["cannot be a name"]),
        ('grid = "<b>"', ["cannot be a name"]),
    ],
)
def test_an_error_gives_the_line_and_the_remedy(line, words):
    message = refusal(f'{RUN}{line}\ndelivery = "auto"\n')
    assert message.startswith("run.toml:16: ")
    assert all(word in message for word in words), message


def test_the_line_is_found_past_values_that_look_like_keys():
    text = RUN.replace("ranks = 4", 'ranks = 4\ncommand = """\nrank = 1\n[x]\n"""\nrank = 3')
    assert refusal(text).startswith("run.toml:7: components.ocean.rank: ")


def test_an_unknown_output_names_the_nearest():
    assert 'Did you mean "ocean.surface"?' in refusal(
        RUN.replace('"ocean.surface"', '"ocean.surf"')
    )


def test_a_missing_key_points_at_its_table():
    assert refusal(RUN.replace("ranks = 2\n", "")).startswith(
        'run.toml:11: components.atmosphere: "ranks" is missing'
    )


def test_an_input_cannot_share_an_outputs_name():
    assert "same name" in refusal(RUN + '[components.ocean.inputs.surface]\nfrom = "ocean.surface"')


@pytest.mark.parametrize(
    "name", ["a.b", "a/b", "..", "", "a b", "<i>", "-x", "é", "x" * 65, "a\\n"]
)
def test_names_that_are_unsafe_in_files_or_metrics_are_refused(name):
    assert "cannot be a name" in refusal(f'[components."{name}"]\nranks = 1')


def test_a_start_must_exist_in_its_calendar():
    head = '[run]\nstart = "2030-02-30"\ncalendar = "{}"\n'
    assert parse(head.format("360_day") + RUN).start == "2030-02-30 00:00:00"
    assert "does not exist in the noleap calendar" in refusal(head.format("noleap") + RUN)
    assert parse("run.start = 2030-01-02T06:00:00Z\n" + RUN).start == "2030-01-02 06:00:00"


def test_paths_begin_at_the_run_file(tmp_path):
    for name in ("t.nc", "u.nc", "mask.nc", "map.nc"):
        (tmp_path / name).touch()
    grids = 'grid = "t.nc"\ngrids.u = { file = "u.nc", variable = "uo", mask_file = "mask.nc" }'
    text = RUN.replace("ranks = 2", f"ranks = 2\n{grids}") + 'grid = "u"\nweights = "map.nc"'
    (tmp_path / "run.toml").write_text(text)
    atmosphere = load(tmp_path / "run.toml").components["atmosphere"]
    assert atmosphere.inputs["sea"].weights == str(tmp_path / "map.nc")
    assert atmosphere.grids == {
        "": GridSource(file=str(tmp_path / "t.nc")),
        "u": GridSource(
            file=str(tmp_path / "u.nc"),
            options={"variable": "uo", "mask_file": str(tmp_path / "mask.nc")},
        ),
    }


def test_a_file_saved_on_windows_reads_the_same(tmp_path):
    (tmp_path / "run.toml").write_bytes(RUN.replace("\n", "\r\n").encode("utf-8-sig"))
    assert load(tmp_path / "run.toml") == parse(RUN)


def test_another_encoding_is_named_as_the_cause(tmp_path):
    (tmp_path / "run.toml").write_bytes(RUN.encode("utf-16"))
    with pytest.raises(ConfigError, match="Save it as UTF-8"):
        load(tmp_path / "run.toml")


MANY_FIELDS = [f"f{i}" for i in range(1024)]
MANY_INPUTS = ", ".join(f'inputs.i{i} = "a.o"' for i in range(100))


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("#" * (MAX_BYTES + 1), "at most 256 KiB"),
        ("a = " + "[" * 50_000, "nested more than 16"),
        ("a." * 100_000 + "a = 1", "nested more than 16"),
        ("x = {" + "'a' . " * 30_000 + "a = 1}", "nested more than 16"),
        ("".join(f"components.c{i}.ranks = 1\n" for i in range(257)), "the limit is 256"),
        ("components.a.ranks = " + "9" * 5000, "not valid TOML"),
        ("", "no components"),
        (
            f"components.a = {{ranks = 1, outputs.o = {{every = 1, fields = {MANY_FIELDS}}}}}\n"
            + "".join(f"components.b{i} = {{ranks = 1, {MANY_INPUTS}}}\n" for i in range(100)),
            "more than 1,000,000 fields in all",
        ),
    ],
    ids=["bytes", "arrays", "keys", "inline keys", "components", "digits", "empty", "reads"],
)
def test_input_past_a_limit_is_refused(text, words):
    assert words in refusal(text)


def test_a_guest_is_checked_like_the_run_file():
    run = parse(RUN)
    hourly = {"from": "ocean.surface", "every": datetime.timedelta(hours=1), "fields": ("sst",)}
    assert guest(run, "notebook", 1, {"sea": hourly}).inputs["sea"] == sea(
        'every = "1h"\nfields = ["sst"]'
    )
    with pytest.raises(ConfigError, match=r'attach\("notebook"\): inputs.sea.evry: .* "every"'):
        guest(run, "notebook", 1, {"sea": {"from": "ocean.surface", "evry": "1h"}})
    with pytest.raises(ConfigError, match="has a component of this name"):
        guest(run, "ocean", 1, {"sea": hourly})


def test_differences_name_the_keys():
    assert differences(parse(RUN), parse(RUN + "lag = 1800")) == [
        "components.atmosphere.inputs.sea.lag was 0 and is now 1800"
    ]


def test_check_prints_the_run_or_one_message(tmp_path):
    (tmp_path / "good.toml").write_text(RUN + 'every = "PT1H"')
    (tmp_path / "bad.toml").write_text(RUN + "every = 2700")
    good, bad = cli("check", tmp_path / "good.toml"), cli("check", tmp_path / "bad.toml")
    assert (good.returncode, bad.returncode) == (0, 1)
    assert "gets sea every 1h from ocean.surface" in good.stdout
    assert len(bad.stderr.splitlines()) == 1
    assert "bad.toml:16" in bad.stderr


def test_the_manuals_first_example_is_valid():
    example = (REPOSITORY / "docs/run-file.md").read_text().split("```toml")[1].split("```")[0]
    assert list(parse(example).components) == ["ocean", "atmosphere"]


def test_only_some_calendars_have_a_year_0():
    text = 'components.a = { ranks = 1, outputs.o = { every = 1, fields = ["x"] } }\n'
    text += 'run.start = "0000-01-01"\n'
    assert parse(text + 'run.calendar = "noleap"').start == "0000-01-01 00:00:00"
    with pytest.raises(ConfigError, match="does not exist in the standard calendar"):
        parse(text)
