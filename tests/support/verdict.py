"""How a test here says that its bug has shown, which no failure of its set-up may pass for."""

import pytest

from gridlink import GridlinkError


class Shown(AssertionError):
    pass


def open_bug(name):
    """`name` is the bug's name in journal/bugs/."""
    return pytest.mark.xfail(reason=name, raises=Shown, strict=True)


def promised(holds, found):
    if not holds:
        raise Shown(found)


def outcome(function, *arguments, **keywords):
    """What it returns, or the Gridlink error that it raises."""
    try:
        return function(*arguments, **keywords)
    except GridlinkError as error:
        return error
