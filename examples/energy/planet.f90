!> What both models need: a global grid split into bands, global sums and restart files.
module planet
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use gridlink
  implicit none

  integer, parameter :: hour = 3600, day = 24 * hour, last_time = 30 * day
  real(real64), parameter :: radius = 6371d3, radian = acos(-1d0) / 180

  integer :: rank
  real(real64), allocatable :: area(:, :), latitude(:, :) ! of this rank's cells: m2 and degrees

contains

  subroutine join_band(link, component, exists)
    type(gridlink_link), intent(out) :: link
    character(*), intent(in) :: component
    logical, intent(in) :: exists(:, :)
    type(gridlink_grid) :: grid
    integer, allocatable :: cells(:, :)
    integer :: ranks, columns, rows, first, last, i

    call MPI_Init()
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    columns = size(exists, 1)
    rows = size(exists, 2)
    first = rows * rank / ranks
    last = rows * (rank + 1) / ranks
    cells = reshape([(i, i = first * columns + 1, last * columns)], [columns, last - first])
    latitude = ((cells - 1) / columns + 0.5d0) * 180 / rows - 90

    call grid%rectilinear([(360d0 * i / columns, i = 0, columns)], &
                          [(180d0 * i / rows - 90, i = 0, rows)], exists)
    allocate (area, mold=latitude)
    call grid%area(cells, area)
    area = area * radius**2
    call link%join(component, rank=rank, grid=grid, cells=cells)
    call grid%free()
  end subroutine

  !> The integral over the planet.
  real(real64) function total(field)
    real(real64), intent(in) :: field(:, :)
    call MPI_Allreduce(sum(field * area), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
  end function

  !> The restart file comes first: a checkpoint promises that this rank can restart at t.
  subroutine save_restart(link, component, t, state)
    type(gridlink_link), intent(in) :: link
    character(*), intent(in) :: component
    integer, intent(in) :: t
    real(real64), intent(in) :: state(:, :, :)
    integer :: unit
    open (newunit=unit, file=restart_file(component, t), access="stream", status="replace")
    write (unit) state
    close (unit)
    call link%checkpoint(t)
  end subroutine

  !> The time to start from. If it is not 0, `state` is read from the restart file.
  integer function load_restart(link, component, state) result(t)
    type(gridlink_link), intent(in) :: link
    character(*), intent(in) :: component
    real(real64), intent(inout) :: state(:, :, :)
    integer :: unit
    t = int(link%restart_time())
    if (t == 0) return
    open (newunit=unit, file=restart_file(component, t), access="stream", status="old")
    read (unit) state
    close (unit)
    if (rank == 0) print "(2a, i0)", component, ": restarting from day ", t / day
  end function

  character(64) function restart_file(component, t)
    character(*), intent(in) :: component
    integer, intent(in) :: t
    write (restart_file, "(2a, i0, a, i0)") component, ".day", t / day, ".rank", rank
  end function

  subroutine report(name, joules)
    character(*), intent(in) :: name
    real(real64), intent(in) :: joules
    if (rank == 0) print "(a, es25.16e3, a)", name, joules, " J"
  end subroutine

end module
