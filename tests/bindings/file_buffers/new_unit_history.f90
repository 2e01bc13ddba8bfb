! Appends the index of each step to the file that the first argument names, through the kernel of history_kernel.f90.
module new_unit_steps
  use, intrinsic :: iso_c_binding
  use floe
  implicit none
  character(len=4096) :: path
  interface
    subroutine append_record(path, path_size, step_index) bind(c)
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: path_size, step_index
    end subroutine
  end interface
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    call append_record(path, len_trim(path), int(task%step_index))
    run_step = floe_step_next
  end function
end module

program new_unit_history
  use new_unit_steps
  implicit none
  type(floe_client) :: client
  call get_command_argument(1, path)
  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
