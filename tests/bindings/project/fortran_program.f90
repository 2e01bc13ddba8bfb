! Uses all of the module floe: as a plain client with the argument "client", and otherwise as a job.
module checks
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env
  use floe
  implicit none
contains
  subroutine expect_true(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (.not. condition) error stop description
  end subroutine

  subroutine check_client(client)
    type(floe_client), intent(in) :: client
    integer(int32), pointer :: cube(:, :, :), rank_15(:, :, :, :, :, :, :, :, :, :, :, :, :, :, :)
    real(real64), pointer :: scalar
    complex(real32), pointer :: spectrum(:)
    integer(int32), target :: copy
    type(floe_region) :: region
    integer(int64) :: cut_id
    integer :: status, i

    nullify (cube, rank_15, scalar, spectrum)
    call floe_open_array(client, 'fortran_cube  ', cube, [2, 3, 4], lower_bounds=[0, -1, 1])
    call expect_true(all(lbound(cube) == [0, -1, 1]) .and. all(ubound(cube) == [1, 1, 4]), 'bounds')
    cube = reshape([(i, i = 1, 24)], [2, 3, 4])
    call floe_open_array(client, 'fortran_cube', rank_15, [2, (1, i = 1, 13), 12])
    call expect_true(rank_15(2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 12) == 24, 'rank 15')
    call floe_open_array(client, 'fortran_scalar', scalar, [integer ::])
    scalar = 1.5
    call floe_open_read_only_region(client, 'fortran_scalar', region)
    call floe_open_region(client, 'fortran_scalar', 0_c_size_t, region)
    call expect_true(region%size == 8 .and. c_associated(region%address, c_loc(scalar)), 'scalar')
    call floe_delete_region(client, 'fortran_scalar')
    call floe_open_region(client, 'fortran_scalar', 0_c_size_t, region, status)
    call expect_true(status == FLOE_NOT_FOUND, 'deleted')
    call expect_true(index(floe_get_last_error(), 'fortran_scalar') > 0, 'message')
    call floe_open_array(client, 'fortran_cube', spectrum, [5], status=status)
    call expect_true(status == FLOE_INVALID_ARGUMENT .and. .not. associated(spectrum), 'another size')

    call floe_read(client, c_loc(cube(1, 1, 4)), c_loc(copy), 4_c_size_t, -1)
    call floe_write(client, c_loc(cube(0, -1, 1)), c_loc(copy), 4_c_size_t, -1)
    call expect_true(cube(0, -1, 1) == 24, 'read and write')
    call floe_checkpoint(client, cut_id)
    call expect_true(cut_id > 0, 'checkpoint')
    call expect_true(floe_get_generation(client) > 0, 'generation')
  end subroutine

  integer function run_step(task)
    type(floe_task), intent(in) :: task
    real(real64) :: total, values(2, 2)
    total = task%task_index + 1
    call floe_allreduce(task, total, FLOE_SUM)
    values = -1
    values(1, :) = [task%task_index, -task%task_count]
    call floe_allreduce(task, values(1, :), FLOE_MAX)  ! Not contiguous.
    ! Lines of different tasks are in order only if each collective and each step flushes them.
    if (task%task_index == 2) print '(i0, 1x, i0)', task%step_index, nint(total)
    call floe_barrier(task)
    if (task%task_index == 0) print '(i0, 1x, i0)', nint(values(1, :))
    run_step = merge(FLOE_STEP_DONE, FLOE_STEP_NEXT, task%step_index == 1)
  end function
end module checks

program fortran_program
  use checks
  implicit none
  type(floe_client) :: client
  character(16) :: mode
  logical :: is_done

  call get_command_argument(1, mode)
  call floe_connect(client)
  if (mode == 'client') then
    call check_client(client)
  else
    call floe_run_task(client, run_step, is_done)
    call expect_true(is_done, 'is_done')
  end if
  call floe_disconnect(client)
end program fortran_program
