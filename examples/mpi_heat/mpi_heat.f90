! Heat diffusion on a periodic plate, as an ordinary MPI program with restart files.
!
!   floe mpirun --name heat --ranks 4 --state-size 8MiB -- ./mpi_heat SIZE STEP_COUNT
!
! The plate has SIZE rows, and SIZE columns on each rank. Rank 0 appends the peak temperature of every 100th step to
! history.txt. It ends early if a file named `stop` exists in one of those steps.
program mpi_heat
  use, intrinsic :: iso_fortran_env, only: real64
  use floe, only: floe_complete_save, floe_get_restart_directory, floe_should_save
  use mpi_f08
  implicit none

  real(real64), allocatable :: temperature(:, :)
  integer :: rank, rank_count, n, step, first_step, step_count, history
  logical :: must_stop

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  n = get_integer_argument(1)
  step_count = get_integer_argument(2)
  allocate (temperature(n, 0:n + 1), source=0.0_real64)
  temperature(n/2, 1) = 1000*(rank + 1)
  first_step = 0
  call read_restart_file()
  if (rank == 0) open (newunit=history, file='history.txt', position='append')

  must_stop = .false.
  do step = first_step, step_count - 1
    if (floe_should_save(step)) then
      call floe_complete_save(write_restart_file())
    end if
    call exchange_halos()
    call diffuse()
    if (mod(step, 100) == 99) call write_history()
    if (must_stop) exit
  end do
  call MPI_Finalize()

contains

  integer function get_integer_argument(position) result(number)
    integer, intent(in) :: position
    character(32) :: text
    integer :: status
    call get_command_argument(position, text)
    read (text, *, iostat=status) number
    if (status /= 0) error stop 'usage: mpi_heat SIZE STEP_COUNT'
  end function

  subroutine read_restart_file()
    integer :: unit, status
    if (floe_get_restart_directory() == '') return
    open (newunit=unit, file=floe_get_restart_directory()//'/plate', access='stream', status='old', iostat=status)
    if (status /= 0) return
    read (unit) first_step, temperature(:, 1:n)
    close (unit)
  end subroutine

  logical function write_restart_file() result(is_valid)
    integer :: unit, status
    open (newunit=unit, file=floe_get_restart_directory()//'/plate', access='stream', status='new', iostat=status)
    if (status == 0) write (unit, iostat=status) step, temperature(:, 1:n)
    if (status == 0) close (unit, iostat=status)
    is_valid = status == 0
  end function

  subroutine exchange_halos()
    integer :: left, right
    left = modulo(rank - 1, rank_count)
    right = modulo(rank + 1, rank_count)
    call MPI_Sendrecv(temperature(:, n), n, MPI_REAL8, right, 0, temperature(:, 0), n, MPI_REAL8, left, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(temperature(:, 1), n, MPI_REAL8, left, 1, temperature(:, n + 1), n, MPI_REAL8, right, 1, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

  subroutine diffuse()
    associate (inner => temperature(:, 1:n))
      inner = inner + 0.01_real64*(cshift(inner, 1) + cshift(inner, -1) + temperature(:, 0:n - 1) + &
                                   temperature(:, 2:n + 1) - 4*inner)
    end associate
  end subroutine

  subroutine write_history()
    real(real64) :: peak
    call MPI_Reduce(maxval(temperature(:, 1:n)), peak, 1, MPI_REAL8, MPI_MAX, 0, MPI_COMM_WORLD)
    if (rank == 0) then
      write (history, '(i0, es25.17)') step + 1, peak
      inquire (file='stop', exist=must_stop)
    end if
    call MPI_Bcast(must_stop, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD)
  end subroutine

end program
