"""For `gridlink check`: whether each stand-in's command says all that its files leave unclear."""

import glob
import os
import re
import shlex
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import takewhile
from pathlib import Path
from string import Template
from typing import Any

import typer
from msgspec import structs

from gridlink.config.members import MEMBER, member_name, member_of, written_name
from gridlink.config.spec import ComponentSpec, RunSpec, own_program
from gridlink.errors import ConfigError

_FOR_THE_SHELL = re.compile(r"[$`{]")
_UsageError: Any = typer.BadParameter.__base__
"""Typer raises it for an unknown option too, but does not export it."""


def check_stand_ins(
    run: RunSpec, home: Path, has_begun: bool, command: Callable[..., None]
) -> Iterator[str]:
    """Lines for people. Raises one ConfigError with all the questions about all the stand-ins.

    `home` is the run file's folder. A run that `has_begun` may keep a grid that a new one would
    refuse, so other faults of its files are only reported. `command` has the stand-in's options.
    """
    faults = []
    for name, spec in run.components.items():
        if own_program(spec) != "stand-in":
            continue
        from gridlink.forcing import MissingWords

        member = member_of(name)
        key = f"components.{written_name(name)}.command"
        if member is not None:
            key += f", for member {member}"
            spec = structs.replace(spec, env={**(spec.env or {}), MEMBER: str(member)})
        try:
            yield f"{key}: {_check(run, spec, home / (spec.cwd or ''), command)}"
        except ConfigError as error:
            if has_begun and not isinstance(error, MissingWords):
                yield f"{key}: {error}"
            else:
                faults += [f"{key}: {line}" for line in str(error).splitlines()]
    if faults:
        raise ConfigError("\n".join(faults))


def _check(run: RunSpec, spec: ComponentSpec, place: Path, command: Callable[..., None]) -> str:
    """Says what was found. `place` is the folder in which the command runs."""
    from gridlink.cli.forcing_options import forcing_of
    from gridlink.forcing import refuse_missing_words

    if (words := _arguments(spec)) is None:
        return "its files are not checked, since only the shell can tell its arguments."
    app = typer.Typer(add_completion=False)
    app.command()(command)
    try:
        options = (
            typer.main.get_command(app).make_context("stand-in", ["--dir", ".", *words]).params
        )
        forcing = forcing_of(lambda: run, options)
    except _UsageError as error:
        raise ConfigError(error.format_message()) from None
    files = []
    for pattern in forcing.files:
        if not (found := glob.glob(str(pattern.expanduser()), root_dir=place)):
            return f"its files are not checked, since {pattern} does not exist yet."
        files += [place / each for each in found]
    component = options["component"]
    if (of_first_member := member_name(component, 0)) in run.components:
        component = of_first_member
    refuse_missing_words(run, component, replace(forcing, files=files))
    return "its files and options show what each record is."


def _arguments(spec: ComponentSpec) -> list[str] | None:
    """The words after `gridlink stand-in`. None if they depend on what the shell does."""
    known = {
        k: v for k, v in {**os.environ, **(spec.env or {})}.items() if f"{k}=" not in spec.command
    }
    lexer = shlex.shlex(
        Template(spec.command).safe_substitute(known), posix=True, punctuation_chars=True
    )
    lexer.whitespace_split = True
    try:
        words = list(lexer)
        start = words.index("stand-in") + 1
    except ValueError:  # It is quoted, as for `sh -c`.
        return None
    own = list(takewhile(lambda word: word.strip(lexer.punctuation_chars), words[start:]))
    if words[start + len(own) :][:1] in ([">"], [">>"], [">&"]) and own[-1:] in (["1"], ["2"]):
        del own[-1]  # It names the stream that is redirected.
    is_chained = any(not word.strip(lexer.punctuation_chars) for word in words[:start])
    return None if is_chained or any(map(_FOR_THE_SHELL.search, own)) else own
