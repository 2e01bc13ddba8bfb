! time_calls.c through the module floe.
module benchmark
  use, intrinsic :: iso_c_binding
  use floe
  implicit none
  type(floe_client) :: client
  character(32) :: operation
  integer :: repeat_count
  integer(c_int64_t) :: start_time
  real(c_double), pointer, contiguous :: shared(:), local(:)
contains
  ! gfortran does not vectorize a loop over a pointer, even a contiguous one.
  subroutine add_one(values)
    real(c_double), intent(inout), contiguous :: values(:)
    values = values + 1
  end subroutine

  function list_faces(first, second) result(transfers)
    integer, intent(in) :: first, second
    type(floe_transfer), allocatable :: transfers(:)
    real(c_double), pointer :: tile(:, :, :)
    tile(0:21, 0:21, 1:30) => shared
    transfers = [floe_transfers(0, tile(1:20, first, :)), floe_transfers(0, tile(first, 1:20, :)), &
                 floe_transfers(0, tile(1:20, second, :)), floe_transfers(0, tile(second, 1:20, :))]
  end function

  integer function run_step(task)
    type(floe_task), intent(in) :: task
    integer(c_int64_t) :: end_time, rate
    type(floe_transfer), allocatable :: sends(:), receives(:)
    integer :: i
    if (task%step_index == 0) then
      shared = 0
      call system_clock(start_time)
    end if
    run_step = FLOE_STEP_NEXT
    select case (operation)
    case ('step')
      if (task%step_index < repeat_count) return
    case ('yield')
      do i = 1, repeat_count
        if (floe_should_yield(task)) error stop 'unexpected yield request'
      end do
    case ('allreduce')
      do i = 1, repeat_count
        call floe_allreduce(task, local, FLOE_SUM)
      end do
    case ('exchange')
      do i = 1, repeat_count
        call floe_exchange(task, list_faces(1, 20), list_faces(21, 0))
      end do
    case ('exchange-kept')
      sends = list_faces(1, 20)
      receives = list_faces(21, 0)
      do i = 1, repeat_count
        call floe_exchange(task, sends, receives)
      end do
    case ('read')
      do i = 1, repeat_count
        call floe_read(client, c_loc(shared), c_loc(local), 8 * size(local, kind=c_size_t), -1)
      end do
    case default
      do i = 1, repeat_count
        call add_one(shared)
      end do
      if (nint(shared(1)) /= repeat_count) error stop 'wrong sum'
    end select
    call system_clock(end_time, rate)
    print *, real(end_time - start_time, c_double) / rate / repeat_count
    run_step = FLOE_STEP_DONE
  end function
end module benchmark

program time_calls
  use benchmark
  implicit none
  character(32) :: text
  integer :: value_count
  call get_command_argument(1, operation)
  call get_command_argument(3, text)
  read (text, *) repeat_count
  call get_command_argument(2, text)
  read (text, *) value_count
  call floe_connect(client)
  call floe_open_array(client, text, shared, [value_count])
  allocate (local(value_count), source=0.0_c_double)
  call floe_run_task(client, run_step)
end program time_calls
