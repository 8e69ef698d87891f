"""A rank in a process of its own, whose calls a test makes one by one, and which it can kill."""

import socket
from functools import partial
from multiprocessing.connection import Client, Connection

import gridlink


def serve(address, component, options):
    with Client(address) as test:
        try:
            link = gridlink.join(component, **options)
        except gridlink.GridlinkError as error:
            return test.send((None, error))
        test.send((None, None))
        while True:
            name, arguments, keywords = test.recv()
            try:
                found = getattr(link, name)
                test.send((found(*arguments, **keywords) if callable(found) else found, None))
            except gridlink.GridlinkError as error:
                test.send((None, error))


class Puppet:
    """Stands for the link of a rank in another process."""

    def __init__(self, run, component, rank, broker, options):
        self.component, self.rank = component, rank
        address = f"\0{run.dir.stat().st_ino}-{id(self)}"
        with socket.create_server(address, family=socket.AF_UNIX) as listener:
            self.process = run.spawn(serve, address, component, options, rank=rank, broker=broker)
            self._connection = Connection(listener.accept()[0].detach())
        self.kill, self.pause = self.process.kill, self.process.pause
        self.resume, self.pid = self.process.resume, self.process.pid
        self._answer()

    @property
    def restart_time(self):
        return self._call("restart_time")

    def __getattr__(self, name):
        return partial(self._call, name)

    def _call(self, name, *arguments, **keywords):
        self._connection.send((name, arguments, keywords))
        return self._answer()

    def _answer(self):
        value, error = self._connection.recv()
        if error:
            raise error
        return value
