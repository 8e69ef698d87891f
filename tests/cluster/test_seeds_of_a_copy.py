"""A seed that missed a copy's first job has yet to be given the copy's identity."""

from gridlink.cluster.store.embedded_etcd.bootstrap import is_stranger
from gridlink.cluster.store.embedded_etcd.process import EtcdProcess
from gridlink.wire import stamp
from gridlink.wire.identity import Identity


def test_it_is_no_stranger_to_the_seeds_that_have_been(tmp_path):
    def answer(index, identity):
        stamp.write(disk := tmp_path / str(index), stamp.Stamp(identity))
        return EtcdProcess("etcd", disk / "etcd", index).answer()

    started, late = answer(0, Identity("copy")), answer(1, Identity("", ("original",)))
    assert not is_stranger(started, late) and not is_stranger(late, started)
    assert is_stranger(started, answer(2, Identity("original")))
