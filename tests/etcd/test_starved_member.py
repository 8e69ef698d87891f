"""A seed rejoins etcd on a machine that is too slow for the time that a member is first given."""

from gridlink.cluster.store.embedded_etcd.supervisor import LEFT_OUT_LIMIT
from tests.support.etcd.members import seeds, unstarted  # noqa: F401
from tests.support.etcd.seeds import etcd_or_skip, eventually


def test_it_is_given_longer_until_it_serves(seeds, tmp_path, monkeypatch):  # noqa: F811
    seeds.kill(0)
    slow = tmp_path / "etcd"
    # The first never serves: a late answer from the others would begin its time anew.
    slow.write_text(
        f'#!/bin/sh\n/bin/mkdir "{tmp_path}/tried" 2>/dev/null && exec /bin/sleep 3600\n'
        f'/bin/sleep {LEFT_OUT_LIMIT + 4}\nexec {etcd_or_skip()} "$@"\n'
    )
    slow.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    seeds.start(0)
    eventually(lambda: "replacing it" in seeds.log(0))
    seeds.serving(0)
    assert seeds.read(0) == {"key": b"first"}
