! Heat diffusion on a square with cold edges and a moving source. Each backward Euler step solves
! (1 - diffusivity * laplacian) new = old + source by conjugate gradients, as an ocean model solves for its free surface.
!
!   floe run --name heat --tasks 4 --restartable -- implicit_heat GRID_SIZE STEP_COUNT
!
! Each task owns a block of columns. It reads its neighbours' edge columns in place, and the dot products are global sums.
module heat_model
  use, intrinsic :: iso_fortran_env, only: real64
  use floe
  implicit none
  private
  public :: open_model, run_step

  real(real64), parameter :: diffusivity = 2, tolerance = 1.0e-8_real64
  integer, parameter :: max_iteration_count = 200

  integer :: n, step_count
  ! A step reads one time level and writes the other, so it can be repeated from its start.
  real(real64), pointer :: temperature(:, :, :)
  ! In the space only because neighbours read it. Every step sets it anew.
  real(real64), pointer :: direction(:, :)

contains

  subroutine open_model(client, grid_size, total_step_count)
    type(floe_client), intent(in) :: client
    integer, intent(in) :: grid_size, total_step_count
    n = grid_size
    step_count = total_step_count
    call floe_open_array(client, 'temperature', temperature, [n + 2, n + 2, 2], lower_bounds=[0, 0, 0])
    call floe_open_array(client, 'direction', direction, [n + 2, n + 2], lower_bounds=[0, 0])
  end subroutine

  integer function run_step(task)
    type(floe_task), intent(in) :: task
    integer :: first, last, step, iteration_count
    real(real64) :: heat

    first = 1 + n * task%task_index / task%task_count
    last = n * (task%task_index + 1) / task%task_count
    step = int(task%step_index)
    associate (old => temperature(1:n, first:last, mod(step, 2)), new => temperature(1:n, first:last, mod(step + 1, 2)))
      call solve_system(task, first, last, old + compute_source(first, last, step), new, iteration_count)
      run_step = merge(FLOE_STEP_DONE, FLOE_STEP_NEXT, step + 1 >= step_count)
      if (iteration_count > max_iteration_count) run_step = FLOE_STEP_FAILED
      if (mod(step + 1, 10) == 0) then
        heat = sum_over_tasks(task, sum(new))
        if (task%task_index == 0) print '(a, i0, a, i0, a, es23.16)', &
          'step ', step + 1, ' iterations ', iteration_count, ' heat ', heat
      end if
    end associate
  end function

  function compute_source(first, last, step) result(source)
    integer, intent(in) :: first, last, step
    real(real64) :: source(n, first:last), x, y
    integer :: i, j
    x = n * (0.5_real64 + 0.3_real64 * cos(step / 20.0_real64))
    y = n * (0.5_real64 + 0.3_real64 * sin(step / 20.0_real64))
    do concurrent (j = first:last, i = 1:n)
      source(i, j) = max(0.0_real64, 1 - ((i - x)**2 + (j - y)**2) / (0.1_real64 * n)**2)
    end do
  end function

  ! Leaves `iteration_count` above max_iteration_count if the solver does not converge.
  subroutine solve_system(task, first, last, right_side, solution, iteration_count)
    type(floe_task), intent(in) :: task
    integer, intent(in) :: first, last
    real(real64), intent(in) :: right_side(:, :)
    real(real64), intent(out) :: solution(:, :)
    integer, intent(out) :: iteration_count
    real(real64), allocatable :: residual(:, :), image(:, :)
    real(real64) :: norm, initial_norm, previous_norm, step_length

    solution = 0
    allocate (residual, image, source=right_side)
    direction(1:n, first:last) = residual
    norm = sum_over_tasks(task, sum(residual**2))  ! A collective is also a barrier: the neighbours' columns are ready.
    initial_norm = norm
    do iteration_count = 0, max_iteration_count
      if (norm <= tolerance**2 * initial_norm) exit
      associate (own => direction(1:n, first:last))
        image = (1 + 4 * diffusivity) * own - diffusivity * (direction(0:n - 1, first:last) &
          + direction(2:n + 1, first:last) + direction(1:n, first - 1:last - 1) + direction(1:n, first + 1:last + 1))
        step_length = norm / sum_over_tasks(task, sum(own * image))  ! After this, no task reads the old direction.
        solution = solution + step_length * own
        residual = residual - step_length * image
        previous_norm = norm
        norm = sum_over_tasks(task, sum(residual**2))
        own = residual + (norm / previous_norm) * own
      end associate
      call floe_barrier(task)
    end do
  end subroutine

  real(real64) function sum_over_tasks(task, value) result(total)
    type(floe_task), intent(in) :: task
    real(real64), intent(in) :: value
    total = value
    call floe_allreduce(task, total, FLOE_SUM)
  end function

end module heat_model

program implicit_heat
  use floe
  use heat_model
  implicit none
  type(floe_client) :: client
  integer :: grid_size, step_count

  grid_size = read_argument(1)
  step_count = read_argument(2)
  call floe_connect(client)
  call open_model(client, grid_size, step_count)
  call floe_run_task(client, run_step)
  call floe_disconnect(client)

contains

  integer function read_argument(position) result(number)
    integer, intent(in) :: position
    character(32) :: text
    integer :: status
    call get_command_argument(position, text)
    read (text, *, iostat=status) number
    if (status /= 0) number = 0
    if (number < 1) error stop 'usage: implicit_heat GRID_SIZE STEP_COUNT'
  end function

end program implicit_heat
