! Appends `step_index` to the file `path`, which stays open on a unit from NEWUNIT=, with no flush.
subroutine append_record(path, path_size, step_index) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: path_size, step_index
  character(kind=c_char), intent(in) :: path(path_size)
  integer, save :: unit = 0
  character(len=16) :: text
  if (unit == 0) open (newunit=unit, file=transfer(path, repeat(' ', path_size)), position='append')
  write (text, '(i0)') step_index  ! An internal unit has a negative number too.
  write (unit, '(a)') trim(text)
end subroutine
