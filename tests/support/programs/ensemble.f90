!> The same as ensemble.c.
program ensemble
  use gridlink
  implicit none
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  real(8), target :: base(4, 2, 3), own(4, 2, 3), every(4, 2, 3, 0:1)
  character(16) :: name
  integer :: i, j, k, wrong

  do concurrent (i = 1:4, j = 1:2, k = 1:3)
    base(i, j, k) = 100 * (k - 1) + 10 * (j - 1) + i - 1
  end do
  call get_command_argument(1, name)
  call grid%rectilinear([0d0, 90d0, 180d0, 270d0, 360d0], [-90d0, 0d0, 90d0])
  call link%join(trim(name), grid=grid)
  if (name /= "filter") then
    own = base + 1000 * link%member()
    call link%put("out", 0, [gridlink_field("x", own)])
    call link%get("push", 0, [gridlink_field("x", own)])
    wrong = count(own /= base + 1000 * (1 - link%member()))
  else
    call link%get("all", 0, [gridlink_field("x", every)])
    wrong = count(every(:, :, :, 0) /= base) + count(every(:, :, :, 1) /= base + 1000)
    call link%put("push", 0, [gridlink_field("x", every(:, :, :, 1:0:-1))])
  end if
  i = link%member()
  j = link%members()
  call link%close()
  print *, i, j, wrong
end program
