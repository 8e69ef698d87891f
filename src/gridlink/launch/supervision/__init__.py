"""The parts of a supervisor: its questions, and what it makes of each ending."""
