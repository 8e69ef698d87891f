import typer

from gridlink.cli.options import RunFile


def command(run_file: RunFile) -> None:
    """Validate a run file and show how it was understood, without starting anything."""
    from gridlink.config.description import describe
    from gridlink.config.runfile import load

    typer.echo(describe(load(run_file)))
    typer.echo(f"{run_file} is valid.")
