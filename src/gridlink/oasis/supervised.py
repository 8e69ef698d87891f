"""`gridlink run` with OASIS models, each under its own `mpirun`, and perhaps native components.

Brokers need the whole run before they start, but only a model knows its fields and cells. So each
is first *rehearsed*: run as far as `oasis_enddef`, and ended. No model then has to meet another,
and one that is restarted joins just as it did the first time.
"""

import os
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from gridlink.config.coupling import inputs_of
from gridlink.config.document import Document, Table
from gridlink.config.runfile import MAX_COMPONENTS, from_table, read_text
from gridlink.config.spec import ComponentSpec, InputSpec, RunSpec
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.launch import tasks
from gridlink.launch.commands import starts
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.slurm.job import Job
from gridlink.launch.slurm.steps import ComponentSteps
from gridlink.launch.supervisor import TICK, on_stop_signals
from gridlink.oasis import restarts
from gridlink.oasis.definitions import Model
from gridlink.oasis.entries import Entry, Namcouple
from gridlink.oasis.exchange.connection import say
from gridlink.oasis.given_run import (
    REHEARSAL,
    Casting,
    Statement,
    casting_file,
    digest,
    running_mark,
)
from gridlink.oasis.namcouple import NAME
from gridlink.oasis.planning.wiring import Wiring
from gridlink.oasis.roles import Port, Role, Store
from gridlink.plan import codec
from gridlink.plan.vectors_and_totals import why_no_shares
from gridlink.util import slurmctld
from gridlink.wire.folder import RunFolder, RunManifest


class MixedRunFile:
    """Any run file. Without a component that has `oasis = true`, this adds nothing to it."""

    def __init__(self, path: Path) -> None:
        self._folder = path.absolute().parent
        self._root = Document(str(path), self._folder, read_text(path), why_no_shares).root()
        tables = self._root.named("components", MAX_COMPONENTS)
        self.models = {name: self._alone(name, t) for name, t in tables if t.flag("oasis")}
        self._job: tuple[Store, Path, Namcouple] | None = None
        self._claim = ExitStack()
        self.seats: dict[str, int] = {}
        """Each model's ranks. The run counts only those that have cells."""
        self.runtime = 0

    @property
    def namcouple_file(self) -> Path:
        return Path(next(iter(self.models.values())).cwd or self._folder, NAME)

    def load(self) -> RunSpec:
        return from_table(self._root)

    def rehearse(self, folder: RunFolder, can_restart: bool, under_slurm: bool = False) -> RunSpec:
        """The whole run, with the outputs and inputs that the namcouple gives its models."""
        if folder.manifest_file.exists():
            raise ConfigError(
                f"{folder.path} holds a run already. An OASIS job begins at time 0, from its "
                "restart files, so give each a new --dir."
            )
        (store := Store(folder.path)).remove()
        store.path.mkdir(parents=True)
        if under_slurm:
            models_alone = RunSpec(components=self.models)
            steps = slurmctld.outwait(lambda: ComponentSteps(models_alone, Job(), spares=0)).tasks
        else:
            steps = {n: tasks.launcher_task(n, spec.command) for n, spec in self.models.items()}
        statements = {name: self._statement(task, store) for name, task in steps.items()}
        self.seats = {n: max(self.models[n].ranks, len(s.ranks)) for n, s in statements.items()}
        first, *others = statements.values()
        if any(not os.path.samefile(each.home, first.home) for each in others):
            raise ConfigError("All the OASIS models must run in one folder, with one namcouple.")
        self._job = store, Path(first.home), first.namcouple
        self.runtime = first.namcouple.runtime
        self._claim.enter_context(restarts.sole_job(Path(first.home), first.namcouple))
        restarts.admit_job(Path(first.home))
        models = {name: _model(name, each) for name, each in statements.items()}
        components: dict[str, Any] = self._root.values["components"]
        for name in self.models:
            del components[name]["oasis"]
            if can_restart:  # With no checkpoint call, all its reads are kept, for a replay from 0.
                components[name]["checkpoint_every"] = first.namcouple.runtime
        roles = Wiring(first.namcouple, models, components, store).roles
        run = self.load()
        for name, role in roles.items():
            _check_natives(run, role, roles)
            casting = Casting(digest(statements[name]), {models[name].name: role})
            casting_file(store, name).write_bytes(codec.encode(casting))
            running_mark(store, name).touch()
        return run

    def finish(self) -> None:
        """Once every component has finished."""
        if self._job:
            store, home, namcouple = self._job
            for name in (name for name in self.models if running_mark(store, name).exists()):
                raise RunFailed(
                    f"{name} ended before oasis_terminate. No restart file has changed."
                )
            with self._claim:
                restarts.publish(store, home, namcouple.file_format)
                restarts.confirm(home)
            store.remove()

    def _alone(self, name: str, table: Table) -> ComponentSpec:
        """What it takes to start a model."""
        own = "ranks", "command", "starts_ranks", "het_group", "cwd", "env", "ok_statuses"
        if "per_member" in table:
            table.fail("per_member", "an OASIS model cannot have members. Remove one of the keys.")
        table.allow("oasis", "inputs", "replay", "lost_reads", "detach_on_close", *own)
        table.require("command", '"mpirun -n 4 ./ocean"')
        table.table("inputs")
        values = {"components": {name: {key: table.values[key] for key in own if key in table}}}
        spec = from_table(Table(self._root.document, (), values)).components[name]
        if spec.ranks > 1 and starts(spec) == "one rank":
            table.fail("command", f"begin it with a launcher, as in `mpirun -n {spec.ranks}`.")
        return spec

    def _statement(self, task: tasks.Task, store: Store) -> Statement:
        name = task.component
        say(f"Running {name} as far as oasis_enddef, to learn its fields and cells.")
        spec, stage = self.models[name], RunFolder(store.path / "rehearsal" / name)
        stage.create(RunManifest(run=RunSpec(components={name: spec})))
        answer, signals = stage.path / "statement", list[int]()
        variables = {**(spec.env or {}), REHEARSAL: str(answer)}
        with locks.sole_supervisor(stage), on_stop_signals(signals.append):
            life = tasks.TaskProcess(task, stage, Path(spec.cwd or self._folder), variables)
            try:
                while not (answer.exists() or signals) and life.status() is None:
                    time.sleep(TICK)
            finally:
                tasks.end([life])
        if signals:
            raise SystemExit(128 + signals[0])
        if not answer.exists():
            raise RunFailed(
                f"{name} ended before oasis_enddef, or is not linked with Gridlink's library. "
                f"From {life.log}:\n{life.last_words()}"
            )
        return codec.decode(answer.read_bytes(), Statement)


def _model(name: str, statement: Statement) -> Model:
    found = sorted({own.component for own in statement.ranks if own.variables})
    if len(found) != 1:
        raise ConfigError(
            f"The command of {name} must start one model that defines fields of the namcouple, "
            f"but it starts {' and '.join(found) or 'none'}. Give each a component of its own."
        )
    return Model([own for own in statement.ranks if own.component in found])


def _check_natives(run: RunSpec, role: Role, models: dict[str, Role]) -> None:
    """For each of the role's entries whose other end is a native component."""
    sent = {port.stream: port for port in role.sends}
    for port in (each for each in role.sends if each.stream and not each.raw_stream):
        entry, output = port.entry, f"{role.name}.{port.stream}"
        readers = [
            name
            for name, other in run.components.items()
            if any(f"{read.producer}.{read.output}" == output for read in other.inputs.values())
        ]
        if not readers:
            raise ConfigError(
                f"{entry}: no OASIS model gets {entry.target.fields[0]}, and no input of the run "
                f'file has from = "{output}".'
            )
        if not models.keys() & readers:
            _leave_to_run_file(entry, "BLASNEW" * bool(entry.target.linear), [], readers[0])
    for name, other in run.components.items():
        for read in () if name in models else other.inputs.values():
            if read.producer != role.name:
                continue
            if read.output not in sent or sent[read.output].why_placeless:
                why = f": {sent[read.output].why_placeless}" if read.output in sent else "."
                raise ConfigError(
                    f"{name} reads {role.name}.{read.output}, but grids.nc and masks.nc do not "
                    f"say where its cells are{why}"
                )
            _check_areas(sent[read.output], read, name)
    for port in (each for each in role.receives if each.stream):
        if inputs_of(run.components, role.name)[port.stream].producer not in models:
            _check_input(run, role.name, port)


def _check_areas(port: Port, read: InputSpec, reader: str) -> None:
    if read.areas == "model" and port.has_odd_areas:
        raise ConfigError(
            f'{port.entry}: {reader}\'s input has areas = "model", but those of areas.nc do not '
            "fit the cells of grids.nc in any unit, or one of these cells is at fault."
        )


def _check_input(run: RunSpec, component: str, port: Port) -> None:
    entry, coupling = port.entry, inputs_of(run.components, component)[port.stream]
    place = f"components.{component}.inputs.{port.stream}"
    for field, name in port.names.items():
        if name not in coupling.fields:
            raise ConfigError(f"{entry}: {place} has no field {name}.")
        if (levels := coupling.fields[name].levels or 1) != port.levels[field]:
            raise ConfigError(
                f"{entry}: {name} has {levels} levels in {place}, but the model defines a bundle "
                f"of {port.levels[field]}."
            )
    _check_areas(port, coupling.input, component)
    if coupling.first and not coupling.input.initial:
        raise ConfigError(f"{entry}: the model gets at time 0, so {place} needs `initial`.")
    in_time = ["LAG"] * bool(entry.lag) + ["LOCTRANS"] * (entry.reduction != "INSTANT")
    _leave_to_run_file(entry, "BLASOLD" * bool(entry.source.linear), in_time, component)


def _leave_to_run_file(entry: Entry, linear: str, in_time: list[str], reader: str) -> None:
    """A native component's input has its own lag, mean and method."""
    if stage := linear or "CONSERV" * bool(entry.conserv):
        raise ConfigError(
            f"{entry}: {stage} is not applied for a native component. Remove it from the entry. "
            "The input's `units` or `expr` can scale a field, and `conserve` keeps its integral."
        )
    if left := in_time + ["SCRIPR" if entry.scrip else "MAPPING"] * bool(entry.map_file):
        say(f"{entry}: {reader}'s input in the run file takes the place of {', '.join(left)}.")
