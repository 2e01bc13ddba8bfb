! Like history_kernel.f90, but the first steps also open the file on units that only read.
subroutine append_record(path, path_size, step_index) bind(c)
  use, intrinsic :: iso_c_binding, only: c_char, c_int
  integer(c_int), value :: path_size, step_index
  character(kind=c_char), intent(in) :: path(path_size)
  character(len=path_size) :: name
  integer, save :: writer, reader
  write (name, '(*(a))') path
  if (step_index == 0) open (newunit=writer, file=name, position='append')
  if (step_index < 4) open (newunit=reader, file=name, action='read')
  write (writer, '(i0)') step_index
end subroutine
