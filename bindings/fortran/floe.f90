! The Floe API for Fortran 2018, over <floe/floe.h>, whose comments apply. Compile this file with the program, and link
! with -lfloe.
!
! A procedure that can fail has an optional last argument `status`. If that is absent, a failure stops the program with
! the error's message, as a statement without STAT= does.
module floe
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, error_unit, int8, int32, int64, output_unit, real32, real64
  implicit none
  private

  public :: floe_connect, floe_disconnect, floe_get_generation, floe_get_last_error
  public :: floe_open_array, floe_open_region, floe_delete_region, floe_read, floe_write, floe_discard, floe_checkpoint
  public :: floe_open_read_only_region
  public :: floe_step_function, floe_run_task, floe_should_yield, floe_barrier, floe_allreduce
  public :: floe_get_task_identity, floe_set_neighbors, floe_neighbor_barrier, floe_cut_callback, floe_set_cut_callback
  public :: floe_exchange, floe_transfers
  public :: floe_should_save, floe_complete_save, floe_get_restart_directory

  integer, parameter, public :: FLOE_OK = 0, FLOE_INVALID_ARGUMENT = 1, FLOE_NOT_FOUND = 2, FLOE_NO_SPACE = 3, &
                                FLOE_UNAVAILABLE = 4, FLOE_ROLLED_BACK = 5, FLOE_DISCONNECTED = 6, FLOE_STOPPED = 7, &
                                FLOE_OUTCOME_UNKNOWN = 8
  integer, parameter, public :: FLOE_STEP_NEXT = 0, FLOE_STEP_DONE = 1, FLOE_STEP_YIELD = 2, FLOE_STEP_FAILED = 3
  integer, parameter, public :: FLOE_SUM = 0, FLOE_MIN = 1, FLOE_MAX = 2
  integer, parameter, public :: FLOE_PAGE_SIZE = 4096

  type, public :: floe_client
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, bind(c), public :: floe_region
    type(c_ptr) :: address = c_null_ptr
    integer(c_size_t) :: size = 0
  end type

  ! task_index and step_index count from 0.
  type, bind(c), public :: floe_task
    type(c_ptr) :: client
    integer(c_int32_t) :: task_index, task_count
    integer(c_int64_t) :: step_index
  end type

  type, bind(c), public :: floe_transfer
    integer(c_int32_t) :: task_index
    type(c_ptr) :: address
    integer(c_size_t) :: size, count, stride
  end type

  ! Returns the transfers of `values`, in array element order, to or from a task. `values` is a section, with no vector
  ! subscript, of a pointer or a target. The result stays valid for as long as that array. The dummy is a pointer, so
  ! that no compiler passes a temporary copy. With gfortran, floe_exchange refuses an array of components: see
  ! is_component_array.
  interface floe_transfers
    module procedure list_int8_transfers, list_int32_transfers, list_int64_transfers, list_real32_transfers, &
      list_real64_transfers, list_complex32_transfers, list_complex64_transfers
  end interface

  abstract interface
    ! Returns one of the FLOE_STEP_ constants.
    integer function floe_step_function(task)
      import :: floe_task
      type(floe_task), intent(in) :: task
    end function
    subroutine floe_cut_callback(task)
      import :: floe_task
      type(floe_task), intent(in) :: task
    end subroutine
  end interface

  ! Points `array`, of any rank, at region `name`, which is created with zeros if it is absent. `extents` and
  ! `lower_bounds` (by default 1) have one element for each dimension. After a failure `array` is unchanged.
  interface floe_open_array
    module procedure open_int8_array, open_int32_array, open_int64_array, open_real32_array, open_real64_array, &
      open_complex32_array, open_complex64_array
  end interface

  ! For a rank of `floe mpirun`: see <floe/restart.h>.
  interface floe_should_save
    module procedure should_save_int32, should_save_int64
  end interface

  ! The `task_index` of the one transfer that stands for an array of components.
  integer(c_int32_t), parameter :: component_array_marker = -huge(0_c_int32_t)

  type, bind(c) :: array_layout
    type(c_ptr) :: element_type, shape
    integer(c_size_t) :: rank
    integer(c_int) :: is_column_major
  end type

  type :: step_call
    procedure(floe_step_function), pointer, nopass :: step => null()
  end type

  type :: cut_call
    procedure(floe_cut_callback), pointer, nopass :: callback => null()
  end type

  ! A process has one client and runs one task.
  type(cut_call), target :: cut_state

  interface
    integer(c_int) function c_connect(socket_path, client) bind(c, name='floe_connect')
      import
      character(kind=c_char), intent(in), optional :: socket_path(*)
      type(c_ptr), intent(inout) :: client
    end function
    subroutine c_disconnect(client) bind(c, name='floe_disconnect')
      import
      type(c_ptr), value :: client
    end subroutine
    integer(c_int64_t) function c_get_generation(client) bind(c, name='floe_get_generation')
      import
      type(c_ptr), value :: client
    end function
    type(c_ptr) function c_get_last_error() bind(c, name='floe_get_last_error')
      import
    end function
    integer(c_int) function c_report_invalid_argument(message) bind(c, name='floe_report_invalid_argument')
      import
      character(kind=c_char), intent(in) :: message(*)
    end function
    integer(c_int) function c_open_region(client, name, size, region) bind(c, name='floe_open_region')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: size
      type(floe_region), intent(inout) :: region
    end function
    integer(c_int) function c_open_read_only_region(client, name, layout, region) bind(c, name='floe_open_read_only_region')
      import
      type(c_ptr), value :: client, layout
      character(kind=c_char), intent(in) :: name(*)
      type(floe_region), intent(inout) :: region
    end function
    integer(c_int) function c_open_array_region(client, name, size, layout, region) bind(c, name='floe_open_array_region')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: size
      type(array_layout), intent(in) :: layout
      type(floe_region), intent(inout) :: region
    end function
    integer(c_int) function c_delete_region(client, name) bind(c, name='floe_delete_region')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function c_read(client, source, destination, size, timeout_ms) bind(c, name='floe_read')
      import
      type(c_ptr), value :: client, source, destination
      integer(c_size_t), value :: size
      integer(c_int), value :: timeout_ms
    end function
    integer(c_int) function c_write(client, destination, source, size, timeout_ms) bind(c, name='floe_write')
      import
      type(c_ptr), value :: client, destination, source
      integer(c_size_t), value :: size
      integer(c_int), value :: timeout_ms
    end function
    integer(c_int) function c_discard(client, address, size) bind(c, name='floe_discard')
      import
      type(c_ptr), value :: client, address
      integer(c_size_t), value :: size
    end function
    integer(c_int) function c_checkpoint(client, cut_id) bind(c, name='floe_checkpoint')
      import
      type(c_ptr), value :: client
      integer(c_int64_t), intent(out) :: cut_id
    end function
    integer(c_int) function c_get_task_identity(client, task_index, task_count) bind(c, name='floe_get_task_identity')
      import
      type(c_ptr), value :: client
      integer(c_int32_t), intent(out) :: task_index, task_count
    end function
    integer(c_int) function c_set_neighbors(client, task_indexes, count) bind(c, name='floe_set_neighbors')
      import
      type(c_ptr), value :: client
      integer(c_int32_t), intent(in) :: task_indexes(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function c_set_cut_callback(client, callback, user_data) bind(c, name='floe_set_cut_callback')
      import
      type(c_ptr), value :: client, user_data
      type(c_funptr), value :: callback
    end function
    subroutine c_set_file_flusher(flusher) bind(c, name='floe_set_file_flusher')
      import
      type(c_funptr), value :: flusher
    end subroutine
    integer(c_int) function c_run_task(client, step, user_data) bind(c, name='floe_run_task')
      import
      type(c_ptr), value :: client, user_data
      type(c_funptr), value :: step
    end function
    integer(c_int) function c_should_yield(task) bind(c, name='floe_should_yield')
      import
      type(floe_task), intent(in) :: task
    end function
    integer(c_int) function c_should_save(step_index) bind(c, name='floe_should_save')
      import
      integer(c_int64_t), value :: step_index
    end function
    integer(c_int) function c_complete_save(is_valid) bind(c, name='floe_complete_save')
      import
      integer(c_int), value :: is_valid
    end function
    integer(c_int) function c_barrier(task) bind(c, name='floe_barrier')
      import
      type(floe_task), intent(in) :: task
    end function
    integer(c_int) function c_neighbor_barrier(task) bind(c, name='floe_neighbor_barrier')
      import
      type(floe_task), intent(in) :: task
    end function
    integer(c_int) function c_exchange(task, sends, send_count, receives, receive_count) bind(c, name='floe_exchange')
      import
      type(floe_task), intent(in) :: task
      ! Not `intent(in)`, from which a compiler may conclude that the memory they point to stays as it is.
      type(floe_transfer) :: sends(*), receives(*)
      integer(c_size_t), value :: send_count, receive_count
    end function
    integer(c_int) function c_allreduce(task, values, count, reduction) bind(c, name='floe_allreduce')
      import
      type(floe_task), intent(in) :: task
      type(c_ptr), value :: values
      integer(c_size_t), value :: count
      integer(c_int), value :: reduction
    end function
    integer(c_int) function c_dup2(source_descriptor, target_descriptor) bind(c, name='dup2')
      import
      integer(c_int), value :: source_descriptor, target_descriptor
    end function
    integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  ! `socket_path` is by default $FLOE_SOCKET.
  subroutine floe_connect(client, socket_path, status)
    type(floe_client), intent(inout) :: client
    character(*), intent(in), optional :: socket_path
    integer, intent(out), optional :: status
    if (present(socket_path)) then
      call report_status(c_connect(trim(socket_path) // c_null_char, client%handle), status)
    else
      call report_status(c_connect(client=client%handle), status)
    end if
  end subroutine

  subroutine floe_disconnect(client)
    type(floe_client), intent(inout) :: client
    call c_disconnect(client%handle)
    client%handle = c_null_ptr
  end subroutine

  integer(int64) function floe_get_generation(client)
    type(floe_client), intent(in) :: client
    floe_get_generation = c_get_generation(client%handle)
  end function

  function floe_get_last_error() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(c_get_last_error(), characters, [c_strlen(c_get_last_error())])
    allocate (character(size(characters)) :: message)
    message = transfer(characters, message)
  end function

  ! For a derived type, or a region of unknown size: pass region%address to c_f_pointer. `size` is in bytes.
  subroutine floe_open_region(client, name, size, region, status)
    type(floe_client), intent(in) :: client
    character(*), intent(in) :: name
    integer(c_size_t), intent(in) :: size
    type(floe_region), intent(out) :: region
    integer, intent(out), optional :: status
    call report_status(c_open_region(client%handle, trim(name) // c_null_char, size, region), status)
  end subroutine

  subroutine floe_open_read_only_region(client, name, region, status)
    type(floe_client), intent(in) :: client
    character(*), intent(in) :: name
    type(floe_region), intent(out) :: region
    integer, intent(out), optional :: status
    call report_status(c_open_read_only_region(client%handle, trim(name) // c_null_char, c_null_ptr, region), status)
  end subroutine

  subroutine floe_delete_region(client, name, status)
    type(floe_client), intent(in) :: client
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    call report_status(c_delete_region(client%handle, trim(name) // c_null_char), status)
  end subroutine

  ! The addresses come from c_loc, and `size` is in bytes.
  subroutine floe_read(client, shared_source, destination, size, timeout_ms, status)
    type(floe_client), intent(in) :: client
    type(c_ptr), value :: shared_source, destination
    integer(c_size_t), intent(in) :: size
    integer, intent(in) :: timeout_ms
    integer, intent(out), optional :: status
    call report_status(c_read(client%handle, shared_source, destination, size, int(timeout_ms, c_int)), status)
  end subroutine

  subroutine floe_write(client, shared_destination, source, size, timeout_ms, status)
    type(floe_client), intent(in) :: client
    type(c_ptr), value :: shared_destination, source
    integer(c_size_t), intent(in) :: size
    integer, intent(in) :: timeout_ms
    integer, intent(out), optional :: status
    call report_status(c_write(client%handle, shared_destination, source, size, int(timeout_ms, c_int)), status)
  end subroutine

  subroutine floe_discard(client, shared_address, size, status)
    type(floe_client), intent(in) :: client
    type(c_ptr), value :: shared_address
    integer(c_size_t), intent(in) :: size
    integer, intent(out), optional :: status
    call report_status(c_discard(client%handle, shared_address, size), status)
  end subroutine

  subroutine floe_checkpoint(client, cut_id, status)
    type(floe_client), intent(in) :: client
    integer(int64), intent(out) :: cut_id
    integer, intent(out), optional :: status
    call report_status(c_checkpoint(client%handle, cut_id), status)
  end subroutine

  subroutine floe_get_task_identity(client, task_index, task_count, status)
    type(floe_client), intent(in) :: client
    integer, intent(out) :: task_index, task_count
    integer, intent(out), optional :: status
    integer(c_int32_t) :: c_index, c_count
    call report_status(c_get_task_identity(client%handle, c_index, c_count), status)
    task_index = c_index
    task_count = c_count
  end subroutine

  subroutine floe_set_neighbors(client, task_indexes, status)
    type(floe_client), intent(in) :: client
    integer, intent(in) :: task_indexes(:)
    integer, intent(out), optional :: status
    call report_status(c_set_neighbors(client%handle, int(task_indexes, c_int32_t), size(task_indexes, kind=c_size_t)), &
                       status)
  end subroutine

  subroutine floe_set_cut_callback(client, callback, status)
    type(floe_client), intent(in) :: client
    procedure(floe_cut_callback) :: callback
    integer, intent(out), optional :: status
    integer(c_int) :: result
    result = c_set_cut_callback(client%handle, c_funloc(run_cut_callback), c_loc(cut_state))
    if (result == FLOE_OK) cut_state%callback => callback
    call report_status(result, status)
  end subroutine

  ! If the task has moved or is paused, `is_done` is false and `status` is FLOE_STOPPED. A caller that passes neither
  ! cannot tell: it continues, so that it closes its files, but what it prints then goes to stderr, after a notice.
  subroutine floe_run_task(client, step, is_done, status)
    type(floe_client), intent(in) :: client
    procedure(floe_step_function) :: step
    logical, intent(out), optional :: is_done
    integer, intent(out), optional :: status
    type(step_call), target :: state
    integer(c_int) :: result
    state%step => step
    call seek_continued_units()
    call c_set_file_flusher(c_funloc(flush_file))
    result = c_run_task(client%handle, c_funloc(run_step), c_loc(state))
    if (present(is_done)) is_done = result == FLOE_OK
    if (result /= FLOE_STOPPED .or. present(status)) then
      call report_status(result, status)
    else if (.not. present(is_done)) then
      call redirect_output_to_stderr()
    end if
  end subroutine

  logical function floe_should_yield(task)
    type(floe_task), intent(in) :: task
    floe_should_yield = c_should_yield(task) /= 0
  end function

  logical function should_save_int32(step_index)
    integer(int32), intent(in) :: step_index
    should_save_int32 = should_save_int64(int(step_index, int64))
  end function

  logical function should_save_int64(step_index)
    integer(int64), intent(in) :: step_index
    should_save_int64 = c_should_save(step_index) /= 0
  end function

  ! A save that does not count never stops the program, which may run on. The job's output and status give the reason.
  subroutine floe_complete_save(is_valid, status)
    logical, intent(in) :: is_valid
    integer, intent(out), optional :: status
    integer :: result
    call flush_units()
    result = c_complete_save(merge(1_c_int, 0_c_int, is_valid))
    if (present(status)) status = result
  end subroutine

  ! Empty outside `floe mpirun`.
  function floe_get_restart_directory() result(path)
    character(:), allocatable :: path
    integer :: length
    call get_environment_variable('FLOE_RESTART_DIRECTORY', length=length)
    allocate (character(length) :: path)
    if (length > 0) call get_environment_variable('FLOE_RESTART_DIRECTORY', path)
  end function

  subroutine floe_barrier(task, status)
    type(floe_task), intent(in) :: task
    integer, intent(out), optional :: status
    call flush_units()
    call report_status(c_barrier(task), status)
  end subroutine

  subroutine floe_neighbor_barrier(task, status)
    type(floe_task), intent(in) :: task
    integer, intent(out), optional :: status
    call flush_units()
    call report_status(c_neighbor_barrier(task), status)
  end subroutine

  subroutine floe_exchange(task, sends, receives, status)
    type(floe_task), intent(in) :: task
    type(floe_transfer), optional :: sends(:), receives(:)
    integer, intent(out), optional :: status
    type(floe_transfer) :: none(0)
    if (present(sends) .and. present(receives)) then
      call exchange_transfers(task, sends, receives, status)
    else if (present(sends)) then
      call exchange_transfers(task, sends, none, status)
    else if (present(receives)) then
      call exchange_transfers(task, none, receives, status)
    else
      call exchange_transfers(task, none, none, status)
    end if
  end subroutine

  subroutine exchange_transfers(task, sends, receives, status)
    type(floe_task), intent(in) :: task
    type(floe_transfer) :: sends(:), receives(:)
    integer, intent(out), optional :: status
    if (any(sends%task_index == component_array_marker) .or. any(receives%task_index == component_array_marker)) then
      call report_status(c_report_invalid_argument('floe_transfers: gfortran does not pass the addresses of an array &
        &of components or complex parts; list its elements, as in [(floe_transfers(peer, cells(i)%u), i = 1, n)]' &
        // c_null_char), status)
      return
    end if
    call report_status(c_exchange(task, sends, size(sends, kind=c_size_t), receives, size(receives, kind=c_size_t)), &
                       status)
  end subroutine

  ! Whether gfortran describes `values` in units of a larger element, as it does cells%u, z%re, and a pointer to either.
  ! It then passes the address of another component, or a wrong stride, by every kind of dummy array. The unit is the
  ! `span` of its descriptor, which no intrinsic returns for an array of one element.
  logical function is_component_array(values, element_size)
    type(*), intent(in) :: values(..)
    integer, intent(in) :: element_size
    abstract interface
      integer(c_intptr_t) function span_reader(array)
        import :: c_intptr_t
        type(*), intent(in) :: array(..)
      end function
    end interface
    procedure(span_reader), pointer :: read_span
    type(c_funptr), volatile :: address
    is_component_array = index(compiler_version(), 'GCC') == 1 .and. rank(values) > 0 .and. size(values, kind=c_size_t) > 0
    if (.not. is_component_array) return
    address = c_funloc(get_descriptor_span)
    call c_f_procpointer(address, read_span)
    is_component_array = read_span(values) > element_size
  end function

  ! Since GCC 8, the span follows the address, the offset and two words of type information.
  integer(c_intptr_t) function get_descriptor_span(descriptor) bind(c, name='')
    integer(c_intptr_t), intent(in) :: descriptor(5)
    get_descriptor_span = descriptor(5)
  end function

  ! One transfer covers the leading dimensions that are contiguous, and then those that have one stride.
  function list_transfers(task_index, addresses, extents, element_size) result(transfers)
    integer, intent(in) :: task_index, element_size
    type(c_ptr), intent(in) :: addresses(0:)
    integer(c_size_t), intent(in) :: extents(:)
    type(floe_transfer), allocatable :: transfers(:)
    type(floe_transfer) :: first
    integer(c_intptr_t) :: strides(size(extents))
    integer(c_size_t) :: transfer_count, i
    integer :: d, outer

    first = floe_transfer(task_index, addresses(0), merge(element_size, 0, all(extents > 0)), 1, 0)
    strides = [(transfer(addresses(d), 0_c_intptr_t) - transfer(addresses(0), 0_c_intptr_t), d=1, size(extents))]
    do outer = 1, size(extents)
      if (extents(outer) == 1 .or. first%size == 0) cycle
      if (first%count == 1 .and. strides(outer) == first%size) then
        first%size = first%size * extents(outer)
      else if (first%count == 1 .or. strides(outer) == first%count * first%stride) then
        if (first%count == 1) first%stride = strides(outer)
        first%count = first%count * extents(outer)
      else
        exit
      end if
    end do
    allocate (transfers(product(extents(outer:))), source=first)
    transfer_count = 1
    do d = outer, size(extents)
      do i = transfer_count + 1, transfer_count * extents(d)
        transfers(i)%address = transfer(transfer(transfers(i - transfer_count)%address, 0_c_intptr_t) + strides(d), &
                                        c_null_ptr)
      end do
      transfer_count = transfer_count * extents(d)
    end do
  end function

  function list_int8_transfers(task_index, values) result(transfers)
    integer(int8), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  function list_int32_transfers(task_index, values) result(transfers)
    integer(int32), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  function list_int64_transfers(task_index, values) result(transfers)
    integer(int64), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  function list_real32_transfers(task_index, values) result(transfers)
    real(real32), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  function list_real64_transfers(task_index, values) result(transfers)
    real(real64), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  function list_complex32_transfers(task_index, values) result(transfers)
    complex(real32), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  function list_complex64_transfers(task_index, values) result(transfers)
    complex(real64), pointer, intent(in) :: values(..)
    include 'floe_transfers.inc'
  end function

  ! Replaces `values`, a scalar or an array of any rank, with its reduction over all tasks.
  subroutine floe_allreduce(task, values, reduction, status)
    type(floe_task), intent(in) :: task
    ! Not `contiguous`: gfortran 12 then passes a strided associate name with no copy.
    real(real64), intent(inout), target :: values(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: status
    real(real64), allocatable, target :: elements(:)
    type(floe_transfer), allocatable :: transfers(:)
    if (any(shape(values, kind=c_size_t) < 0)) then
      call report_status(c_report_invalid_argument('floe_allreduce: values is an assumed-size array; pass a section &
        &with its last upper bound' // c_null_char), status)
      return
    end if
    call flush_units()
    ! The addresses of the elements show whether they are adjacent, whatever the compiler says of the array.
    allocate (transfers, source=list_real64_transfers(0, values))
    if (size(transfers) == 1 .and. all(transfers%count == 1 .and. transfers%size > 0)) then
      call report_status(c_allreduce(task, transfers(1)%address, size(values, kind=c_size_t), int(reduction, c_int)), &
                         status)
      return
    end if
    allocate (elements(max(size(values, kind=c_size_t), 1_c_size_t)))
    call copy_elements(values, elements, is_packing=.true.)
    call report_status(c_allreduce(task, c_loc(elements), size(values, kind=c_size_t), int(reduction, c_int)), status)
    call copy_elements(values, elements, is_packing=.false.)
  end subroutine

  ! Copies `values`, in array element order, to the start of `elements`, or back.
  subroutine copy_elements(values, elements, is_packing)
    real(real64), intent(inout), target :: values(..)
    real(real64), intent(inout) :: elements(:)
    logical, intent(in) :: is_packing
    integer(c_size_t) :: element_count
    element_count = size(values, kind=c_size_t)
    select rank (values)
    rank (0)
      if (is_packing) elements(1) = values
      if (.not. is_packing) values = elements(1)
    rank (1)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (2)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (3)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (4)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (5)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (6)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (7)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (8)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (9)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (10)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (11)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (12)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (13)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (14)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    rank (15)
      if (is_packing) elements(:element_count) = pack(values, .true.)
      if (.not. is_packing) values = reshape(elements, shape(values))
    end select
  end subroutine

  subroutine open_int8_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'int8'
    integer(int8), pointer, intent(inout) :: array(..)
    integer(int8), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  subroutine open_int32_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'int32'
    integer(int32), pointer, intent(inout) :: array(..)
    integer(int32), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  subroutine open_int64_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'int64'
    integer(int64), pointer, intent(inout) :: array(..)
    integer(int64), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  subroutine open_real32_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'float32'
    real(real32), pointer, intent(inout) :: array(..)
    real(real32), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  subroutine open_real64_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'float64'
    real(real64), pointer, intent(inout) :: array(..)
    real(real64), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  subroutine open_complex32_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'complex64'
    complex(real32), pointer, intent(inout) :: array(..)
    complex(real32), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  subroutine open_complex64_array(client, name, array, extents, lower_bounds, status)
    character(*), parameter :: element_type = 'complex128'
    complex(real64), pointer, intent(inout) :: array(..)
    complex(real64), pointer, contiguous :: elements(:)
    include 'floe_open_array.inc'
  end subroutine

  ! Leaves region%address null after a failure.
  subroutine open_elements(client, name, array_rank, extents, lower_bounds, element_type, element_size, region, status)
    type(floe_client), intent(in) :: client
    character(*), intent(in) :: name, element_type
    integer, intent(in) :: array_rank, extents(:), element_size
    integer, intent(in), optional :: lower_bounds(:)
    type(floe_region), intent(out) :: region
    integer, intent(out), optional :: status
    character(:), allocatable :: problem
    character(len(element_type) + 2, c_char), target :: c_element_type
    integer(c_int64_t), target :: c_extents(15)
    type(array_layout) :: layout
    integer(c_int) :: result
    if (element_size * product(real(extents, real64)) > 2.0_real64**62) problem = 'the size overflows'
    if (any(extents < 1)) problem = 'an extent is below 1'
    if (present(lower_bounds)) then
      if (size(lower_bounds) /= array_rank) problem = 'size(lower_bounds) is not the rank of array'
    end if
    if (size(extents) /= array_rank) problem = 'size(extents) is not the rank of array'
    if (allocated(problem)) then
      call report_status(c_report_invalid_argument("floe_open_array '" // trim(name) // "': " // problem // c_null_char), &
                         status)
      return
    end if
    c_extents(:array_rank) = extents
    layout = array_layout(c_loc(c_element_type), c_loc(c_extents), array_rank, 1)
    result = open_with_type(element_type)
    ! Fortran has no unsigned integers. The last call sets the message of the first again.
    if (result == FLOE_INVALID_ARGUMENT .and. index(element_type, 'int') == 1) then
      result = open_with_type('u' // element_type)
      if (result /= FLOE_OK) result = open_with_type(element_type)
    end if
    call report_status(result, status)
  contains
    integer(c_int) function open_with_type(type_name)
      character(*), intent(in) :: type_name
      c_element_type = type_name // c_null_char
      open_with_type = c_open_array_region(client%handle, trim(name) // c_null_char, &
                                           element_size * product(int(extents, c_size_t)), layout, region)
    end function
  end subroutine

  integer(c_int) function run_step(task, user_data) bind(c, name='')
    type(floe_task), intent(in) :: task
    type(c_ptr), value :: user_data
    type(step_call), pointer :: state
    call c_f_pointer(user_data, state)
    run_step = int(state%step(task), c_int)
    call flush_units()
  end function

  subroutine run_cut_callback(task, user_data) bind(c, name='')
    type(floe_task), intent(in) :: task
    type(c_ptr), value :: user_data
    type(cut_call), pointer :: state
    call c_f_pointer(user_data, state)
    call state%callback(task)
  end subroutine

  ! The node continues a file to which the steps of earlier processes have appended. It answers the call with the
  ! invalid length -2 by the offset of that file's end. A stream unit counts its position apart from that of its file.
  subroutine seek_continued_units()
    interface
      integer(c_long) function c_truncate_file(descriptor, length) bind(c, name='ftruncate')
        import :: c_int, c_long
        integer(c_int), value :: descriptor
        integer(c_long), value :: length
      end function
    end interface
    integer(c_int), parameter :: max_descriptor = 255
    character(len=32) :: path, form, access, writability
    integer(c_int) :: descriptor
    integer(c_long) :: offset
    integer :: unit, status
    do descriptor = 3, max_descriptor
      write (path, '(a,i0)') '/proc/self/fd/', descriptor
      inquire (file=path, number=unit, form=form, access=access, write=writability, iostat=status)
      if (status /= 0 .or. access /= 'STREAM' .or. writability /= 'YES') cycle
      if (flush_file(descriptor) == 0) cycle
      offset = c_truncate_file(descriptor, -2_c_long)
      if (offset > 0 .and. form == 'FORMATTED') write (unit, '(a)', pos=offset + 1, advance='no', iostat=status) ''
      if (offset > 0 .and. form /= 'FORMATTED') write (unit, pos=offset + 1, iostat=status)
    end do
  end subroutine

  ! The FLUSH of an asynchronous unit would take the status of a pending transfer from the program's WAIT.
  integer(c_int) function flush_file(descriptor) bind(c, name='')
    integer(c_int), value :: descriptor
    character(len=32) :: path, asynchronous
    integer :: unit, status
    logical :: is_open
    flush_file = 0
    write (path, '(a,i0)') '/proc/self/fd/', descriptor
    inquire (file=path, opened=is_open, number=unit, asynchronous=asynchronous, iostat=status)
    if (status /= 0 .or. .not. is_open .or. asynchronous == 'YES') return
    flush (unit, iostat=status)
    if (status == 0) flush_file = 1
  end function

  ! The node collects a task's output when it reaches a barrier.
  subroutine flush_units()
    integer, parameter :: units(2) = [output_unit, error_unit]
    integer :: unit_index, ignored_status
    logical :: is_open
    do unit_index = 1, size(units)
      inquire (units(unit_index), opened=is_open)
      if (is_open) flush (units(unit_index), iostat=ignored_status)
    end do
  end subroutine

  ! It replaces the descriptor, so that a unit which the program has connected to a file stays connected.
  subroutine redirect_output_to_stderr()
    integer(c_int), parameter :: stdout_descriptor = 1, stderr_descriptor = 2
    write (error_unit, '(a)') 'floe: the task is not done, and continues in another process. This process now prints &
                              &to stderr, because floe_run_task was called without is_done.'
    call flush_units()
    if (c_dup2(stderr_descriptor, stdout_descriptor) < 0) call stop_program('floe: cannot redirect stdout to stderr')
  end subroutine

  subroutine report_status(result, status)
    integer(c_int), intent(in) :: result
    integer, intent(out), optional :: status
    if (present(status)) then
      status = result
    else if (result /= FLOE_OK) then
      call stop_program('floe: ' // floe_get_last_error())
    end if
  end subroutine

  subroutine stop_program(message)
    character(*), intent(in) :: message
    write (error_unit, '(a)') message
    stop 1, quiet = .true.
  end subroutine

end module floe
