"""The faults. Each strikes, yields while it lasts, and is then undone.

They come in rounds. A round destroys one broker's memory or disk at most, among any number of
pauses, cuts and restarts of ranks, and the next begins only when two copies are back.
"""

import math
import random
import shutil
import signal
import subprocess
import time
from itertools import product

import numpy as np

from gridlink.client import admin
from gridlink.config.runfile import load
from gridlink.edits.handover import carry_over
from gridlink.folder import locks
from gridlink.launch.local import is_alive
from gridlink.launch.recover import recover
from gridlink.wire import stamp
from gridlink.wire.identity import Identity, new_id
from tests.chaos import interrupts
from tests.chaos.cluster import PATIENCE, PORT, Breakdown, send

_BEYOND = 20
"""More steps than the models can take on what they have already been sent or allowed."""
_A_WHILE = 3
"""Seconds more, for faults that must be stumbled on."""


class Faults:
    def __init__(self, cluster, chance: random.Random):
        self._cluster, self._chance = cluster, chance

    # Faults that destroy a copy.

    def kill_broker(self, machine):
        cluster = self._cluster
        broker, *members = cluster.processes(machine, ranks=False)
        cluster.brokers.pop(machine).kill()
        yield
        cluster.wait("etcd to die with its broker", lambda: not any(map(is_alive, members)))
        broker.wait()
        self._restart(machine)

    def terminate_broker(self, machine):
        broker = self._cluster.brokers.pop(machine)
        broker.terminate()
        yield
        send([broker], signal.SIGCONT)
        self._await_exit(broker)
        self._restart(machine)

    def crash_machine(self, machine):
        """Its ranks die too, and nobody is told. They come back there or on another machine."""
        cluster = self._cluster
        paths = self._both_ways([machine], cluster.machines) if cluster.network else []
        if paths:
            cluster.network.cut(paths)
        cluster.kill(machine)
        ranks = [rank for rank, place in cluster.where.items() if place == machine]
        spare = self._chance.choice([m for m in cluster.machines if m != machine])
        if moved := self._chance.random() < 0.3 and ranks:
            cluster.start_ranks(spare, ranks)
        yield
        if paths:
            cluster.network.heal(paths)
        self._restart(machine)
        if not moved:
            cluster.start_ranks(machine)

    def drain(self, machine):
        cluster = self._cluster
        if machine in cluster.voters:  # Until then the drain is refused.
            cluster.wait("the seeds to vote", cluster.seeds_vote)
        broker = cluster.brokers.pop(machine)
        try:
            admin.drain(cluster.folders[machine - 1], cluster.names[machine], PATIENCE)
        except BaseException:
            cluster.brokers[machine] = broker  # It is still to be killed at the end.
            raise
        self._await_exit(broker)
        yield
        self._restart(machine)

    def lose_two_in_turn(self, machine):
        """The second loss comes as soon as two copies are said to be back."""
        cluster = self._cluster
        began = time.monotonic()
        cluster.kill(machine, ranks=False)
        cluster.wait("two copies", cluster.has_two_copies)
        print(f"    two copies are back after {time.monotonic() - began:.2f} s", flush=True)
        second = self._chance.choice(
            [m for m in cluster.machines if m not in (*cluster.voters, machine)]
        )
        cluster.kill(second, ranks=False)
        yield
        self._restart(machine)
        self._restart(second)

    def foreign_disk(self, machine):
        """It comes back with the same files, but as another run with the same token left them.

        Half the time the machine's folder has forgotten its run, so the coordinator must judge.
        """
        cluster, disk = self._cluster, self._cluster.disk(machine)
        cluster.kill(machine, ranks=False)
        stamp.write(disk, stamp.Stamp(Identity(new_id()), stamp.read(disk).seal))
        if self._chance.random() < 0.5:
            cluster.folders[machine].run_id_file(cluster.names[machine]).unlink(missing_ok=True)
        before, log = _contents(disk), cluster.path / "logs" / "foreign.log"
        log.write_text("")
        stranger = cluster.start_broker(machine, cluster.folders[machine].path, log)
        yield
        cluster.wait("a foreign disk to be refused", lambda: stranger.poll() is not None)
        if "belongs to another run" not in log.read_text():
            raise Breakdown(f"{log} does not say that the disk is foreign")
        if _contents(disk) != before:
            raise Breakdown(f"the foreign disk of {cluster.names[machine]} was changed")
        shutil.rmtree(disk)
        cluster.start_brokers(machine)

    def restart_on_stuck_disk(self, machine):
        """The run must go on while its new broker hangs."""
        cluster = self._cluster
        cluster.kill(machine, ranks=False)
        with cluster.disks[machine].frozen():
            cluster.launch_brokers(machine)
            beyond = cluster.furthest() + _BEYOND // 4
            yield
            cluster.wait("the run to go on", lambda: cluster.furthest() > beyond)
        cluster.await_brokers(machine)

    def fail_disk(self, machine):
        """Its file system drops what was not synced, and every call to it fails from then on."""
        cluster = self._cluster
        cluster.disks[machine].lose_power()
        beyond = cluster.furthest() + _BEYOND // 4
        yield
        cluster.wait("the run to go on", lambda: cluster.furthest() > beyond)
        cluster.kill(machine)
        cluster.start_brokers(machine)
        cluster.start_ranks(machine)

    def abort_step(self, machine):
        """Both holders of a shard die at once, as when srun aborts a step that their nodes share.

        One of the machines may have crashed. The other machines' ranks must go on with no error.
        """
        cluster = self._cluster
        pairs = {tuple(rank.holders) for rank in cluster.wait("a status", cluster.status).ranks}
        own = [pair for pair in sorted(pairs) if cluster.names[machine] in pair]
        holders = [*map(cluster.names.index, self._chance.choice(own or sorted(pairs)))]
        crashed = self._chance.sample(holders, self._chance.randint(0, 1))
        print(f"    {holders} die, and the machines {crashed} crash", flush=True)
        send(cluster.processes(*holders, ranks=False), signal.SIGSTOP)
        cluster.kill(*crashed)
        cluster.kill(*holders, ranks=False)
        yield
        cluster.start_brokers(*holders)
        for each in crashed:
            cluster.start_ranks(each)

    # Faults that destroy none.

    def copy_folder(self, machine):
        """The live folder is copied, and its brokers are started. No original may end for it."""
        cluster, copy = self._cluster, self._cluster.path / "copy"
        source = cluster.folders[machine].path
        subprocess.run(["cp", "-a", source, copy], stderr=subprocess.DEVNULL)
        machines = [machine] if cluster.network else cluster.machines
        copies = [cluster.start_broker(m, copy, cluster.path / "copy.log") for m in machines]
        yield
        until = time.monotonic() + _A_WHILE
        cluster.wait("the copy to do its worst", lambda: time.monotonic() > until)
        print(f"    {sum(c.poll() is None for c in copies)} brokers of the copy ran", flush=True)
        send(copies, signal.SIGTERM)
        for broker in copies:
            self._await_exit(broker)
        shutil.rmtree(copy)

    def pause_broker(self, machine):
        """Its etcd member, if it has one, goes on."""
        yield from self._pause(self._cluster.processes(machine, ranks=False)[:1])

    def pause_machine(self, machine):
        yield from self._pause(self._cluster.processes(machine))

    def cut_off(self, machine):
        yield from self._cut(self._both_ways([machine], self._cluster.machines))

    def deafen(self, machine):
        yield from self._cut([(m, machine) for m in self._cluster.machines if m != machine])

    def mute(self, machine):
        yield from self._cut([(machine, m) for m in self._cluster.machines if m != machine])

    def cut_one_link(self, machine):
        other = self._chance.choice([m for m in self._cluster.machines if m != machine])
        yield from self._cut(self._both_ways([machine], [other])[: self._chance.choice([1, 2])])

    def split(self, machine):
        others = [m for m in self._cluster.machines if m != machine]
        self._chance.shuffle(others)
        half = len(others) // 2
        yield from self._cut(
            self._both_ways([machine, *others[1:half]], [others[0], *others[half:]])
        )

    def lose_packets(self, machine):
        """One machine, or every machine, loses a share of what it is sent."""
        cluster, percent = self._cluster, self._chance.choice([2, 10, 25])
        machines = self._chance.choice([[machine], cluster.machines])
        print(f"    {len(machines)} machines lose {percent}% of their packets", flush=True)
        for lossy in machines:
            cluster.network.lose(lossy, percent)
        yield
        time.sleep(_A_WHILE)
        for lossy in machines:
            cluster.network.lose(lossy, 0)

    def fill_disk(self, machine):
        """Its etcd member, if it has one, has no room either."""
        filler = self._cluster.disks[machine].fill()
        yield
        time.sleep(_A_WHILE)
        filler.unlink()

    def slow_link(self, machine):
        """One machine's link, or every machine's, carries next to nothing."""
        cluster = self._cluster
        machines = self._chance.choice([[machine], [machine], cluster.machines])
        for slow in machines:
            cluster.network.limit(slow, 4)
        yield
        time.sleep(_A_WHILE)
        for slow in machines:
            cluster.network.limit(slow, 0)

    def starve_broker(self, machine):
        """It runs for a twentieth of the time."""
        broker = self._cluster.processes(machine, ranks=False)[:1]
        for _ in range(25):
            send(broker, signal.SIGSTOP)
            time.sleep(0.19)
            send(broker, signal.SIGCONT)
            time.sleep(0.01)
        yield

    def stick_disk(self, machine):
        """Every write to it blocks, also those of its etcd member, if it has one."""
        with self._cluster.disks[machine].frozen():
            yield
            time.sleep(_A_WHILE)

    def suspend_all(self, _):
        """Every process is frozen for longer than `lost`."""
        cluster = self._cluster
        processes = [each for m in cluster.machines for each in cluster.processes(m)]
        send(processes, signal.SIGSTOP)
        yield
        time.sleep(cluster.workload.lost + 1)
        send(processes, signal.SIGCONT)

    def lose_quorum(self, machine):
        """Two voters lose etcd's files and nothing else. The operator recovers from the third."""
        cluster = self._cluster
        survivor = cluster.voters[machine % len(cluster.voters)]
        for seed in set(cluster.voters) - {survivor}:
            members = cluster.processes(seed, ranks=False)[1:]
            send(members, signal.SIGSTOP)
            (cluster.disk(seed) / "etcd/disk").rename(cluster.disk(seed) / "etcd/lost")
            send(members, signal.SIGKILL)
            shutil.rmtree(cluster.disk(seed) / "etcd/lost")
        yield
        time.sleep(_A_WHILE)
        recover(cluster.folders[survivor])

    def lasting_cut(self, machine):
        """Two machines stay cut from each other until the run has found a way round."""
        cluster = self._cluster
        spared = machine, cluster.coordinator()
        pair = machine, self._chance.choice([m for m in cluster.machines if m not in spared])
        paths = self._both_ways(pair[:1], pair[1:])[: self._chance.choice([1, 2])]
        cluster.network.cut(paths)
        beyond = cluster.furthest() + _BEYOND
        yield
        cluster.wait(
            f"the run to go round the cut of {paths}",
            lambda: cluster.furthest() > beyond or self._has_no_way_round(pair),
        )
        print(f"    {paths} were cut, {cluster.furthest() - beyond + _BEYOND} steps", flush=True)
        cluster.network.heal(paths)

    def _has_no_way_round(self, pair):
        """None is promised to the coordinator, or from a rank that has moved to its holders."""
        cluster = self._cluster
        if (status := cluster.status()) is None:
            return False
        names = {cluster.names[machine] for machine in pair}
        if any(broker.coordinator and broker.name in names for broker in status.brokers):
            return True
        holders = {(r.component.split("-")[0], r.rank): set(r.holders) for r in status.ranks}
        return any(
            holders.get(rank, set()) & names - {cluster.names[machine]}
            for rank, machine in cluster.where.items()
            if machine in pair and rank not in cluster.workload.share(machine)
        )

    # Faults of ranks.

    def kill_rank(self, rank):
        send(self._cluster.rank_processes(rank), signal.SIGKILL)
        yield

    def block_ranks(self, _):
        """One machine's ranks cannot reach their far holder, until the run has gone on."""
        cluster, ocean = self._cluster, ("ocean", 0)
        ranks = cluster.wait("a status", cluster.status).ranks
        names = next(rank.holders for rank in ranks if (rank.component, rank.rank) == ocean)
        holders = [cluster.names.index(name) for name in names]
        if len(holders) < 2:
            yield
            return
        near, far = holders
        cluster.network.shut(far, PORT, near, but_for=cluster.brokers[near].pid)
        beyond = cluster.furthest() + _BEYOND
        yield
        cluster.wait("the ranks to go round", lambda: cluster.furthest() > beyond)
        cluster.network.shut(far, PORT)

    def pause_rank(self, rank):
        yield from self._pause(self._cluster.rank_processes(rank))

    def interrupt_calls(self, _):
        """Signal handlers raise inside all Python ranks' puts and gets, which are made again."""
        switch = interrupts.switch(self._cluster.records)
        switch.touch()
        yield
        time.sleep(_A_WHILE)
        switch.unlink(missing_ok=True)

    def roll_back(self, rank):
        """All ranks of the component start again."""
        cluster = self._cluster
        ranks = [other for other in cluster.where if other[0] == rank[0]]
        send(cluster.rank_processes(*ranks), signal.SIGKILL)
        yield

    def replace_rank(self, rank):
        """A frozen rank is started again elsewhere, and then wakes up."""
        cluster = self._cluster
        zombie, machine = cluster.rank_processes(rank), self._chance.choice(cluster.machines)
        send(zombie, signal.SIGSTOP)
        if zombie:
            cluster.start_ranks(
                machine if machine in cluster.brokers else cluster.where[rank], [rank]
            )
        yield
        if cluster.rank_processes(rank) in ([], zombie):
            send(zombie, signal.SIGTERM)
        send(zombie, signal.SIGCONT)

    def abandon_rank(self, rank):
        """A producer stays dead until another rank's call has failed for it."""
        cluster, began = self._cluster, time.time()
        send(cluster.rank_processes(rank), signal.SIGTERM)
        yield
        cluster.wait(
            f"PeerLost, with {rank} dead",
            lambda: any(
                p.error == "PeerLost" and p.failed_at > began for p in cluster.progress().values()
            ),
        )
        cluster.start_ranks(cluster.where[rank], [rank])

    def abandon_guest(self, rank):
        """A guest stays dead until the run has dropped it, which must fail nobody's call."""
        cluster = self._cluster
        send(cluster.wait("a guest", lambda: cluster.rank_processes(rank)), signal.SIGTERM)
        beyond = cluster.furthest() + _BEYOND
        yield
        cluster.wait(f"the run to go on without {rank}", lambda: cluster.furthest() > beyond)
        cluster.start_ranks(cluster.where[rank], [rank])

    # Faults of the whole run. The machine given may get another disk meanwhile.

    def down_and_up(self, machine):
        yield from self._between_jobs(machine)
        self._cluster.start_all()

    def down_and_redecompose(self, machine):
        """As `gridlink up --redecompose` does before it starts the brokers."""
        cluster, folder = self._cluster, self._cluster.folders[0]
        models = [each for each in cluster.workload.components.values() if not each.guest]
        period = math.lcm(*(each.checkpoint_every or 1 for each in models))
        furthest = max(each.step for each in cluster.progress().values())
        (halt := cluster.records / f"halt-{((furthest + 12) // period + 1) * period}").mkdir()
        ranks = sum(each.ranks for each in models)
        cluster.wait("the ranks to draw level", lambda: len([*halt.iterdir()]) == ranks)
        yield from self._between_jobs(machine, halt)
        with locks.turn(folder):
            carry_over(load(cluster.records / "run.toml"), folder, new_cells=True)
        cluster.layout += 1
        cluster.start_all()

    def down_in_failover(self, machine):
        """The power fails as soon as the run is down, which must lose nothing."""
        cluster = self._cluster
        self._lose_first(machine)
        self._down()
        cluster.kill(*cluster.machines)
        yield
        self._change_disk(machine)
        cluster.start_all()

    def down_on_stuck_disk(self, machine):
        """`down` must leave two copies elsewhere. The power then fails, and another disk too."""
        cluster = self._cluster
        other = self._chance.choice(
            [m for m in cluster.machines if m not in (*cluster.voters, machine)]
        )
        with cluster.disks[machine].frozen():
            time.sleep(self._chance.choice([0, 0.5, 2]))
            admin.stop(cluster.folders[other], PATIENCE)
            send(cluster.processes(*cluster.machines), signal.SIGSTOP)
        cluster.kill(*cluster.machines)
        yield
        shutil.rmtree(cluster.disk(other))
        cluster.start_all()

    def power_cut(self, machine):
        cluster = self._cluster
        cluster.kill(*cluster.machines)
        cluster.power_cuts += 1
        yield
        if machine is not None:
            self._change_disk(machine)
        cluster.start_all()

    def power_cut_in_failover(self, machine):
        self._lose_first(machine)
        yield from self.power_cut(machine)

    def power_cut_twice(self, machine):
        """The second comes while the run recovers from the first."""
        for _ in self.power_cut(machine):
            pass
        time.sleep(self._chance.uniform(0, 3))
        yield from self.power_cut(None)

    def kill_job(self, machine):
        """The machine crashes, and the scheduler then kills every other process. That is no power
        cut, so the checker lets it take no put."""
        self._end_job(machine)
        yield
        self._change_disk(machine)
        self._cluster.start_all()

    def kill_job_twice(self, machine):
        """The same machine crashes again while the run recovers from the first."""
        self._end_job(machine)
        self._cluster.start_all()
        time.sleep(self._chance.uniform(0, 3))
        yield from self._end_job_for_a_while(machine)

    def kill_job_with_a_full_disk(self, machine):
        """Any machine may be the one that crashes."""
        cluster = self._cluster
        filler = cluster.disks[machine].fill()
        time.sleep(self._chance.choice([0.05, 0.5, _A_WHILE]))
        self._end_job(self._chance.choice(cluster.machines))
        yield
        filler.unlink(missing_ok=True)
        cluster.start_all()

    def kill_job_with_a_stuck_disk(self, machine):
        """Any machine may be the one that crashes."""
        cluster = self._cluster
        with cluster.disks[machine].frozen():
            time.sleep(self._chance.choice([0.05, 0.5, _A_WHILE]))
            send(cluster.processes(*cluster.machines), signal.SIGSTOP)
        yield from self._end_job_for_a_while(self._chance.choice(cluster.machines))

    def kill_job_with_a_failed_disk(self, machine):
        self._cluster.disks[machine].lose_power()
        time.sleep(self._chance.choice([0.05, 0.5, _A_WHILE]))
        yield from self._end_job_for_a_while(machine)

    def _end_job_for_a_while(self, machine):
        self._end_job(machine)
        yield
        self._cluster.start_all()

    def _end_job(self, machine):
        cluster = self._cluster
        cluster.kill(machine)
        time.sleep(self._chance.choice([0, 0, 0.05, 0.3, 2]))
        cluster.kill(*cluster.machines, has_power=True)

    def _between_jobs(self, machine, halt=None):
        cluster = self._cluster
        self._down()
        if halt:
            shutil.rmtree(halt)
        cluster.wait("the ranks to hear of the stop", lambda: not cluster.ranks_running())
        yield
        self._change_disk(machine)

    def _lose_first(self, machine):
        self._cluster.kill(machine, ranks=False)
        time.sleep(self._chance.choice([0.005, 0.02, 0.1, 1]))

    def _down(self):
        cluster = self._cluster
        running = dict(cluster.brokers)
        admin.stop(cluster.folders[self._chance.choice(list(running))], PATIENCE)
        cluster.brokers = {}
        try:
            cluster.wait("all to stop", lambda: all(b.poll() is not None for b in running.values()))
        finally:
            cluster.brokers = {m: broker for m, broker in running.items() if broker.poll() is None}

    def _restart(self, machine):
        self._change_disk(machine)
        self._cluster.start_brokers(machine)

    def _change_disk(self, machine):
        cluster = self._cluster
        disk = self._chance.choice(["good", "good", "old", "empty", "damaged"])
        print(f"    {cluster.names[machine]} gets its disk back {disk}", flush=True)
        if disk == "old":
            cluster.restore_disk(machine)
        elif disk == "empty":
            shutil.rmtree(cluster.disk(machine))
        elif disk == "damaged":
            for pattern in ("*.shard", "etcd/disk/member/snap/db"):
                for path in cluster.disk(machine).glob(pattern):
                    _damage(path)
        if disk != "good" and cluster.disks:
            cluster.disks[machine].sync()

    def _await_exit(self, broker):
        self._cluster.wait("a broker to exit", lambda: broker.poll() is not None)
        time.sleep(0.05)

    def _pause(self, processes):
        send(processes, signal.SIGSTOP)
        yield
        send(processes, signal.SIGCONT)

    def _cut(self, paths):
        self._cluster.network.cut(paths)
        yield
        self._cluster.network.heal(paths)

    @staticmethod
    def _both_ways(these, those):
        pairs = [(one, other) for one, other in product(these, those) if one != other]
        return pairs + [(other, one) for one, other in pairs]


def _contents(disk):
    """etcd's member is not the run's to judge: it finds by itself whether its disk is foreign."""
    return {path: path.read_bytes() for path in (disk / stamp.FILE, *disk.glob("*.shard"))}


def _damage(path):
    """Four bits. Half are in bytes that are not zero, since most of etcd's file is unused."""
    content = np.fromfile(path, np.uint8)
    if len(used := np.flatnonzero(content)):
        content[[*random.choices(used, k=2), *random.choices(range(len(content)), k=2)]] ^= 0x10
        content.tofile(path)
