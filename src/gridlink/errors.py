"""Every error that Gridlink raises to its users."""


class GridlinkError(Exception):
    """The base of all errors. `component`, `rank` and `time` name the root cause, if any."""

    _named = False
    """Whether its message says whose call it ended."""
    _superseded = False
    """Whether a signal handler's error has taken its place, so that the model has not had it."""

    def __init__(
        self,
        message: str,
        component: str | None = None,
        rank: int | None = None,
        time: int | None = None,
    ) -> None:
        super().__init__(message)
        self.component = component
        self.rank = rank
        self.time = time


class ConfigError(GridlinkError):
    """The run file, a grid or a decomposition is wrong."""


class UsageError(GridlinkError):
    """A call breaks the rules of the interface."""


class PeerLost(GridlinkError):
    """A needed rank has had no process, or has been unreachable, for `timeouts.lost`."""


class PeerStalled(GridlinkError):
    """A needed rank has not joined, or has made no call, for `timeouts.stalled`."""


class EndOfStream(GridlinkError):
    """A needed producer closed before this step."""


class Deadlock(GridlinkError):
    """The wait leads to a cycle of ranks that wait for each other."""


class NotSaved(GridlinkError):
    """Two brokers could not take this call's data. The call may be tried again."""


class ReplayMismatch(GridlinkError):
    """A replayed put differs from the saved one, which stands."""


class OutOfRange(GridlinkError):
    """A put has a value outside its field's `valid` range, or NaN. Nothing of it was saved."""


class StepReleased(GridlinkError):
    """The read is no longer kept."""


class RunStopped(GridlinkError):
    """The run's brokers were stopped."""


class Timeout(GridlinkError):
    """The caller's own `timeout=` ran out."""


class DataLost(GridlinkError):
    """Both copies of something that this call needs are gone."""
