"""An array that shares its memory through DLPack, and links that trade it."""

import numpy as np
import pytest

from tests.support.meanings import band, run_file


class Tensor:
    """All that Gridlink may assume of an array of JAX or PyTorch."""

    def __init__(self, values, device=1, writable=True):
        self.values, self.device = np.array(values, float), device
        self.values.flags.writeable = writable

    def __dlpack__(self, **options):
        return self.values.__dlpack__(**options)

    def __dlpack_device__(self):
        return self.device, 0


@pytest.fixture
def links(start_run):
    run = start_run(run_file('fields = { x = "K", z.levels = 2 }', one=""))
    with run.join("a", grid=band(0, 1, 2)) as a, run.join("b", grid=band(0, 1, 2)) as b:
        yield a, b
