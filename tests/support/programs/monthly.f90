!> Steps by days to the job's end, and prints the day of each checkpoint.
program monthly
  use gridlink
  implicit none
  type(gridlink_link) :: link
  type(gridlink_receipt) :: receipt
  integer :: t

  call link%join("model")
  do t = int(link%restart_time()), int(link%end_time()), 86400
    if (link%checkpoint_due(t)) then
      if (t == 31 * 86400) then
        call link%checkpoint(t)
      else ! Close finishes a job's last.
        call link%checkpoint(t, receipt=receipt)
        if (t < link%end_time()) call receipt%wait()
      end if
      if (t < link%end_time()) then
        if (link%restart_time() /= t) error stop "the checkpoint is not complete"
      end if
      print "(a, i0)", "day ", t / 86400
    end if
  end do
  call link%close()
end program
