"""The first seeds of each target, and the run file as editors and mail programs leave it."""

import shutil
import tracemalloc
import zlib

import pytest
from msgspec import inspect
from msgspec.structs import replace

from gridlink.client.offline.recording import read_label
from gridlink.config.runfile import load, parse
from gridlink.errors import ConfigError, DataLost
from gridlink.plan.footprint import expand
from gridlink.plan.registration import register
from gridlink.wire.messages import AnyMessage
from tests.fuzz.__main__ import TARGETS
from tests.fuzz.cage import fuzz
from tests.fuzz.files import RUN_FILE, heirs, recordings
from tests.support.stories import GRID, SOUTH, pair


@pytest.mark.parametrize("name", TARGETS)
def test_spoilt_input_is_accepted_or_refused_within_the_caps(name):
    outcomes, faults = fuzz(TARGETS[name], range(40 if name in ("edits", "experiments") else 150))
    assert not faults
    assert outcomes["refused"] and outcomes["accepted"]


def test_a_map_whose_rows_are_rescaled_may_have_subnormal_weights():
    assert fuzz(TARGETS["map-files"], [9505960]) == ({"accepted": 1}, {})


def test_a_map_may_use_no_cell_of_a_curvilinear_source():
    assert not fuzz(TARGETS["map-files"], [9000005, 9000069])[1]


def _many(output, fields):
    reads = (
        f"inputs.i{k} = {{ from = 'a.o', fields = {{ {f} }} }}\n" for k, f in enumerate(fields)
    )
    puts = f"[components.a]\nranks = 1\noutputs.o = {{ every = 1, fields = {{ {output} }} }}\n"
    return f"{puts}[components.b]\nranks = 1\n{''.join(reads)}"


LARGE = {
    "many expressions among hyphenated fields": _many(
        "".join(f"f-{k}='K'," for k in range(1000)) + "x='K'",
        [",".join(f"g{k}.expr='-x'" for k in range(1000))] * 12,
    ),
    "long gaps in units": _many(
        ",".join(f"f{k}='{k + 1}{' ' * 4000}m'" for k in range(60)),
        [",".join(f"f{k}.units='km'" for k in range(60))],
    ),
}


@pytest.mark.parametrize("what", LARGE)
def test_the_caps_hold_for_a_run_file_near_its_limit_with(what):
    assert fuzz(lambda _: lambda _: parse(LARGE[what]).name, [0]) == ({"run": 1}, {})


SAVED = {
    "on Windows": RUN_FILE.replace("\n", "\r\n").encode("utf-8-sig"),
    "with carriage returns": RUN_FILE.replace("\n", "\r").encode(),
    "indented": RUN_FILE.replace("\n", " \n\n\t").encode(),
    "with no last newline": RUN_FILE.strip().encode(),
    "in single quotes": RUN_FILE.replace('"', "'").encode(),
    "with spaced units": RUN_FILE.replace('"30min"', '"30 min"').replace("2GiB", "2 GiB").encode(),
}
MANGLED = {
    "UTF-16": (RUN_FILE.encode("utf-16"), "UTF-8"),
    "Latin-1": (RUN_FILE.encode("latin-1"), "UTF-8"),
    "curly quotes": (RUN_FILE.replace('"60s"', "“60s”").encode(), "curly"),
    "no-break spaces": (RUN_FILE.replace(" = ", "\xa0= ").encode(), "no-break"),
    "no quotes": (RUN_FILE.replace('"30min"', "30min").encode(), "needs quotes"),
    "a table over two lines": (RUN_FILE.replace(", levels", ",\n levels").encode(), "one line"),
    "a comma too many": (RUN_FILE.replace("2 }", "2, }").encode(), "no comma"),
    "Python's truth": (f"{RUN_FILE}budget = True".encode(), "lower case"),
    "Fortran's truth": (f"{RUN_FILE}budget = .TRUE.".encode(), "lower case"),
    "Fortran's comment": (RUN_FILE.replace("# naïve", "! naïve").encode(), "begins with #"),
    "a list in quotes": (RUN_FILE.replace('["sst", "u", "v"]', '"sst, u"').encode(), "or a list"),
}


@pytest.mark.parametrize("how", SAVED)
def test_a_run_file_reads_the_same_when_saved(tmp_path, how):
    (tmp_path / "run.toml").write_bytes(SAVED[how])
    assert load(tmp_path / "run.toml") == parse(RUN_FILE)


@pytest.mark.parametrize("how", MANGLED)
def test_the_cause_is_named_for_a_run_file_with(tmp_path, how):
    content, cause = MANGLED[how]
    (tmp_path / "run.toml").write_bytes(content)
    with pytest.raises(ConfigError, match=cause):
        load(tmp_path / "run.toml")


@pytest.mark.parametrize(
    ("source", "victim"), [("ocean/1", "0"), ("air/0", "0"), ("air/bequest", "bequest")]
)
def test_a_sound_file_in_the_wrong_place_is_not_inherited(tmp_path, source, victim):
    folder, rank_carryover = heirs(tmp_path)
    shutil.copy(folder / source, folder / "ocean" / victim)
    with pytest.raises(DataLost, match=f"ocean/{victim}, .* another"):
        rank_carryover(folder, SOUTH)


def test_a_recordings_label_is_checked_if_it_has_a_digest(tmp_path):
    recordings(tmp_path)
    label = tmp_path / "sound/recording.json"
    text, run = label.read_text(), read_label(label.parent).run
    label.write_text(text.replace('"lag":10', '"lag":20'))
    with pytest.raises(ConfigError, match="damaged"):
        read_label(label.parent)
    label.write_text(text[: text.rindex(',"digest"')] + "}")
    assert read_label(label.parent).run == run


def test_compressed_bits_are_inflated_no_further_than_their_grid():
    bomb = zlib.compress(b"\xff" * (64 << 20))
    share = replace(
        register(parse(pair()).components["air"], {"": GRID}, {}, {}).grids[""], mask_bits=bomb
    )
    tracemalloc.start()
    try:
        assert expand(bomb).all() and len(share.all_unmasked()) <= GRID.size + 8
        assert tracemalloc.get_traced_memory()[1] < 16 << 20
    finally:
        tracemalloc.stop()


def test_no_message_keeps_a_view_of_the_buffer_that_it_came_in():
    """The framing decodes from memory that it frees, or that is on its stack."""
    described = repr(inspect.type_info(AnyMessage))
    assert "BytesType" in described
    assert "MemoryViewType" not in described and "RawType" not in described
