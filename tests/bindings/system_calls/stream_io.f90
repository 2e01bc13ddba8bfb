! Copies one region to another through a stream file. Usage: stream_io SOURCE_REGION COPY_REGION
program stream_io
  use, intrinsic :: iso_fortran_env, only: int64
  use floe
  implicit none
  integer, parameter :: value_count = (4 * 1024 * 1024 + 4096) / 8
  type(floe_client) :: client
  integer(int64), pointer :: source(:), copy(:)

  call floe_connect(client)
  source => open_argument(1)
  copy => open_argument(2)
  call copy_through_file(source, copy)
  call floe_disconnect(client)

contains

  function open_argument(argument_index) result(values)
    integer, intent(in) :: argument_index
    integer(int64), pointer :: values(:)
    character(len=255) :: name
    nullify (values)
    call get_command_argument(argument_index, name)
    call floe_open_array(client, trim(name), values, [value_count])
  end function

  ! libgfortran passes an explicit-shape array straight to the kernel.
  subroutine copy_through_file(input, output)
    integer(int64), intent(in) :: input(value_count)
    integer(int64), intent(out) :: output(value_count)
    integer :: unit
    open (newunit=unit, status='scratch', access='stream', form='unformatted')
    write (unit) input
    read (unit, pos=1) output
    close (unit)
  end subroutine
end program
