! A job of 2 tasks that passes awkward arrays to the binding. A failed check stops it with that check's number.
module array_argument_checks
  use, intrinsic :: iso_fortran_env, only: real64
  use floe
  implicit none

  type :: cell
    real(real64) :: heat = 1, salt = 3
  end type

contains

  integer function run_step(task)
    type(floe_task), intent(in) :: task
    real(real64), target :: totals(3, 4), expected(3, 4)
    real(real64), pointer :: column(:)
    type(cell), target :: cells(4)
    integer :: index

    totals = reshape([(index, index = 1, 12)], [3, 4])
    expected = totals
    associate (row => totals(1, :), corners => totals(3:2:-1, ::3))
      call floe_allreduce(task, row, FLOE_SUM)
      call floe_allreduce(task, corners, FLOE_SUM)
    end associate
    call floe_allreduce(task, totals(2, 2), FLOE_SUM)
    call floe_allreduce(task, totals(2:1, :), FLOE_SUM)
    expected(1, :) = 2 * expected(1, :)
    expected(2:, ::3) = 2 * expected(2:, ::3)
    expected(2, 2) = 2 * expected(2, 2)
    if (any(nint(totals) /= nint(expected))) error stop 1

    call floe_allreduce(task, cells%heat, FLOE_SUM)
    if (any(nint(cells%heat) /= 2) .or. any(nint(cells%salt) /= 3)) error stop 2
    column => cells%salt
    call floe_allreduce(task, column, FLOE_SUM)
    if (any(nint(cells%heat) /= 2) .or. any(nint(cells%salt) /= 6)) error stop 3
    associate (heat => cells%heat)
      call floe_allreduce(task, heat, FLOE_SUM)
    end associate
    if (any(nint(cells%heat) /= 4) .or. any(nint(cells%salt) /= 6)) error stop 4
    run_step = FLOE_STEP_DONE
  end function

  subroutine check_refusals(client)
    type(floe_client), intent(in) :: client
    real(real64), pointer :: values(:) => null()
    integer :: status
    call floe_open_array(client, 'refused', values, [0], status=status)
    if (status /= FLOE_INVALID_ARGUMENT .or. associated(values)) error stop 5
    if (index(floe_get_last_error(), 'an extent is below 1') == 0) error stop 6
    call floe_open_array(client, 'refused', values, [1, 1], status=status)
    if (status /= FLOE_INVALID_ARGUMENT) error stop 7
  end subroutine

end module

program array_arguments
  use array_argument_checks
  implicit none
  type(floe_client) :: client
  call floe_connect(client)
  if (command_argument_count() > 0) then
    call check_refusals(client)
  else
    call floe_run_task(client, run_step)
  end if
end program
