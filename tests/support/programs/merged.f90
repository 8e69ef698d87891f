!> Reads a merge, a coverage, levels and a scalar.
program merged
  use, intrinsic :: iso_fortran_env, only: real64
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  real(real64), target :: t(2, 1, 2), land(2, 1, 2), sea(2, 1), depths(2), co2

  call grid%rectilinear([0d0, 2d0, 4d0], [0d0, 1d0])
  call link%join("air", rank=0, grid=grid)
  call link%coverage("surface", sea, part="sea")
  call link%get("surface", 0, [gridlink_field("t", t)])
  call link%part_fraction("surface", "t", "land", land)
  call link%levels("surface", "t", depths)
  call link%get("numbers", 0, [gridlink_field("co2", co2)])
  print *, sea, t(:, :, 1), land(:, :, 2), depths, co2
  call link%close()
end program
