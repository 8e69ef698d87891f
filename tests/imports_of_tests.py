"""Part of `make lint`: nothing may import a test module, so that any can be moved or deleted."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

_IMPORT = re.compile(r"\b(?:from|import) tests\b[\w.]*(?:\.| import [\w, ]*\b)test_\w+")
"""It also finds an import in the text of a script that a test runs."""


def imports(folder: Path) -> Iterator[str]:
    for file in sorted(folder.rglob("*.py")):
        for number, line in enumerate(file.read_text().splitlines(), 1):
            if _IMPORT.search(line):
                yield f"{file}:{number}: put shared code in tests/support/: {line.strip()}"


if __name__ == "__main__":
    sys.exit("\n".join(imports(Path(__file__).parent)) or None)
