"""The judge of a chaos run on separate machines: `python -m tests.chaos.judge RECORDS`.

It runs on a machine that no fault strikes. It hands out the workload, says when the ranks are to
stop, takes in each machine's records, and checks them. It takes the chaos run's workload options.

    python -m tests.chaos.judge RECORDS --listen ADDRESS --machines 5 --seconds 300
    python -m tests.chaos.apart RECORDS DIR --machine I --judge ADDRESS \\
        --seeds ... --token-file ... --listen ...

Give the second command on each machine, and again after each crash. Inject the faults yourself, and
keep them away from RECORDS. Before you destroy a machine, stop it and give its command with
`--hand-in`. After a power cut of all machines, add `--power-cuts N` with their count. With the
judge's `--job`, you may instead cut one machine's power and then kill all processes on the others.
That may take no put, so it does not count as a power cut. The clocks must agree within 0.1 s.
`python -m tests.chaos.rehearsal DIR` does all this in namespaces.
"""

import argparse
import io
import sys
import tarfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import msgspec

from gridlink.util.durable import write_whole
from tests.chaos import checker, loads, record
from tests.chaos.record import Fault
from tests.chaos.summary import verdict

PORT = 7690
_NOTICE = 8
"""Seconds of steps, within which every machine learns where the run ends."""


class Tiding(msgspec.Struct):
    """What a machine tells the judge every second."""

    machine: int
    step: int
    """Of its foremost rank."""
    disk: int
    """The bytes in its shard files."""


class Judge(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, records: Path, listen):
        super().__init__((listen, PORT), _Handler)
        self.records, self.tidings, self.finished = records, {}, set()

    def furthest(self):
        return max((tiding.step for tiding in list(self.tidings.values())), default=-1)


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self._answer((self.server.records / "workload.json").read_bytes())

    def do_POST(self):
        judge, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        if self.path == "/tiding":
            tiding = msgspec.json.decode(body, type=Tiding)
            judge.tidings[tiding.machine] = tiding
        elif self.path == "/records":
            with tarfile.open(fileobj=io.BytesIO(body)) as files:
                for file in files:
                    (judge.records / Path(file.name).name).write_bytes(
                        files.extractfile(file).read()
                    )
        else:
            judge.finished.add(int(body))
        self._answer(str(record.read_end(judge.records) or "").encode())

    def _answer(self, body):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def power_cuts(lives):
    """Each lasts from the last call before it, until every rank has joined again."""
    every = [life for found in lives.values() for life in found]
    for count in sorted({life.birth.power_cuts for life in every} - {0}):
        before = (c.began for x in every if x.birth.power_cuts < count for c in x.calls[-1:])
        joins = [
            [life.join.ended for life in found if life.join and life.birth.power_cuts == count]
            for found in lives.values()
        ]
        settled = max((found[0] for found in joins if found), default=0)
        yield Fault("power_cut", "all", max(before, default=0), settled=settled, alone=False)


def await_(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return met


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.judge", description=__doc__)
    add = parser.add_argument
    add("records", type=Path, help="a new folder, where the file `furthest` shows the step")
    add("--listen", required=True, help="this machine's address, on a network that you trust")
    add("--seconds", type=float, default=300, help="of faults, or until RECORDS/enough exists")
    add("--patience", type=float, default=120, help="seconds that the ranks then have to finish")
    add("--lost", type=float, default=120, help="timeouts.lost: longer than any fault")
    loads.add_options(parser)
    options = parser.parse_args()
    load, records = loads.chosen(options, lost=options.lost), options.records
    records.mkdir(parents=True)
    load.save(records)
    judge = Judge(records, options.listen)
    threading.Thread(target=judge.serve_forever, daemon=True).start()

    def has_had_enough():
        write_whole(records / "furthest", str(judge.furthest()).encode())
        return (records / "enough").exists()

    await_(has_had_enough, options.seconds)
    (records / "end").write_text(str(judge.furthest() + 3 + int(_NOTICE / load.step_seconds)))
    now, disk = time.time(), sum(tiding.disk for tiding in list(judge.tidings.values()))
    found, machines = {}, set(range(load.machines))
    if not await_(lambda: judge.finished == machines, options.patience):
        found["the_run_goes_on"] = [f"machines {sorted(machines - judge.finished)} did not finish"]
        (records / "end").write_text("-1")
        await_(lambda: judge.finished == machines, 15)
        (records / "end").unlink()
    found |= checker.crashes(records.glob("*.log"))
    lives = record.read_lives(records)
    rest = Fault("outside", "", now, now, now, stored=(0, disk))
    record.write_faults(records, faults := [*power_cuts(lives), rest])
    history = checker.History(load, lives, faults, record.read_end(records))
    starts = sum(log.read_text().count("starts its broker") for log in records.glob("*.log"))
    print(f"{load.machines} machines, whose brokers were started {starts} times")
    return verdict(history, found | checker.breaches(history))


if __name__ == "__main__":
    sys.exit(main())
