"""Every relative link in the manual leads to a file, and to a heading if it names one."""

import re
from collections import Counter
from functools import cache

import pytest

from tests.harness import REPOSITORY

PAGES = [
    *(REPOSITORY / name for name in ("README.md", "CHANGELOG.md")),
    *sorted(REPOSITORY.glob("docs/*.md")),
    *(REPOSITORY / name / "README.md" for name in ("protocol", "benchmarks")),
    *(REPOSITORY / name / "README.md" for name in ("journal", "journal/bugs")),
    *sorted(REPOSITORY.glob("examples/*/README.md")),
]

_FENCED = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
_CODE = re.compile(r"`[^`\n]*`")
_TARGET = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
_HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)


@cache
def anchors(page):
    """As GitHub makes them: a repeated heading gets -1, -2 and so on."""
    seen, found = Counter(), set()
    for heading in _HEADING.findall(_FENCED.sub("", page.read_text())):
        anchor = re.sub(r"[^\w -]", "", _TARGET.sub("", heading)).lower().replace(" ", "-")
        found.add(f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor)
        seen[anchor] += 1
    return found


def broken_links(page):
    for target in _TARGET.findall(_CODE.sub("", _FENCED.sub("", page.read_text()))):
        name, _, anchor = target.partition("#")
        file = page.parent / name if name else page
        if not file.exists() or (anchor and anchor not in anchors(file)):
            yield target


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(REPOSITORY)))
def test_a_pages_links_lead_somewhere(page):
    assert list(broken_links(page)) == []


def test_a_missing_file_or_heading_is_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `--for` option\n```sh\n# a comment\n```\n`f[0](x)` [web](https://example.org)\n"
        "[a](#the---for-option) [b](page.md#a-comment) [`c`](gone.md)"
    )
    assert list(broken_links(page)) == ["page.md#a-comment", "gone.md"]


def test_the_readme_lists_every_page():
    listed = {each.partition("#")[0] for each in _TARGET.findall(PAGES[0].read_text())}
    assert {f"docs/{page.name}" for page in REPOSITORY.glob("docs/*.md")} <= listed
