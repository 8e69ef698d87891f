"""The C code of a usual put or get, and what it is lent. `calls/plans.py` says when it runs."""
