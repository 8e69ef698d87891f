"""Generates run files that combine features, and checks them against plain numpy under kills.

Each is run as a chain of jobs. Between them it is rewound, branched, moved, copied and edited.
"""

import argparse
import json
import logging
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from contextlib import closing
from functools import partial
from importlib import import_module
from pathlib import Path
from subprocess import CompletedProcess

import gridlink
from gridlink.cli.main import build
from gridlink.util.orphans import die_with
from gridlink.wire.folder import RunFolder
from tests.chaos import interrupts
from tests.chaos.combinations import archive, oracle
from tests.chaos.combinations.model import Model, stop_switch
from tests.chaos.combinations.scenario import ARCHIVER, MODELS, ROUND, Scenario
from tests.harness import Run, wait_until

_STOPPED, _GONE = 3, ("absent", "closed", "lost")
_USED = "gridlink.launch.rewind", "gridlink.client.link", "gridlink.client.offline.initial"
FAULTS = [
    "rank",
    "component",
    "broker",
    "broker and ranks",
    "drain",
    "pause",
    "guest",
    "interrupts",
]


class Experiment:
    def __init__(self, seed, path, uneven, archived):
        self._scenario = Scenario(seed, uneven, archived)
        self._chance, self._path = random.Random(seed), path
        self._archived_from = 0
        """A branch has no files from before its cut."""
        self._run, self._ranks = Run(path, self._scenario.text(), brokers=4), {}
        self._commands, self._first_reads = build(), {}
        """Of inputs that an edit added: a time from which no read may be left out."""
        self._file, self._partial, self._noted = open(path / "calls", "a+b", 0), b"", []  # noqa: SIM115
        self._is_doubled = False
        """Whether the last job is known to have had two copies of everything."""
        self.done = Counter()

    def close(self):
        self._file.close()
        self._kill(*self._ranks)
        while names := list(self._run.broker_processes()):
            self._run.kill_broker(*names)

    def go(self, jobs):
        scenario, chance = self._scenario, self._chance
        for job in range(jobs):
            ending = chance.choice(["end", "down", "kill and down", "power cut"])
            ending = "uneven stop" if scenario.uneven and job % 2 == 0 else ending
            ending = "end" if job == jobs - 1 else ending
            furthest = self._furthest()
            ahead = chance.randint(3, 6) if ending == "end" else 60
            scenario.end = furthest - furthest % ROUND + ahead * ROUND
            if job and chance.random() < 0.5:
                self._false_start()
            self._begin_job(editing=job > 0)
            for _ in range(chance.randint(1, 4)):
                self._wait(partial(self._is_at, self._furthest() + chance.randint(1, 14)))
                self._strike(chance.choice(FAULTS))
            self._end_job(ending, last=job == jobs - 1)
            self._between_jobs() if job < jobs - 1 else self._require_every_read()
        self._require_the_same_bits()
        if scenario.archiver:
            folder = self._run.dir / "archive"
            self.done["file"] = archive.require_every_file(scenario, folder, self._archived_from)

    def _false_start(self):
        """A job in which only some ranks start, and which is stopped at once."""
        self._say("false start")
        self._begin_job(editing=True, share=self._chance.choice([0, 0.5, 0.8, 1]))
        time.sleep(self._chance.choice([0, 0.05, 0.3, 1]))
        self._end_job(self._chance.choice(["kill and down", "power cut"]), last=False)
        self._between_jobs()

    def _begin_job(self, editing, share=None):
        scenario = self._scenario
        if editing and self._chance.random() < 0.4:
            scenario.storage = scenario.draw_storage()
        if editing and self._chance.random() < 0.6:
            self._say("edit", scenario.edit())
            if (refusal := self._up()).returncode:
                self._say("refused", refusal.stderr.strip())
                assert "Traceback" not in refusal.stderr
                scenario.undo_edit()
        assert (outcome := self._up()).returncode == 0, outcome.stderr
        present = {(n, key) for n, keys in scenario.components.items() for key in keys["inputs"]}
        self._first_reads = {key: t for key, t in self._first_reads.items() if key in present}
        for name, keys in scenario.components.items():
            for key in keys["inputs"]:
                self._first_reads.setdefault((name, key), self._furthest() + 3 if editing else 0)
            for rank in range(keys["ranks"]):
                if share is None or self._chance.random() < share:
                    self._start(name, rank)
        for rank in range(scenario.archiver["ranks"]) if scenario.archiver else ():
            if share is None or self._chance.random() < share:
                self._start(ARCHIVER, rank)
        self._is_doubled = share is None
        if self._is_doubled:
            self._wait(self._has_two_copies)

    def _up(self):
        self._run.file.write_text(self._scenario.text())
        return self._command("up", self._run.file, "--brokers", 4, "--simulate-machines")

    def _strike(self, fault):
        chance, run = self._chance, self._run
        ranks = [rank for rank in self._ranks if rank[0] != "guest"]
        components = filter(None, [*self._scenario.components.values(), self._scenario.archiver])
        if len(ranks) < sum(keys["ranks"] for keys in components):
            return
        name, broker = chance.choice(ranks)[0], chance.choice(list(run.broker_processes()))
        doomed = {
            "rank": [chance.choice(ranks)],
            "component": [rank for rank in ranks if rank[0] == name],
            "broker and ranks": chance.sample(ranks, 3),
        }.get(fault, [])
        self._say(fault, doomed, broker)
        if fault == "drain":
            assert (outcome := self._command("drain", broker)).returncode == 0, outcome.stderr
            self._wait(lambda: broker not in run.broker_processes())
        if "broker" in fault:
            run.kill_broker(broker)
            if chance.random() < 0.4:
                shutil.rmtree(run.folder.data_dir(broker))
        self._kill(*doomed)
        for rank in doomed:
            self._start(*rank)
        if "broker" in fault or fault == "drain":
            assert (outcome := self._up()).returncode == 0, outcome.stderr
        elif fault == "pause":
            run.pause_broker(broker)
            time.sleep(chance.choice([0.3, 1.5]))
            run.resume_broker(broker)
        elif fault == "guest" and ("guest", 0) not in self._ranks:
            self._start("guest", 0, {"ranks": 1, "inputs": {"seen": self._scenario.input()}})
        elif fault == "interrupts":
            switch = interrupts.switch(self._path)
            switch.unlink() if switch.exists() else switch.touch()
        self._wait(self._has_two_copies)

    def _end_job(self, ending, last):
        run = self._run
        self._say(ending)
        if ending == "end":
            self._wait(lambda: not self._ranks)
        elif ending == "power cut":
            for name in (names := list(run.broker_processes())):
                run.pause_broker(name)
            self._kill(*self._ranks)
            run.kill_broker(*names)
            if self._chance.random() < 0.5:
                return
            assert (outcome := self._up()).returncode == 0, outcome.stderr
            self._wait(lambda: not self._is_doubled or self._has_two_copies())
        elif ending == "kill and down":
            self._kill(*self._ranks)
        elif ending == "uneven stop":
            self._stop_unevenly()
        if not (self._ranks or last) and self._chance.random() < 0.3:
            self._wait(lambda: all(r.state in _GONE for r in run.status().ranks))
            self._go_back("rewind")
        assert (outcome := self._command("down")).returncode == 0, outcome.stderr
        self._wait(lambda: not self._ranks, stopped=True)
        stop_switch(self._path).unlink(missing_ok=True)

    def _stop_unevenly(self):
        """Some ranks stop by themselves, some meet an input's end, and `down` ends the rest."""

        def stops():
            return sum(call["kind"] == "early stop" for call in self._calls())

        before = stops()
        stop_switch(self._path).touch()
        self._wait(lambda: stops() > before or not any(name in MODELS for name, _ in self._ranks))
        time.sleep(self._chance.choice([0, 0.1, 0.5]))

    def _between_jobs(self):
        run, chance = self._run, self._chance
        self._misplace_disks()
        for deed in chance.sample(["rewind", "rewind", "branch", "move", "copy", "", ""], 2):
            new = self._path / f"run-{self.done.total()}"
            if deed in ("move", "copy"):
                self._say(deed)
                (shutil.move if deed == "move" else shutil.copytree)(run.dir, new)
            elif deed:
                self._go_back(deed, *[new] * (deed == "branch"))
            if new.exists():
                run.dir, run.folder = new, RunFolder(new)

    def _misplace_disks(self):
        chance, folder = self._chance, self._run.folder
        one, other = (folder.data_dir(f"b{k}") for k in chance.sample(range(4), 2))
        slip, aside = chance.choice(["lost disk", "old disk", "swap", ""]), self._path / "aside"
        old = self._path / f"old-{folder.manifest().identity.run}"
        if not (one.exists() and other.exists()):
            return
        if slip == "swap":
            self._say(slip, one.name, other.name)
            one.rename(aside), other.rename(one), aside.rename(other)
        elif slip and self._is_doubled:
            self._say(slip, one.name)
            shutil.rmtree(one)
            if slip == "old disk" and (old / one.name).exists():
                shutil.copytree(old / one.name, one)
        if not old.exists():
            shutil.copytree(folder.data_dir(""), old)

    def _go_back(self, *words):
        """To any cut that the command says it keeps."""
        listed = self._command(*words, "--to", 1).stderr
        cuts = re.findall(r"t=(\d+)", listed.partition("It keeps")[2])
        assert cuts, listed
        cut = int(self._chance.choice([*cuts, *cuts[1:], *cuts[1:]]))
        if (outcome := self._command(*words, "--to", cut)).returncode:
            reasons = "`gridlink down`", "First let them join again"
            assert words[0] == "branch" and any(r in outcome.stderr for r in reasons), (
                outcome.stderr
            )
        else:
            self._say(words[0], cut)
            self._scenario.cuts.append(cut)
            self._archived_from = cut if words[0] == "branch" else min(cut, self._archived_from)

    def _require_every_read(self):
        """In its last version, in every cell. One that a kill broke off may have been made."""
        scenario, cells = self._scenario, defaultdict(set)
        for call in self._calls():
            self.done[call["kind"]] += 1
            if call["kind"] == "get" or call.get("may_pass"):
                cells[call["who"], call["input"], call["t"], *call["version"]] |= {*call["cells"]}
        for name, component in scenario.components.items():
            for key, keys in component["inputs"].items():
                for t in (t for t in range(scenario.end) if oracle.exists(scenario, keys, t)):
                    puts = oracle.puts_of(scenario, keys, t)
                    read = cells[name, key, t, *(oracle.version(scenario, s) for s in puts)]
                    whole = len(read) == len(scenario.meshes[name].mask)
                    owed = puts[0] >= self._first_reads[name, key]
                    assert whole or not owed, f"{name} never read {key} at {t}"

    def _require_the_same_bits(self):
        """Of a cell that is read again, whatever has become of the ranks and the path."""
        first = {}
        for call in (call for call in self._calls() if call["kind"] == "get"):
            read = call["who"], call["input"], call["form"], call["t"], *call["version"]
            for field, sums in call["bits"].items():
                for cell, bits in zip(call["cells"], sums, strict=True):
                    same = first.setdefault((read, field, cell), bits) == bits
                    assert same, f"{read} has other bits now in cell {cell} of {field}"

    def _calls(self):
        *lines, self._partial = (self._partial + self._file.read()).split(b"\n")
        for line in lines:  # A kill may have torn the one before.
            self._noted.append(json.loads(line[line.rindex(b'{"kind"') :]))
        return self._noted

    def _furthest(self):
        puts = (call["t"] for call in self._calls() if call["kind"] == "put")
        return max(puts, default=self._scenario.begin)

    def _is_at(self, goal):
        return self._furthest() >= goal or not any(name in MODELS for name, _ in self._ranks)

    def _has_two_copies(self):
        status, running = self._run.status(), self._run.broker_processes()
        up = {(broker.name, broker.pid) for broker in status.brokers if broker.state == "up"}
        placed = (rank.holders for rank in status.ranks if rank.component != "guest")
        return up == {(n, p.pid) for n, p in running.items()} and all(len(h) == 2 for h in placed)

    def _start(self, name, rank, keys=None):
        parent = os.getpid()
        if (pid := os.fork()) == 0:
            status = 1
            try:
                die_with(parent)
                os.environ["GRIDLINK_BROKER"] = f"b{random.Random().randrange(4)}"
                if name == ARCHIVER:
                    words = *archive.words(rank), "--dir", self._run.dir
                    self._commands([*map(str, words)], standalone_mode=False)
                else:
                    keys = keys or self._scenario.components[name]
                    Model(self._scenario, self._path, name, rank, keys).live(self._run.dir)
                status = 0
            except gridlink.RunStopped:
                status = _STOPPED
            except BaseException as error:
                if isinstance(error, gridlink.EndOfStream) and stop_switch(self._path).exists():
                    os._exit(0)
                print(f"{name} rank {rank}:", traceback.format_exc(limit=-2), flush=True)
            finally:
                os._exit(status)
        self._ranks[name, rank] = pid

    def _kill(self, *ranks):
        for rank in ranks:
            os.kill(self._ranks[rank], signal.SIGKILL)
        for rank in ranks:
            os.waitpid(self._ranks.pop(rank), 0)

    def _wait(self, condition, stopped=False):
        def met():
            for rank, pid in list(self._ranks.items()):
                if (ended := os.waitpid(pid, os.WNOHANG))[0]:
                    del self._ranks[rank]
                    status = os.waitstatus_to_exitcode(ended[1])
                    assert status in (0, _STOPPED * stopped), f"{rank} ended with {status}"
            return condition()

        wait_until(met, 60)

    def _command(self, *words):
        """In a fork, which spares it the start of Python."""
        words, errors = [*map(str, words), "--dir", str(self._run.dir)], self._path / "errors"
        if (pid := os.fork()) == 0:
            with errors.open("w") as sys.stderr, open(os.devnull, "w") as sys.stdout:
                try:
                    self._commands(words, standalone_mode=False)
                except BaseException as error:
                    known = isinstance(error, gridlink.GridlinkError)
                    print(error if known else traceback.format_exc(), file=sys.stderr, flush=True)
                    os._exit(1)
            os._exit(0)
        return CompletedProcess(words, os.waitpid(pid, 0)[1], stderr=errors.read_text())

    def _say(self, deed, *details):
        self.done[deed] += 1
        with open(self._path / "story", "a") as story:
            print(time.strftime("%H:%M:%S"), f"t={self._furthest()}", deed, *details, file=story)


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.combinations", description=__doc__)
    parser.add_argument("--first", type=int, default=1, help="seed")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="in each chain")
    uneven = "ranks over land, and models that stop at different steps and close in `finally`"
    parser.add_argument("--uneven", action="store_true", help=uneven)
    parser.add_argument("--archive", action="store_true", help="and check an archiver's files")
    options, done, failed = parser.parse_args(), Counter(), []
    _loaded = gridlink.join, gridlink.attach, [*map(import_module, _USED)]
    logging.disable(logging.WARNING)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for seed in range(options.first, options.first + options.seeds):
        path = Path(tempfile.mkdtemp(prefix=f"gridlink-combination-{seed}-"))
        try:
            with closing(Experiment(seed, path, options.uneven, options.archive)) as experiment:
                experiment.go(options.jobs)
            logs = b"".join(log.read_bytes() for log in path.glob("*/logs/*.log"))
            assert b"Traceback" not in logs, "a broker logged a traceback"
            shutil.rmtree(path)
            done += experiment.done
            print(f"Seed {seed} held.", flush=True)
        except (AssertionError, gridlink.GridlinkError):
            print(f"BREACH in {path}:", traceback.format_exc(limit=-3), flush=True)
            failed.append(seed)
    print(", ".join(f"{count} {deed}" for deed, count in done.most_common()))
    print(f"FAILED: {failed}" if failed else "Every promise held.")
    return bool(failed)


sys.exit(main())
