# What Gridlink assumes of other systems

The first readers and launchers were written from sample files and from memory. Each assumption was
later read against the netCDF user guide, the CF conventions, the OASIS3-MCT user guide and its SCRIP
sources, etcd 3.6's manual, and the manual of Slurm 22.05. Those about Slurm were also tried on a real
cluster of four nodes. The worst mismatches gave a wrong value with no error.

| Of | Assumed | In fact | Effect before the fix |
| --- | --- | --- | --- |
| netCDF | The header counts the records | A streamed file leaves that open | Refused as cut short |
| | `_Unsigned` changes only the values | It applies to the range and the marks too | Invalid values were data |
| CF | Only `_Unsigned` makes a type unsigned | So does a valid range such as 0 to 255 | The upper half was missing |
| | Data lies on the grid's dimensions | It may be gathered into a list | The grid had no mask |
| | A file with no calendar has the run's | It has the standard one | Forcing moved by a day for each leap year |
| | cftime reads any reference time | It drops `T06` and an unsigned zone | Forcing moved by hours |
| | A date that cftime makes exists | Year 0 does not, in three calendars | `check` passed, and dating a step failed |
| OASIS | Areas with no units are m² or steradians | They may be in any unit | With km², `areas = "model"` was off by 1e6 |
| | A conservative map is `destarea` unless it says `fracarea` or `none` | OASIS also writes `fracartr` and `nonenone` | Fluxes grew at coasts, or were scaled by area |
| | A method with "conservative" in its name needs normalizing | `LOCC` maps say `no norm`, but are finished | Divided by the area twice |
| | A map describes its grids | Two dimensions are enough | Refused |
| Slurm | `SLURM_STEP_ID` means a task of a step | A job inherits it from the shell that submits it | All ranks ran on the first node |
| | `--exact` steps run side by side | Each takes all the job's GPUs on its nodes | The second component never started |
| etcd | Its flags stay | 3.8 drops `--max-snapshots` | It would not have started |

These held: the classic format's padding; the order of cell bounds; rotated poles; `cell_methods`;
OASIS's masks, partitions and lags; `--mem=0`, `--overlap` and the time left in Slurm; and etcd's
gateway paths, error bodies, sessions, limit of 128 operations and rules for learners. No etcd later
than 3.5.1 has been run.

## Where the documents are not followed

- The netCDF guide infers a valid range from `_FillValue`: all beyond it is missing. Files with a fill
  of 0 or −1 and data on both sides would lose half their values, so only a stated range applies.
- CF unpacks to the type of `scale_factor`. Gridlink unpacks to 64 bits, which differs by rounding.
- CF's default calendar would refuse every file without one in a `noleap` run. Such a file is taken
  when both calendars give the same dates.
- A job whose steps would compete for GPUs is refused. `--overlap` would start them, but also lets
  them share CPUs, and only the user knows which component needs the GPUs.
