!> Steps by days to the job's end, and prints the day of each checkpoint.
program monthly
  use gridlink
  implicit none
  type(gridlink_link) :: link
  integer :: t

  call link%join("model")
  do t = int(link%restart_time()), int(link%end_time()), 86400
    if (link%checkpoint_due(t)) then
      call link%checkpoint(t)
      print "(a, i0)", "day ", t / 86400
    end if
  end do
  call link%close()
end program
