def receive(rooms: list[tuple[int, memoryview]], /) -> list[int]:
    """Read up to 64 sockets, each into its view, without waiting. Returns the bytes read."""
