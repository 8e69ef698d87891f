"""The `gridlink` command. It imports only the subcommand that is asked for."""

import atexit
import io
import logging
import os
import signal
import sys
from importlib import import_module
from typing import Annotated

import typer

from gridlink.cli.dating import dated
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import GridlinkError
from gridlink.util.logs import reword_log
from gridlink.util.outlet import Outlet

COMMANDS = {
    "Run": ("demo", "check", "run", "up", "down", "broker"),
    "Go back": ("cuts", "rewind", "branch", "adopt"),
    "Watch and steer": ("status", "report", "metrics", "plan", "detach", "drain", "recover"),
    "Components": ("archive", "view", "record", "replay", "stand-in"),
    "Prepare": ("weights", "config", "oasis", "doctor"),
}
_SUPERVISORS = ("run", "broker")
_PARTING_SECONDS = 2.0
"""For which a command that was told to end waits for its last output to be read."""


def _show_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        typer.echo(f"gridlink {version('gridlink')}")
        raise typer.Exit


def _gridlink(
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, help="Print the version.")
    ] = False,
) -> None:
    """Trade gridded fields between separately running parallel simulations."""


def build(wanted: str = "") -> typer.Typer:
    """The application: with the `wanted` command alone if there is one, so that it starts fast."""
    app = typer.Typer(
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    app.callback()(_gridlink)
    panels = {name: panel for panel, names in COMMANDS.items() for name in names}
    for name in [wanted] if wanted in panels else panels:
        module = import_module(f"gridlink.cli.commands.{name.replace('-', '_')}")
        app.command(name, rich_help_panel=panels[name])(module.command)
    return app


def main() -> None:
    # Otherwise importing numpy starts a spinning thread for each core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", os.environ.get("OMP_NUM_THREADS", "1"))
    # While SIGCHLD is ignored, the kernel discards a child's exit status, and Python then gives 0.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())  # Blocked signals are inherited too.
    if isinstance(sys.stdout, io.TextIOWrapper):  # It passes on whatever the models print.
        sys.stdout.reconfigure(errors="replace")
    wanted = "".join(sys.argv[1:2])
    if wanted in COMMANDS["Components"]:  # A scheduler sends the models' signals to every process.
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            signal.signal(number, lambda *_: None)
    if wanted not in _SUPERVISORS:
        return _obey(wanted)
    outlet, patience = Outlet(), None
    try:
        _obey(wanted)
    except SystemExit as leaving:
        was_signalled = isinstance(leaving.code, int) and leaving.code > 128
        patience = _PARTING_SECONDS if was_signalled else None
        raise
    finally:
        atexit.register(outlet.drain, patience)  # Python has yet to print the error.


def _obey(wanted: str) -> None:
    logging.basicConfig(format="gridlink: %(message)s")
    reword_log(dated)
    for package in ("launch", "edits", "folder"):
        logging.getLogger(f"gridlink.{package}").setLevel(logging.INFO)
    try:
        build(wanted)(prog_name="gridlink")
    except GridlinkError as error:
        sys.exit(dated(f"{type(error).__name__}: {error}"))
    except (OSError, StoreUnavailable) as error:
        sys.exit(f"gridlink: {error}")
