"""A rank of `benchmarks.rank_memory`. It has only numpy and its own arrays at its first look."""

import sys

import numpy as np


def private_bytes() -> int:
    with open("/proc/self/smaps_rollup") as lines:
        return next(int(line.split()[1]) for line in lines if line.startswith("Anonymous")) << 10


def main(name: str, rank: int, count: int, steps: int, period: int) -> None:
    lon, lat, mask, cells = (np.load(f"{name}-{k}.npy") for k in ("lon", "lat", "mask", rank))
    fields = {f"f{k}": np.full(cells.shape, 1.0 + k) for k in range(count)}
    before = private_bytes()
    from gridlink import Grid, join

    imported = private_bytes()
    with join(name, rank=rank, grid=Grid.rectilinear(lon, lat, mask=mask), cells=cells) as link:
        for step in range(steps):
            link.put("out", step * period, fields)
            frame = link.get("in", step * period)
        print(imported - before, private_bytes() - before)
    for field, values in fields.items():
        assert np.ma.allclose(frame[field], values), f"{field} is wrong"


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
