"""What a shard knows, and the writes that change it. Nothing here has a socket or a clock."""
