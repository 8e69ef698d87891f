"""Slows a machine, and tells how often its shards have moved."""

from gridlink.client import admin


def slow(world):
    return {
        broker.name: broker.slow for broker in admin.status(world.folder).brokers if broker.slow
    }


def epochs(world):
    return {shard: placement.epoch for shard, placement in world.placements().items()}
