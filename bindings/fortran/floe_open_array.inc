! The body of floe_open_array for every element type. The including procedure declares `array` and `elements`.
    type(floe_client), intent(in) :: client
    character(*), intent(in) :: name
    integer, intent(in) :: extents(:)
    integer, intent(in), optional :: lower_bounds(:)
    integer, intent(out), optional :: status
    integer(int64) :: l(size(extents)), u(size(extents))
    type(floe_region) :: region

    call open_elements(client, name, rank(array), extents, lower_bounds, element_type, storage_size(elements) / 8, &
                       region, status)
    if (.not. c_associated(region%address)) return
    l = 1
    if (present(lower_bounds)) l = lower_bounds
    u = l + extents - 1
    call c_f_pointer(region%address, elements, [product(u - l + 1)])
    select rank (array)
    rank (0)
      array => elements(1)
    rank (1)
      array(l(1):u(1)) => elements
    rank (2)
      array(l(1):u(1), l(2):u(2)) => elements
    rank (3)
      array(l(1):u(1), l(2):u(2), l(3):u(3)) => elements
    rank (4)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4)) => elements
    rank (5)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5)) => elements
    rank (6)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6)) => elements
    rank (7)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7)) => elements
    rank (8)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8)) => elements
    rank (9)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9)) => elements
    rank (10)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9), l(10):u(10)) => elements
    rank (11)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9), l(10):u(10), l(11):u(11)) => elements
    rank (12)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9), l(10):u(10), l(11):u(11), l(12):u(12)) => elements
    rank (13)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9), l(10):u(10), l(11):u(11), l(12):u(12), l(13):u(13)) => elements
    rank (14)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9), l(10):u(10), l(11):u(11), l(12):u(12), l(13):u(13), l(14):u(14)) => elements
    rank (15)
      array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7), l(8):u(8), &
            l(9):u(9), l(10):u(10), l(11):u(11), l(12):u(12), l(13):u(13), l(14):u(14), l(15):u(15)) => elements
    end select
