! A slab ocean that knows only OASIS. It sends its temperature, and is warmed by the flux it gets.
program ocean
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use mpi
  use mod_oasis
  implicit none
  integer, parameter :: nx = 72, ny = 36, step = 3600, day = 86400
  real(dp), parameter :: capacity = 4e7_dp  ! J m-2 K-1
  real(dp), allocatable :: sst(:), heat(:)
  integer :: me, comm, rank, ranks, first, cells, partition, sst_id, heat_id, t, info

  call oasis_init_comp(me, "ocean", info)
  call oasis_get_localcomm(comm, info)
  call mpi_comm_rank(comm, rank, info)
  call mpi_comm_size(comm, ranks, info)
  first = nx * ny * rank / ranks
  cells = nx * ny * (rank + 1) / ranks - first
  call oasis_def_partition(partition, [OASIS_Apple, first, cells], info)
  if (rank == 0) call write_grid()
  call oasis_def_var(sst_id, "O_SST", partition, [1, 1], OASIS_Out, OASIS_Real, info)
  call oasis_def_var(heat_id, "O_HEAT", partition, [1, 1], OASIS_In, OASIS_Real, info)
  call oasis_enddef(info)

  allocate (sst(cells), heat(cells), source=285.0_dp)
  do t = 0, day - step, step
    call oasis_put(sst_id, t, sst, info)
    call oasis_get(heat_id, t, heat, info)
    sst = sst + heat * step / capacity
  end do
  if (rank == 0) print "(a, f0.2, a)", "After a day, the sea at the South Pole has ", sst(1), " K."
  call oasis_terminate(info)

contains

  subroutine write_grid()
    real(dp), save :: lon(nx, ny), lat(nx, ny)
    integer :: i
    lon = spread([(5 * i - 2.5_dp, i=1, nx)], 2, ny)
    lat = spread([(5 * i - 92.5_dp, i=1, ny)], 1, nx)
    call oasis_start_grids_writing(info)
    call oasis_write_grid("toce", nx, ny, lon, lat)
    call oasis_write_corner("toce", nx, ny, 4, &
      reshape([lon - 2.5_dp, lon + 2.5_dp, lon + 2.5_dp, lon - 2.5_dp], [nx, ny, 4]), &
      reshape([lat - 2.5_dp, lat - 2.5_dp, lat + 2.5_dp, lat + 2.5_dp], [nx, ny, 4]))
    call oasis_write_mask("toce", nx, ny, merge(1, 0, lon < 60 .and. abs(lat) < 40))
    call oasis_terminate_grids_writing()
  end subroutine
end program
