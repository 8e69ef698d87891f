"""A rank's checkpoint: what must come before it, and telling the holders and the coordinator."""

from collections.abc import Mapping

from gridlink.client.getting.input import Input
from gridlink.client.getting.merged_input import MergedInput
from gridlink.client.net.session import Session
from gridlink.client.putting.output import Output
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.errors import UsageError
from gridlink.wire import messages as m


def check(
    run: RunSpec,
    component: str,
    spec: ComponentSpec,
    time: int,
    outputs: Mapping[str, Output],
    inputs: Mapping[str, Input | MergedInput],
) -> None:
    """Raises UsageError unless a checkpoint is due, and every earlier put and get is made."""
    if not (every := spec.checkpoint_every):
        raise UsageError(f"the run file gives {component} no checkpoint_every.")
    if time < 0 or time % every:
        raise UsageError(
            f"checkpoints are taken at multiples of checkpoint_every, {every}. "
            "link.checkpoint_due(t) says when."
        )
    reads = (read for other in run.components.values() for read in other.inputs.values())
    needed = {read.output for read in reads if read.producer == component}
    owed = [(outputs[name].unsaved, "put", name) for name in needed]
    owed += [(c.made_before, "get", name) for name, flow in inputs.items() for c in flow.cursors]
    if owed and min(owed)[0] < time:
        first, call, name = min(owed)
        raise UsageError(f'{call}("{name}", t={first}) has to come first.')


def take(session: Session, time: int) -> None:
    """The last rank of a shard to take it tells the coordinator, for all of them."""
    if time > session.restart_time:
        write = m.Checkpoint(time, session.restart_time)
        if lives := session.wait(session.submit(write, m.CheckpointStored)).lives:
            mark = m.CommitCheckpoint(0, session.component, session.rank, session.life, time, lives)
            complete = session.request(mark, m.CommitCheckpointReply).restart_time
            session.restart_time = max(session.restart_time, complete)
