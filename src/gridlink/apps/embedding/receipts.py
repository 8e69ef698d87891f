"""Receipts as numbers, so that a C or Fortran model may copy or drop them, and frees nothing."""

from contextlib import suppress
from itertools import count

from gridlink import Receipt
from gridlink.errors import GridlinkError, UsageError

_numbers = count(1)
_unsaved: dict[int, Receipt] = {}
"""Those whose call is in flight or has failed. Any other number stands for a saved one."""


def issue(receipt: Receipt) -> int:
    _unsaved[number := next(_numbers)] = receipt
    return number


def wait(number: int) -> None:
    if number <= 0:
        raise UsageError("this receipt is not from a put or checkpoint that began.")
    if receipt := _unsaved.get(number):
        receipt.wait()
        _unsaved.pop(number, None)


def forget_if_saved(number: int) -> None:
    """For a put that a later call has already waited for."""
    with suppress(GridlinkError):
        wait(number)
