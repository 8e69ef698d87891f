import os
from pathlib import Path
from typing import Annotated, NoReturn

from typer import Argument

Recording = Annotated[Path, Argument(metavar="FOLDER", help="The recording's folder.")]
Model = Annotated[list[str], Argument(metavar="-- MODEL...", help="The model's command.")]


def command(recording: Recording, model: Model) -> None:
    """Run a model as usual, and record everything that it gets."""
    from gridlink.client.net.discovery import RECORD

    become(model, {RECORD: str(recording.absolute())})


def become(model: list[str], variables: dict[str, str]) -> NoReturn:
    """Replace this process, so that launchers see the model's own signals and exit status."""
    from gridlink.errors import ConfigError

    try:
        os.execvpe(model[0], model, {**os.environ, **variables})
    except OSError as error:
        raise ConfigError(f"Cannot start {model[0]}: {error.strerror}.") from None
