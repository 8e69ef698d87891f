!> Makes grids in several ways, and prints each one's shape and its first cell's area, or the error.
program grids
  use, intrinsic :: iso_fortran_env
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  real(real64) :: lon(6, 5, 4), lat(6, 5, 4), angle(6, 5)
  integer :: i, j, status

  do concurrent(i=1:6, j=1:5)
    lon(i, j, :) = 10 * [i - 1, i, i, i - 1]
    lat(i, j, :) = 10 * [j, j, j + 1, j + 1]
  end do
  call grid%polygons(lon, lat, status=status)
  call show("last")
  call grid%polygons(reshape(lon, [4, 6, 5], order=[2, 3, 1]), &
                     reshape(lat, [4, 6, 5], order=[2, 3, 1]), status=status)
  call show("first")
  call grid%polygons(reshape(lon, [30, 4]), reshape(lat, [30, 4]), status=status)
  call show("list")
  call grid%polygons(lon(:2, :1, :), lat(:2, :1, :), cells=[1, 2], shape=[6, 5], status=status)
  call show("own")
  call grid%polygons(lon, lat, corner_dim=1, status=status)
  call show("told")
  call grid%polygons(lon(:2, :, :2), lat(:2, :, :2), status=status)
  call show("few")
  call grid%polygons(lon, lat, angle=transpose(angle), corner_dim=3, status=status)
  call show("turned")
  call grid%polygons(lon, lat, lon_centres=lon(:, :, 1), status=status)
  call show("half")
  lat(3, 2, 1) = 100
  call grid%polygons(lon, lat, status=status)
  call show("place")

  call grid%rectilinear([0, 10, 20], [10, 20], lon_centres=[4, 14], lat_centres=[13], &
                        angle=[30, 40], model_area=[0.03, 0.03], status=status)
  call show("lines")
  call grid%rectilinear([0, 10, 20], [10, 20], lon_centres=[4, 24], lat_centres=[13], status=status)
  call show("centre")
  call grid%rectilinear([(0., 0.), (10., 0.)], [10, 20], status=status)
  call show("complex")
  call grid%from_file("two.nc", status, options="variable = 'coarse', mask = false")
  call show("file")
  call grid%from_file("two.nc", status, options="variable = coarse")
  call show("unquoted")

contains

  subroutine show(what)
    character(*), intent(in) :: what
    real(real64) :: area(1)
    if (status == GRIDLINK_OK) then
      call grid%area([1], area)
      print "(2a, i0, 1x, i0, f7.4)", what, ": ", grid%shape(), area
    else
      print "(3a)", what, ": ", gridlink_message()
    end if
  end subroutine

end program
