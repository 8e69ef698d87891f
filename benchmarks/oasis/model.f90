! One side of the OASIS benchmark: model O|A STEPS. It puts ten fields, then gets ten.
program model
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use mpi
  use mod_oasis
  implicit none
  integer, parameter :: fields = 10, warm_up = 10
  character(16) :: side, word
  integer :: me, comm, rank, ranks, whole, first, cells, steps, part, f, t, info
  integer :: outs(fields), ins(fields)
  real(dp), allocatable :: sent(:, :), got(:, :)
  real(dp) :: began

  call get_command_argument(1, side)
  call get_command_argument(2, word)
  read (word, *) steps
  call oasis_init_comp(me, "model"//trim(side), info)
  call oasis_get_localcomm(comm, info)
  call mpi_comm_rank(comm, rank, info)
  call mpi_comm_size(comm, ranks, info)
  whole = merge(362 * 292, 192 * 144, side == "O")
  first = whole * rank / ranks
  cells = whole * (rank + 1) / ranks - first
  call oasis_def_partition(part, [OASIS_Apple, first, cells], info)
  do f = 1, fields
    write (word, "(a, i0)") trim(side), f
    call oasis_def_var(outs(f), "FROM_"//trim(word), part, [1, 1], OASIS_Out, OASIS_Real, info)
    call oasis_def_var(ins(f), "TO_"//trim(word), part, [1, 1], OASIS_In, OASIS_Real, info)
  end do
  call oasis_enddef(info)

  allocate (sent(cells, fields), got(cells, fields))
  began = 0
  do t = 0, steps - 1
    if (t == warm_up) began = mpi_wtime()
    do f = 1, fields
      sent(:, f) = 16 * t + f
      call oasis_put(outs(f), t, sent(:, f), info)
    end do
    do f = 1, fields
      call oasis_get(ins(f), t, got(:, f), info)
      if (count(.not. abs(got(:, f) - (16 * t + f)) < 1e-8_dp) > 0) error stop "a wrong value"
    end do
  end do
  if (side == "O" .and. rank == 0) print *, "ms", 1000 * (mpi_wtime() - began) / (steps - warm_up)
  call oasis_terminate(info)
end program
