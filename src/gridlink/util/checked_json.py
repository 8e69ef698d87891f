"""JSON objects whose last key is a digest of all before it. Any JSON reader can still read them."""

import xxhash

_KEY = b',"digest":"'


def with_digest(text: bytes) -> bytes:
    before = text.removesuffix(b"}")
    return before + _ending(before)


def checked(text: bytes) -> bytes:
    """Raises `ValueError` if it is damaged. One that was written without a digest passes."""
    before, key, rest = text.rpartition(_KEY)
    if key and key + rest.rstrip() != _ending(before):
        raise ValueError("it does not match its digest")
    return text


def _ending(text: bytes) -> bytes:
    return b'%s%s"}' % (_KEY, xxhash.xxh3_64_hexdigest(text).encode())
