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
gateway paths, error bodies, sessions, limit of 128 operations and rules for learners.

## With the real tools

A second pass ran the tools themselves. Maps came from CDO 2.1 and 2.5, ESMF 8.9, NCO 5.3,
TempestRemap 2.2 and the SCRIP library of Debian's OASIS3-MCT, which is of 2012. 18 published grid
files were rewritten in up to 26 ways each by NCO, CDO and xarray. Slurm 22.05 got 18 shapes of job on
nodes with two threads a core.

| Of | Assumed | In fact | Effect before the fix |
| --- | --- | --- | --- |
| OASIS | A `fracarea` map states its fractions | A FRACNNEI map's ran from −7.6e5 to 5.8e5 | 979 of 4,965 cells were over 0.01 off. A negative one had the map refused, as OASIS's own example was |
| CDO | It signs its maps | Not under `CDO_VERSION_INFO=0` | Cells on a region's rim had fraction 1 |
| | Its fractions are all 1 | Only where the source grid ends. Under a mask they are right | None |
| netCDF | A packed 0 unpacks to 0 | `ncpdq` gives 1.9e-9 | `mask_drop = 0` masked nothing |
| CF | Time bounds are named by `bounds` | A climatology's are named by `climatology` | Held records changed half a month late |
| | Bounds have one more dimension | xarray adds others, of length 1 | Refused |
| Slurm | Steps share out the job's CPUs | They take whole cores | In 7 of the 18 jobs, a component never started |
| | `squeue` counts the CPUs that steps may use | It counts threads that `--hint=nomultithread` bars | One of those 7 passed the check |
| | Commands ask the job's cluster | `SLURM_CLUSTERS` redirects them | `run` failed |
| Sockets | A host's first address can be dialled | It may be IPv6, and brokers use IPv4 | Found by reading |

Three ways to mend FRACNNEI's fractions, against OASIS's DESTAREA map of the same grids:

| Fraction | Worst error | Cells over 0.01 off |
| --- | --- | --- |
| Stated fraction × stated area / true area, since the area seemed to be what was wrong | 0.57 | 8 |
| The same, but believing a stated 1 | 0.97 | 78 |
| From the geometry of the linked cells, as for CDO (kept) | 0.0056 | 0 |

The last is not applied to every `fracarea` map: it would drop the links of a runoff map, whose cells
need not overlap. OASIS's later normalizations (`FRACARTR`, `LOCC`) are still known only from its
sources, as that release lacks them.

A step that Slurm cannot place is not predicted, but given a time limit. Prediction needs the threads
of each node, the unit of allocation and Slurm's choice of nodes, and a safe bound would refuse full
jobs that do fit. `squeue` does not list a pending step.

## With later releases

A third pass ran Slurm 24.11, with 31 shapes of job, and etcd 3.5.16 and 3.5.30. The tests passed on
them unchanged, and a store made by 3.4 went on under 3.5 and under a mix of the two. Going back to 3.4
is refused by etcd, whose words are in the broker's log. etcd 3.6 and 3.7 were only read: all our flags
remain, `--snapshot-count` after a reprieve, and their error bodies lose `error` but keep `message`.

| Of | Assumed | In fact | Effect before the fix |
| --- | --- | --- | --- |
| Debian | A host's name resolves to an address that others can reach | Its own `/etc/hosts` may say 127.0.1.1 | With the documented command, every seed advertised that, and every `join` failed |
| etcd | It notices a damaged disk | Only in its log | [A changed value, with no error](etcd.md#a-disk-that-is-wrong-not-missing) |
| Slurm | The command line overrides `SLURM_EXACT` and `SLURM_EXCLUSIVE` | They clash with `--whole` | The brokers' step failed |
| | `--cpus-per-task=1` is always allowed | Not beside `--cpus-per-gpu`, in 24.11 | No component started |
| | Steps on different nodes never compete for GPUs | Each asks for the whole of `--gpus` | "Unspecified error" |
| netCDF | Only masks need their packed 0 restored | So do areas: `cdo pack` made it -330,976 m², and the sign is chance | Land could be unmasked |
| CF | A climatology's bounds exist in any year | Not 29 February, nor the December before year 1 | Refused |
| msgspec | Bad bytes raise `DecodeError` | Bad UTF-8 does only from 0.23 | A damaged mark would stop a seed's keeper at every start |

Restoring an area's 0 as a mask's is restored, within half a packing step, would have masked the
smallest cells of a mesh whose areas span five orders of magnitude. The least value is off only by the
rounding of the offset, 0.002 steps with CDO, so the bound is 0.02.

## Where the documents are not followed

- The netCDF guide infers a valid range from `_FillValue`: all beyond it is missing. Files with a fill
  of 0 or −1 and data on both sides would lose half their values, so only a stated range applies.
- CF unpacks to the type of `scale_factor`. Gridlink unpacks to 64 bits, which differs by rounding.
- CF's default calendar would refuse every file without one in a `noleap` run. Such a file is taken
  when both calendars give the same dates.
- A job whose steps would compete for GPUs is refused. `--overlap` would start them, but also lets
  them share CPUs, and only the user knows which component needs the GPUs.
