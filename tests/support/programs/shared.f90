!> Gets two fields into arrays that they share.
program shared
  use gridlink
  implicit none
  type(gridlink_link) :: link
  real(8), target :: u = 1, v = 2
  real(4), target :: scratch
  logical, target :: known, found
  integer :: t, status

  call link%join("model", 0)
  do t = 0, 1
    known = t == 0
    call link%put("out", t, [gridlink_field("u", u, known), gridlink_field("v", v)])
    call link%get("in", t, [gridlink_field("u", scratch), gridlink_field("v", scratch)], status=status)
    if (status /= GRIDLINK_OK) print "(2a)", "values: ", gridlink_message()
    if (t == 1) then
      call link%get("in", t, [gridlink_field("u", u, fraction=v), gridlink_field("v", v)], status=status)
      if (status /= GRIDLINK_OK) print "(2a)", "fraction: ", gridlink_message()
    end if
    v = -v
    call link%get("in", t, [gridlink_field("u", u, found), gridlink_field("v", v, found)], status=status)
    if (status /= GRIDLINK_OK) print "(i0, 2a)", t, ": ", gridlink_message()
  end do
  print "(a, i0, 1x, i0)", "after: ", link%next_time("in"), nint(v)
  call link%close()
end program
