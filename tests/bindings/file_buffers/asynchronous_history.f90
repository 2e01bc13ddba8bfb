! Each step starts to append its index to the file that the first argument names, and to read past the end of another.
! Both units are open for reading and writing.
module asynchronous_steps
  use floe
  implicit none
  integer :: history_unit, empty_unit
  character(len=16), asynchronous :: line
  integer, asynchronous :: record(4)
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    integer :: status
    if (task%step_index > 0) then
      wait (history_unit)
      wait (empty_unit, iostat=status)
      if (.not. is_iostat_end(status)) error stop 'WAIT did not report the end of the file'
      rewind (empty_unit)
    end if
    write (line, '(i15, a)') task%step_index, new_line(line)
    write (history_unit, asynchronous='yes') line
    read (empty_unit, asynchronous='yes') record
    run_step = floe_step_next
  end function
end module

program asynchronous_history
  use asynchronous_steps
  implicit none
  type(floe_client) :: client
  character(len=4096) :: path
  call get_command_argument(1, path)
  open (newunit=history_unit, file=path, access='stream', asynchronous='yes')
  open (newunit=empty_unit, file=trim(path)//'.empty', access='stream', asynchronous='yes')
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
