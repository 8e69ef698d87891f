!> The C library as Fortran sees it. Models use the module gridlink instead.
module gridlink_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: c_array
    type(c_ptr) :: data = c_null_ptr
    integer(c_int) :: type = 0, dims = 0
    integer(c_int64_t) :: shape(4) = 0, strides(4) = 0
  end type

  type, bind(c) :: c_domain
    type(c_ptr) :: name = c_null_ptr, grid = c_null_ptr
    type(c_array) :: cells, halo
  end type

  type, bind(c) :: c_field
    type(c_ptr) :: name = c_null_ptr
    type(c_array) :: values, valid, fraction
    logical(c_bool) :: has_fill = .false.
    real(c_double) :: fill = 0
  end type

  logical(c_bool), parameter :: from_fortran = .true.

  interface
    subroutine c_describe(from, array) bind(c, name="gridlink_describe")
      import
      type(*), intent(in), target :: from(..)
      type(c_array), intent(out) :: array
    end subroutine

    type(c_ptr) function c_message() bind(c, name="gridlink_message")
      import
    end function

    integer(c_size_t) function c_length(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function

    subroutine c_check(status) bind(c, name="gridlink_check")
      import
      integer(c_int), value :: status
    end subroutine

    integer(c_int) function c_rectilinear(grid, lon, lat, mask) bind(c, name="gridlink_rectilinear")
      import
      type(c_ptr), intent(inout) :: grid
      type(c_array), value :: lon, lat
      type(c_array), intent(in) :: mask
    end function

    integer(c_int) function c_polygons(grid, lon, lat, mask, cells, size, fortran) &
        bind(c, name="gridlink_polygons_from")
      import
      type(c_ptr), intent(inout) :: grid
      type(c_array), value :: lon, lat, cells
      type(c_array), intent(in) :: mask
      integer(c_int64_t), value :: size
      logical(c_bool), value :: fortran
    end function

    integer(c_int) function c_grid_from_file(grid, path) bind(c, name="gridlink_grid_from_file")
      import
      type(c_ptr), intent(inout) :: grid
      character(kind=c_char), intent(in) :: path(*)
    end function

    integer(c_int) function c_grid_size(grid, size) bind(c, name="gridlink_grid_size")
      import
      type(c_ptr), value :: grid
      integer(c_int64_t), intent(inout) :: size
    end function

    integer(c_int) function c_grid_select(grid, what, cells, into, fortran) &
        bind(c, name="gridlink_grid_select")
      import
      type(c_ptr), value :: grid
      character(kind=c_char), intent(in) :: what(*)
      type(c_array), value :: cells, into
      logical(c_bool), value :: fortran
    end function

    subroutine c_grid_free(grid) bind(c, name="gridlink_grid_free")
      import
      type(c_ptr), value :: grid
    end subroutine

    integer(c_int) function c_join(link, component, rank, run, count, domains, fortran) &
        bind(c, name="gridlink_join_from")
      import
      type(c_ptr), intent(out) :: link
      character(kind=c_char), intent(in) :: component(*), run(*)
      integer(c_int), value :: rank, count
      type(c_domain), intent(in) :: domains(*)
      logical(c_bool), value :: fortran
    end function

    integer(c_int) function c_put(link, output, t, count, fields) bind(c, name="gridlink_put")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: output(*)
      integer(c_int64_t), value :: t
      integer(c_int), value :: count
      type(c_field), intent(in) :: fields(*)
    end function

    integer(c_int) function c_get(link, input, t, count, fields, timeout) &
        bind(c, name="gridlink_get")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: input(*)
      integer(c_int64_t), value :: t
      integer(c_int), value :: count
      type(c_field) :: fields(*)
      real(c_double), value :: timeout
    end function

    integer(c_int) function c_close(link) bind(c, name="gridlink_close")
      import
      type(c_ptr), intent(inout) :: link
    end function

    integer(c_int) function c_due(link, name, t, due) bind(c, name="gridlink_due")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: t
      logical(c_bool), intent(inout) :: due
    end function

    integer(c_int) function c_checkpoint(link, t) bind(c, name="gridlink_checkpoint")
      import
      type(c_ptr), value :: link
      integer(c_int64_t), value :: t
    end function

    integer(c_int) function c_next_time(link, name, t) bind(c, name="gridlink_next_time")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), intent(inout) :: t
    end function

    integer(c_int) function c_restart_time(link, t) bind(c, name="gridlink_restart_time")
      import
      type(c_ptr), value :: link
      integer(c_int64_t), intent(inout) :: t
    end function
  end interface

contains

  !> Where an array lies in memory, or an absent c_array.
  type(c_array) function described(array)
    type(*), intent(in), target, optional :: array(..)
    described = c_array()
    if (present(array)) call c_describe(array, described)
  end function

  !> A C string, which is empty if the text is absent.
  function terminated(text)
    character(*), intent(in), optional :: text
    character(:, c_char), allocatable :: terminated
    terminated = c_null_char
    if (present(text)) terminated = trim(text) // c_null_char
  end function

  !> Hands the code to a caller that asked for it, and otherwise stops on an error.
  subroutine settle(code, status)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: status
    if (present(status)) then
      status = code
    else
      call c_check(code)
    end if
  end subroutine

end module
