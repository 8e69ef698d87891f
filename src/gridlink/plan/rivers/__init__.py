"""Planning for `strays` and `spread`, which move flux between the cells of different shards."""
