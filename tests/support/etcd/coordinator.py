"""A coordinator that chooses voters, without processes."""

from types import SimpleNamespace
from unittest.mock import Mock

from msgspec.structs import replace

from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.recovery.voters import Voters
from gridlink.cluster.stopping import Stopping
from gridlink.wire import identity
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import RunRecord
from gridlink.wire.report import Health
from gridlink.wire.seating import Seating, Voter


class Cluster:
    def __init__(self, domains, **run):
        records, self.seating = Mock(load=lambda *_: {}, after=lambda act: act()), Seating()
        run = RunRecord(identity=identity.Identity("run"), **run)
        self.view = SimpleNamespace(run=run, placements={}, spec=SimpleNamespace(lost=60))
        self.brokers, self.domains = Membership(records), domains
        self.voters = Voters(self.view, self.brokers, records, lambda: self.seating, self.card(0))
        self.stopping = Stopping(self.view, records, self.brokers, Mock())
        self.mute = set()
        """The brokers whose members never come to vote."""
        self.all = [self.enlist(index) for index in range(len(domains))]

    def card(self, index, life=1, command="first"):
        name, domain = f"m{index}", self.domains[index]
        card = BrokerInfo(name=name, life=10 * life + index, address="", machine=name)
        voter = Voter(name, name, index if index < 3 else None)
        return replace(card, voter=voter, domain=domain, share=f"{index}/6", command=command)

    def health(self, card):
        votes = card.name not in self.mute if self.seating.tenure(card.voter) else None
        return Health(disk_free=1 << 40, votes=votes)

    def enlist(self, index, life=1, tunnelled=False):
        card = self.card(index, life)
        enlistment = m.RegisterBroker(card, {}, self.health(card), "", tunnelled=tunnelled)
        broker = self.brokers.enlist(Mock(), enlistment, 1)
        self.brokers.admit(broker)
        broker.stored = self.view.run.stopping
        return broker

    def settle(self, seconds=0):
        """Gives the voters' domains."""
        self.brokers.ticks += round(seconds / TICK)
        while self.voters.is_unsettled():
            self.voters.review(True)
            before, live = self.seating, self.brokers.live()
            self.seating = live[0].peer.send.call_args.args[0].seating
            if self.mute and self.seating == before:
                break
            assert sum(a != b for a, b in zip(before.since, self.seating.since, strict=True)) == 1
            for broker in live:
                broker.health = self.health(self.brokers.known[broker.holder.name].card)
        return sorted(
            self.domains[b.holder.life % 10] for b in self.brokers.live() if b.health.votes
        )

    def stop_is_over(self, seconds):
        self.brokers.ticks += round(seconds / TICK)
        self.stopping.finish()
        return self.stopping.over
