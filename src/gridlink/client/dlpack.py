"""Arrays of other libraries, such as JAX and PyTorch, as numpy views of the same memory."""

import sys
from collections.abc import Iterable
from typing import Any

import numpy as np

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
        return np.from_dlpack(array.detach() if hasattr(array, "detach") else array)
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise UsageError(
            f"{what} cannot be shared through DLPack: {str(error).rstrip('.')}. Give an array of "
            "float32 or float64, whole, on the CPU."
        ) from None


def viewed_out(out: Any) -> Any:
    """For a get's `out`. The view of an immutable array is read-only, and so is refused."""
    for name, array in out.items():
        if _is_negated(array):
            raise UsageError(f'out["{name}"] is a negated view. Give its resolve_neg() instead.')
    return {name: viewed(array, f'out["{name}"]') for name, array in out.items()}


def mark_changed(arrays: Iterable[Any]) -> None:
    """As `copy_` does, so that autograd refuses a gradient that needs a tensor's earlier values."""
    torch = sys.modules.get("torch")
    for array in arrays:
        if torch and isinstance(array, torch.Tensor) and not array.is_inference():
            torch.autograd.graph.increment_version(array)


def _is_negated(array: Any) -> bool:
    """PyTorch may keep a minus sign as a flag, as in `z.conj().imag`. DLPack does not carry it."""
    return hasattr(array, "is_neg") and bool(array.is_neg())
