"""Planning a large shard one tile at a time, and joining the tiles' schedules."""
