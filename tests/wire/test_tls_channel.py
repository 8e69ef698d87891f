"""Two ends of a TLS channel on loopback, driven as epoll would drive them."""

import select
import signal
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.wire import messages as m
from gridlink.wire._lines import serve
from gridlink.wire.body import Body
from gridlink.wire.certificate import derive
from gridlink.wire.channel import Channel, Refused
from gridlink.wire.lines import Lines
from gridlink.wire.tls import Tls
from tests.harness import PATIENCE, wait_until

TOKEN = "the token of these tests"
HELLO = m.Hello(m.PROTOCOL, TOKEN, "")


@pytest.fixture
def key(tmp_path):
    def write(token=TOKEN, purpose="wire"):
        file = tmp_path / f"{token} {purpose}.pem"
        file.write_bytes(derive(token, purpose, "run.gridlink.invalid"))
        return file

    return write


@pytest.fixture
def ends():
    """A caller's socket and its callee's, with buffers so small that most sends are partial."""
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as cleanup:
        both = socket.create_connection(listener.getsockname()), listener.accept()[0]
        for sock in both:
            cleanup.enter_context(sock).setblocking(False)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 40_000)
        yield both


def deliver(caller, callee, count):
    """The callee's next messages. A channel is called only when its socket is ready."""
    found, stuck = [], {end: not end.flush() for end in (caller, callee)}
    while len(found) < count:
        full = [end.sock for end in stuck if stuck[end]]
        readable, writable, _ = select.select([caller.sock, callee.sock], full, [], PATIENCE)
        assert readable or writable, "nothing moves"
        for end in stuck:
            if end.sock in readable:
                found += end.receive()
            if end.sock in writable or end.must_answer:
                stuck[end] = not end.flush()
    return found


def greeted(ends, tls):
    caller, callee = tls.channel(ends[0]), tls.channel(ends[1], HELLO)
    caller.queue(HELLO)
    caller.queue(m.Ping())
    assert deliver(caller, callee, 1) == [(m.Ping(), None)]
    assert callee.gate is None
    return caller, callee


def test_a_line_takes_over_a_session_and_leaves_nothing_in_it(ends, key):
    """Each frame is awaited before the next is sent, so none can be pushed through by another."""
    caller, callee = greeted(ends, Tls(key()))
    lines, passed, readable = Lines(), [], select.epoll()
    line = lines.open(None, passed.append, callee.number, readable.fileno(), *callee.ciphers())
    threading.Thread(target=serve, args=[readable], daemon=True).start()
    try:
        for size in [0, 16_384, *range(131_030, 131_050), *range(524_245, 524_260), 1_000_001]:
            caller.queue(m.Okay(1), body := Body.of(np.random.default_rng(size).bytes(size)))
            while not caller.flush():
                assert select.select([], [caller.sock], [], PATIENCE)[1]
            wait_until(lambda: lines.take_in() or passed)
            assert np.array_equal(passed.pop()[1].data, body.data)
        callee.queue(m.Okay(2)), line.native.send(callee.unsent.pop())
        assert wait_until(caller.receive) == [(m.Okay(2), None)]
        caller.sock.send(bytes(100))
        wait_until(lambda: lines.take_in() or line.ended)
        assert [type(found) for found in passed] == [Refused]
    finally:
        callee.sock.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: lines.take_in() or line.ended)


def test_bodies_of_any_size_arrive_whole_and_in_order_both_ways(ends, key):
    caller, callee = greeted(ends, Tls(key()))
    sizes = [0, 1, *range(16_340, 16_400), *range(65_490, 65_540), 9_000_001, *[7] * 5000, 0]
    bodies = [Body.of(np.random.default_rng(size).bytes(size)) for size in sizes]
    for sender, receiver in ((caller, callee), (callee, caller)):
        for time, body in enumerate(bodies):
            sender.queue(m.Packet(time), body)
        found = deliver(sender, receiver, len(bodies))
        assert [message.time for message, _ in found] == list(range(len(bodies)))
        assert [body.data.tobytes() for _, body in found] == [b.data.tobytes() for b in bodies]


def test_records_that_come_a_byte_at_a_time_are_put_together(ends, key):
    caller, callee = greeted(ends, Tls(key()))
    caller.queue(m.Packet(5), Body.of(b"field"))
    assert caller.flush()
    select.select([callee.sock], [], [], PATIENCE)
    found = []
    for byte in callee.sock.recv(1000):
        assert not found
        caller.sock.send(bytes([byte]))
        select.select([callee.sock], [], [], PATIENCE)
        found = callee.receive()
    assert [(message.time, body.data.tobytes()) for message, body in found] == [(5, b"field")]


def test_last_words_are_read_before_the_end(ends, key):
    caller, callee = greeted(ends, Tls(key()))
    caller.queue(m.Stop(1))
    assert caller.flush()
    caller.close()
    select.select([callee.sock], [], [], PATIENCE)
    assert callee.receive() == [(m.Stop(1), None)]
    select.select([callee.sock], [], [], PATIENCE)
    with pytest.raises(ConnectionResetError):
        callee.receive()


def test_a_changed_bit_ends_the_connection(ends, key):
    caller, callee = greeted(ends, Tls(key()))
    caller.queue(m.Stop(1))
    assert caller.flush()
    select.select([callee.sock], [], [], PATIENCE)
    record = bytearray(callee.sock.recv(1000))
    record[20] ^= 1
    caller.sock.send(record)
    with pytest.raises(Refused, match=r"bad decrypt|bad record mac"):  # by OpenSSL version
        deliver(caller, callee, 1)


def test_a_silent_callee_neither_gets_the_token_nor_keeps_the_caller_writing(ends, key):
    caller = Tls(key()).channel(ends[0])
    caller.queue(HELLO)
    assert caller.flush()
    assert len(caller.unsent) == 1


@pytest.mark.parametrize("other", [{"token": "another run's token"}, {"purpose": "etcd"}])
def test_a_caller_trusts_no_other_certificate(ends, key, other):
    caller, callee = Tls(key()).channel(ends[0]), Tls(key(**other)).channel(ends[1], HELLO)
    caller.queue(HELLO)
    with pytest.raises(Refused, match="certificate verify failed"):
        deliver(caller, callee, 1)
    assert len(caller.unsent) == 1


def called_by_python(ends, callee, context):
    """What the callee receives from a caller that uses Python's own TLS, and trusts anyone."""
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.socket() as unused:
        plain = Channel(unused)
        plain.queue(HELLO)
        plain.queue(m.Stop(1))
    with context.wrap_socket(ends[0], do_handshake_on_connect=False) as caller:
        found = []
        while not found:
            with suppress(ssl.SSLWantReadError):
                caller.do_handshake()
                caller.send(b"".join(plain.unsent))
            assert select.select([callee.sock], [], [], PATIENCE)[0]
            found = callee.receive()
            assert callee.flush()
            assert found or select.select([caller], [], [], PATIENCE)[0]
        return found


def showing(credentials):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if credentials:
        context.load_cert_chain(credentials)
    return context


def test_another_library_with_the_certificate_is_heard(ends, key):
    callee = Tls(key()).channel(ends[1], HELLO)
    assert called_by_python(ends, callee, showing(key())) == [(m.Stop(1), None)]


@pytest.mark.parametrize("shown", [None, "another run's token"])
def test_the_token_is_not_enough_without_the_certificate(ends, key, shown):
    callee = Tls(key()).channel(ends[1], HELLO)
    with pytest.raises(Refused, match="certificate"):
        called_by_python(ends, callee, showing(shown and key(shown)))


def test_an_older_tls_is_refused(ends, key):
    callee, context = Tls(key()).channel(ends[1], HELLO), showing(key())
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(Refused, match="unsupported protocol"):
        called_by_python(ends, callee, context)


def test_each_end_sends_on_one_thread_while_it_receives_on_another(ends, key):
    both = greeted(ends, Tls(key()))
    bodies = [Body.of(np.random.default_rng(k).bytes(k**4)) for k in range(40)]

    def send(end):
        for time, body in enumerate(bodies):
            end.queue(m.Packet(time), body)
            while not end.flush():
                assert select.select([], [end.sock], [], PATIENCE)[1]

    def receive(end):
        found, end.patience = [], 1
        while len(found) < len(bodies):
            assert select.select([end.sock], [], [], PATIENCE)[0]
            found += end.receive()
        return [body.data.tobytes() for _, body in found]

    with ThreadPoolExecutor(4) as threads:
        sent, received = threads.map(send, both), threads.map(receive, both)
        assert list(received) == 2 * [[body.data.tobytes() for body in bodies]]
        list(sent)


def test_writing_to_a_closed_end_raises_no_signal(ends, key):
    caller, callee = greeted(ends, Tls(key()))
    callee.close()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])
    try:
        for _ in range(100):
            caller.queue(m.Ping())
            with suppress(ConnectionResetError):
                try:
                    caller.flush()
                except BrokenPipeError:
                    break
            select.select([caller.sock], [], [], PATIENCE)
        else:
            pytest.fail("the end was not noticed")
        assert signal.SIGPIPE not in signal.sigpending()
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGPIPE])


def test_a_plain_caller_is_refused_with_the_remedy(ends, key):
    caller = Channel(ends[0])
    caller.queue(HELLO)
    with pytest.raises(Refused, match=r"network\.tls = true"):
        deliver(caller, Tls(key()).channel(ends[1], HELLO), 1)


def test_a_missing_key_is_named(tmp_path):
    with pytest.raises(ConfigError, match=r"TLS key, .*tls\.pem: No such file"):
        Tls(tmp_path / "tls.pem")
