"""The arithmetic of model time."""
