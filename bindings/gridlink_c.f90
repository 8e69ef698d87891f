!> The C library as Fortran sees it. Models use the module gridlink instead.
module gridlink_c
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version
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
    integer(c_int8_t) :: has_fill = 0
    real(c_double) :: fill = 0
  end type

  type, bind(c) :: c_grid_options
    type(c_array) :: mask, lon_centres, lat_centres, model_area, angle, cells, shape
  end type

  !> Compilers differ in the bits of .true., so a C bool is a byte here, and never a logical.
  integer(c_int), parameter :: truth = transfer(.true., 0)
  logical, parameter :: is_gfortran = index(compiler_version(), "GCC") == 1

  interface
    subroutine c_describe(from, misplaced, array) bind(c, name="gridlink_describe")
      import
      type(*), intent(in), target :: from(..)
      integer(c_int), value :: misplaced
      type(c_array), intent(out) :: array
    end subroutine

    integer(c_int) function c_may_be_component_section(descriptor) &
        bind(c, name="gridlink_may_be_component_section")
      import
      type(c_ptr), value :: descriptor
    end function

    subroutine c_describe_if_empty(descriptor, array) bind(c, name="gridlink_describe_if_empty")
      import
      type(c_ptr), value :: descriptor
      type(c_array), intent(inout) :: array
    end subroutine

    pure type(c_ptr) function c_message() bind(c, name="gridlink_message")
      import
    end function

    pure integer(c_size_t) function c_length(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function

    subroutine c_check(status) bind(c, name="gridlink_check")
      import
      integer(c_int), value :: status
    end subroutine

    integer(c_int) function c_rectilinear(grid, lon, lat, options, truth) &
        bind(c, name="gridlink_rectilinear_from")
      import :: c_int, c_ptr, c_array, c_grid_options
      type(c_ptr), intent(inout) :: grid
      type(c_array), intent(in) :: lon, lat
      type(c_grid_options), intent(in) :: options
      integer(c_int), value :: truth
    end function

    integer(c_int) function c_points(grid, lon, lat, truth) bind(c, name="gridlink_points_from")
      import :: c_int, c_ptr, c_array
      type(c_ptr), intent(inout) :: grid
      type(c_array), intent(in) :: lon, lat
      integer(c_int), value :: truth
    end function

    integer(c_int) function c_polygons(grid, lon, lat, options, corner_dim, truth) &
        bind(c, name="gridlink_polygons_from")
      import :: c_int, c_ptr, c_array, c_grid_options
      type(c_ptr), intent(inout) :: grid
      type(c_array), intent(in) :: lon, lat
      type(c_grid_options), intent(in) :: options
      integer(c_int), value :: corner_dim, truth
    end function

    integer(c_int) function c_grid_from_file(grid, path, options, truth) &
        bind(c, name="gridlink_file_from")
      import :: c_int, c_ptr, c_char
      type(c_ptr), intent(inout) :: grid
      character(kind=c_char), intent(in) :: path(*), options(*)
      integer(c_int), value :: truth
    end function

    integer(c_int) function c_grid_shape(grid, rows, columns) bind(c, name="gridlink_grid_shape")
      import
      type(c_ptr), value :: grid
      integer(c_int64_t), intent(inout) :: rows, columns
    end function

    integer(c_int) function c_grid_size(grid, size) bind(c, name="gridlink_grid_size")
      import
      type(c_ptr), value :: grid
      integer(c_int64_t), intent(inout) :: size
    end function

    integer(c_int) function c_grid_select(grid, what, cells, into, truth) &
        bind(c, name="gridlink_grid_select")
      import :: c_int, c_ptr, c_char, c_array
      type(c_ptr), value :: grid
      character(kind=c_char), intent(in) :: what(*)
      type(c_array), intent(in) :: cells, into
      integer(c_int), value :: truth
    end function

    subroutine c_grid_free(grid) bind(c, name="gridlink_grid_free")
      import
      type(c_ptr), value :: grid
    end subroutine

    integer(c_int) function c_join(link, component, rank, run, count, domains, truth) &
        bind(c, name="gridlink_join_from")
      import :: c_int, c_ptr, c_char, c_domain
      type(c_ptr), intent(out) :: link
      character(kind=c_char), intent(in) :: component(*), run(*)
      integer(c_int), value :: rank, count, truth
      type(c_domain), intent(in) :: domains(*)
    end function

    integer(c_int) function c_attach(link, name, inputs, rank, ranks, run, count, domains, truth) &
        bind(c, name="gridlink_attach_from")
      import :: c_int, c_ptr, c_char, c_domain
      type(c_ptr), intent(out) :: link
      character(kind=c_char), intent(in) :: name(*), inputs(*), run(*)
      integer(c_int), value :: rank, ranks, count, truth
      type(c_domain), intent(in) :: domains(*)
    end function

    integer(c_int) function c_put_nowait(link, output, t, count, fields, receipt) &
        bind(c, name="gridlink_put_nowait")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: output(*)
      integer(c_int64_t), value :: t
      integer(c_int), value :: count
      type(c_field), intent(in) :: fields(*)
      integer(c_int64_t), intent(out) :: receipt
    end function

    integer(c_int) function c_wait(receipt) bind(c, name="gridlink_wait")
      import
      integer(c_int64_t), value :: receipt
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

    integer(c_int) function c_detached(link, detached) bind(c, name="gridlink_detached")
      import
      type(c_ptr), value :: link
      integer(c_int8_t), intent(inout) :: detached
    end function

    integer(c_int) function c_detach(link) bind(c, name="gridlink_detach")
      import
      type(c_ptr), value :: link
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
      integer(c_int8_t), intent(inout) :: due
    end function

    integer(c_int) function c_checkpoint_due(link, t, due) bind(c, name="gridlink_checkpoint_due")
      import
      type(c_ptr), value :: link
      integer(c_int64_t), value :: t
      integer(c_int8_t), intent(inout) :: due
    end function

    integer(c_int) function c_checkpoint(link, t) bind(c, name="gridlink_checkpoint")
      import
      type(c_ptr), value :: link
      integer(c_int64_t), value :: t
    end function

    integer(c_int) function c_checkpoint_nowait(link, t, receipt) &
        bind(c, name="gridlink_checkpoint_nowait")
      import
      type(c_ptr), value :: link
      integer(c_int64_t), value :: t
      integer(c_int64_t), intent(out) :: receipt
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

    integer(c_int) function c_end_time(link, t) bind(c, name="gridlink_end_time")
      import
      type(c_ptr), value :: link
      integer(c_int64_t), intent(inout) :: t
    end function

    integer(c_int) function c_window(link, input, first, last) bind(c, name="gridlink_window")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: input(*)
      integer(c_int64_t), intent(inout) :: first, last
    end function

    integer(c_int) function c_repeated(link, input, truth) bind(c, name="gridlink_repeated")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: input(*)
      integer(c_int8_t), intent(inout) :: truth
    end function

    integer(c_int) function c_budget(link, input, field, sent, received) &
        bind(c, name="gridlink_budget_from")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: input(*), field(*)
      type(c_array) :: sent, received
    end function

    integer(c_int) function c_ask(link, what, input, field, part, into) bind(c, name="gridlink_ask")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: what(*), input(*), field(*), part(*)
      type(c_array) :: into
    end function

    integer(c_int) function c_has_sources(link, input, has) bind(c, name="gridlink_has_sources")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: input(*)
      integer(c_int8_t), intent(inout) :: has
    end function

    integer(c_int) function c_component(link, component) bind(c, name="gridlink_component")
      import
      type(c_ptr), value :: link
      type(c_ptr), intent(inout) :: component
    end function

    integer(c_int) function c_member(link, member, members) bind(c, name="gridlink_member")
      import
      type(c_ptr), value :: link
      integer(c_int), intent(inout) :: member, members
    end function

    integer(c_int) function c_rank(link, rank, ranks) bind(c, name="gridlink_rank")
      import
      type(c_ptr), value :: link
      integer(c_int), intent(inout) :: rank, ranks
    end function

    integer(c_int) function c_vouch(link) bind(c, name="gridlink_vouch")
      import
      type(c_ptr), value :: link
    end function

    integer(c_int) function c_explain(link, reason) bind(c, name="gridlink_explain")
      import
      type(c_ptr), value :: link
      character(kind=c_char), intent(in) :: reason(*)
    end function

    integer(c_int) function c_timing(link, computing, waiting, inside, model_seconds) &
        bind(c, name="gridlink_timing")
      import
      type(c_ptr), value :: link
      real(c_double), intent(inout) :: computing, waiting, inside, model_seconds
    end function

    integer(c_int) function c_abort(link, reason) bind(c, name="gridlink_abort")
      import
      type(c_ptr), intent(inout) :: link
      character(kind=c_char), intent(in) :: reason(*)
    end function
  end interface

  !> Without bind(c), a call passes gfortran's own descriptor, which says more than the standard's.
  abstract interface
    integer(c_int) function native_test(array)
      import
      type(*), intent(in), target :: array(..)
    end function

    subroutine native_description(from, array)
      import
      type(*), intent(in), target :: from(..)
      type(c_array), intent(inout) :: array
    end subroutine
  end interface

contains

  !> Where an array lies in memory, or an absent c_array.
  type(c_array) function described(array)
    type(*), intent(in), target, optional :: array(..)
    described = c_array()
    if (present(array)) call c_describe(array, may_be_misplaced(array), described)
  end function

  !> For gfortran alone, and for `cells` that may be absent: it takes `[integer ::]` for absent, and
  !> would drop it on the way to an optional argument.
  subroutine describe_if_empty(cells, array)
    type(*), intent(in), target :: cells(..)
    type(c_array), intent(inout) :: array
    procedure(native_description), pointer :: describe
    call c_f_procpointer(c_funloc(c_describe_if_empty), describe)
    call describe(cells, array)
  end subroutine

  !> Not 0 if the compiler may have given a wrong address for the array.
  integer(c_int) function may_be_misplaced(array)
    type(*), intent(in), target :: array(..)
    procedure(native_test), pointer :: may_be_component_section
    may_be_misplaced = 0
    if (.not. is_gfortran .or. places_component_sections()) return
    call c_f_procpointer(c_funloc(c_may_be_component_section), may_be_component_section)
    may_be_misplaced = may_be_component_section(array)
  end function

  !> gfortran 12 finds the start of such a section as if the components lay side by side.
  logical function places_component_sections()
    type :: pair
      real(c_double) :: first, second
    end type
    type(pair), target :: pairs(2)
    real(c_double), pointer :: firsts(:), section(:)
    firsts => pairs%first
    section => firsts(2:)
    places_component_sections = c_associated(c_loc(section(1)), c_loc(pairs(2)%first))
  end function

  !> A C string, which is empty if the text is absent. It is an array, since gfortran keeps the
  !> length of a `character(:)` result in a static variable, which threads would share.
  function terminated(text)
    character(*), intent(in), optional :: text
    character(kind=c_char), allocatable :: terminated(:)
    terminated = [c_null_char]
    if (present(text)) terminated = transfer(trim(text) // c_null_char, terminated)
  end function

  !> Copies a C string.
  subroutine copy_text(address, text)
    type(c_ptr), intent(in) :: address
    character(*), intent(out) :: text
    character(kind=c_char), pointer :: letters(:)
    text = ""
    if (.not. c_associated(address)) return
    call c_f_pointer(address, letters, [c_length(address)])
    if (size(letters) > 0) text = transfer(letters, repeat(" ", size(letters)))
  end subroutine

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
