! Appends the index of each step to the file that the first argument names, with no flush.
module history_steps
  use floe
  implicit none
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    write (10, '(i0)') task%step_index
    run_step = floe_step_next
  end function
end module

program history
  use history_steps
  implicit none
  type(floe_client) :: client
  character(len=4096) :: path
  call get_command_argument(1, path)
  open (10, file=path, position='append')
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
