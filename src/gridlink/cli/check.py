import os
from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.options import RunFile


def command(
    run_file: RunFile,
    folder: Annotated[
        Path | None,
        typer.Option(
            "--dir",
            help="Also say what it would do to the run in this folder.",
            show_default="GRIDLINK_RUN, if that holds a run",
        ),
    ] = None,
) -> None:
    """Validate a run file or a namcouple and show how it was understood."""
    from gridlink.config.description import describe
    from gridlink.config.inputs import refuse_unheeded
    from gridlink.config.runfile import load
    from gridlink.errors import ConfigError
    from gridlink.oasis import description, namcouple
    from gridlink.plan.file_check import check_files
    from gridlink.plan.vectors_and_totals import why_no_shares
    from gridlink.wire.folder import RunFolder

    if namcouple.is_namcouple(run_file):
        lines = description.describe(namcouple.load(run_file), run_file.parent)
        return typer.echo("\n".join([*lines, f"{run_file} is valid."]))
    run = load(run_file, why_no_shares)
    if not folder and (usual := os.environ.get("GRIDLINK_RUN")):
        folder = Path(usual) if RunFolder(usual).manifest_file.exists() else None
    typer.echo(describe(run))
    try:
        for line in check_files(run):
            typer.echo(line)
        if folder:
            from gridlink.launch.preview import preview

            for line in preview(run, RunFolder(folder)):
                typer.echo(line)
        else:
            refuse_unheeded(run.components, {})
    except ConfigError as error:
        raise ConfigError(f"{run_file}: {error}") from None
    typer.echo(f"{run_file} is valid.")
