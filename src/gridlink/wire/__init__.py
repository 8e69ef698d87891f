"""Messages, framing, authentication and shared memory."""
