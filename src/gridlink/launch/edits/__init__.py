"""Reading a stopped run, and carrying it over to other ranks, cells or an edited run file."""
