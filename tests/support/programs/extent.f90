!> Reads from its restart time to the run's end, and says what it got of "y".
program extent
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  real(real64), target :: y(1, 1), fraction(1, 1)
  integer(int64) :: t

  call grid%rectilinear([0d0, 360d0], [-90d0, 90d0])
  call link%join("air", rank=0, grid=grid)
  do t = link%restart_time(), link%end_time() - 1, 10
    call link%get("ocean", t, [gridlink_field("y", y, fraction=fraction)])
    print *, t, y, fraction
  end do
  call link%close()
end program
