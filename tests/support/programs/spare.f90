!> Each rank says in another way that it has no cells. Then a scalar is put with `valid`.
program spare
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: links(0:6), gases
  integer :: i, t, first = 9
  integer, target :: all(8) = [(i, i = 1, 8)]
  real(8), target :: x(8) = 0, co2 = 400, back
  logical, target :: known, found

  call grid%rectilinear([0d0, 90d0, 180d0, 270d0, 360d0], [-90d0, 0d0, 90d0])
  call links(0)%join("model", 0, grid, all(first:8))
  call links(1)%join("model", 1, grid, all(first:7))
  call links(2)%join("model", 2, grid, all(first:2))
  call links(3)%join("model", 3, grid, [integer ::])
  call links(4)%join("model", 4, grid, [(i, i = first, 8)])
  call links(5)%join("model", 5, grid, pack(all, all > first))
  call links(6)%join("model", [gridlink_domain("", all(first:2), grid)], 6)
  do i = 0, 6
    call links(i)%put("out", 0, [gridlink_field("x", x(first:8 - i))])
  end do
  print "(3a)", "joined: ", links(0)%component(), "."

  call gases%join("gases", 0)
  do t = 0, 2
    known = t /= 1
    call gases%put("out", t, [gridlink_field("co2", co2, valid=known)])
    call gases%get("in", t, [gridlink_field("co2", back, valid=found, fill=-1d0)])
    print "(i0, a, f0.0, l2)", t, ": ", back, found
  end do
  call gases%close()
end program
