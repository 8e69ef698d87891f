"""Seeing into a run: its status for people, its report, and its metrics."""
