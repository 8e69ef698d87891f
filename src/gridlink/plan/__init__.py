"""The schedule, from weights and decompositions."""
