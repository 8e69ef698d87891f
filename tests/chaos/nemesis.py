"""Draws rounds of faults from a seed, and sees the run recover from each."""

import os
import random
import signal
import time
from itertools import product

from gridlink.launch.local import is_alive
from tests.chaos import record
from tests.chaos.cluster import PATIENCE, SEEDS, Breakdown, send
from tests.chaos.faults import Faults
from tests.chaos.record import Fault

LOSSES = {"kill_broker": 10, "crash_machine": 7, "terminate_broker": 2}
PAUSES = {"pause_broker": 4, "pause_machine": 3}
CUTS = {"cut_off": 4, "deafen": 2, "mute": 2, "cut_one_link": 3, "split": 2}
RANKS = {"kill_rank": 5, "roll_back": 3, "pause_rank": 2, "replace_rank": 3}
SIGNALS = {"interrupt_calls": 4}
SOLOS = {"drain": 2, "lose_two_in_turn": 3, "down_and_up": 3, "power_cut": 3}
SOLOS |= {
    "down_in_failover": 1,
    "power_cut_in_failover": 2,
    "power_cut_twice": 1,
    "abandon_rank": 1,
}
"""These wait for the run to act, so nothing else strikes meanwhile."""
KINDS = LOSSES | PAUSES | CUTS | RANKS | SIGNALS | SOLOS
EXTRAS = {"lasting_cut": 5, "abandon_guest": 2, "down_and_redecompose": 12}
EXTRAS |= {"lose_packets": 6, "foreign_disk": 5, "copy_folder": 5, "block_ranks": 4}
EXTRAS |= {"slow_link": 5, "starve_broker": 4, "suspend_all": 3, "lose_quorum": 2}
DISKS = {"fill_disk": 5, "stick_disk": 5, "restart_on_stuck_disk": 3, "down_on_stuck_disk": 3}
DISKS |= {f"kill_job_with_a_{state}_disk": 3 for state in ("full", "stuck", "failed")}
DISKS |= {"fail_disk": 3}
JOBS = {"kill_job": 12, "kill_job_twice": 3, "abort_step": 6}
EXTRAS |= DISKS | JOBS
"""These are drawn only on request, and strike alone too."""
_LENGTHS = [0.0, 0.2, 0.7, 1.5, 2.5, 4.0, 6.0]
"""In seconds: on both sides of each of Gridlink's own timeouts, but short of `lost`."""
_ROLES = "broker", "coordinator", "both_leaders"
"""The last is both the coordinator and etcd's leader."""
_ENDS = {"killed": signal.SIGKILL, "silent": signal.SIGSTOP}
_BUSY = "ocean", "atmosphere"


class Nemesis:
    def __init__(self, cluster, kinds):
        self._cluster, self._chance = cluster, random.Random(cluster.workload.seed)
        self._kinds = {
            kind: (KINDS | EXTRAS)[kind]
            for kind in kinds
            if cluster.network or kind not in (*CUTS, "lasting_cut", "lose_packets")
            if cluster.network or kind not in ("slow_link", "lose_quorum", "block_ranks")
            if cluster.disks or kind not in DISKS
        }
        self.faults = []

    def run(self, seconds, count):
        """Strike for at least this long, and this often. Then let the ranks finish."""
        cluster = self._cluster
        self._start()
        if self._chance.random() < 0.5 and "kill_broker" in self._kinds:
            cluster.wait(
                "a rank to join", lambda: any(p.joined for p in cluster.progress().values())
            )
            self._round(random.Random(self._chance.random()), ["kill_broker"])
        else:
            self._settle()
        print("Regrid workers: {}. Running totals: {}".format(*cluster.sums_taken()), flush=True)
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline or len(self.faults) < count:
            self._round(random.Random(self._chance.random()))
        self._finish()

    def time_failovers(self, count):
        """Each broker stays away until the run has moved on without it. Its ranks live."""
        cluster = self._cluster
        self._start()
        self._settle()
        for _, role, (how, number) in product(range(count), _ROLES, _ENDS.items()):
            self._await_etcd()
            machine = cluster.coordinator()
            if role == "broker":
                hosts = {m for (name, _), m in cluster.where.items() if name in _BUSY}
                machine = self._chance.choice(sorted(hosts - {machine, cluster.etcd_leader()}))
            else:
                leader = machine if role == "both_leaders" else (machine + 1) % len(SEEDS)
                cluster.make_etcd_leader(leader)
            self._settle()
            self._time_failover(f"{how}_{role}", machine, number)
        self._finish()

    def _time_failover(self, kind, machine, number):
        cluster = self._cluster
        processes = cluster.processes(machine, ranks=False)
        del cluster.brokers[machine]
        self.faults.append(fault := Fault(kind, cluster.names[machine], time.time()))
        fault.undone = fault.began
        send(processes, number)
        cluster.wait("two copies", cluster.has_two_copies)
        fault.copied = time.time()
        self._settle()
        fault.settled = time.time()
        print(f"{record.clock(fault.began)} {kind}, host load {os.getloadavg()[0]:.0f}", flush=True)
        send(processes, signal.SIGKILL)
        cluster.wait("the broker to die", lambda: not any(map(is_alive, processes)))
        cluster.start_brokers(machine)
        self._settle()

    def _start(self):
        cluster = self._cluster
        cluster.start_brokers(*cluster.machines)
        self._await_etcd()
        for machine in cluster.machines:
            cluster.copy_disk(machine)
            cluster.start_ranks(machine)

    def _finish(self):
        cluster = self._cluster
        end = max(progress.step for progress in cluster.progress().values())
        (cluster.records / "end").write_text(str(end + 3 + int(1 / cluster.workload.step_seconds)))
        seconds = PATIENCE + cluster.workload.extra_to_finish
        cluster.wait("the ranks to finish", lambda: not cluster.ranks_running(), seconds)

    def _round(self, chance, kinds=None):
        cluster, faults = self._cluster, Faults(self._cluster, random.Random(chance.random()))
        kinds = kinds or self._draw(chance)
        targets = [self._target(kind, chance) for kind in kinds]
        if kinds[0] in SOLOS | EXTRAS or any(target in cluster.voters for target, _ in targets):
            self._await_etcd()
        if chance.random() < 0.3:
            cluster.copy_disk(chance.choice(cluster.machines))
        first, struck = len(self.faults), []
        for kind, (target, label) in zip(kinds, targets, strict=True):
            fault = Fault(kind, label, time.time(), alone=len(kinds) == 1)
            self.faults.append(fault)
            print(f"{record.clock(fault.began)} {len(self.faults):4} {kind} {label}", flush=True)
            next(course := getattr(faults, kind)(target))
            struck.append((fault, course))
            time.sleep(chance.choice(_LENGTHS) / len(kinds) if kind != "kill_rank" else 0.05)
        for fault, course in reversed(struck):
            next(course, None)
            fault.undone = time.time()
        self._settle()
        for fault in self.faults[first:]:
            fault.settled = time.time()
        fault.stored = cluster.stored()
        if cluster.has_moved_seats():  # A lost disk may then move another.
            self._await_etcd()

    def _draw(self, chance):
        def one_of(names):
            return chance.choices(names, [self._kinds[name] for name in names])[0]

        kinds = [one_of(list(self._kinds))]
        harmless = [kind for kind in self._kinds if kind in PAUSES | CUTS | RANKS | SIGNALS]
        alone = kinds[0] in SOLOS | EXTRAS
        while not alone and harmless and len(kinds) < 4 and chance.random() < 0.45:
            kinds.append(one_of(harmless))
            harmless.remove(kinds[-1])
        chance.shuffle(kinds)
        return kinds

    def _target(self, kind, chance):
        cluster = self._cluster
        components = cluster.workload.components
        if kind in SIGNALS:
            return None, "all"
        if kind == "abandon_guest":
            name = chance.choice([name for name, c in components.items() if c.guest])
            return (name, 0), f"{name}:0"
        if kind in RANKS or kind == "abandon_rank":
            name = chance.choice([n for n, c in components.items() if c.produces or kind in RANKS])
            rank = chance.randrange(components[name].ranks)
            return (name, rank), f"{name}:{rank}"
        machine = chance.choice(cluster.machines)
        role = chance.choice(["", "", "", "coordinator", "etcd_leader"])
        machine = getattr(cluster, role)() if role else machine
        return machine, f"{cluster.names[machine]} {role}".strip()

    def _await_etcd(self):
        cluster = self._cluster
        cluster.wait("etcd's members to serve", cluster.three_vote)

    def _settle(self):
        """Wait until every rank has got further than any had, and two copies are back."""
        cluster = self._cluster
        furthest = cluster.furthest()

        def moved_on():
            progress = cluster.progress()
            for rank, found in progress.items():
                if found.error not in ("", "PeerLost", "NotSaved", "RunStopped"):
                    raise Breakdown(f"{rank[0]} rank {rank[1]} raised {found.error}")
            return all(found.joined and found.step > furthest + 1 for found in progress.values())

        cluster.wait("the ranks to move on", moved_on)
        cluster.wait("two copies", cluster.has_two_copies)
