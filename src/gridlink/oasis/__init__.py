"""A library that takes the place of OASIS3-MCT. docs/oasis.md is its manual."""
