! The body of floe_transfers for every element type. The including function declares `values`.
    integer, intent(in) :: task_index
    type(floe_transfer), allocatable :: transfers(:)
    ! Of the first element, and of its successor in each dimension.
    type(c_ptr) :: addresses(0:15)
    integer(c_size_t) :: k(0:15)
    integer :: d

    if (is_component_array(values, storage_size(values) / 8)) then
      transfers = [floe_transfer(component_array_marker, c_null_ptr, 0, 0, 0)]
      return
    end if
    addresses = c_null_ptr
    do d = 0, merge(rank(values), -1, size(values, kind=c_size_t) > 0)
      k(1:rank(values)) = lbound(values, kind=c_size_t)
      if (d > 0) k(d) = min(k(d) + 1, ubound(values, d, kind=c_size_t))
      select rank (values)
      rank (0)
        addresses(d) = c_loc(values)
      rank (1)
        addresses(d) = c_loc(values(k(1)))
      rank (2)
        addresses(d) = c_loc(values(k(1), k(2)))
      rank (3)
        addresses(d) = c_loc(values(k(1), k(2), k(3)))
      rank (4)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4)))
      rank (5)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5)))
      rank (6)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6)))
      rank (7)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7)))
      rank (8)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8)))
      rank (9)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9)))
      rank (10)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9), &
                                    k(10)))
      rank (11)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9), &
                                    k(10), k(11)))
      rank (12)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9), &
                                    k(10), k(11), k(12)))
      rank (13)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9), &
                                    k(10), k(11), k(12), k(13)))
      rank (14)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9), &
                                    k(10), k(11), k(12), k(13), k(14)))
      rank (15)
        addresses(d) = c_loc(values(k(1), k(2), k(3), k(4), k(5), k(6), k(7), k(8), k(9), &
                                    k(10), k(11), k(12), k(13), k(14), k(15)))
      end select
    end do
    transfers = list_transfers(task_index, addresses, shape(values, kind=c_size_t), storage_size(values) / 8)
