"""What every call of a link has in common: its turn, its errors and its return."""
