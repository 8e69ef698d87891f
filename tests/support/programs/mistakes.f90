!> Makes one mistake after another. The last has no status, and must stop the program.
program mistakes
  use gridlink
  implicit none
  type(gridlink_grid) :: grid, own
  type(gridlink_link) :: link
  real(8), target :: good(4, 2) = 1, turned(2, 4) = 1
  real(8), pointer :: nothing(:, :) => null()
  real(8) :: areas(1)
  integer :: status, i

  call link%put("out", 0, [gridlink_field("x", good)], status)
  call show("unjoined", GRIDLINK_USAGE_ERROR)
  call grid%rectilinear([0, 90, 180, 270, 360], [-90, 0, 100], status=status)
  call show("pole", GRIDLINK_CONFIG_ERROR)
  call grid%rectilinear([0, 90, 180, 270, 360], [-90, 0, 90])
  call link%join("model", 0, grid, cells=[(i, i = 0, 7)], status=status)
  call show("from zero", GRIDLINK_CONFIG_ERROR)
  call link%join("modle", 0, grid, status=status)
  call show("typo", GRIDLINK_CONFIG_ERROR)

  call own%polygons(reshape([0, 90, 0], [3, 1]), reshape([0, 0, 90], [3, 1]), cells=[9], size=9)
  call own%area([9], areas)
  print "(a, f6.4, a, i0)", "octant: ", areas, " of ", own%size()

  call link%join("model   ", 0, grid)
  call link%put("out", 0, [gridlink_field("x", turned)], status)
  call show("turned", GRIDLINK_USAGE_ERROR)
  call link%put("out", 0, [gridlink_field("x", nothing)], status)
  call show("null", GRIDLINK_USAGE_ERROR)
  call link%put("out", 0, [gridlink_field("x", good), gridlink_field("x", good)], status)
  call show("twice", GRIDLINK_USAGE_ERROR)
  call link%put("out", 0, [gridlink_field("x", good)])
  call link%get("in", 0, [gridlink_field("z", good)], status=status)
  call show("unknown", GRIDLINK_USAGE_ERROR)
  call link%get("in", 0, [gridlink_field("y", good)])
  print "(a, f3.1)", "retried: ", good(4, 2)
  call link%get("in", 60, [gridlink_field("y", good)], timeout=0.05, status=status)
  call show("late", GRIDLINK_TIMEOUT)
  call link%put("out", 61, [gridlink_field("x", good)])
  print *, "still running"

contains

  subroutine show(what, expected)
    character(*), intent(in) :: what
    integer, intent(in) :: expected
    if (status /= expected) print *, "wrong status", status
    print "(3a)", what, ": ", gridlink_message()
  end subroutine

end program
