"""A plan as it is after being stored."""


def as_stored(coupling, schedule):
    return schedule
