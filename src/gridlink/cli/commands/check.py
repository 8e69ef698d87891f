import os
from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.dating import dated, speak_of
from gridlink.cli.options import Remask, RunFile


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
    remask: Remask = False,
) -> None:
    """Validate a run file or a namcouple and show how it was understood."""
    from gridlink.cli.commands import stand_in
    from gridlink.cli.own_grids import refuse_other_grids, refuse_unfit_stations
    from gridlink.cli.stand_in_check import check_stand_ins
    from gridlink.config.coupling import couplings
    from gridlink.config.description import describe
    from gridlink.config.inputs import refuse_unheeded
    from gridlink.errors import ConfigError
    from gridlink.oasis import description, namcouple
    from gridlink.oasis.supervised import MixedRunFile
    from gridlink.plan.file_check import check_files
    from gridlink.plan.second_order_maps import refuse_maps_for_gradients
    from gridlink.wire.folder import RunFolder

    if namcouple.is_namcouple(run_file):
        return typer.echo(description.describe(run_file))
    if (mixed := MixedRunFile(run_file)).models:
        typer.echo(description.describe(mixed.namcouple_file))
        return typer.echo(
            f"`gridlink run` checks the rest of {run_file}, once it has learnt the fields of "
            f"{', '.join(mixed.models)}."
        )
    run = speak_of(mixed.load())
    if not folder and (usual := os.environ.get("GRIDLINK_RUN")):
        folder = Path(usual) if RunFolder(usual).manifest_file.exists() else None
    typer.echo(describe(run))
    try:
        for line in check_files(run):
            typer.echo(line)
        for line in check_stand_ins(run, run_file.parent, bool(folder), stand_in.command):
            typer.echo(line)
        refuse_unfit_stations(run, run_file.parent)
        if folder:
            from gridlink.launch.preview import preview

            refuse_other_grids(run, RunFolder(folder), run_file.parent, remask)
            for line in preview(run, RunFolder(folder), remask):
                typer.echo(dated(line))
        else:
            refuse_unheeded(run.components, {})
            refuse_maps_for_gradients(couplings(run.components).values())
    except ConfigError as error:
        raise ConfigError(f"{run_file}: {error}") from None
    typer.echo(f"{run_file} is valid.")
