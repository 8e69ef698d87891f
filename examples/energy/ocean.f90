!> A slab ocean, 50 m deep, with one continent. It steps every six hours by the mean heat flux.
!> With the argument "crash", rank 1 is killed on day 12.
program ocean
  use planet
  implicit none

  integer, parameter :: step = 6 * hour
  real(real64), parameter :: capacity = 50 * 4.1d6 ! J m-2 K-1
  real(real64), allocatable, target :: sst(:, :, :), flux(:, :)
  real(real64), allocatable :: initial(:, :)
  logical :: sea(100, 57)
  type(gridlink_link) :: link
  integer :: start, t

  sea = .true.
  sea(10:35, 15:48) = .false.
  call join_band(link, "ocean", sea)

  initial = 25 - 30 * sin(latitude * radian)**2
  sst = spread(initial, 3, 1)
  allocate (flux, mold=initial)
  start = load_restart(link, "ocean", sst)

  do t = start, last_time, step
    if (link%checkpoint_due(t)) call save_restart(link, "ocean", t, sst)
    if (link%due("forcing", t)) then
      call link%get("forcing", t, [gridlink_field("heat_flux", flux, fill=0d0)])
      sst(:, :, 1) = sst(:, :, 1) + flux * step / capacity
    end if
    if (command_argument_count() > 0 .and. rank == 1 .and. t == 12 * day) call kill(getpid(), 9)
    call link%put("surface", t, [gridlink_field("sst", sst(:, :, 1))])
  end do
  call link%close()

  call report("ocean_gained", total(capacity * (sst(:, :, 1) - initial)))
  call MPI_Finalize()
end program
