"""Which ranks a machine runs under `--share`."""

from gridlink.config.spec import RunSpec


def ranks_of_share(run: RunSpec, index: int, count: int) -> list[tuple[str, int]]:
    """Producers fill the machines in blocks. Each pure consumer is spread over all of them."""
    blocks: dict[str, list[tuple[str, int]]] = {}
    for name, spec in run.components.items():
        if spec.command:
            block = blocks.setdefault("" if spec.outputs else name, [])
            block += [(name, rank) for rank in range(spec.ranks)]
    return [
        rank
        for block in blocks.values()
        for rank in block[index * len(block) // count : (index + 1) * len(block) // count]
    ]
