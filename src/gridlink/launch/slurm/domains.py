"""The nodes that may fail together, by the user's file or by Slurm's topology."""

import logging
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

from gridlink.errors import ConfigError, GridlinkError
from gridlink.launch.slurm.job import groups_of

log = logging.getLogger(__name__)

_LARGEST = 2 / 3
"""Of a job's nodes, under one switch. Beyond it, each of the others would hold many far copies."""


def read_domains(file: Path) -> dict[str, str]:
    """By node, the first node of its line."""
    try:
        lines = (line.partition("#")[0].split() for line in file.read_text().splitlines())
        groups = groups_of([",".join(words) for words in lines if words])
    except (OSError, ValueError, GridlinkError) as error:
        raise ConfigError(
            f"--domains {file} must have one list of nodes on each line, such as nid[001-004]: "
            f"{str(error)[-300:]}"
        ) from None
    domains: dict[str, str] = {}
    for group in groups:
        if twice := domains.keys() & group:
            raise ConfigError(f"--domains {file} has {min(twice)} on two lines. Keep one of them.")
        domains |= dict.fromkeys(group, group[0])
    return domains


def domains_of(
    nodes: Sequence[str], given: Mapping[str, str] | None, switches: Mapping[str, str]
) -> list[str]:
    """A short name for each node's. It is empty for one that is taken to fail alone."""
    if given is not None and (unnamed := [node for node in nodes if node not in given]):
        raise ConfigError(f"The file of --domains lacks {unnamed[0]}. Add it to its rack's line.")
    found = [(switches if given is None else given).get(node, "") for node in nodes]
    sizes = Counter(filter(None, found))
    names = {domain: str(number) for number, domain in enumerate(sizes)}
    for domain, size in sizes.items():
        if size == len(nodes) or (given is None and size > _LARGEST * len(nodes)):
            log.info("%d nodes may fail with %s, and take both copies of a step.", size, domain)
            del names[domain]
    return [names.get(domain, "") for domain in found] if names else []
