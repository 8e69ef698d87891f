"""Gridlink's own archiver as one more component, and its files against the oracle."""

import numpy as np
import xarray

from tests.chaos.combinations import oracle
from tests.chaos.combinations.scenario import ARCHIVER, Mesh

_COLUMNS, _ROWS = 12, 6


def words(rank):
    return "archive", "--component", ARCHIVER, "--rank", rank, "--grid", f"{_COLUMNS}x{_ROWS}"


@np.errstate(all="ignore")
def require_every_file(scenario, folder, since):
    """Each file holds its read's last version, and no read of the puts from `since` lacks one."""
    [keys], found = scenario.archiver["inputs"].values(), set()
    for path in folder.glob("*.nc"):
        with xarray.open_dataset(path) as file:
            t = int(file.time_bnds.values[0, 1].astype("M8[s]").astype(int))
            lon, lat = (np.unique(file[f"{axis}_bnds"].values) for axis in ("lon", "lat"))
            scenario.meshes[ARCHIVER] = Mesh(lon, lat, np.ones(_COLUMNS * _ROWS, bool))
            assert oracle.exists(scenario, keys, t), f"{path} is of no read"
            for field in keys["fields"]:
                expected = oracle.read(scenario, ARCHIVER, keys, field, t)
                for name, values in zip((field, f"{field}_fraction"), expected, strict=True):
                    held = file[name].values.reshape(values.shape)
                    np.testing.assert_allclose(held, values, 1e-6, 1e-6, True, f"{name} in {path}")
        found.add(t)
    reads = (t for t in range(scenario.end) if oracle.exists(scenario, keys, t))
    owed = {t for t in reads if oracle.puts_of(scenario, keys, t)[0] >= since}
    assert owed <= found, f"{folder} lacks the reads at {sorted(owed - found)}"
    return len(found)
