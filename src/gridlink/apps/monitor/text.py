"""What the status screen and the report share in the terminal."""

from collections.abc import Iterable, Sequence

from rich.console import Console
from rich.table import Table
from rich.text import Text


def console() -> Console:
    """A console that takes no markup from names. Piped output is not squeezed into 80 columns."""
    made = Console(markup=False, emoji=False, highlight=False)
    if not made.is_terminal:
        made.width = 1000
    return made


def plain(text: str, style: str = "") -> Text:
    """Text that cannot steer the terminal, whatever it holds."""
    return Text("".join(c if c.isprintable() else repr(c)[1:-1] for c in text), style)


def table(headings: Sequence[str], rows: Iterable[Sequence[str | Text]]) -> Table:
    """A heading that starts with `>` aligns its column to the right."""
    made = Table(box=None, pad_edge=False, header_style="dim")
    for heading in headings:
        made.add_column(heading.removeprefix(">"), justify="right" if ">" in heading else "left")
    for row in rows:
        made.add_row(*(plain(cell) if isinstance(cell, str) else cell for cell in row))
    return made


def figure(number: float | None) -> str:
    """Three significant digits, without an exponent where it is large."""
    if number is None:
        return "-"
    return f"{number:,.0f}" if number >= 100 else f"{number:.3g}"
