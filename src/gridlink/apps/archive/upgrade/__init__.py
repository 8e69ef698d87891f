"""Converts the archives of earlier releases."""
