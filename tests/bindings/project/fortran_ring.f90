! See start_ring in test_compiled_languages.py.
module ring
  use, intrinsic :: iso_c_binding
  use floe
  implicit none
  type(floe_client) :: client
  integer(c_int64_t), pointer :: live(:, :), dead(:, :)
  integer :: task_index, task_count, next_index
contains
  subroutine discard_dead_page(task)
    type(floe_task), intent(in) :: task
    call floe_discard(client, c_loc(dead(1, task%task_index)), int(FLOE_PAGE_SIZE, c_size_t))
  end subroutine

  integer function run_step(task)
    type(floe_task), intent(in) :: task
    run_step = FLOE_STEP_DONE
    if (dead(1, task_index) /= task%step_index) return
    dead(1, task_index) = task%step_index + 1
    live(1, task_index) = task%step_index + 1
    call floe_neighbor_barrier(task)
    run_step = merge(FLOE_STEP_NEXT, FLOE_STEP_FAILED, live(1, next_index) == dead(1, task_index))
  end function
end module

program main
  use ring
  call floe_connect(client)
  call floe_get_task_identity(client, task_index, task_count)
  next_index = mod(task_index + 1, task_count)
  call floe_open_array(client, 'live', live, [512, task_count], lower_bounds=[1, 0])
  call floe_open_array(client, 'dead', dead, [512, task_count], lower_bounds=[1, 0])
  call floe_set_neighbors(client, [next_index])
  call floe_set_cut_callback(client, discard_dead_page)
  call floe_run_task(client, run_step)
end program
