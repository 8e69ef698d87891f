"""What brokers are told about the voters."""

from gridlink.cluster.store.embedded_etcd.hearsay import Hearsay
from gridlink.wire.identity import Identity
from gridlink.wire.seating import Attendee, Rumour, Seating, Voter

OURS, UNUSED = Identity("ours"), Identity()
STRANGER = Attendee(Voter("s", "s", None), UNUSED, False)


def seed(index, run=OURS, has_records=True):
    return Attendee(Voter(f"disk{index}", f"m{index}", index), run, has_records)


def told(me, seating, speaker=OURS, sender=STRANGER):
    hearsay = Hearsay(Seating(), "here")
    hearsay.hear([Rumour(seating, speaker, "there")], sender, me, 0)
    hearsay.review(me, False, 0)
    return hearsay
