"""Marks each test with what it needs, by the words in its code, its fixtures and their helpers."""

import inspect
from functools import cache
from types import CodeType, FunctionType, ModuleType

SIGNS = {
    "etcd": {"free_seeds", "etcd_or_skip", "find_etcd", "CLUSTER"},
    "slurm": {"CLUSTER"},
    "mpi": {"mpirun", "mpicc", "mpif90"},
    "processes": {"subprocess", "Popen", "fork", "multiprocessing", "sync_playwright", "up"},
}
"""For each mark, the names and strings that show the need. Each need is also one for processes."""


def needs(item):
    """The names of the marks that are due to a collected test."""
    definitions = item._fixtureinfo.name2fixturedefs.values()
    fixtures = [each[-1].func for each in definitions if not each[-1].argname.startswith("_")]
    parameters = item.callspec.params.values() if hasattr(item, "callspec") else ()
    code = filter(_is_ours, [item.function, *fixtures, *parameters])
    words = set(item.fixturenames).union(*map(_reachable_words, code))
    found = {mark for mark, signs in SIGNS.items() if signs & words}
    return found and found | {"processes"}


def _is_ours(value):
    return isinstance(value, FunctionType | type) and value.__module__.startswith("tests.")


@cache
def _reachable_words(start):
    words, seen, pending = set(), {start}, [start]
    while pending:
        own_words, helpers = _read(pending.pop())
        words |= own_words
        pending += helpers - seen
        seen |= helpers
    return words & set().union(*SIGNS.values())


@cache
def _read(value):
    """The words of a function or class, and the tests' own functions and classes that it names."""
    if isinstance(value, type):
        return set(), set(filter(_is_ours, [*vars(value).values(), *value.__bases__]))
    function = inspect.unwrap(value)
    words = set(_words(function.__code__))
    named = [function.__globals__.get(word) for word in words]
    for module in [each for each in named if isinstance(each, ModuleType)]:
        named += [vars(module).get(word) for word in words]
    return words, set(filter(_is_ours, named))


def _words(code):
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _words(constant)
        elif isinstance(constant, str):
            yield constant
