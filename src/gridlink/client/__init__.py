"""The rank library: what runs inside a model's process."""
