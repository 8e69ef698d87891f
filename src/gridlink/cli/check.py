import typer

from gridlink.cli.options import RunFile


def command(run_file: RunFile) -> None:
    """Validate a run file and show how it was understood, without starting anything."""
    from gridlink.config.description import describe
    from gridlink.config.runfile import load
    from gridlink.errors import ConfigError

    run = load(run_file)
    typer.echo(describe(run))
    for component, spec in run.components.items():
        for name, source in spec.grids.items():
            from gridlink.grids.grid import Grid

            key = f"components.{component}." + (f"grids.{name}" if name else "grid")
            try:
                grid = Grid.from_file(source.file, **source.options)
            except ConfigError as error:
                raise ConfigError(f"{run_file}: {key}: {error}") from None
            typer.echo(f"{key}: shape {grid.shape}, {grid.mask.sum():,} of {grid.size:,} unmasked")
    typer.echo(f"{run_file} is valid.")
