"""Records that have gone back give a rank the number of a life that its holders have known."""

from types import SimpleNamespace
from unittest.mock import Mock

from gridlink.broker.sessions import Sessions


def attach(attachment):
    return SimpleNamespace(component="air", rank=0, life=2, attachment=attachment, generation=1)


def test_its_early_attachments_are_closed_so_that_it_goes_on_to_a_later_one():
    sessions, old, early, later = Sessions(Mock()), Mock(), Mock(), Mock()
    session = sessions.attach(old, attach(2))
    assert sessions.attach(early, attach(1)) is None
    assert sessions.by_rank["air", 0] is session
    early.close.assert_called_once()
    assert sessions.attach(later, attach(3)).peer is later
