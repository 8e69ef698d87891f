"""Which of a producer's tiles a consumer needs."""


def needs(exchange):
    return {
        (shard, producer): table.needs
        for shard, schedule in exchange.schedules.items()
        for producer, table in schedule.tables.items()
    }
