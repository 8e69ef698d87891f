! A model that sends to itself, through every way of naming an array with gaps.
program sections
  use mod_oasis
  implicit none
  type cell
    real(8) :: value, other
  end type
  type(cell), target :: cells(6)
  real(8), pointer :: values(:)
  real(8) :: wide(5, 4), plain(6)
  real(4) :: narrow(5, 4)
  integer :: me, part, out, in, info, n, words(2, 3)
  integer, parameter :: interior(6) = [7, 8, 9, 12, 13, 14]

  call oasis_init_comp(me, "one", info)
  words = reshape([0, 9, 0, 9, 6, 9], [2, 3])
  associate (row => words(1, :))
    call oasis_def_partition(part, row, info)
  end associate
  call oasis_def_var(out, "A", part, [2, 1], OASIS_Out, OASIS_Real, info)
  call oasis_def_var(in, "B", part, [2, 1], OASIS_In, OASIS_Real, info)
  call oasis_enddef(info)

  wide = reshape([(n, n=1, 20)], [5, 4])
  narrow = 0
  associate (a => wide(2:4, 2:3), b => narrow(2:4, 2:3))
    call oasis_put(out, 0, a, info)
    call oasis_get(in, 0, b, info)
    if (any([b] /= interior) .or. count(narrow /= 0) /= 6) error stop "from 8 bytes to 4"
    wide = 0
    call oasis_put(out, 10, b, info)
    call oasis_get(in, 10, a, info)
    call oasis_get(in, 15, a, info)
    if (any([a] /= interior) .or. count(wide /= 0) /= 6) error stop "from 4 bytes to 8"
  end associate

  plain = interior(6:1:-1)
  cells = cell(0, -1)
  values => cells%value
  associate (backwards => plain(6:1:-1))
    call oasis_put(out, 20, backwards, info)
  end associate
  call oasis_get(in, 20, values, info)
  if (any(cells%value /= interior) .or. any(cells%other /= -1)) error stop "into a pointer"
  associate (a => cells%value, b => cells%other)
    call oasis_put(out, 30, a, info)
    call oasis_get(in, 30, b, info)
  end associate
  if (any(cells%value /= interior) .or. any(cells%other /= interior)) error stop "components"
  call oasis_terminate(info)
end program
