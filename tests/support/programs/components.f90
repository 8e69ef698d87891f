!> Gives components of a derived type, and pointers to them, in every way. Each line that it prints
!> has the values that came back, or the error.
module state_of_the_sea
  implicit none
  type column
    real(8) :: salt, sst
    logical :: sea, icy
    integer :: cell
  end type
  type(column), target :: state(0:5, 0:3)
contains
  subroutine point(sst, cells)
    real(8), pointer :: sst(:, :)
    integer, pointer :: cells(:, :)
    sst => state%sst
    cells => state%cell
  end subroutine
end module

program components
  use gridlink
  use state_of_the_sea
  implicit none
  type flags
    logical :: sea, icy
  end type
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link
  type(flags), target :: flag(4, 2) = flags(.true., .false.)
  real(8), pointer :: sst(:, :), elsewhere(:, :), inner(:, :), plain(:, :)
  integer, pointer :: cells(:, :)
  real(8), target :: back(4, 2), stack(3, 6, 4) = 0
  integer :: i, status, t = 0

  state = column(35, 0, .true., .false., 1)
  state(1:4, 1:2)%sst = reshape([(280 + i, i = 1, 8)], [4, 2])
  state(1:4, 1:2)%cell = reshape([(i, i = 1, 8)], [4, 2])
  stack(2, :, :) = state%sst
  sst => state%sst
  inner(0:, 0:) => state(1:4, 1:2)%sst
  plain => stack(2, :, :)
  call point(elsewhere, cells)

  call grid%rectilinear([0d0, 90d0, 180d0, 270d0, 360d0], [-90d0, 0d0, 90d0])
  call link%join("model", 0, grid, cells(2:5, 2:3), status=status)
  if (status /= GRIDLINK_OK) then
    print "(2a)", "cells: ", gridlink_message()
    call link%join("model", 0, grid, state(1:4, 1:2)%cell)
  end if

  call send("section of a pointer", gridlink_field("x", sst(2:5, 2:3)))
  call send("section of another's pointer", gridlink_field("x", elsewhere(2:5, 2:3)))
  call send("component", gridlink_field("x", state(1:4, 1:2)%sst))
  call send("valid", gridlink_field("x", plain(2:5, 2:3), valid=flag%icy))
  call send("strided", gridlink_field("x", plain(2:5, 2:3)))
  call send("whole pointer", gridlink_field("x", inner))
  call through(state(1:4, 1:2)%sst)

  call link%put("out", t, [gridlink_field("x", plain(2:5, 2:3))])
  state%sst = 0
  call link%get("in", t, [gridlink_field("x", inner)])
  print "(a, *(1x, i0))", "get:", nint(state(1:4, 1:2)%sst), count(nint(state%salt) /= 35)
  call link%close()

contains

  subroutine through(values)
    real(8), intent(in), target :: values(:, :)
    call send("dummy", gridlink_field("x", values))
  end subroutine

  subroutine send(what, field)
    character(*), intent(in) :: what
    type(gridlink_field), intent(in) :: field
    call link%put("out", t, [field], status)
    if (status /= GRIDLINK_OK) then
      print "(3a)", what, ": ", gridlink_message()
      return
    end if
    call link%get("in", t, [gridlink_field("x", back)])
    print "(2a, *(1x, f0.0))", what, ":", back
    t = t + 1
  end subroutine

end program
