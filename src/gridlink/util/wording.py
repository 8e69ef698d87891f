"""The parts of a message that quote what a user wrote, and guess what was meant."""

from collections.abc import Collection


def shown(value: object) -> str:
    """A value for a message: short, on one line, and quoted if it is text."""
    text = str(value).lower() if isinstance(value, bool) else str(value)
    text = "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text[:81])
    text = text if len(text) <= 80 else text[:77] + "..."
    return f'"{text}"' if isinstance(value, str) else text


def suggestion(wrong: str, valid: Collection[str]) -> str:
    """The nearest valid name, or else the first few."""
    import difflib  # Only here: a rank that makes no mistake is spared its memory.

    by_lower = {name.lower(): name for name in valid}
    if near := difflib.get_close_matches(wrong[:80].lower(), by_lower, n=1):
        return f'Did you mean "{by_lower[near[0]]}"?'
    if not valid:
        return "There are none to choose from."
    return f"Choose from: {', '.join(list(valid)[:20])}{', ...' if len(valid) > 20 else '.'}"
