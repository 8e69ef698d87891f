"""Seeing into a run: its status for people, its report, its schedule and its metrics."""
