!> A rank that makes the calls that fortran.py asks for, and answers with their status.
program puppet
  use, intrinsic :: iso_fortran_env
  use gridlink
  implicit none
  real(real64), parameter :: fill = -9
  type(gridlink_link) :: link
  type(gridlink_receipt) :: pending
  real(real64), allocatable, target :: stamp(:, :), stamp_share(:, :), smooth(:), share(:, :)
  real(real32), allocatable, target :: patchy(:)
  logical, allocatable, target :: stamp_valid(:, :), valid(:, :)
  character(4096) :: arrays_file, grid_file
  character(32) :: request, name
  integer(int64) :: t, answer, window(2)
  real :: timeout
  integer :: status, arrays, n

  call get_command_argument(1, arrays_file)
  call get_command_argument(2, grid_file)
  do
    read (*, *) request, name, t, timeout
    open (newunit=arrays, file=arrays_file, access="stream", status="old")
    answer = 0
    select case (request)
    case ("join")
      call join()
    case ("restart_time")
      answer = link%restart_time(status)
    case ("next_time")
      answer = link%next_time(name, status)
    case ("checkpoint")
      call link%checkpoint(t, status)
    case ("put")
      call put()
    case ("put_nowait")
      call put(pending)
    case ("wait")
      call pending%wait(status)
    case ("window_first", "window_last")
      window = link%window(name, status)
      answer = window(merge(1, 2, request == "window_first"))
    case ("repeated")
      answer = merge(1, 0, link%repeated(name, status))
    case ("get")
      if (timeout < 0) call get()
      if (timeout >= 0) call get(timeout)
    case ("close")
      call link%close(status)
    end select
    close (arrays)
    write (*, "(i0, 1x, i0, 1x, a)") status, answer, first_line(gridlink_message() // achar(10))
    flush (output_unit)
  end do

contains

  subroutine join()
    type(gridlink_grid) :: grid
    integer, allocatable :: cells(:)
    real(real64), allocatable :: lon(:), lat(:)
    logical, allocatable :: exists(:, :)
    integer :: levels, columns, rows

    read (arrays) n, levels
    allocate (cells(n), smooth(n), patchy(n), valid(n, 2), share(n, 2))
    ! The stamps have a halo, so that they are passed as a section.
    allocate (stamp(0:n + 1, levels), stamp_valid(n, levels), stamp_share(n, levels))
    read (arrays) cells
    if (grid_file == "") then
      read (arrays) columns, rows
      allocate (lon(0:columns), lat(0:rows), exists(columns, rows))
      read (arrays) lon, lat, exists
      call grid%rectilinear(lon, lat, exists)
    else
      call grid%from_file(grid_file)
    end if
    call link%join(name, grid=grid, cells=cells, status=status)
    call grid%free()
  end subroutine

  subroutine put(receipt)
    type(gridlink_receipt), intent(out), optional :: receipt
    read (arrays) stamp(1:n, :), smooth, patchy, valid(:, 2)
    call link%put(name, t, [gridlink_field("stamp", stamp(1:n, :)), &
                            gridlink_field("smooth", smooth), &
                            gridlink_field("patchy", patchy, valid(:, 2))], status, receipt)
    stamp = -1
    smooth = -1
    patchy = -1
  end subroutine

  subroutine get(seconds)
    real, intent(in), optional :: seconds
    call link%get(name, t, &
                  [gridlink_field("stamp", stamp(1:n, :), stamp_valid, stamp_share, fill), &
                   gridlink_field("smooth", smooth, valid(:, 1), share(:, 1), fill), &
                   gridlink_field("patchy", patchy, valid(:, 2), share(:, 2), real(fill))], &
                  seconds, status)
    write (arrays) stamp(1:n, :), stamp_valid, stamp_share
    write (arrays) smooth, valid(:, 1), share(:, 1), patchy, valid(:, 2), share(:, 2)
  end subroutine

  function first_line(text)
    character(*), intent(in) :: text
    character(:), allocatable :: first_line
    first_line = text(:index(text, achar(10)) - 1)
  end function

end program
