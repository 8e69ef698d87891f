! One rank that makes the OASIS calls in the file SCRIPT, and writes a line for each answer to
! SCRIPT.out. jobs.py writes the scripts. Fields are passed as sections with gaps, as halos make them.
program puppet
  use, intrinsic :: iso_fortran_env, only: real32, real64
  use mpi
  use mod_oasis
  use mod_prism, only: prism_enddef_proto
  implicit none
  character(200) :: script, verb, name, other
  integer :: in, out, me, comm, id, info, t, n, a, b, c, roots(2)
  integer, allocatable :: words(:)
  real(real64), allocatable :: x(:, :), planes(:, :, :)
  real(real32), allocatable :: narrow(:, :)
  logical :: flag

  call get_command_argument(1, script)
  open (newunit=in, file=script, action="read")
  open (newunit=out, file=trim(script)//".out", status="replace", recl=10**8)
  do
    read (in, *, end=9) verb
    select case (verb)
    case ("init")
      read (in, *) name, flag
      call oasis_init_comp(me, name, coupled=flag)
    case ("partition")
      read (in, *) name, a, n
      words = [(0, b=1, n)]
      read (in, *) words
      call oasis_def_partition(id, words, info, ig_size=a, name=name)
    case ("variable")
      read (in, *) name, a, b, c
      call oasis_def_var(id, name, a, [1, b], c, reshape([1, 1], [2, 1]), OASIS_Real, info)
      write (out, *) "id ", trim(name), 0, id
    case ("grid")
      read (in, *) name, a, b
      allocate (planes(a, b, 12))
      read (in, *) planes
      call oasis_start_grids_writing(c)
      call oasis_write_grid(name, a, b, planes(:, :, 1), planes(:, :, 2))
      call oasis_write_corner(name, a, b, 4, planes(:, :, 3:6), planes(:, :, 7:10))
      call oasis_write_mask(name, a, b, nint(planes(:, :, 11)))
      call oasis_write_area(name, a, b, planes(:, :, 12))
      call oasis_terminate_grids_writing()
      deallocate (planes)
    case ("enddef")
      call prism_enddef_proto()
    case ("put", "put4")
      read (in, *) name, id, t, n, a, flag
      allocate (x(4, n))
      if (n > 0) read (in, *) (x(b, :), b=1, a)
      if (verb == "put4") call oasis_put(id, t, real(x(1:1, :), real32), info)
      if (verb == "put" .and. a == 1) call oasis_put(id, t, x(1, :), info, write_restart=flag)
      if (a == 3) call oasis_put(id, t, x(1, :), info, fld2=x(2, :), fld3=x(3, :))
      if (a == 4) call oasis_put(id, t, x(1, :), info, x(2, :), x(3, :), x(4, :))
      write (out, *) "put ", trim(name), t, info
      deallocate (x)
    case ("get", "get4")
      read (in, *) name, id, t, n
      x = reshape([(-1, b=1, 2 * n)], [2, n])
      narrow = real(x, real32)
      if (verb == "get") call oasis_get(id, t, x(1, :), info)
      if (verb == "get4") call oasis_get(id, t, narrow(1:1, :), info)
      if (verb == "get4") x = narrow
      if (any(x(2, :) /= -1)) error stop "a get wrote between the values of its array"
      write (out, *) "get ", trim(name), t, info, x(1, :)
      deallocate (x)
    case ("inquire")
      read (in, *) name, id, t
      call oasis_get_ncpl(id, n, info)
      words = [(0, b=1, n)]
      call oasis_get_freqs(id, OASIS_Out, n, words, info)
      call oasis_put_inquire(id, t, info)
      write (out, *) "inquire ", trim(name), t, info, words
    case ("namcouple")
      write (out, *) "namcouple ", trim(namdstfld(nnamcpl)), namruntim, nnamcpl, namflddti
    case ("narrow")
      read (in, *) flag
      call oasis_get_localcomm(a)
      call oasis_create_couplcomm(merge(1, mpi_undefined, flag), a, comm)
    case ("meet")
      read (in, *) name, other
      call oasis_get_intercomm(comm, other)
      call mpi_comm_remote_size(comm, a, info)
      call oasis_get_intracomm(comm, other)
      call mpi_comm_rank(comm, b, info)
      call oasis_get_multi_intracomm(comm, [name, other], roots)
      call mpi_comm_size(comm, c, info)
      write (out, *) "meet ", trim(other), 0, 0, a, b, c, roots
    case ("await")
      read (in, *) name
      do
        inquire (file=name, exist=flag)
        if (flag) exit
        call sleep(1)
      end do
    case ("crash_once")
      open (newunit=a, file="crashed", status="new", iostat=b)
      if (b == 0) call kill(getpid(), 9)
    case ("touch")
      read (in, *) name
      open (newunit=a, file=name, position="append")
      write (a, *) me
      close (a)
    case ("chdir")
      read (in, *) name
      call chdir(name)
    case ("stop")
      stop
    case ("fail")
      stop 3
    case ("abort")
      call oasis_abort(me, "physics", "the sea has frozen", rcode=7)
    case ("start_mpi")
      call mpi_init(info)
    case ("barrier")
      call mpi_barrier(mpi_comm_world, info)
    case ("finalize")
      call mpi_finalize(info)
    case ("terminate")
      call oasis_terminate()
    case default
      error stop "no such verb"
    end select
    flush (out)
  end do
9 continue
end program
