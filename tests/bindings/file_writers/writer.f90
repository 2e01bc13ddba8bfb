! Writes the index of each step to the file that the second argument names, on the kind of unit that the first names,
! with no flush, until the file "done" exists.
module writer_steps
  use, intrinsic :: iso_c_binding
  use floe
  implicit none
  character(len=16) :: way
  integer :: unit
  interface
    subroutine sleep_microseconds(microseconds) bind(c, name='usleep')
      import :: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    logical :: is_done, is_held
    if (way == 'direct') then
      write (unit, '(i300,a)', rec=task%step_index + 1) task%step_index, new_line('a')
    else if (way == 'binary') then
      write (unit) task%step_index
    else if (way == 'unformatted') then  ! The record exceeds the unit's buffer.
      write (unit) spread(task%step_index, 1, 20000)
    else
      write (unit, '(i300)') task%step_index
    end if
    do
      call sleep_microseconds(50000)
      inquire (file='hold', exist=is_held)
      if (task%step_index /= 5 .or. .not. is_held) exit
    end do
    inquire (file='done', exist=is_done)
    run_step = merge(floe_step_done, floe_step_next, is_done)
  end function
end module

program writer
  use writer_steps
  implicit none
  type(floe_client) :: client
  character(len=4096) :: path
  logical :: is_done
  call get_command_argument(1, way)
  call get_command_argument(2, path)
  if (way == 'direct') then
    open (newunit=unit, file=path, access='direct', form='formatted', recl=301)
  else if (way == 'implicit') then
    unit = 10
  else if (way == 'replace') then
    open (newunit=unit, file=path, status='replace')
  else if (way == 'binary') then
    open (newunit=unit, file=path, access='stream', form='unformatted')
  else if (way == 'unformatted') then
    open (newunit=unit, file=path, form='unformatted', status='replace')
  else if (way == 'stream') then
    open (newunit=unit, file=path, access='stream', form='formatted', status='replace')
    write (unit, *)
  else if (way == 'rewound' .or. way == 'header') then
    open (newunit=unit, file=path)
    if (way == 'header') write (unit, *)
  else
    open (newunit=unit, file=path, position='append', recl=400)
  end if
  call floe_connect(client)
  call floe_run_task(client, run_step, is_done=is_done)
end program
