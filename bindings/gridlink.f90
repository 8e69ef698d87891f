!> Gridlink for Fortran. Build with: gfortran model.f90 $(gridlink config --cflags --libs)
!>
!> Arrays are column-major, cells count from 1 and ranks from 0. A call with `status` sets it to
!> GRIDLINK_OK or an error, whose text is gridlink_message(). Without it, an error stops the program.
module gridlink
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use gridlink_c
  implicit none
  private
  public :: gridlink_grid, gridlink_domain, gridlink_field, gridlink_link, gridlink_receipt
  public :: gridlink_message

  integer, parameter, public :: &
    GRIDLINK_OK = 0, GRIDLINK_ERROR = 1, GRIDLINK_CONFIG_ERROR = 2, GRIDLINK_USAGE_ERROR = 3, &
    GRIDLINK_PEER_LOST = 4, GRIDLINK_PEER_STALLED = 5, GRIDLINK_END_OF_STREAM = 6, &
    GRIDLINK_DEADLOCK = 7, GRIDLINK_NOT_SAVED = 8, GRIDLINK_REPLAY_MISMATCH = 9, &
    GRIDLINK_STEP_RELEASED = 10, GRIDLINK_RUN_STOPPED = 11, GRIDLINK_TIMEOUT = 12, &
    GRIDLINK_DATA_LOST = 13, GRIDLINK_OUT_OF_RANGE = 14

  integer, parameter :: longest_name = 256

  !> Stands for a grid, and may be copied. Making another in the same variable does not free the
  !> first, which a domain or a copy may still stand for.
  type :: gridlink_grid
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: rectilinear, polygons, points, from_file, area, free
    procedure :: size => grid_size, shape => grid_shape, mask => grid_mask
  end type

  !> This rank's part of one of several grids. It points at its arrays, which must be targets.
  type :: gridlink_domain
    private
    character(longest_name + 1, c_char) :: name = c_null_char
    type(c_domain) :: parts
  end type

  interface gridlink_domain
    module procedure domain_of_int32, domain_of_int64
  end interface

  !> A name for an array or a section. It points at its arrays, which must be targets.
  type :: gridlink_field
    private
    character(longest_name + 1, c_char) :: name = c_null_char
    type(c_field) :: parts
  end type

  interface gridlink_field
    module procedure field_of_real32, field_of_real64
  end interface

  !> Stands for a put on its way to the brokers. It may be copied or dropped.
  type :: gridlink_receipt
    private
    integer(int64) :: number = 0
  contains
    procedure :: wait
  end type

  type :: gridlink_link
    private
    type(c_ptr) :: handle = c_null_ptr
    integer :: name_length = 0
  contains
    generic :: join => join_one, join_several
    generic :: put => put_int32, put_int64
    generic :: get => get_int32, get_int64
    generic :: due => due_int32, due_int64
    generic :: checkpoint_due => checkpoint_due_int32, checkpoint_due_int64
    generic :: checkpoint => checkpoint_int32, checkpoint_int64
    generic :: attach => attach_one, attach_several
    procedure :: restart_time, end_time, next_time, close, window, budget, has_sources, explain, timing
    procedure :: vouch, detach, detached, repeated, part_fraction, coverage, levels => link_levels
    procedure :: abort => link_abort, component => link_component
    procedure :: rank => link_rank, ranks => link_ranks
    procedure :: member => link_member, members => link_members
    procedure, private :: attach_one, attach_several
    procedure, private :: join_one, join_several, put_int32, put_int64, get_int32, get_int64
    procedure, private :: checkpoint_due_int32, checkpoint_due_int64
    procedure, private :: due_int32, due_int64, checkpoint_int32, checkpoint_int64
  end type

contains

  !> The full text of this thread's last error.
  function gridlink_message() result(message)
    character(c_length(c_message())) :: message
    call copy_text(c_message(), message)
  end function

  ! Grids ------------------------------------------------------------------------------------------

  !> Edges and centres are in degrees. `mask(columns, rows)` is true where a cell exists.
  !> `model_area` is the model's own, in steradians. `angle` is the direction of a vector's first
  !> component, in degrees anticlockwise from east.
  subroutine rectilinear(grid, lon_edges, lat_edges, mask, status, &
                         lon_centres, lat_centres, model_area, angle)
    class(gridlink_grid), intent(inout) :: grid
    type(*), intent(in), target :: lon_edges(..), lat_edges(..)
    logical, intent(in), target, optional :: mask(..)
    integer, intent(out), optional :: status
    type(*), intent(in), target, optional :: lon_centres(..), lat_centres(..)
    type(*), intent(in), target, optional :: model_area(..), angle(..)
    type(c_grid_options) :: options
    grid%handle = c_null_ptr
    options = c_grid_options(described(mask), described(lon_centres), described(lat_centres), &
                             described(model_area), described(angle), c_array(), c_array())
    call settle(c_rectilinear(grid%handle, described(lon_edges), described(lat_edges), options, &
                              truth), status)
  end subroutine

  !> Corners lie along the first dimension or the last: (4, columns, rows) or (columns, rows, 4).
  !> If that is unclear, `corner_dim` says which. With `cells`, they are those of this rank's cells
  !> alone, in a grid of that `size`, or of that `shape`: [columns, rows].
  subroutine polygons(grid, lon_corners, lat_corners, mask, cells, size, status, &
                      lon_centres, lat_centres, model_area, angle, shape, corner_dim)
    class(gridlink_grid), intent(inout) :: grid
    type(*), intent(in), target :: lon_corners(..), lat_corners(..)
    logical, intent(in), target, optional :: mask(..)
    type(*), intent(in), target, optional :: cells(..)
    integer, intent(in), target, optional :: size
    integer, intent(out), optional :: status
    type(*), intent(in), target, optional :: lon_centres(..), lat_centres(..)
    type(*), intent(in), target, optional :: model_area(..), angle(..), shape(..)
    integer, intent(in), optional :: corner_dim
    type(c_grid_options) :: options
    grid%handle = c_null_ptr
    options = c_grid_options(described(mask), described(lon_centres), described(lat_centres), &
                             described(model_area), described(angle), described(cells), c_array())
    if (is_gfortran) call describe_if_empty(cells, options%cells)
    if (given(size, 0) /= 0) options%shape = described(size)
    if (present(shape)) options%shape = described(shape)
    call settle(c_polygons(grid%handle, described(lon_corners), described(lat_corners), options, &
                           given(corner_dim, 0), truth), status)
  end subroutine

  !> Places such as stations, in degrees. They can only be read onto.
  subroutine points(grid, lon, lat, status)
    class(gridlink_grid), intent(inout) :: grid
    type(*), intent(in), target :: lon(..), lat(..)
    integer, intent(out), optional :: status
    grid%handle = c_null_ptr
    call settle(c_points(grid%handle, described(lon), described(lat), truth), status)
  end subroutine

  !> The options are written as in the run file: "variable = 'umask', angle = true".
  subroutine from_file(grid, path, status, options)
    class(gridlink_grid), intent(inout) :: grid
    character(*), intent(in) :: path
    integer, intent(out), optional :: status
    character(*), intent(in), optional :: options
    grid%handle = c_null_ptr
    call settle(c_grid_from_file(grid%handle, terminated(path), terminated(options), truth), status)
  end subroutine

  !> [columns, rows]. A grid that is a list of cells has one row.
  function grid_shape(grid, status) result(extents)
    class(gridlink_grid), intent(in) :: grid
    integer, intent(out), optional :: status
    integer(int64) :: extents(2)
    extents = 0
    call settle(c_grid_shape(grid%handle, extents(2), extents(1)), status)
  end function

  integer(int64) function grid_size(grid, status)
    class(gridlink_grid), intent(in) :: grid
    integer, intent(out), optional :: status
    grid_size = 0
    call settle(c_grid_size(grid%handle, grid_size), status)
  end function

  !> The areas of these cells, in steradians.
  subroutine area(grid, cells, areas, status)
    class(gridlink_grid), intent(in) :: grid
    type(*), intent(in), target :: cells(..)
    real(real64), intent(inout), target :: areas(..)
    integer, intent(out), optional :: status
    call settle(c_grid_select(grid%handle, terminated("area"), described(cells), &
                              described(areas), truth), status)
  end subroutine

  subroutine grid_mask(grid, cells, exists, status)
    class(gridlink_grid), intent(in) :: grid
    type(*), intent(in), target :: cells(..)
    logical, intent(inout), target :: exists(..)
    integer, intent(out), optional :: status
    call settle(c_grid_select(grid%handle, terminated("mask"), described(cells), &
                              described(exists), truth), status)
  end subroutine

  !> A grid may be freed as soon as join has returned.
  subroutine free(grid)
    class(gridlink_grid), intent(inout) :: grid
    call c_grid_free(grid%handle)
    grid%handle = c_null_ptr
  end subroutine

  ! Domains and fields -----------------------------------------------------------------------------

  type(gridlink_domain) function domain_of_int32(name, cells, grid, halo) result(domain)
    character(*), intent(in) :: name
    integer(int32), intent(in), pointer :: cells(..)
    type(gridlink_grid), intent(in), optional :: grid
    logical, intent(in), pointer, optional :: halo(..)
    domain = domain_at(name, described(cells), grid)
    if (present(halo)) domain%parts%halo = described(halo)
  end function

  type(gridlink_domain) function domain_of_int64(name, cells, grid, halo) result(domain)
    character(*), intent(in) :: name
    integer(int64), intent(in), pointer :: cells(..)
    type(gridlink_grid), intent(in), optional :: grid
    logical, intent(in), pointer, optional :: halo(..)
    domain = domain_at(name, described(cells), grid)
    if (present(halo)) domain%parts%halo = described(halo)
  end function

  type(gridlink_domain) function domain_at(name, cells, grid) result(domain)
    character(*), intent(in) :: name
    type(c_array), intent(in) :: cells
    type(gridlink_grid), intent(in), optional :: grid
    domain%name = trim(name(:min(len(name), longest_name))) // c_null_char
    domain%parts%cells = cells
    if (present(grid)) domain%parts%grid = grid%handle
  end function

  type(gridlink_field) function field_of_real32(name, values, valid, fraction, fill) result(field)
    character(*), intent(in) :: name
    real(real32), intent(in), pointer :: values(..)
    logical, intent(in), pointer, optional :: valid(..)
    real(real64), intent(in), pointer, optional :: fraction(..)
    real(real32), intent(in), optional :: fill
    field = field_at(name, described(values), present(fill))
    if (present(valid)) field%parts%valid = described(valid)
    if (present(fraction)) field%parts%fraction = described(fraction)
    if (present(fill)) field%parts%fill = fill
  end function

  type(gridlink_field) function field_of_real64(name, values, valid, fraction, fill) result(field)
    character(*), intent(in) :: name
    real(real64), intent(in), pointer :: values(..)
    logical, intent(in), pointer, optional :: valid(..)
    real(real64), intent(in), pointer, optional :: fraction(..)
    real(real64), intent(in), optional :: fill
    field = field_at(name, described(values), present(fill))
    if (present(valid)) field%parts%valid = described(valid)
    if (present(fraction)) field%parts%fraction = described(fraction)
    if (present(fill)) field%parts%fill = fill
  end function

  type(gridlink_field) function field_at(name, values, has_fill) result(field)
    character(*), intent(in) :: name
    type(c_array), intent(in) :: values
    logical, intent(in) :: has_fill
    field%name = trim(name(:min(len(name), longest_name))) // c_null_char
    field%parts%values = values
    if (has_fill) field%parts%has_fill = 1
  end function

  function for_c(fields)
    type(gridlink_field), intent(in), target :: fields(:)
    type(c_field) :: for_c(size(fields))
    integer :: n
    do n = 1, size(fields)
      for_c(n) = fields(n)%parts
      for_c(n)%name = c_loc(fields(n)%name(1:1))
    end do
  end function

  function domains_for_c(domains) result(parts)
    type(gridlink_domain), intent(in), target :: domains(:)
    type(c_domain) :: parts(size(domains))
    integer :: n
    do n = 1, size(domains)
      parts(n) = domains(n)%parts
      parts(n)%name = c_loc(domains(n)%name(1:1))
    end do
  end function

  ! The four calls ---------------------------------------------------------------------------------

  !> `cells` holds global indices, in the shape that this rank's fields have.
  subroutine join_one(link, component, rank, grid, cells, halo, run, status)
    class(gridlink_link), intent(out) :: link
    character(*), intent(in) :: component
    integer, intent(in), optional :: rank
    type(gridlink_grid), intent(in), optional :: grid
    type(*), intent(in), target, optional :: cells(..)
    logical, intent(in), target, optional :: halo(..)
    character(*), intent(in), optional :: run
    integer, intent(out), optional :: status
    type(gridlink_domain) :: domains(1)
    domains(1) = domain_at("", described(cells), grid)
    if (is_gfortran) call describe_if_empty(cells, domains(1)%parts%cells)
    domains(1)%parts%halo = described(halo)
    call join_several(link, component, domains, rank, run, status)
  end subroutine

  subroutine join_several(link, component, domains, rank, run, status)
    class(gridlink_link), intent(out) :: link
    character(*), intent(in) :: component
    type(gridlink_domain), intent(in), target :: domains(:)
    integer, intent(in), optional :: rank
    character(*), intent(in), optional :: run
    integer, intent(out), optional :: status
    call settle(c_join(link%handle, terminated(component), given(rank, -1), terminated(run), &
                       size(domains, kind=c_int), domains_for_c(domains), truth), status)
    call measure_name(link)
  end subroutine

  !> Takes all the fields of the output, and returns once they are saved. With `receipt` it returns
  !> once they are copied.
  subroutine put_int64(link, output, t, fields, status, receipt)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: output
    integer(int64), intent(in) :: t
    type(gridlink_field), intent(in), target :: fields(:)
    integer, intent(out), optional :: status
    type(gridlink_receipt), intent(out), optional :: receipt
    if (present(receipt)) then
      call settle(c_put_nowait(link%handle, terminated(output), t, size(fields, kind=c_int), &
                               for_c(fields), receipt%number), status)
    else
      call settle(c_put(link%handle, terminated(output), t, size(fields, kind=c_int), &
                        for_c(fields)), status)
    end if
  end subroutine

  !> Returns once the put is saved, or with the error that a plain put would have had.
  subroutine wait(receipt, status)
    class(gridlink_receipt), intent(in) :: receipt
    integer, intent(out), optional :: status
    call settle(c_wait(receipt%number), status)
  end subroutine

  !> Fills any of the fields of the input. The timeout is in seconds.
  subroutine get_int64(link, input, t, fields, timeout, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input
    integer(int64), intent(in) :: t
    type(gridlink_field), target :: fields(:) ! no intent: what they point at changes
    real, intent(in), optional :: timeout
    integer, intent(out), optional :: status
    real(c_double) :: seconds
    seconds = -1
    if (present(timeout)) seconds = max(timeout, 0.0)
    call settle(c_get(link%handle, terminated(input), t, size(fields, kind=c_int), for_c(fields), &
                      seconds), status)
  end subroutine

  !> This rank makes no more gets, in any job, so nothing is kept for it. Close the link as usual.
  subroutine detach(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    call settle(c_detach(link%handle), status)
  end subroutine

  !> Whether this rank has detached. One that starts again after that must skip its gets.
  logical function detached(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    integer(c_int8_t) :: answer
    answer = 0
    call settle(c_detached(link%handle, answer), status)
    detached = answer /= 0
  end function

  !> Stopping without it counts as a crash.
  subroutine close(link, status)
    class(gridlink_link), intent(inout) :: link
    integer, intent(out), optional :: status
    call settle(c_close(link%handle), status)
  end subroutine

  ! An input's last get ----------------------------------------------------------------------------

  !> The times of its first and last put.
  function window(link, input, status) result(times)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input
    integer, intent(out), optional :: status
    integer(int64) :: times(2)
    times = 0
    call settle(c_window(link%handle, terminated(input), times(1), times(2)), status)
  end function

  !> Whether an earlier process of this rank may have got that read too.
  logical function repeated(link, input, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input
    integer, intent(out), optional :: status
    integer(c_int8_t) :: truth
    truth = 0
    call settle(c_repeated(link%handle, terminated(input), truth), status)
    repeated = truth /= 0
  end function

  !> This rank's share of a field's integrals: scalars, or one for each level.
  subroutine budget(link, input, field, sent, received, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input, field
    real(real64), intent(inout), target :: sent(..), received(..)
    integer, intent(out), optional :: status
    call settle(c_budget(link%handle, terminated(input), terminated(field), described(sent), &
                         described(received)), status)
  end subroutine

  !> Of a merged input's last get: one part's share of each cell, shaped like the field.
  subroutine part_fraction(link, input, field, part, fraction, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input, field, part
    real(real64), intent(inout), target :: fraction(..)
    integer, intent(out), optional :: status
    call settle(c_ask(link%handle, terminated("part_fraction"), terminated(input), &
                      terminated(field), terminated(part), described(fraction)), status)
  end subroutine

  !> The share of each cell that the source's unmasked cells cover. It waits for no put.
  subroutine coverage(link, input, share, part, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input
    real(real64), intent(inout), target :: share(..)
    character(*), intent(in), optional :: part
    integer, intent(out), optional :: status
    call settle(c_ask(link%handle, terminated("coverage"), terminated(input), terminated(), &
                      terminated(part), described(share)), status)
  end subroutine

  !> The values that the run file gives for a field's levels.
  subroutine link_levels(link, input, field, values, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input, field
    real(real64), intent(inout), target :: values(:)
    integer, intent(out), optional :: status
    call settle(c_ask(link%handle, terminated("levels"), terminated(input), terminated(field), &
                      terminated(), described(values)), status)
  end subroutine

  !> Whether any producer cell reaches this rank's cells.
  logical function has_sources(link, input, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input
    integer, intent(out), optional :: status
    integer(c_int8_t) :: has
    has = 0
    call settle(c_has_sources(link%handle, terminated(input), has), status)
    has_sources = has /= 0
  end function

  ! The rank itself --------------------------------------------------------------------------------

  !> Joins as a guest. Its inputs are written as in the run file: "sea = {from = 'ocean.surface'}".
  subroutine attach_one(link, name, inputs, grid, cells, rank, ranks, run, status)
    class(gridlink_link), intent(out) :: link
    character(*), intent(in) :: name, inputs
    type(gridlink_grid), intent(in), optional :: grid
    type(*), intent(in), target, optional :: cells(..)
    integer, intent(in), optional :: rank, ranks
    character(*), intent(in), optional :: run
    integer, intent(out), optional :: status
    type(gridlink_domain) :: domains(1)
    domains(1) = domain_at("", described(cells), grid)
    if (is_gfortran) call describe_if_empty(cells, domains(1)%parts%cells)
    call attach_several(link, name, inputs, domains, rank, ranks, run, status)
  end subroutine

  subroutine attach_several(link, name, inputs, domains, rank, ranks, run, status)
    class(gridlink_link), intent(out) :: link
    character(*), intent(in) :: name, inputs
    type(gridlink_domain), intent(in), target :: domains(:)
    integer, intent(in), optional :: rank, ranks
    character(*), intent(in), optional :: run
    integer, intent(out), optional :: status
    call settle(c_attach(link%handle, terminated(name), terminated(inputs), given(rank, 0), &
                         given(ranks, 1), terminated(run), size(domains, kind=c_int), &
                         domains_for_c(domains), truth), status)
    call measure_name(link)
  end subroutine

  !> So that `component` need not be a `character(:)`: see `terminated`.
  subroutine measure_name(link)
    class(gridlink_link), intent(inout) :: link
    type(c_ptr) :: address
    if (.not. c_associated(link%handle)) return
    if (c_component(link%handle, address) == GRIDLINK_OK) link%name_length = int(c_length(address))
  end subroutine

  function link_component(link, status) result(component)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    character(link%name_length) :: component
    type(c_ptr) :: address
    address = c_null_ptr
    call settle(c_component(link%handle, address), status)
    call copy_text(address, component)
  end function

  !> Its member of the ensemble, from 0, or -1 in a component that has one copy.
  integer function link_member(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    integer(c_int) :: member, members
    member = -1
    call settle(c_member(link%handle, member, members), status)
    link_member = member
  end function

  integer function link_members(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    integer(c_int) :: member, members
    members = 0
    call settle(c_member(link%handle, member, members), status)
    link_members = members
  end function

  integer function link_rank(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    integer(c_int) :: rank, ranks
    rank = -1
    call settle(c_rank(link%handle, rank, ranks), status)
    link_rank = rank
  end function

  integer function link_ranks(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    integer(c_int) :: rank, ranks
    ranks = 0
    call settle(c_rank(link%handle, rank, ranks), status)
    link_ranks = ranks
  end function

  !> Lets this rank's saved puts be read, although a replay differed and no put or get follows.
  subroutine vouch(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    call settle(c_vouch(link%handle), status)
  end subroutine

  !> Tells whoever waits for this rank why it is slow. An empty reason takes that back.
  subroutine explain(link, reason, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: reason
    integer, intent(out), optional :: status
    call settle(c_explain(link%handle, terminated(reason)), status)
  end subroutine

  !> Seconds spent in the model, waiting, and inside Gridlink, and the model time that they cover.
  subroutine timing(link, computing, waiting, inside, model_seconds, status)
    class(gridlink_link), intent(in) :: link
    real(real64), intent(out) :: computing, waiting, inside, model_seconds
    integer, intent(out), optional :: status
    call settle(c_timing(link%handle, computing, waiting, inside, model_seconds), status)
  end subroutine

  !> Leaves at once, as a crash does. Partners are told the reason.
  subroutine link_abort(link, reason, status)
    class(gridlink_link), intent(inout) :: link
    character(*), intent(in), optional :: reason
    integer, intent(out), optional :: status
    call settle(c_abort(link%handle, terminated(reason)), status)
  end subroutine

  ! Time and restart -------------------------------------------------------------------------------

  logical function due_int64(link, name, t, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: name
    integer(int64), intent(in) :: t
    integer, intent(out), optional :: status
    integer(c_int8_t) :: due
    due = 0
    call settle(c_due(link%handle, terminated(name), t, due), status)
    due_int64 = due /= 0
  end function

  logical function checkpoint_due_int64(link, t, status)
    class(gridlink_link), intent(in) :: link
    integer(int64), intent(in) :: t
    integer, intent(out), optional :: status
    integer(c_int8_t) :: due
    due = 0
    call settle(c_checkpoint_due(link%handle, t, due), status)
    checkpoint_due_int64 = due /= 0
  end function

  !> With `receipt` it returns before the checkpoint is saved.
  subroutine checkpoint_int64(link, t, status, receipt)
    class(gridlink_link), intent(in) :: link
    integer(int64), intent(in) :: t
    integer, intent(out), optional :: status
    type(gridlink_receipt), intent(out), optional :: receipt
    if (present(receipt)) then
      call settle(c_checkpoint_nowait(link%handle, t, receipt%number), status)
    else
      call settle(c_checkpoint(link%handle, t), status)
    end if
  end subroutine

  integer(int64) function restart_time(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    restart_time = 0
    call settle(c_restart_time(link%handle, restart_time), status)
  end function

  integer(int64) function end_time(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    end_time = 0
    call settle(c_end_time(link%handle, end_time), status)
  end function

  !> An output's first unsaved put, or an input's first read that is unread and still kept.
  integer(int64) function next_time(link, name, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    next_time = 0
    call settle(c_next_time(link%handle, terminated(name), next_time), status)
  end function

  ! The same with 32-bit times, which last for 68 years --------------------------------------------

  subroutine put_int32(link, output, t, fields, status, receipt)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: output
    integer(int32), intent(in) :: t
    type(gridlink_field), intent(in) :: fields(:)
    integer, intent(out), optional :: status
    type(gridlink_receipt), intent(out), optional :: receipt
    call link%put(output, int(t, int64), fields, status, receipt)
  end subroutine

  subroutine get_int32(link, input, t, fields, timeout, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: input
    integer(int32), intent(in) :: t
    type(gridlink_field) :: fields(:)
    real, intent(in), optional :: timeout
    integer, intent(out), optional :: status
    call link%get(input, int(t, int64), fields, timeout, status)
  end subroutine

  logical function due_int32(link, name, t, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: name
    integer(int32), intent(in) :: t
    integer, intent(out), optional :: status
    due_int32 = link%due(name, int(t, int64), status)
  end function

  logical function checkpoint_due_int32(link, t, status)
    class(gridlink_link), intent(in) :: link
    integer(int32), intent(in) :: t
    integer, intent(out), optional :: status
    checkpoint_due_int32 = link%checkpoint_due(int(t, int64), status)
  end function

  subroutine checkpoint_int32(link, t, status, receipt)
    class(gridlink_link), intent(in) :: link
    integer(int32), intent(in) :: t
    integer, intent(out), optional :: status
    type(gridlink_receipt), intent(out), optional :: receipt
    call link%checkpoint(int(t, int64), status, receipt)
  end subroutine

  integer(c_int) function given(value, default)
    integer, intent(in), optional :: value
    integer, intent(in) :: default
    given = int(default, c_int)
    if (present(value)) given = int(value, c_int)
  end function

end module
