from pathlib import Path
from typing import Annotated

import typer
from typer import Option


def command(
    cflags: Annotated[bool, Option("--cflags", "--fflags", help="Print compiler flags.")] = False,
    libs: Annotated[bool, Option("--libs", help="Print linker flags.")] = False,
    prefix: Annotated[bool, Option("--prefix", help="Print the CMAKE_PREFIX_PATH.")] = False,
    pkg_config_path: Annotated[
        bool, Option("--pkg-config-path", help="Print the PKG_CONFIG_PATH.")
    ] = False,
    cc: Annotated[str, Option(envvar="CC", help="The C compiler.")] = "cc",
    fc: Annotated[
        str, Option(envvar="FC", help="The model's Fortran compiler.", show_default="gfortran")
    ] = "",
    into: Annotated[
        Path | None, Option(help="Where to keep the library.", show_default="your cache")
    ] = None,
) -> None:
    """Print what a C or Fortran model needs to compile, building libgridlink on first use."""
    from gridlink.apps.embedding.build import Library

    if not (cflags or libs or prefix or pkg_config_path or into):
        raise typer.BadParameter("Give --cflags, --libs, --prefix, --pkg-config-path or --into.")
    library = Library(cc, fc, into)
    library.build()
    if cflags or libs:
        print(*(library.cflags if cflags else ()), *(library.libs if libs else ()))
    if prefix:
        print(library.prefix)
    if pkg_config_path:
        print(library.pkg_config_path)
