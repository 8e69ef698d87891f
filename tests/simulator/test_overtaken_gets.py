"""Gets go to the near holder by the log, and the rank's word that it has given them up does not."""

from tests.simulator import variety


def test_two_gets_that_were_given_up_do_not_displace_a_later_wait_for_credit():
    variety.simulate(1600423, harsh=True)
