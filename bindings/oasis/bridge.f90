! Between Fortran and Python. The OASIS routines ask Python, and Python calls back here for MPI, so
! that it uses whichever MPI the model was built with.
module gridlink_oasis_bridge
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: error_unit, output_unit
  use mpi
  implicit none
  private
  public :: ask, tell, wide, place, start_mpi, end_mpi, end_job, mpi_routines, mpi_comm_world

  logical, save :: we_started_mpi = .false.

  interface
    integer(c_int) function ask_python(routine, text, numbers, count, answer) &
        bind(c, name="gridlink_oasis_ask")
      import :: c_char, c_int, c_int64_t
      character(kind=c_char), intent(in) :: routine(*), text(*)
      integer(c_int64_t), intent(in) :: numbers(*)
      integer(c_int), value :: count
      integer(c_int), intent(out) :: answer
    end function
    subroutine watch_exit() bind(c, name="gridlink_oasis_watch_exit")
    end subroutine
    integer(c_int) function usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end function
  end interface

contains

  ! As in OASIS, a mistake ends the whole job, so no caller sees one.
  integer(c_int) function ask(routine, numbers, text) result(answer)
    character(*), intent(in) :: routine
    integer(c_int64_t), intent(in), optional :: numbers(:)
    character(*), intent(in), optional :: text
    integer(c_int64_t), allocatable :: given(:)
    character(:), allocatable :: words
    allocate (given(0))
    if (present(numbers)) given = numbers
    words = c_null_char
    if (present(text)) words = trim(text)//c_null_char
    if (ask_python(routine//c_null_char, words, given, size(given), answer) /= 0) call end_job(1)
  end function

  subroutine tell(routine, numbers, text, kinfo)
    character(*), intent(in) :: routine
    integer(c_int64_t), intent(in), optional :: numbers(:)
    character(*), intent(in), optional :: text
    integer(c_int), intent(out), optional :: kinfo
    integer(c_int) :: answer
    answer = ask(routine, numbers, text)
    if (present(kinfo)) kinfo = answer
  end subroutine

  elemental integer(c_int64_t) function wide(number)
    integer(c_int), intent(in) :: number
    wide = number
  end function

  ! The address and size of a contiguous array. One that is absent has the size -1.
  function place(array)
    type(*), intent(in), optional, target :: array(..)
    integer(c_int64_t) :: place(2)
    place = [0, -1]
    if (present(array)) place(2) = size(array)
    if (place(2) > 0) place(1) = transfer(c_loc(array), place(1))
  end function

  subroutine start_mpi()
    logical :: started
    integer :: key, error
    call mpi_initialized(started, error)
    if (.not. started) call mpi_init(error)
    we_started_mpi = we_started_mpi .or. .not. started
    call tell("load")  ! First, so that our exit handler runs before those of Python's libraries.
    call watch_exit()
    call mpi_comm_create_keyval(mpi_comm_null_copy_fn, at_finalize, key, 0_mpi_address_kind, error)
    call mpi_comm_set_attr(mpi_comm_self, key, 0_mpi_address_kind, error)
  end subroutine

  ! MPI_Finalize begins by deleting the attributes of MPI_COMM_SELF, while all of MPI still works.
  subroutine at_finalize(comm, key, attribute, state, error)
    integer :: comm, key, error
    integer(mpi_address_kind) :: attribute, state
    call tell("finalize")
    error = mpi_success
  end subroutine

  subroutine end_mpi()
    integer :: error
    if (we_started_mpi) call mpi_finalize(error)
  end subroutine

  subroutine end_job(status)
    integer, intent(in) :: status
    logical :: started, ended
    integer :: error
    flush (output_unit, iostat=error)
    flush (error_unit, iostat=error)
    call mpi_initialized(started, error)
    call mpi_finalized(ended, error)
    if (started .and. .not. ended) call mpi_abort(mpi_comm_world, status, error)
    error stop 1
  end subroutine

  ! In the order in which gridlink.oasis.mpi takes them. Rank 0 is always the root.
  function mpi_routines()
    integer(c_int64_t) :: mpi_routines(9)
    mpi_routines = [at(c_funloc(position)), at(c_funloc(split)), at(c_funloc(subset)), &
                    at(c_funloc(connect)), at(c_funloc(unite)), at(c_funloc(broadcast)), &
                    at(c_funloc(gather)), at(c_funloc(scatter)), at(c_funloc(meet))]
  contains
    integer(c_int64_t) function at(routine)
      type(c_funptr), value :: routine
      at = transfer(routine, at)
    end function
  end function

  ! Of a null communicator, the size is 0.
  subroutine position(comm, rank, ranks) bind(c, name="gridlink_oasis_position")
    integer(c_int) :: comm, rank, ranks, error
    rank = -1
    ranks = 0
    if (comm == mpi_comm_null) return
    call mpi_comm_rank(comm, rank, error)
    call mpi_comm_size(comm, ranks, error)
  end subroutine

  subroutine split(comm, colour, made) bind(c, name="gridlink_oasis_split")
    integer(c_int) :: comm, colour, made, error
    call mpi_comm_split(comm, merge(colour, mpi_undefined, colour >= 0), 0, made, error)
  end subroutine

  ! Only the listed ranks call it.
  subroutine subset(comm, ranks, count, made) bind(c, name="gridlink_oasis_subset")
    integer(c_int) :: comm, count, ranks(count), made, whole, part, error
    call mpi_comm_group(comm, whole, error)
    call mpi_group_incl(whole, count, ranks, part, error)
    call mpi_comm_create_group(comm, part, 1, made, error)
    call mpi_group_free(part, error)
    call mpi_group_free(whole, error)
  end subroutine

  subroutine connect(comm, peers, leader, made) bind(c, name="gridlink_oasis_connect")
    integer(c_int) :: comm, peers, leader, made, error
    call mpi_intercomm_create(comm, 0, peers, leader, 2, made, error)
  end subroutine

  subroutine unite(comm, last, made) bind(c, name="gridlink_oasis_unite")
    integer(c_int) :: comm, last, made, error
    call mpi_intercomm_merge(comm, last /= 0, made, error)
  end subroutine

  subroutine broadcast(comm, bytes, count) bind(c, name="gridlink_oasis_broadcast")
    integer(c_int) :: comm, count, error
    integer(c_int8_t) :: bytes(*)
    call mpi_bcast(bytes, count, mpi_byte, 0, comm, error)
  end subroutine

  subroutine gather(comm, own, count, whole, counts, starts) bind(c, name="gridlink_oasis_gather")
    integer(c_int) :: comm, count, counts(*), starts(*), error
    integer(c_int8_t) :: own(*), whole(*)
    call mpi_gatherv(own, count, mpi_byte, whole, counts, starts, mpi_byte, 0, comm, error)
  end subroutine

  subroutine scatter(comm, own, count, whole, counts, starts) bind(c, name="gridlink_oasis_scatter")
    integer(c_int) :: comm, count, counts(*), starts(*), error
    integer(c_int8_t) :: own(*), whole(*)
    call mpi_scatterv(whole, counts, starts, mpi_byte, own, count, mpi_byte, 0, comm, error)
  end subroutine

  ! A barrier that leaves the core to whoever is still at work.
  subroutine meet(comm) bind(c, name="gridlink_oasis_meet")
    integer(c_int) :: comm, request, error
    logical :: done
    call mpi_ibarrier(comm, request, error)
    do
      call mpi_test(request, done, mpi_status_ignore, error)
      if (done) exit
      error = usleep(1000)
    end do
  end subroutine
end module
