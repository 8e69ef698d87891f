import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridlink import ConfigError
from gridlink.oasis.namcouple import parse
from tests.harness import cli
from tests.support.oasis.jobs import entry, namcouple

OLD_STYLE = """
# A comment
 $NBMODEL
   2 ocean air
 $END
 $RUNTIME
   7200
 $STRINGS
SST:ICE TOS:SIC 1 3600 4 sst.nc EXPOUT
4 3 2 2 sea air SEQ=+1 LAG=+900
P 2 R 0
BLASNEW LOCTRANS SCRIPR CONSERV
 1.D0 1
 CONSTANT -273.15   # to Celsius
#
 AVERAGE
 GAUSWGT U SCALAR LATLON 1 9 2.0
 GLBPOS opt
RAIN PR 7 1800 0 rain.nc IGNORED
air air
 $END
"""


def test_check_says_how_it_was_understood_in_the_order_of_the_stages(tmp_path):
    (tmp_path / "namcouple").write_text(OLD_STYLE)
    said = cli("check", "namcouple", cwd=tmp_path).stdout
    for words in (
        "1. SST:ICE on sea (4 x 3) -> TOS:SIC on air (2 x 2), every 3600 s (line 9)",
        "LOCTRANS AVERAGE",
        "t + 900",
        "sst.nc, which is not here",
        "weights will be computed, and kept in rmp_sea_to_air_GAUSWGT_9.nc",
        "CONSERV GLBPOS",
        "BLASNEW: times 1.0, plus -273.15",
        "2. RAIN on air -> PR on air",
        "no effect here: $NBMODEL",
        "namcouple is valid.",
    ):
        assert words in said
        said = said.partition(words)[2]


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (entry("A B", MOZAIC="x"), '"MOZAIC" is not supported'),
        (entry("A B", status="AUXILARY"), '"AUXILARY" is not supported'),
        (entry("A B", LOCTRANS="ONCE"), '"ONCE" is not supported'),
        (entry("A B", SCRIPR="LOCCGAUS LR SCALAR LATLON 1 4 1"), '"LOCCGAUS" is not supported'),
        (entry("A B", SCRIPR="BILINEAR U SCALAR LATLON 1"), '"U" is not supported'),
        (entry("A B", SCRIPR="DISTWGT LR VECTOR_I LATLON 1 4"), '"VECTOR_I" is not supported'),
        (entry("A B", BLASNEW="1 2\nCONSTANT 0\nC 1 0"), 'another field, "C", is not supported'),
        (entry("A A", status="OUTPUT", MAPPING="m.nc"), '"MAPPING" is not supported'),
        (entry("A B", lag=11), "LAG=11 is longer than the period"),
        (entry("A B", lag=5).replace("LAG", "lag"), "OASIS ignores a LAG that is not in capitals"),
        (entry("A B", BLASOLD="1 2\nCONSTANT 1\nCONSTANT 5"), "may add only one CONSTANT"),
        (entry("A:B C"), "equally many fields"),
        (entry("A B") + "\n" + entry("C B"), "B is a target in line 7 already"),
        ("$NEWS\n1", 'NEWS" is not supported'),
        ("$END\n" + entry("A B"), "this entry is not under"),
    ],
)
def test_what_is_not_supported_is_refused_by_name_and_line(text, words):
    with pytest.raises(ConfigError, match=rf"^namcouple:\d+: .*{words}"):
        parse(namcouple(100, text))


@given(st.data())
def test_a_damaged_namcouple_is_read_whole_or_refused(data):
    words = OLD_STYLE.replace("\n", " \n ").split(" ")
    others = st.sampled_from([*words, "=", "-1", "1e999", "9" * 5000, "²"]) | st.text(max_size=3)
    words[data.draw(st.integers(0, len(words) - 1))] = data.draw(others)
    try:
        assert parse(" ".join(words)).entries[-1].number == 2
    except ConfigError as error:
        assert str(error).startswith("namcouple")
