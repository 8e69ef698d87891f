import pytest

import gridlink
from gridlink.client import link as link_module
from tests.support.launch.runs import coupled


def test_a_path_given_as_the_grid_is_refused_with_the_way_to_read_it(start_run):
    with pytest.raises(gridlink.ConfigError, match=r"of type str.*Grid\.from_file"):
        gridlink.join("ocean", rank=0, grid="ocean.nc", run=start_run(coupled()).dir)


def test_a_join_may_go_through_the_links_while_another_thread_adds_one(monkeypatch):
    class Joined:
        @property
        def _ended(self):
            links.add(added.append(Joined()) or added[-1])
            return self is first

    monkeypatch.setattr(link_module, "_links", links := type(link_module._links)())
    first, second, added = Joined(), Joined(), []
    links.add(first)
    links.add(second)
    link_module._collect_ended_links()
    assert set(links) == {second, *added}
