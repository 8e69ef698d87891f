"""Part of `make lint`: in the package, only `upgrade/` may name a release."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

PACKAGE = Path(__file__).parents[1] / "src/gridlink"

_NAME = re.compile(
    r"(?<![\d.])0\.\d+\.\d+(?!\.?\d)|[a-z]_0_[1-9](?!\d)|(gridlink|release) \d+\.\d", re.IGNORECASE
)
_STORED_KEY = re.compile(r'\bname="\w+"')
"""A field's name in a stored file cannot change."""


def mentions(package: Path) -> Iterator[str]:
    for file in sorted(package.rglob("*")):
        path = file.relative_to(package)
        if file.suffix in (".py", ".pyi", ".c", ".h") and "upgrade" not in path.parts:
            for number, line in enumerate([file.name, *file.read_text().splitlines()]):
                if _NAME.search(_STORED_KEY.sub("", line)):
                    yield f"{path}:{number}: only upgrade/ may name a release: {line.strip()}"


if __name__ == "__main__":
    sys.exit("\n".join(mentions(PACKAGE)) or None)
