"""Tells whether a component has detached."""


def detached(run):
    return [each.name for each in run.status().components if each.detached]
