"""One life of a rank: a model that uses the production client, and tells the referee all."""

from math import inf

import numpy as np

from gridlink import errors
from gridlink.client.join import enter
from gridlink.client.net.discovery import RunLocator
from gridlink.wire import messages as m
from gridlink.wire.segment import _VALUE
from tests.simulator.clock import Breach, Process, Thread, sleep
from tests.simulator.port import Port
from tests.simulator.preemption import Interrupt
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, UNREAD


class Rank(Process):
    def __init__(self, world, key, variant):
        """Lives of one variant put the same values."""
        self._home = world.scenario.homes[key]
        super().__init__(world.clock, f"{key[0]}.{key[1]}", world.machine(self._home))
        self._world, self._random, self._referee = world, world.random, world.referee
        self.key, self._variant = key, variant
        self._spec = self._referee.specs[key[0]]
        self.link = self.error = None
        self.superseded = self.finished = self.is_closing = False
        self.returns = False
        """It has ended, and its next life is on its way."""
        self._getting = self._unredeemed = None
        self._has_put = self._has_differed = False
        self.generation = 0
        self.born, self._saved_before = world.clock.now, self._referee.saved[key]
        self._referee.attempts.starts(self)
        Thread(self, self._live)

    def _live(self):
        try:
            self.link = self._call(self._join)
            with self.link:
                self._step_through()
                self._referee.attempts.passes(self)
                self._referee.closes(self.key)
                self._world.await_close(self)
                self.is_closing = True
                if self._has_differed:  # Or else its close would pass for giving up.
                    self._call(self.link.vouch)
            self.finished = True
            is_stopped = self._world.fenced == inf  # Its close has then left the disks to `down`.
            if not (is_stopped or self.key[0] in self._world.detached):
                self._referee.closed(self.key, self.generation)
        except errors.GridlinkError as error:
            self._judge(error)
            self.error = type(error)
        self.kill(abruptly=False)

    def _join(self):
        world, (name, number) = self._world, self.key
        port = Port(world.network, world.scenario.window, self._sends)
        directory = RunLocator(world.folder, world.folder.manifest(), self._home)
        geometry, before = world.scenario.geometry, self._referee.checkpoints[name]
        grid, mine = geometry.grid(name), geometry.cells(name, self._spec.ranks, number)
        link = enter(port, directory, name, self._spec, number, grid, mine, None, name == "guest")
        self.generation = link._session.generation
        self._unbegun = self._referee.unbegun() if link._session.life == 1 else None
        self._referee.joined(self.key, self.generation, link.restart_time, before)
        self._referee.attempts.passes(self, link.restart_time)
        self._world.happened(self, "join", 0)
        return link

    def _sends(self, message):
        """A join vouches for the puts before its restart time, and may do so before it returns."""
        if isinstance(message, m.Join):
            self._referee.attempts.passes(self, message.restart_time)

    def _first_put(self):
        """Like `_first_get`, it is any that the interface allows."""
        unsaved = self._call(self.link.next_time, OUTPUT)
        known = self._saved_before if self.superseded else inf  # Not its successors' puts.
        self._referee.resumes_puts(self.key, unsaved, known)
        if self._goes_back():
            return self.link.restart_time
        return max(0, unsaved - self._random.choice([0, 1, 3]))

    def _goes_back(self):
        return self._spec.checkpoint_every and not self._world.scenario.own_records

    def _first_get(self, name):
        if self._goes_back():
            return self.link.restart_time
        time, reader = self._call(self.link.next_time, name), (*self.key, name)
        if self.key[0] == "guest":
            if self._unbegun is not None and not self.superseded:
                self._referee.guest_begins(reader, time, self._unbegun)
            return time
        self._referee.resumes_gets(reader, time)
        if not (self.superseded or self._world.beyond or self.key[0] in self._world.detached):
            self._referee.repeats_one_at_most(reader, time)
        self._world.happened(self, "resumes", time)
        resume = self._random.choice(self._world.scenario.resumes)
        if resume == "told" or not self._world.keeps_last_read(reader):
            return time
        own = self._referee.asked[reader] + self._spec.inputs[name].every * (resume == "next")
        if own <= time or self._spec.checkpoint_every:
            return own
        self._require_refusal(name, own)
        return time

    def _require_refusal(self, name, time):
        """Without checkpoints, no first get may pass `next_time`, even if the rank knows better."""
        try:
            self._call(self.link.get, name, time)
        except errors.UsageError:
            return
        raise Breach("skipped", f"{self} began {name} at {time}, which is past its next_time")

    def _step_through(self):
        link, scenario, every = self.link, self._world.scenario, self._spec.checkpoint_every
        firsts = {OUTPUT: self._first_put()} if self._spec.outputs else {}
        firsts |= {name: self._first_get(name) for name in self._spec.inputs}
        start = min(firsts.values())
        self._referee.attempts.passes(self, start)
        for time in range(start, scenario.steps):
            if every and time % every == 0 and time > start:
                self._checkpoint(time)
            self._perhaps_redeem()
            for name, first in firsts.items():
                if time >= first and link.due(name, time):
                    self._put(time) if name == OUTPUT else self._get(name, time)
                if name == OUTPUT and UNREAD in self._spec.outputs:
                    self._put_unread(time)
            sleep(self._random.uniform(0, 2 * scenario.pace) if self._spec.outputs else 1e-3)
        if self.key[0] == "archive" and self._referee.needs((*self.key, INPUT)):
            self._read_past_the_end(max(firsts[INPUT], scenario.steps))

    def _checkpoint(self, time):
        self._referee.offers_checkpoint(self.key, time)
        wait = self._world.scenario.awaits_checkpoints
        receipt = self._call(self.link.checkpoint, time, wait)
        if self._unredeemed:
            self._checkpointed(self._unredeemed[0])
        if wait:
            self._checkpointed(time)
        else:
            self._unredeemed = time, receipt
            self._world.happened(self, "began checkpoint", time)

    def _perhaps_redeem(self):
        if self._unredeemed and self._random.random() < 0.2:
            self._call(self._unredeemed[1].wait)
            self._checkpointed(self._unredeemed[0])

    def _checkpointed(self, time):
        self._unredeemed = None
        if not self.superseded:
            self._referee.checkpointed(self.key, time, self.generation)
        self._world.happened(self, "checkpoint", time)

    def _put(self, time):
        piece = *self.key, time
        values = self._referee.offers(piece, self._variant)
        self._referee.attempts.offers(self, time, self._variant)
        try:
            wait = self._random.choice(self._world.scenario.waits)
            self._call(self.link.put if wait else self._put_early, OUTPUT, time, {FIELD: values})
            same = True
        except errors.ReplayMismatch:
            same = False
        self._has_put, self._has_differed = True, not same
        self._referee.attempts.passes(self, time + 1)
        self._referee.acknowledged(piece, self._variant, same, self.generation)
        self._world.happened(self, "put", time)
        sleep(1e-4)

    def _put_unread(self, until):
        blank = {FIELD: np.zeros(self.link.cell_shapes[""])}
        for time in range(self._call(self.link.next_time, UNREAD), until + 1):
            self._referee.attempts.passes(self)
            self._call(self.link.put, UNREAD, time, blank)

    def _put_early(self, output, time, fields):
        receipt = self.link.put(output, time, fields, wait=False)
        sleep(self._random.uniform(0, self._world.scenario.pace))
        self._despite_interrupts(receipt.wait)

    def _get(self, name, time):
        referee, reader = self._referee, (*self.key, name)
        referee.asked[reader] = max(referee.asked[reader], time)
        if not (self._spec.checkpoint_every and self._has_put):  # It has asked `next_time`.
            referee.attempts.passes(self)
        self._getting, replaced = (name, time), self._is_replaced()
        out = {FIELD: np.zeros(self.link.cell_shapes[""])} if time % 3 == 1 else None
        try:
            timeout = self._random.choice(self._world.scenario.timeouts)
            frame = self._call(self._get_into, name, time, timeout, out)
        except errors.Timeout:
            frame = self._call(self._get_into, name, time, None, out)
        self._getting = None
        if replaced:
            raise Breach(
                "zombie", f"{self} began to get {name} at {time} after a later life joined"
            )
        referee.got(reader, time, frame, self.generation)
        if not (self.key[0] == "guest" or self._world.beyond):
            life = self.link._session.life
            referee.marks_duplicates(reader, time, life, frame.repeated, self.generation)
        self._world.happened(self, "get", time)

    def _get_into(self, name, time, timeout, out):
        before = out and out[FIELD].tobytes()
        try:
            return self.link.get(name, time, timeout, out)
        except errors.GridlinkError as error:
            if out and out[FIELD].tobytes() != before:
                raise Breach("wrong", f"{self} changed its array, and raised {error!r}") from error
            raise

    def _is_replaced(self):
        links = (each.link for each in self._world.rank_lives if each.key == self.key and each.link)
        same = (link for link in links if link.component == self.link.component)
        return any(link._session.life > self.link._session.life for link in same)

    def _read_past_the_end(self, time):
        coupling = self.link.couplings[INPUT]
        time = max(coupling.round_up(time), coupling.first)
        try:
            while True:
                self._get(INPUT, time)
                time += coupling.input.every
        except errors.EndOfStream:
            self._referee.ended((*self.key, INPUT))
            if coupling.window(time)[1] < self._world.scenario.steps:
                raise

    def _call(self, function, *arguments):
        """A call that timed out changed nothing, so it is tried again."""
        while True:
            try:
                return self._despite_interrupts(function, *arguments)
            except (errors.PeerLost, errors.NotSaved) as error:
                if self.superseded or self._world.beyond:
                    raise
                self._judge(error)
                self._world.happened(self, type(error).__name__, str(error))
                sleep(0.5)

    def struck(self, place):
        """A get that has noted its read has all but returned, whatever happens next."""
        self._world.note(f"{self} is struck in {place}")
        segment = self.link._session.segment
        if self._getting:
            name, time = self._getting
            cursor = self.link._inputs[name].cursor
            noted = segment.words[cursor.word] & _VALUE if segment else 0
            if max(noted, cursor.next or 0) > time:
                self._referee.noted[*self.key, name].add(time)

    def _despite_interrupts(self, function, *arguments):
        while True:
            try:
                return function(*arguments)
            except Interrupt:
                self._world.happened(self, "interrupted", arguments[:2])
                sleep(self._random.choice([0, 0, 0.01, 1.5]))

    def _judge(self, error):
        if not self._world.entitled(self, error):
            raise Breach("error", f"{type(error).__name__}: {error}") from error
