"""Between the jobs of machines that share no folder, of which one is missing."""

import gridlink
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.launch.runs import HOSTS, free_seeds, token_file
from tests.support.rewind.jobs import CHECKPOINTS, advance
from tests.support.stories import GRID, check, pair, put, values


def test_they_take_new_settings_and_a_rewind_and_refuse_what_needs_one_folder(start_run):
    run, seeds = start_run(pair(CHECKPOINTS, CHECKPOINTS, lag=20), up=False), free_seeds()
    folders = [RunFolder(run.path / f"disk{index}") for index in range(4)]

    def command(k):
        words = "broker", run.file, "--dir", folders[k].path, "--name", f"m{k}", "--seeds", seeds
        return *words, "--token-file", token_file(run), "--listen", HOSTS[k], "--machine", f"m{k}"

    def start(*indices):
        brokers = [run.start(gridlink_command(*command(k))) for k in indices]
        for k in indices:
            wait_until(
                lambda k=k: folders[k].card(f"m{k}") and not folders[k].stopped_file.exists()
            )
        admin.status(folders[indices[0]], PATIENCE)
        return brokers

    def join(component, index):
        return gridlink.join(component, grid=GRID, run=folders[index].path)

    brokers = start(0, 1, 2, 3)
    with join("ocean", 3) as ocean, join("air", 0) as air:
        advance(ocean, air, range(0, 100, 10))
    assert cli("down", "--dir", folders[0].path).returncode == 0
    assert [broker.wait() for broker in brokers] == [0] * 4

    refused = cli("branch", run.path / "child", "--dir", folders[0].path)
    assert "A branch needs a folder that all the machines share" in refused.stderr
    assert not (run.path / "child").exists()
    run.file.write_text(run.file.read_text() + 'fields.z = "x"\n')
    for refused in (cli("check", run.file, "--dir", folders[0].path), cli(*command(0))):
        assert refused.returncode == 1
        assert "in a folder that all the machines share" in refused.stderr

    run.file.write_text(pair(CHECKPOINTS, CHECKPOINTS, lag=20, max_behind=9))
    start(0, 1, 2)
    assert "Rewound to t=40" in cli("rewind", "--dir", folders[1].path, "--to", 40).stdout
    with join("ocean", 1) as ocean, join("air", 0) as air:
        ocean.put("out", 40, {"x": values(4000)})
        put(ocean, *range(50, 110, 10))  # With the first max_behind, most of these would wait.
        start(3)
        for t, wanted in {40: 20, 50: 30, 60: 4000, 70: 50}.items():
            check(air.get("ocean", t), wanted)
