from pathlib import Path
from typing import Annotated, Literal

import typer
from typer import Argument, Option


def command(
    action: Annotated[Literal["install"], Argument(metavar="install")],
    prefix: Annotated[Path, Argument(help="The folder that takes the place of OASIS's.")],
    fc: Annotated[str, Option(envvar="MPIFC", help="The models' MPI Fortran compiler.")] = "mpif90",
    cc: Annotated[str, Option(envvar="CC", help="The C compiler.")] = "cc",
) -> None:
    """Build a library that takes the place of OASIS3-MCT, for models that are left unchanged."""
    from gridlink.oasis.install import install

    install(prefix := prefix.absolute(), cc, fc)
    typer.echo(f"Compile with: -I{prefix}/include")
    typer.echo(f"Link with:    -L{prefix}/lib -lpsmile.MPI1 -lmct -lmpeu -lscrip")
