!> Reads a patched field, a conserved one and spread rivers, and then one that cannot be scaled.
program coast
  use, intrinsic :: iso_fortran_env, only: real64
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  real(real64), target :: wind(4, 3), sun(4, 3), runoff(4, 3)
  integer :: status

  call grid%rectilinear([170d0, 175d0, 180d0, 185d0, 190d0], [0d0, 5d0, 10d0, 15d0])
  call link%join("ocean", rank=0, grid=grid)
  call link%get("air", 0, [gridlink_field("wind", wind), gridlink_field("sun", sun)])
  call link%get("rivers", 0, [gridlink_field("runoff", runoff)])
  call link%get("air", 1, [gridlink_field("wind", wind), gridlink_field("sun", sun)], status=status)
  if (status /= GRIDLINK_OUT_OF_RANGE) error stop
  print *, wind, sun, runoff
  call link%close()
end program
