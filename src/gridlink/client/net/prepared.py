"""Messages that a rank sends or awaits in every step, as frames that are encoded once."""

import struct
from collections.abc import Callable

from msgspec.structs import replace

from gridlink.client.net.poller import Connection
from gridlink.wire import _sockets
from gridlink.wire import messages as m
from gridlink.wire.channel import frame_of


def sender(connection: Connection, call: m.ConfirmLife | m.Noted) -> Callable[[int], object]:
    """It sends the call with the time that it is given."""
    if (channel := connection.plain) is None:
        return lambda time: connection.send(replace(call, time=time))
    head, _, tail = frame_of(replace(call, time=m.ANY)).partition(b"\xcf" + m.ANY.to_bytes(8))
    pack = struct.Struct(f">{len(head)}sBQ{len(tail)}s").pack
    unsent, fileno, send_all = channel.unsent, channel.sock.fileno, _sockets.send

    def send(time: int) -> None:
        is_first = not unsent
        unsent.append(pack(head, 0xCF, time, tail))
        try:
            if is_first and send_all(fileno(), unsent):
                return
        except OSError:
            pass  # The flush meets it again.
        connection.flush()

    return send


def listener(connection: Connection, reply: m.Reply) -> Callable[[], bool]:
    """It says whether just this reply has come. Anything else goes to the connection's handler."""
    if (channel := connection.plain) is None:
        return bool
    frame, fileno, receive = frame_of(reply), channel.sock.fileno, _sockets.receive

    def has_come() -> bool:
        try:
            data = receive(fileno()) if channel.is_between_frames() else None
        except OSError:
            return False  # The poller finds the connection's end.
        if data and data != frame:
            connection.read(data)
        return data == frame

    return has_come
