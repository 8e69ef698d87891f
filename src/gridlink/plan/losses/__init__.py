"""Finds what an input would lose at a coast, so that it is never lost unless the user says so."""
