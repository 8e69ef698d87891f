"""The global indices of a large grid, computed only for the part that is asked for."""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from gridlink.grids.arrays import Ints


class LazyIndex(NDArrayOperatorsMixin):
    """Acts as `np.arange(size).reshape(shape)`, but a slice of it costs only its own memory.

    Every rank of a model slices its block from this. A real array would stay alive behind each
    such view: 78 MB for each rank on a 0.1° grid.
    """

    dtype = np.dtype(np.int64)

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.shape = shape
        self.ndim = len(shape)
        self.size = math.prod(shape)

    def __getitem__(self, key: Any) -> Any:
        index: Any = 0
        for length, along in zip(self.shape, np.indices(self.shape, sparse=True), strict=True):
            index = index * length + np.broadcast_to(along, self.shape)[key]
        return index

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Ints:
        return np.arange(self.size, dtype=dtype).reshape(self.shape)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self.__array__(), name)

    def __len__(self) -> int:
        return self.shape[0]

    def __iter__(self) -> Iterator[Any]:
        return iter(self.__array__())

    def __repr__(self) -> str:
        return repr(self.__array__())
