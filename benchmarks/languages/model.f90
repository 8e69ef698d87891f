!> The same as model.py.
program model
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use gridlink
  implicit none
  character(32) :: words(6)
  character(3) :: names(20)
  integer :: columns, rows, rank, ranks, steps, i, k, t
  integer(int64) :: begin, end, rate
  integer, allocatable :: cells(:)
  real(real64), allocatable, target :: out(:, :), in(:, :), times(:)
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  type(gridlink_receipt) :: receipt

  do i = 1, 6
    call get_command_argument(i, words(i))
  end do
  read (words(2:), *) columns, rows, rank, ranks, steps
  cells = [(i, i = columns * rows * rank / ranks + 1, columns * rows * (rank + 1) / ranks)]
  allocate (out(size(cells), 20), in(size(cells), 20), times(steps))
  do k = 1, 20
    out(:, k) = (cells + k - 2) / 7d0
    write (names(k), "(a, i2.2)") "f", k - 1
  end do

  call grid%rectilinear([(360d0 * i / columns, i = 0, columns)], &
                        [(180d0 * i / rows - 90, i = 0, rows)])
  call link%join(words(1), rank, grid, cells)
  do t = 0, steps - 1
    call system_clock(begin, rate)
    out(1, 1) = t
    if (mod(t, 4) < 2) then
      call link%put("out", t, [(gridlink_field(names(k), out(:, k)), k = 1, 20)])
    else
      call link%put("out", t, [(gridlink_field(names(k), out(:, k)), k = 1, 20)], receipt=receipt)
    end if
    call link%get("in", t, [(gridlink_field(names(k), in(:, k)), k = 1, 20)])
    if (mod(t, 4) >= 2) call receipt%wait()
    call system_clock(end)
    times(t + 1) = real(end - begin, real64) / rate
  end do
  call link%close()

  open (10, file=trim(words(1)) // "." // trim(words(4)) // ".frame", access="stream")
  open (11, file=trim(words(1)) // "." // trim(words(4)) // ".times", access="stream")
  write (10) in
  write (11) times
end program
