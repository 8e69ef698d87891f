"""The archiver: a consumer that writes its reads as CF NetCDF."""
