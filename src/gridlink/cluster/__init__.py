"""Membership, placement and the metadata store."""
