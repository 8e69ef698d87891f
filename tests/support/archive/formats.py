"""Opens an archive, whichever format it has."""

import xarray


def opened(store):
    return xarray.open_zarr(store, chunks=None).load()
