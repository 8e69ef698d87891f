!> A 3-degree ocean in 2 x 2 blocks with halos. It puts its temperature, and checks the heat flux.
program ocean
  use, intrinsic :: iso_fortran_env, only: real32, real64
  use mpi_f08
  use gridlink
  implicit none

  integer, parameter :: columns = 120, rows = 60, nx = columns / 2, ny = rows / 2
  real(real64), parameter :: radian = acos(-1d0) / 180
  real(real64) :: lon(0:columns), lat(0:rows), south, north
  real(real64), target :: sst(0:nx + 1, 0:ny + 1)
  real(real32), target :: heat_flux(nx, ny)
  logical, target :: has_flux(nx, ny)
  logical :: sea(columns, rows)
  integer :: cells(nx, ny), rank, i0, j0, i, j, t, wrong
  type(gridlink_grid) :: grid
  type(gridlink_link) :: link

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  i0 = nx * mod(rank, 2)
  j0 = ny * (rank / 2)

  lon = [(3d0 * i, i = 0, columns)]
  lat = [(3d0 * j - 90, j = 0, rows)]
  sea = .true.
  sea(1:9, 21:40) = .false. ! a continent from 0 to 27 E and from 30 S to 30 N
  do concurrent (i = 1:nx, j = 1:ny)
    cells(i, j) = i0 + i + (j0 + j - 1) * columns
  end do

  call grid%rectilinear(lon, lat, mask=sea)
  call link%join("ocean", rank=rank, grid=grid, cells=cells)

  wrong = 0
  do t = 0, 86400 - 1, 1800
    do j = 1, ny ! the row's mean of 300 - 30 sin(latitude)**2, warming by 1 K a day
      south = sin(lat(j0 + j - 1) * radian)
      north = sin(lat(j0 + j) * radian)
      sst(:, j) = 300 - 10 * (south**2 + south * north + north**2) + t / 86400d0
    end do
    call link%put("surface", t, [gridlink_field("sst", sst(1:nx, 1:ny))])

    if (link%due("forcing", t)) then
      call link%get("forcing", t, [gridlink_field("heat_flux", heat_flux, valid=has_flux)])
      do j = 1, ny
        do i = 1, nx
          if (has_flux(i, j) .neqv. sea(i0 + i, j0 + j)) wrong = wrong + 1
          if (.not. has_flux(i, j)) cycle
          if (heat_flux(i, j) /= flux_above(i0 + i, j0 + j)) wrong = wrong + 1
        end do
      end do
    end if
  end do
  call link%close()

  call MPI_Allreduce(MPI_IN_PLACE, wrong, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
  if (rank == 0) print "(a, i0, a)", "ocean: 24 heat fluxes read, ", wrong, " wrong values"
  call MPI_Finalize()
  if (wrong > 0) error stop

contains

  !> What the atmosphere puts in the 6-degree cell above ocean cell (i, j).
  integer function flux_above(i, j)
    integer, intent(in) :: i, j
    flux_above = mod((i - 1) / 2 + 30, 60) + 100 * ((rows - j) / 2) + t / 3600
  end function

end program
