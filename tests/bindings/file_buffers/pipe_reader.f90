! Reads four bytes of the pipe that the first argument names in each of three steps, and prints them.
module pipe_steps
  use floe
  implicit none
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    character(len=4) :: text
    read (10) text
    print '(a)', text
    run_step = merge(floe_step_done, floe_step_next, task%step_index == 2)
  end function
end module

program pipe_reader
  use pipe_steps
  implicit none
  type(floe_client) :: client
  character(len=4096) :: path
  call get_command_argument(1, path)
  open (10, file=path, access='stream', form='unformatted', action='read')
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
