!> Says all that can be said of a grid, puts without waiting, and prints all that can be read.
program wind
  use, intrinsic :: iso_fortran_env
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link, guest
  type(gridlink_receipt) :: receipts(0:2), none
  real(real64) :: lon(6, 5, 4), lat(6, 5, 4), angle(6, 5), area(6, 5), sent(2), received(2), spent(4)
  real(real64), target :: u(6, 5), v(6, 5), rain(6, 5, 2)
  logical, target :: valid(6, 5, 2), sea(6, 5)
  integer :: cells(6, 5), i, j, status

  do concurrent(i=1:6, j=1:5)
    lon(i, j, :) = 10 * [i - 1, i, i, i - 1]
    lat(i, j, :) = 10 * [j, j, j + 1, j + 1]
    angle(i, j) = 7 * i + j
    area(i, j) = 0.02d0 + 1d-4 * i
    cells(i, j) = i + 6 * (j - 1)
  end do
  sea = cells /= 2
  call grid%polygons(lon, lat, sea, angle=angle, model_area=area, &
                     lon_centres=lon(:, :, 1) + 4, lat_centres=lat(:, :, 1) + 3)
  print "(a, 2i3)", "shape:", grid%shape()
  call link%join("wind", grid=grid, cells=cells)
  print "(2a, 2i2)", "who: ", link%component(), link%rank(), link%ranks()

  call guest%attach("look", "wind = { from = 'wind.out', fields = ['u'] }", grid)
  do i = 0, 2
    u = (10 + i) * cos(angle * acos(-1d0) / 180)
    v = -(10 + i) * sin(angle * acos(-1d0) / 180)
    call link%put("out", 60 * i, [gridlink_field("u", u), gridlink_field("v", v)], &
                  receipt=receipts(i))
    u = -1
  end do
  call receipts(2)%wait()
  print "(a, i4)", "saved:", link%next_time("out")
  call receipts(0)%wait()
  call none%wait(status)
  print "(a, i2)", "none:", status
  call guest%get("wind", 0, [gridlink_field("u", u)])
  print "(2a, f8.4)", "guest: ", guest%component(), u(1, 1)
  call guest%close()

  call link%budget("in", "rain", sent, received, status)
  print "(a, i2)", "early:", status
  call link%get("in", 60, [gridlink_field("rain", rain, valid)])
  call link%budget("in", "rain", sent, received)
  print "(a, 4es26.17)", "budget:", sent, received
  print "(a, 2i3)", "window:", link%window("in")
  print "(a, l2)", "repeated:", link%repeated("in")
  print "(a, 3i2)", "truths:", merge(1, 0, [link%has_sources("in"), link%due("in", 60), &
                                            link%due("in", 61)])
  call grid%mask(cells, sea)
  print "(a, 4i3)", "bits:", transfer(valid(1:2, 1, 1), [0]), transfer(sea(1:2, 1), [0])
  call link%timing(spent(1), spent(2), spent(3), spent(4))
  print "(a, 4es12.3)", "timing:", spent
  call link%explain("thinking")
  call link%vouch()
  if (link%detached()) error stop "it has not detached yet"
  call link%detach()
  if (.not. link%detached()) error stop "it has detached"
  call link%abort("the wind has dropped")
end program
