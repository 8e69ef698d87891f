"""The options that choose a chaos run's workload."""

from dataclasses import replace
from pathlib import Path

from tests.chaos import workload


def add_options(parser):
    add = parser.add_argument
    add("--seed", type=int, default=1, help="chooses the faults and the storage settings")
    add("--machines", type=int, choices=range(5, 251), metavar="N", help="default: 5, 17 or 60")
    add("--tls", action="store_true", help="set network.tls")
    add(
        "--fortran",
        nargs="+",
        default=[],
        metavar="COMPONENT",
        help="these use that client; not with --dense",
    )
    add("--guests", action="store_true", help="two guests come and go")
    add("--land", action="store_true", help="two more consumers, with a rank that nobody feeds")
    add("--gauge", action="store_true", help="one more consumer, with the default lost_reads")
    add("--behind", type=int, metavar="N", help="every input has this max_behind")
    add("--hasty", action="store_true", help="the models compute for next to no time")
    add("--durability", choices=["memory", "disk"], help="default: the seed chooses")
    add("--job", action="store_true", help="the brokers are in a scheduler's job")
    load = parser.add_mutually_exclusive_group().add_argument
    load(
        "--grids",
        type=Path,
        metavar="FOLDER",
        help="real grids, whose values are checked only against a range",
    )
    load(
        "--halvard", action="store_true", help="the full load: 960 model ranks, for about 32 cores"
    )
    load("--bulky", action="store_true", help="pieces of up to 4 MB, and one fine grid")
    add("--dense", action="store_true", help="shapes for which brokers take sums")


def chosen(options, redecomposes=False, **settings):
    if options.dense and (options.grids or options.bulky):
        raise SystemExit("--dense goes alone, or with --halvard")
    if options.dense and options.fortran:
        raise SystemExit("the Fortran program has no float64 form of the field that --dense widens")
    load = _plain(options).in_fortran(options.fortran)
    load = load.redecomposable() if redecomposes else load
    load = load.with_guests() if options.guests else load
    load = load.with_land() if options.land else load
    load = load.with_gauge() if options.gauge else load

    def behind(component):
        inputs = {k: replace(use, max_behind=options.behind) for k, use in component.inputs.items()}
        return replace(component, inputs=inputs)

    if options.behind:
        load = replace(load, components={k: behind(c) for k, c in load.components.items()})
    if options.hasty:
        load = replace(load, step_seconds=0.003)
    if options.hasty and options.halvard:  # Its last 336 steps take about 140 s.
        load = replace(load, extra_to_finish=140)
    durability = options.durability or load.durability
    return replace(load, durability=durability, tls=options.tls, in_job=options.job, **settings)


def _plain(options):
    if options.halvard:
        return workload.halvard(options.seed, options.machines or 60, options.dense)
    if options.grids:
        return workload.real(options.seed, options.machines or 5, options.grids)
    if options.dense:
        return workload.dense(options.seed, options.machines or 17)
    make = workload.bulky if options.bulky else workload.small
    return make(options.seed, options.machines or 5)
