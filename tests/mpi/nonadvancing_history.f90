! Appends the index of each step to the file "history" with non-advancing output, until the file "stop" exists.
program nonadvancing_history
  use floe
  use mpi
  implicit none
  interface
    subroutine sleep_microseconds(microseconds) bind(c, name='usleep')
      integer, value :: microseconds
    end subroutine
  end interface
  integer :: status, step, history, state
  logical :: must_stop
  call mpi_init(status)
  step = 0
  open (newunit=state, file=floe_get_restart_directory()//'/step', status='old', iostat=status)
  if (status == 0) read (state, *) step
  if (status == 0) close (state)
  open (newunit=history, file='history', access='stream', form='formatted', position='append')
  do
    inquire (file='stop', exist=must_stop)
    if (must_stop) exit
    if (floe_should_save(step)) then
      open (newunit=state, file=floe_get_restart_directory()//'/step')
      write (state, *) step
      close (state)
      call floe_complete_save(.true.)
    end if
    write (history, '(i0,a)', advance='no') step, new_line('a')
    step = step + 1
    call sleep_microseconds(5000)
  end do
  close (history)
  call mpi_finalize(status)
end program
