from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.options import RunFile


def command(
    run_file: RunFile,
    folder: Annotated[
        Path | None,
        typer.Option("--dir", help="Also say what it would do to the run in this folder."),
    ] = None,
) -> None:
    """Validate a run file and show how it was understood, without starting anything."""
    from gridlink.config.description import describe
    from gridlink.config.runfile import load
    from gridlink.errors import ConfigError
    from gridlink.plan.file_check import check_files

    run = load(run_file)
    typer.echo(describe(run))
    try:
        for line in check_files(run):
            typer.echo(line)
        if folder:
            from gridlink.launch.preview import preview
            from gridlink.wire.folder import RunFolder

            for line in preview(run, RunFolder(folder)):
                typer.echo(line)
    except ConfigError as error:
        raise ConfigError(f"{run_file}: {error}") from None
    typer.echo(f"{run_file} is valid.")
