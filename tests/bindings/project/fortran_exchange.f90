! Each task sends sections of its array to the next task, which compares them with an assignment of the same sections.
module exchange_model
  use, intrinsic :: iso_fortran_env, only: int32, real64
  use floe
  implicit none

contains

  integer function run_step(task)
    type(floe_task), intent(in) :: task
    real(real64), target :: field(0:6, 5, 4, 3), ghosts(0:6, 5, 4, 3)
    real(real64) :: source(0:6, 5, 4, 3), expected(0:6, 5, 4, 3)
    integer(int32), target :: own_index, received_index
    integer :: next, previous, i

    next = modulo(task%task_index + 1, task%task_count)
    previous = modulo(task%task_index - 1, task%task_count)
    field = reshape([(1000 * task%task_index + i, i=1, size(field))], shape(field))
    source = field + 1000 * (previous - task%task_index)
    ghosts = 0
    expected = 0
    expected(0, :, :, :) = source(5, :, :, :)
    expected(1:5, 1, :, 1:3:2) = source(5:1:-1, 4, :, 2:3)
    expected(2:3, 2:5, 2:3, 2) = source(0:6:6, 1:4, 1:2, 1)
    own_index = task%task_index
    call floe_exchange(task, &
      [floe_transfers(next, field(5, :, :, :)), floe_transfers(next, field(5:1:-1, 4, :, 2:3)), &
       floe_transfers(next, field(:, 3:2, :, :)), floe_transfers(next, field(0:6:6, 1:4, 1:2, 1))], &
      [floe_transfers(previous, ghosts(0, :, :, :)), floe_transfers(previous, ghosts(1:5, 1, :, 1:3:2)), &
       floe_transfers(previous, ghosts(2:3, 2:5, 2:3, 2))])
    call floe_exchange(task, sends=floe_transfers(next, own_index))
    call floe_exchange(task, receives=floe_transfers(previous, received_index))
    run_step = merge(FLOE_STEP_DONE, FLOE_STEP_FAILED, all(abs(ghosts - expected) < 0.5) .and. received_index == previous)
  end function
end module

program fortran_exchange
  use exchange_model
  implicit none
  type(floe_client) :: client

  call floe_connect(client)
  call floe_run_task(client, run_step)
end program
