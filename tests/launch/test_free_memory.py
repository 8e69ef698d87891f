"""The files are laid out as under a Slurm job, whose limit is above the task's own cgroup."""

import psutil

from gridlink.util.free_memory import free_memory

NO_LIMIT = 9223372036854771712


def tree(root, cgroup, folders):
    (root / "proc/self").mkdir(parents=True)
    (root / "proc/self/cgroup").write_text(cgroup)
    for name, files in folders.items():
        (folder := root / "sys/fs/cgroup" / name).mkdir(parents=True, exist_ok=True)
        for file, value in files.items():
            (folder / f"memory.{file}").write_text(f"{value}\n")
    return root


def test_the_tightest_limit_counts_and_cached_files_do_not(tmp_path):
    stat = "anon 500\nshmem 100\nfile 300\nactive_file 50\ninactive_file 150"
    folders = {
        "job": {"max": 1000, "high": "max", "current": 800, "stat": stat},
        "job/step": {"max": 5000, "high": 2000, "current": 800, "stat": stat},
        "job/step/task": {"max": "max", "high": "max"},
    }
    assert free_memory(tree(tmp_path, "0::/job/step/task\n", folders)) == 400


def test_the_first_version_of_cgroups_is_read_too(tmp_path):
    stat = "inactive_file 0\ntotal_active_file 10\ntotal_inactive_file 20"
    folders = {
        "memory/job": {"limit_in_bytes": 1000, "usage_in_bytes": 700, "stat": stat},
        "memory/job/task": {"limit_in_bytes": NO_LIMIT},
    }
    assert free_memory(tree(tmp_path, "5:cpu:/\n4:memory:/job/task\n0::/\n", folders)) == 330


def test_a_container_has_its_own_cgroup_at_the_top(tmp_path):
    stat = "total_active_file 0\ntotal_inactive_file 0"
    folders = {"memory": {"limit_in_bytes": 1000, "usage_in_bytes": 1200, "stat": stat}}
    assert free_memory(tree(tmp_path, "4:memory:/docker/f00d\n", folders)) == 0


def test_this_machine_has_some_but_not_all_of_its_memory_free():
    assert 0 < free_memory() < psutil.virtual_memory().total
