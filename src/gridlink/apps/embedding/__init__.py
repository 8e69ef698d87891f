"""The Python half of libgridlink, and its build. `sources` holds the C and Fortran half."""
