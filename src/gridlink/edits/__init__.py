"""Reading a stopped run, and carrying it over to an edited run file, or other cells or masks."""
