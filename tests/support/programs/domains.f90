!> Makes a grid and a staggered one in one variable, and uses handles that have been freed.
program domains
  use gridlink
  implicit none
  character, parameter :: names(2) = ["t", "u"]
  type(gridlink_grid) :: grid, copy
  type(gridlink_domain) :: parts(2)
  type(gridlink_link) :: link, other
  integer :: i, k, status
  integer, target :: cells(4, 2) = reshape([(i, i = 1, 8)], [4, 2])
  real(8), target :: values(4, 2)

  do k = 1, 2
    call grid%rectilinear([(90d0 * i + 45 * (k - 1), i = 0, 4)], [-90d0, 0d0, 90d0])
    parts(k) = gridlink_domain(names(k), cells, grid)
  end do
  call link%join("both", parts, 0)
  do k = 1, 2
    call link%get(names(k), 0, [gridlink_field("x", values)])
    print "(2a, *(1x, f3.1))", names(k), ":", values(:, 1)
  end do
  other = link
  call link%close()
  call other%checkpoint(0, status)
  print "(2a)", "closed: ", gridlink_message()

  copy = grid
  call grid%free()
  call copy%free()
  call grid%rectilinear([(90d0 * i, i = 0, 4)], [-90d0, 0d0, 90d0])
  call link%join("staggered", parts(2:), 0, status=status)
  print "(2a)", "freed: ", gridlink_message()

  call link%join("staggered", [gridlink_domain("", cells, grid), gridlink_domain("u", cells)], 0, &
                 status=status)
  if (status /= GRIDLINK_OK) print "(2a)", "lent: ", gridlink_message()
end program
