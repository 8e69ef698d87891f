from typing import Annotated

from typer import Option

from gridlink.cli.commands.record import Model, Recording, become
from gridlink.cli.options import model_time


def command(
    recording: Recording,
    model: Model,
    restart: Annotated[
        str,
        Option(
            "--from",
            metavar="TIME",
            help="The restart time that the model is told.",
        ),
    ] = "0",
) -> None:
    """Run a model alone, with no brokers, on the inputs in a recording."""
    from gridlink.client.net.discovery import REPLAY, REPLAY_FROM
    from gridlink.client.offline.recording import read_label

    begin = model_time(read_label(recording).run, restart, "--from")
    become(model, {REPLAY: str(recording.absolute()), REPLAY_FROM: str(begin)})
