from typing import Any

from numpy.typing import NDArray

def fold(
    picks: bytes, operation: int, total: NDArray[Any] | None, pieces: list[NDArray[Any]], /
) -> NDArray[Any]: ...
