! As running_sum.cc. The first argument is the access mode of an unformatted unit.
module running_sum_steps
  use floe
  implicit none
  integer :: history, total = 0
  logical :: has_read = .false.
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    integer :: step_index, record, status
    do step_index = 1, merge(0, int(task%step_index), has_read)
      read (history, iostat=status) record
      if (status == 0) total = total + record
    end do
    has_read = .true.
    write (history) total + 1
    total = 2*total + 1
    run_step = merge(floe_step_done, floe_step_next, task%step_index == 3)
  end function
end module

program running_sum
  use running_sum_steps
  implicit none
  type(floe_client) :: client
  character(len=4096) :: access_mode, path
  call get_command_argument(1, access_mode)
  call get_command_argument(2, path)
  open (newunit=history, file=path, access=access_mode, form='unformatted')
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
