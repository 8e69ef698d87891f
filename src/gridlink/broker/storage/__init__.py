"""Keeping a shard's state on disk."""
