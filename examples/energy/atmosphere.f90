!> An energy-balance atmosphere after Budyko. Cold sea is ice, and reflects more sunlight.
!> Land stores no heat, so the sunlight that it absorbs warms the air at once.
program atmosphere
  use planet
  implicit none

  integer, parameter :: step = hour
  real(real64), parameter :: capacity = 1d7             ! J m-2 K-1
  real(real64), parameter :: exchange = 20, mixing = 3.8d0 ! W m-2 K-1
  real(real64), allocatable, target :: state(:, :, :), sst(:, :), sea(:, :), flux(:, :)
  real(real64), allocatable :: initial(:, :), sun(:, :), absorbed(:, :), net(:, :)
  real(real64) :: mean_air
  logical :: everywhere(48, 26) = .true.
  type(gridlink_link) :: link
  integer :: start, t

  call join_band(link, "atmosphere", everywhere)

  sun = 340 * (1.241d0 - 0.723d0 * sin(latitude * radian)**2)
  initial = 15 - 30 * sin(latitude * radian)**2
  state = spread(initial, 3, 2)
  allocate (sst, sea, flux, mold=initial)

  associate (air => state(:, :, 1), radiation => state(:, :, 2))
    radiation = 0 ! J m-2 so far, net, at the top of the atmosphere
    start = load_restart(link, "atmosphere", state)

    do t = start, last_time - step, step
      if (link%checkpoint_due(t)) then
        call save_restart(link, "atmosphere", t, state)
      end if
      if (link%due("sea", t)) then
        call link%get("sea", t, [gridlink_field("sst", sst, fraction=sea, fill=0d0)])
      end if

      absorbed = sun * merge(0.4d0, 0.7d0, sst < -2)
      flux = absorbed + exchange * (air - sst) ! into the sea, for each m2 of sea
      call link%put("fluxes", t, [gridlink_field("heat_flux", flux)])

      net = absorbed - (203.3d0 + 2.09d0 * air)
      mean_air = total(air) / total(1 + 0 * air)
      air = air + (net - sea * flux + mixing * (mean_air - air)) * step / capacity
      radiation = radiation + net * step
    end do
    call link%close()

    call report("air_gained", total(capacity * (air - initial)))
    call report("radiation_brought", total(radiation))
  end associate
  call MPI_Finalize()
end program
