!> Gets fields on two grids, dumps them for the test, and puts them back.
program relay
  use, intrinsic :: iso_fortran_env
  use gridlink
  implicit none
  type(gridlink_grid) :: main, other
  type(gridlink_link) :: link
  integer, target :: cells(7, 5)
  integer(int64), target :: other_cells(3)
  real(real64), target :: ice(0:8, 0:6, 2), share(7, 5, 2), w(3)
  real(real32), target :: u(7, 5)
  logical, target :: valid(7, 5, 2), exists(7, 5)
  integer(int64) :: t
  integer :: i, unit

  exists = .true.
  exists(2, 4) = .false.
  call main%rectilinear([(360d0 * i / 7, i = 0, 7)], [(36.0 * i - 90, i = 0, 5)], exists)
  call other%polygons(reshape([0d0, 9d0, 9d0, 9d0, 30d0, 30d0, 40d0, 50d0, 45d0], [3, 3]), &
                      reshape([0d0, 0d0, 20d0, 20d0, 20d0, 50d0, 0d0, 0d0, 9d0], [3, 3]))
  cells = reshape([(i, i = 35, 1, -1)], [7, 5])
  other_cells = [3, 1, 2]
  call link%join("relay", [gridlink_domain("", cells, main), &
                           gridlink_domain("other", other_cells, other)], rank=0)
  call main%free()

  ice = -1
  open (newunit=unit, file="dump", access="stream", status="replace")
  do t = 0, 60, 60
    call link%get("in", t, [gridlink_field("ice", ice(1:7, 1:5, :), valid, share, fill=-9d0), &
                            gridlink_field("u", u)])
    call link%get("points", t, [gridlink_field("u", w)])
    write (unit) ice, share, w, u, merge(1, 0, valid)
    call link%put("out", t, [gridlink_field("u", u), &
                             gridlink_field("ice", ice(1:7, 1:5, :), valid)])
  end do
  close (unit)
  call link%close()
end program
