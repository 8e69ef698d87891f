from collections.abc import Callable, Iterator
from typing import Any

from numpy.typing import NDArray

from gridlink.client.frame import Frame

_Array = NDArray[Any]
_Template = tuple[bytes, ...]

class Turns:
    acquire: Callable[[bool], bool]
    release: Callable[[], None]
    queue: list[Any]
    handovers: dict[Any, int]
    depth: int
    """The calls of the thread that has the lock."""

class Times:
    in_calls: float
    waited: float
    """By native calls. Each flow counts what Python has waited."""
    ended: float
    time: int
    """When the last call returned, and its model time."""
    latest: int
    tell_at: float
    step_at: float
    """From these on, any call, or one that passes `latest`, is to be counted by Python."""
    native_puts: int
    native_gets: int

class Wire:
    descriptor: int
    unsent: list[Any]
    flush: Callable[[], bool]
    """It runs no Python code, so no handler can break it off."""
    cipher: object | None
    packet: _Template
    route: object
    """Of an incoming lane: its `packets` and `next`."""
    buffer: _Array
    """For what it reads. An outgoing lane's packets are made in it, unless they are the piece."""
    ring: Iterator[Any]
    place: Any
    file_descriptor: int
    """Only for long packets: their `Outgoing.ring`, its last item, and its file's, or -1."""
    is_stuck: bool
    """Its socket was full or broken."""
    def take_unused(self) -> bytes: ...

class Rank:
    turns: Turns
    times: Times
    near: Wire
    far: Wire
    write_line: Wire | None
    """By which near is asked to write each put, if the shard logs them."""
    others: tuple[Any, ...]
    """The descriptors on which anything that comes is news for Python."""
    system: object | None
    """A simulator's clock, sockets and signals."""
    words: _Array
    homes: dict[int, list[int]]
    gets: tuple[Get, ...]
    """The plans whose next reads a put may tell far to expect."""
    expect_reads: _Template
    expected_for: float
    ticket: int
    commits: int
    taken: int
    freed: int
    commits_word: int
    freed_word: int
    throttled_word: int
    pinned_word: int
    ring_from_word: int
    awaited_word: int
    commit_ring: int
    freed_ring: int
    slots: int
    is_granted: bool
    needs_python: bool
    """A call has left something undone, so Python is to serve the next."""
    flying: list[Any]
    """The plans that have a put in flight, with the oldest first."""
    okay: _Template
    asked: int
    """The ticket of a get's `ConfirmLife` that is unanswered, or 0."""
    waker: int
    is_near_watched: bool
    def attend(self) -> float | None: ...

class Put:
    rank: Rank
    names: tuple[str, ...]
    write: object
    program: object
    form: tuple[Any, ...]
    rows: bytes
    lanes: tuple[Wire, ...]
    spares: list[int]
    prepared: dict[int, tuple[_Array, _Array, list[Any]]]
    file: object
    descriptor: int
    least_in_file: int
    least_judged: int
    """Before it sends a piece of this size, it calls `judge_link`."""
    put: _Template
    stored: _Template
    write_put: _Template
    doorbell: _Template
    time: int
    """The put that it is ready for, or -1."""
    period: int
    until: int
    held_from: int
    credit_word: int
    extent: int
    patience: float
    is_used: bool
    """Since the plans were granted."""
    unreturned: int
    """The time of a put that was sent and has not returned, or -1."""
    slot: int
    """That of the put in flight, or -1."""
    record_size: int
    sizes: list[int]
    began: float
    is_stored: bool
    """Far has answered the put in flight, and near has been asked to write it."""
    is_cut_off: bool
    """The far holder has answered, but near could not be given the put."""
    receipt: Any
    """Of the put in flight, if its call does not wait."""
    kept: tuple[Any, Any] | None
    """Its frame, until that is sent."""
    least_kept: int
    sent: float
    packets: object
    request_credit: _Template
    credit: _Template
    patience_for_credit: float
    asked: int
    """The ticket of a request for credit that is unanswered, or 0."""
    def __getitem__(self, call: tuple[Any, Any, Any], /) -> bool | None: ...
    def redeem(self) -> None: ...

class Get:
    rank: Rank
    confirm: _Template
    noted: _Template
    label: bytes
    """The input's name, as it is sent."""
    unchanged: object
    forms: dict[str, Any]
    builds_in_place: bool
    lanes: tuple[Wire, ...]
    board: _Array | None
    board_words: object
    bundles: tuple[int, ...]
    inbox: object
    lines: int
    width: int
    tag_in_line: int
    program: object | None
    finish: object
    conversion: bytes | None
    pool: Any
    fingerprint: object
    planes: tuple[str, ...]
    frame_type: type
    frame_state: dict[str, Any]
    fraction_of: object
    window_first: int
    window_last: int
    time: int
    """The read that it is ready for, or -1."""
    every: int
    note_word: int
    receipt_word: int
    alarm_word: int
    awaits_disks: bool
    """Whether near must secure each read."""
    own_words: object
    arrived_word: int
    arrival_alarm_word: int
    secured_word: int
    patience: float
    is_used: bool
    """Since the plans were granted."""
    awaited: int
    began: float
    """The last read that it has tried, and when."""
    expected: int
    """The last read that far was told to expect since the plans were granted, or -1."""
    unreturned: int
    """The time of a read that is noted and has no receipt, or -1."""
    def __getitem__(self, call: tuple[Any, Any, Any, Any], /) -> Frame | None: ...
