from pathlib import Path
from typing import Annotated, Literal

import typer
from typer import Argument, Option


def command(
    action: Annotated[
        Literal["install", "undo", "confirm"], Argument(metavar="install|undo|confirm")
    ],
    folder: Annotated[Path, Argument(help="Where to install, or where the job ran.")],
    fc: Annotated[str, Option(envvar="MPIFC", help="The models' MPI Fortran compiler.")] = "mpif90",
    cc: Annotated[str, Option(envvar="CC", help="The C compiler.")] = "cc",
) -> None:
    """Build a library that takes the place of OASIS3-MCT, for models that are left unchanged.

    If a job fails after it has replaced its restart files, `undo` puts the old ones back, and
    `confirm` keeps the new ones.
    """
    from gridlink.oasis import restarts
    from gridlink.oasis.install import install

    folder = folder.absolute()
    if action == "install":
        install(folder, cc, fc)
        typer.echo(f"Compile with: -I{folder}/include")
        typer.echo(f"Link with:    -L{folder}/lib -lpsmile.MPI1 -lmct -lmpeu -lscrip")
        return
    if not folder.is_dir():
        raise typer.BadParameter(f"{folder} is no folder.")
    restarts.undo_unfinished(folder)
    if action == "undo":
        done, names = "As before the last job", restarts.undo(folder)
    else:
        done, names = "The next job goes on from", list(restarts.in_doubt(folder))
        restarts.confirm(folder)
    typer.echo(f"{done}: {', '.join(names)}" if names else f"No file in {folder} is in doubt.")
