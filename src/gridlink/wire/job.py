"""A supervised job: the coordinator's record of it, launchers' reports, and their orders."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from gridlink.wire.folder import BrokerInfo
from gridlink.wire.report import Failure

TaskKey = tuple[str, int | None]
"""A component and its rank. The rank is None if one command, such as mpirun, starts them all."""

TaskState = Literal["pending", "started", "finished", "dropped"]
"""Launchers keep a process for a task's present start while it is `started`, and for no other.

- `pending`: it awaits the end of its last process, a pause, a rewind or a machine.
- `started`: it is ordered. The rank registry knows whether its ranks have joined, closed or left.
- `finished`: each of its ranks has joined, and has itself ended well.
- `dropped`: it has failed, and the job goes on without it.
"""

Count = Annotated[int, Meta(ge=0, le=1 << 62)]
"""One that the coordinator adds to. Past 64 bits, its record could never be stored again."""

FAILED, NEXT_JOB = 1, 75
SPARE = "spare"
"""The share of a launcher that has no tasks, and waits to be given some."""


def task_name(key: TaskKey) -> str:
    return key[0] if key[1] is None else f"{key[0]} rank {key[1]}"


class TaskRecord(Struct, array_like=True, gc=False):
    component: str
    rank: int | None
    machines: list[str]
    """The machine of each of its ranks, and of any that an OASIS model starts and that never join.
    It is empty if a scheduler places them."""
    state: TaskState = "pending"
    start: int = 0
    """It rises each time that the task is started. What an earlier start reports is ignored."""
    restarts: int = 0
    """Those since its component's last checkpoint."""
    is_awaited: bool = False
    """Its command has ended, and the log has said that its rank may yet join."""
    is_doomed: bool = False
    """Its last start has lost a machine, so its command may never end in good order."""

    @property
    def key(self) -> TaskKey:
        return self.component, self.rank


class Crashed(Struct, frozen=True):
    """One failure of a task."""

    task: TaskKey
    start: int
    what: str
    """It follows the task's name in a sentence."""
    remedy: str = ""
    """What to change, if the way in which it ended was meant."""
    signature: str = ""
    """How and at which step it failed. It is empty if the task may have been without fault."""
    machine: str = ""
    """That of the first of its ranks to fail."""
    at: float = 0.0

    def __str__(self) -> str:
        return f"{task_name(self.task)} {self.what}"


class ComponentTries(Struct):
    """What has gone wrong with one component."""

    checkpoint: int = 0
    """The furthest that it has reached. Taking one again after a rewind is no progress."""
    crashes: list[Crashed] = []
    """Its own failures since that checkpoint."""
    last: Crashed | None = None
    """Its last own failure, however long ago."""
    not_before: float = 0.0
    """When its pause ends."""
    has_moved_for_speed: bool = False
    """It does so once in a job, since its own work may be what has grown."""
    cleared: dict[int, int] = {}
    """By rank, the last replaced life. No close of that life can mislead a reader any more."""


class Outcome(Struct, frozen=True):
    """Why the job ends before its work is done."""

    status: int
    reason: str = ""
    crash: Crashed | None = None
    """The root cause, if that is a task's failure."""
    error: Failure | None = None
    """The root cause, if the coordinator has found it itself."""
    lost_machine: str = ""
    """The machine of `--share` that is the cause, if one is."""


class Vacancy(Struct, frozen=True):
    """A share that a spare is to take over."""

    share: str
    broker: str
    """The name of its broker. It is empty if no broker has had that share."""
    replaces_broker: bool = True
    """Otherwise the spare runs only the ranks."""
    is_unstarted: bool = False
    """Its machine never came to this job."""
    command: str = ""
    """As in `JobTerms`, if the spare runs only the ranks."""


class BrokerMove(Struct, frozen=True):
    """One life of a broker is written off, and an heir is to take its name and its disk."""

    broker: str
    life: int
    machine: str
    at: float


class JobTerms(Struct, frozen=True):
    """What a job's command line and its OASIS models ask of the policy."""

    restarts: int
    must_close: list[str] = []
    """The components whose programs cannot end well without a close."""
    their_end: int = 0
    """The time at which those end."""
    share: str = ""
    """Of a launcher that has only one machine's ranks. Each share has a record of its own."""
    is_heir: bool = False
    """It takes over from another machine's launcher, in the middle of a job."""
    command: str = ""
    """As on the card of the share's broker. It tells this job's record from an earlier job's."""
    has_broker: bool = True
    """False on a spare that runs only a share's ranks."""
    is_unused: bool = False
    """Of a spare: its folder has been in no run."""


class JobRecord(Struct, kw_only=True):
    """All that the policy remembers. It is committed before any launcher sees it."""

    id: int
    terms: JobTerms
    tasks: list[TaskRecord]
    tries: dict[str, ComponentTries]
    version: int = 0
    """It rises with each change, so that a launcher can tell a deposed coordinator's orders."""
    heard: int = 0
    """The number of the report that led to the last change."""
    fence: int = 0
    """The run's fence that the tasks' present starts are behind. It is 0 until the job begins."""
    history: int = 0
    restarts: dict[str, int] = {}
    """Of a share: each component's count of restarts, as far as its tasks have followed them."""
    resumed_in: int = 0
    """The last generation for which it has said where the outputs go on."""
    heirs: dict[str, str] = {}
    """By machine, where its ranks go when they next start."""
    broker_moves: dict[str, BrokerMove] = {}
    """The last of each broker."""
    planned_memory: dict[str, int] = {}
    """The bytes that a machine needs, once the ranks that have doubled up on it have grown."""
    named: list[str] = []
    """The missing machines that the log has named."""
    slow: list[str] = []
    """The machines that it has called slow."""
    vacated_at: float | None = None
    """When a share's tasks began to leave a sick or slow machine. A spare is to start them."""
    rewind_from: int | None = None
    """The history that is to be abandoned. No task starts until it has been."""
    is_starting_over: bool = False
    """All its tasks are to start, as at its beginning or after a rewind."""
    stops: int = 0
    """How often tasks have been made pending. A survey from before the last may lack a close."""
    now: float = 0.0
    """The policy's clock. It runs only while the coordinator can commit."""
    said: list[tuple[int, str]] = []
    """The latest lines for the launchers' logs, each with its level."""
    said_count: int = 0
    outcome: Outcome | None = None


class Exit(Struct, frozen=True, kw_only=True):
    """What a launcher knows of how a task's command ended."""

    status: int
    is_ok: bool = False
    """Whether that status means success for the component."""
    what: str = ""
    """It follows the task's name in a sentence, as "was killed by SIGKILL" does."""
    last_line: str = ""
    """Of its output, without numbers. It is the same when a bug repeats."""
    complaint: str = ""
    """The error about another process that it died of, if it did."""
    errors: list[tuple[str, int | None]] = []
    """The incurable errors that its output tells of, each with the time of its call."""
    is_from_outside: bool = False
    """It was killed by a signal that no bug raises."""
    lacks_steps: bool = False
    """Its output tells of `DataLost`."""
    refused: str = ""
    """The reader which that error refuses for having read a lost step, if it does."""
    is_unlaunched: bool = False
    """The scheduler did not start it, so the model is not at fault."""
    unreached: list[str] = []
    """The machines on which it says that it could not."""
    advice: str = ""
    noted: list[int] = []
    """Of a success, the ranks that have noted how they ended. Those have certainly joined."""
    faults: dict[int, tuple[str, str]] = {}
    """By rank, what its note says against that success, and the remedy if it was meant."""
    has_daemons: bool = False
    """The command has left a process running, which may be a rank that has yet to join."""


class Process(Struct, frozen=True, array_like=True):
    """One start of a task. It is reported until the orders no longer want it, and it has ended."""

    task: TaskKey
    start: Count
    exit: Exit | None = None
    stays: bool = False
    """It is a viewer whose inputs have ended, and which may outlive the job."""


class Memory(Struct, frozen=True):
    used: int
    """The most bytes that the user's processes have had on a machine."""
    limit: int
    """How many they could have."""


class Machine(Struct, frozen=True):
    name: str
    kind: str = ""
    """Only a machine of the same kind can take its place."""
    is_in_doubt: bool = False
    """It may be going down, which would explain any exit. No task starts on it meanwhile."""
    share: str | None = None
    """As on its brokers' cards. With None, it is never taken for missing."""
    room: int | None = None
    """For how many ranks it has processors, if that is limited."""
    is_dead: bool = False
    """The scheduler has taken it from the job."""
    is_restarting: bool = False
    """Its brokers were lost with another machine, and are being started again in place."""
    memory: Memory | None = None
    """Without it, no ranks double up on this machine, or from it."""

    @property
    def is_first(self) -> bool:
        """Whether it has the launcher and the only seed, and so cannot be replaced."""
        return self.share == ""


class Report(Struct, kw_only=True):
    """All that one launcher knows. Each report replaces the last, so any may be lost."""

    job: int
    """Random. Another number than the record's begins a job."""
    terms: JobTerms
    homes: list[tuple[TaskKey, list[str]]]
    """The job's tasks, each with the machines on which it first starts."""
    machines: list[Machine]
    """Those that it starts tasks on. A spare is one that has none."""
    processes: list[Process]
    restarts: dict[str, int] = {}
    """The counts that a share's own broker has heard of. A change only hastens the report."""
    closes: dict[str, dict[int, int]] = {}
    """By component and rank, the lives that closed and ended well, while their command runs."""
    ended_lives: list[int] = []
    """Those of the absent brokers that have noted their own ends."""
    unlocked_lives: list[int] = []
    """Those whose locks are free."""
    time_left: float | None = None
    """The seconds until the launcher must stop the job, if it has a limit."""


class Orders(Struct, kw_only=True):
    """The part of the record that one launcher has to make true."""

    version: int
    tasks: list[TaskRecord] = []
    heirs: dict[str, str] = {}
    broker_moves: list[BrokerMove] = []
    """Those whose heirs have yet to serve."""
    absent: list[BrokerInfo] = []
    missing: list[str] = []
    """The machines that have no broker."""
    ending: list[str] = []
    """Those whose brokers have had SIGTERM."""
    is_rewinding: bool = False
    """The tasks that are no longer wanted are being ended for a rewind."""
    rewind_from: int | None = None
    """The history that this launcher is to abandon now, by `admin.rewind`."""
    said: list[tuple[int, str]] = []
    """The lines that it has yet to log."""
    said_count: int = 0
    is_settled: bool = False
    """False while the policy waits for something, so that the next report should come soon."""
    is_done: bool = False
    """Every task has finished or was dropped. A rewind may yet take that back."""
    is_over: bool = False
    """Under `--share`: so have those of all machines, and the run is to be stopped."""
    outcome: Outcome | None = None
    vacancy: Vacancy | None = None
    """For a spare."""
    reached: int = 0
    """It grows with what a next job need not repeat."""
