!> Gridlink for Fortran. Build with: gfortran model.f90 $(gridlink config --cflags --libs)
!>
!> Arrays are column-major, cells count from 1 and ranks from 0. A call with `status` sets it to
!> GRIDLINK_OK or an error, whose text is gridlink_message(). Without it, an error stops the program.
module gridlink
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use gridlink_c
  implicit none
  private
  public :: gridlink_grid, gridlink_domain, gridlink_field, gridlink_link, gridlink_message

  integer, parameter, public :: &
    GRIDLINK_OK = 0, GRIDLINK_ERROR = 1, GRIDLINK_CONFIG_ERROR = 2, GRIDLINK_USAGE_ERROR = 3, &
    GRIDLINK_PEER_LOST = 4, GRIDLINK_PEER_STALLED = 5, GRIDLINK_END_OF_STREAM = 6, &
    GRIDLINK_DEADLOCK = 7, GRIDLINK_NOT_SAVED = 8, GRIDLINK_REPLAY_MISMATCH = 9, &
    GRIDLINK_STEP_RELEASED = 10, GRIDLINK_RUN_STOPPED = 11, GRIDLINK_TIMEOUT = 12, &
    GRIDLINK_DATA_LOST = 13

  integer, parameter :: longest_name = 256

  type :: gridlink_grid
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: rectilinear, polygons, from_file, area, free
    procedure :: size => grid_size, mask => grid_mask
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

  type :: gridlink_link
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    generic :: join => join_one, join_several
    generic :: put => put_int32, put_int64
    generic :: get => get_int32, get_int64
    generic :: due => due_int32, due_int64
    generic :: checkpoint => checkpoint_int32, checkpoint_int64
    procedure :: restart_time, next_time, close
    procedure, private :: join_one, join_several, put_int32, put_int64, get_int32, get_int64
    procedure, private :: due_int32, due_int64, checkpoint_int32, checkpoint_int64
  end type

contains

  !> The full text of this thread's last error.
  function gridlink_message() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_message(), letters, [c_length(c_message())])
    allocate (character(size(letters)) :: message)
    if (size(letters) > 0) message = transfer(letters, message)
  end function

  ! Grids ------------------------------------------------------------------------------------------

  !> Edges are in degrees. `mask(columns, rows)` is true where a cell exists.
  subroutine rectilinear(grid, lon_edges, lat_edges, mask, status)
    class(gridlink_grid), intent(inout) :: grid
    type(*), intent(in), target :: lon_edges(..), lat_edges(..)
    logical, intent(in), target, optional :: mask(..)
    integer, intent(out), optional :: status
    call grid%free()
    call settle(c_rectilinear(grid%handle, described(lon_edges), described(lat_edges), &
                              described(mask)), status)
  end subroutine

  !> Corners are (corners, cells) or (corners, columns, rows). With `cells` and `size`, they are
  !> those of this rank's cells alone, in a grid of that size.
  subroutine polygons(grid, lon_corners, lat_corners, mask, cells, size, status)
    class(gridlink_grid), intent(inout) :: grid
    type(*), intent(in), target :: lon_corners(..), lat_corners(..)
    logical, intent(in), target, optional :: mask(..)
    type(*), intent(in), target, optional :: cells(..)
    integer, intent(in), optional :: size
    integer, intent(out), optional :: status
    call grid%free()
    call settle(c_polygons(grid%handle, described(lon_corners), described(lat_corners), &
                           described(mask), described(cells), int(given(size, 0), int64), &
                           from_fortran), status)
  end subroutine

  subroutine from_file(grid, path, status)
    class(gridlink_grid), intent(inout) :: grid
    character(*), intent(in) :: path
    integer, intent(out), optional :: status
    call grid%free()
    call settle(c_grid_from_file(grid%handle, terminated(path)), status)
  end subroutine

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
                              described(areas), from_fortran), status)
  end subroutine

  subroutine grid_mask(grid, cells, exists, status)
    class(gridlink_grid), intent(in) :: grid
    type(*), intent(in), target :: cells(..)
    logical, intent(inout), target :: exists(..)
    integer, intent(out), optional :: status
    call settle(c_grid_select(grid%handle, terminated("mask"), described(cells), &
                              described(exists), from_fortran), status)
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
    domain%name = terminated(name(:min(len(name), longest_name)))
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
    field%name = terminated(name(:min(len(name), longest_name)))
    field%parts%values = values
    field%parts%has_fill = has_fill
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
    type(c_domain) :: parts(size(domains))
    integer :: n
    do n = 1, size(domains)
      parts(n) = domains(n)%parts
      parts(n)%name = c_loc(domains(n)%name(1:1))
    end do
    call settle(c_join(link%handle, terminated(component), given(rank, -1), terminated(run), &
                       size(parts), parts, from_fortran), status)
  end subroutine

  !> Takes all the fields of the output, and returns once they are saved.
  subroutine put_int64(link, output, t, fields, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: output
    integer(int64), intent(in) :: t
    type(gridlink_field), intent(in), target :: fields(:)
    integer, intent(out), optional :: status
    call settle(c_put(link%handle, terminated(output), t, size(fields), for_c(fields)), status)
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
    call settle(c_get(link%handle, terminated(input), t, size(fields), for_c(fields), seconds), &
                status)
  end subroutine

  !> Stopping without it counts as a crash.
  subroutine close(link, status)
    class(gridlink_link), intent(inout) :: link
    integer, intent(out), optional :: status
    call settle(c_close(link%handle), status)
  end subroutine

  ! Time and restart -------------------------------------------------------------------------------

  logical function due_int64(link, name, t, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: name
    integer(int64), intent(in) :: t
    integer, intent(out), optional :: status
    logical(c_bool) :: due
    due = .false.
    call settle(c_due(link%handle, terminated(name), t, due), status)
    due_int64 = due
  end function

  subroutine checkpoint_int64(link, t, status)
    class(gridlink_link), intent(in) :: link
    integer(int64), intent(in) :: t
    integer, intent(out), optional :: status
    call settle(c_checkpoint(link%handle, t), status)
  end subroutine

  integer(int64) function restart_time(link, status)
    class(gridlink_link), intent(in) :: link
    integer, intent(out), optional :: status
    restart_time = 0
    call settle(c_restart_time(link%handle, restart_time), status)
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

  subroutine put_int32(link, output, t, fields, status)
    class(gridlink_link), intent(in) :: link
    character(*), intent(in) :: output
    integer(int32), intent(in) :: t
    type(gridlink_field), intent(in) :: fields(:)
    integer, intent(out), optional :: status
    call link%put(output, int(t, int64), fields, status)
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

  subroutine checkpoint_int32(link, t, status)
    class(gridlink_link), intent(in) :: link
    integer(int32), intent(in) :: t
    integer, intent(out), optional :: status
    call link%checkpoint(int(t, int64), status)
  end subroutine

  integer(c_int) function given(value, default)
    integer, intent(in), optional :: value
    integer, intent(in) :: default
    given = default
    if (present(value)) given = value
  end function

end module
