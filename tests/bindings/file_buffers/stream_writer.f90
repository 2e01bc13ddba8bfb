! Prints the index of each step through an unformatted unit, whose number the first argument gives, or else "new".
! Each step also reads a byte of the file that the second argument names. With a third argument, that unit has the default
! action, and comes from NEWUNIT= if the argument is "new".
module stream_steps
  use floe
  implicit none
  integer :: output_stream, input_stream = 10
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    character(len=16) :: text
    read (input_stream) text(1:1)
    write (text, '(i0)') task%step_index
    write (output_stream) trim(text)//new_line(text)
    call sleep_microseconds(20000)
    run_step = floe_step_next
  end function

  subroutine sleep_microseconds(microseconds)
    integer, intent(in) :: microseconds
    interface
      subroutine usleep(duration) bind(c)
        use, intrinsic :: iso_c_binding
        integer(c_int), value :: duration
      end subroutine
    end interface
    call usleep(microseconds)
  end subroutine
end module

program stream_writer
  use stream_steps
  implicit none
  type(floe_client) :: client
  character(len=4096) :: argument, input_kind
  call get_command_argument(1, argument)
  if (argument == 'new') then
    open (newunit=output_stream, file='/dev/stdout', access='stream')
  else
    read (argument, *) output_stream
    open (output_stream, file='/dev/stdout', access='stream')
  end if
  call get_command_argument(2, argument)
  call get_command_argument(3, input_kind)
  if (input_kind == 'new') then
    open (newunit=input_stream, file=argument, access='stream')
  else if (input_kind /= '') then
    open (input_stream, file=argument, access='stream')
  else
    open (input_stream, file=argument, access='stream', action='read')
  end if
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
