"""A component that puts a netCDF time series in place of a model."""
