"""What coupling adds to a step of ranks that have a core each."""
