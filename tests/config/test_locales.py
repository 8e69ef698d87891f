"""Units mean the same in whatever locale a model has set."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

MODEL = """
import locale
import pytest
from gridlink.config.units import conversion, same_units, step_of

chosen = locale.setlocale(locale.LC_ALL, "")
assert conversion("2.5 cm", "mm") == (25, 0)
assert conversion("K", step_of("degF")) == (1.8, 0)
assert same_units("KELVIN", "K")
assert conversion("MILLIMETER", "m") == (0.001, 0)
assert not same_units("kgC m-2", "gC m-2")
with pytest.raises(ValueError, match="no one size"):
    conversion("kgC m-2", "gC m-2")
assert locale.setlocale(locale.LC_ALL) == chosen
assert locale.nl_langinfo(locale.CODESET) == "UTF-8"
"""


@pytest.mark.parametrize("language", ["de_DE", "tr_TR"], ids=["decimal comma", "dotless i"])
def test_in_another_language(tmp_path, language):
    if not Path("/usr/share/i18n/locales", language).exists():
        pytest.skip("needs the sources of glibc's locales")
    name = f"{language}.UTF-8"
    subprocess.run(["localedef", "-i", language, "-f", "UTF-8", tmp_path / name], check=True)
    chosen = {"LOCPATH": str(tmp_path), "LC_ALL": name}
    subprocess.run([sys.executable, "-c", MODEL], env=os.environ | chosen, check=True)


def test_with_a_locale_that_python_takes_for_another():
    subprocess.run(
        [sys.executable, "-c", MODEL], env=os.environ | {"LC_ALL": "C.UTF-8"}, check=True
    )
