"""What `join` checks and prepares before a rank's first step."""
