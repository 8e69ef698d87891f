"""One reader for each format of grid file."""
