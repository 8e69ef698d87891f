!> Reads two levels of "a" at three points until the run's end, and prints them.
program stations
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  real(real64), target :: a(3, 2)
  integer(int64) :: t

  call grid%points([10d0, 200d0, 200d0], [-80d0, 30d0, 30d0])
  call link%join("reader", rank=0, grid=grid)
  do t = 0, link%end_time() - 1, 21600
    call link%get("in", t, [gridlink_field("a", a)])
    print "(es25.17)", a
  end do
  call link%close()
end program
