"""Arrays of other libraries, such as JAX and PyTorch, as numpy views of the same memory."""

import sys
from collections.abc import Iterable
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from gridlink.errors import UsageError

_ON_THE_HOST = (1, 3, 11)
"""DLPack's numbers for the CPU's memory: plain, and pinned for CUDA or ROCm."""


def viewed(array: Any, what: str) -> Any:
    """Anything that does not speak DLPack is given back as it is."""
    if isinstance(array, np.ndarray) or not hasattr(array, "__dlpack__"):
        return array
    try:
        if array.__dlpack_device__()[0] not in _ON_THE_HOST:
            raise BufferError("it is not in the CPU's memory")
        if _is_negated(array):
            array = array.resolve_neg()
        view = np.from_dlpack(array.detach() if hasattr(array, "detach") else array)
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise UsageError(
            f"{what} cannot be shared through DLPack: {str(error).rstrip('.')}. Give an array of "
            "float32 or float64, whole, on the CPU."
        ) from None
    # For a null address, numpy makes up memory of its own.
    if view.size and (view.flags.owndata or not _is_in_its_storage(array, view)):
        raise UsageError(
            f"{what} is a {type(array).__name__} with no memory of its own. Give the plain array "
            "that has its values: a DTensor's to_local(), a collective's wait(), or else a clone()."
        )
    return view


def viewed_out(array: Any, what: str) -> Any:
    """For a get's `out`. The view of an immutable array is read-only, and so is refused."""
    if _is_negated(array):
        raise UsageError(f"{what} is a negated view. Give its resolve_neg() instead.")
    view = viewed(array, what)
    return _writable(view) if _is_tensor(array) and not view.flags.writeable else view


def mark_changed(arrays: Iterable[Any]) -> None:
    """As `copy_` does, so that autograd refuses a gradient that needs a tensor's earlier values."""
    torch = sys.modules.get("torch")
    for array in arrays:
        if torch and isinstance(array, torch.Tensor) and not array.is_inference():
            torch.autograd.graph.increment_version(array)


def _is_tensor(array: Any) -> bool:
    """Of PyTorch."""
    return hasattr(array, "untyped_storage")


def _is_in_its_storage(array: Any, view: NDArray[Any]) -> bool:
    """A tensor that wraps others, or whose storage is freed, exports its offset as its address."""
    if not _is_tensor(array):
        return True
    try:
        first, size = (storage := array.untyped_storage()).data_ptr(), storage.nbytes()
    except RuntimeError:
        return False
    begin, end = byte_bounds(view)
    return bool(0 < first <= begin and end <= first + size)


def _writable(view: NDArray[Any]) -> NDArray[Any]:
    """Every tensor is, but only recent releases of both PyTorch and numpy pass that on."""
    interface = view.__array_interface__ | {"data": (view.ctypes.data, False)}
    return np.asarray(SimpleNamespace(__array_interface__=interface, owner=view))


def _is_negated(array: Any) -> bool:
    """PyTorch may keep a minus sign as a flag, as in `z.conj().imag`. DLPack does not carry it."""
    return hasattr(array, "is_neg") and bool(array.is_neg())
