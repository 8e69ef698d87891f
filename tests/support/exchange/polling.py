"""Makes a get with a short timeout, again and again."""

import gridlink
from tests.harness import wait_until


def poll(link, t, input="ocean", timeout=0):
    try:
        return [link.get(input, t, timeout=timeout)]
    except gridlink.Timeout:
        return []


def polled(link, t, input="ocean"):
    """With pauses, so that the rank is often between polls."""
    return wait_until(lambda: poll(link, t, input), 40)[0]
