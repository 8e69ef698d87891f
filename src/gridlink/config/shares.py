"""Which ranks a machine runs under `--share`."""

from gridlink.config.spec import RunSpec


def ranks_of_share(run: RunSpec, index: int, count: int) -> list[tuple[str, int]]:
    """Producers fill the machines in blocks. Each pure consumer is spread over all of them."""
    blocks: dict[str, dict[str, int]] = {}
    for name, spec in run.components.items():
        if spec.command:
            blocks.setdefault("" if spec.outputs else name, {})[name] = spec.ranks
    found = []
    for block in blocks.values():
        size = sum(block.values())
        first, end = index * size // count, (index + 1) * size // count
        for name, ranks in block.items():
            found += [(name, rank) for rank in range(max(first, 0), min(end, ranks))]
            first, end = first - ranks, end - ranks
    return found
