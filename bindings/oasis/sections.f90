! A model's array may have gaps, and is then copied. To declare it `contiguous` would not do, since
! gfortran passes an associate name to such an argument with its gaps.
module gridlink_oasis_sections
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use gridlink_oasis_bridge, only: place, tell
  implicit none
  private
  public :: packed, copy_back

  ! The place of the array, or else of the copy that this makes.
  interface packed
    module procedure packed_4, packed_8
  end interface
  interface copy_back
    module procedure copy_back_4, copy_back_8
  end interface

contains

  function packed_4(array, copy) result(found)
    real(real32), intent(in), optional, target :: array(..)
    real(real32), allocatable, intent(out), target :: copy(:)
    integer(int64) :: found(2)
    found = place(array)
    if (found(2) <= 1) return
    if (is_contiguous(array)) return
    select rank (array)
    rank (1); copy = [array]
    rank (2); copy = [array]
    rank (3); copy = [array]
    rank (4); copy = [array]
    rank default; call tell("refuse_section")
    end select
    found = place(copy)
  end function

  subroutine copy_back_4(copy, array)
    real(real32), intent(in) :: copy(:)
    real(real32), intent(inout) :: array(..)
    select rank (array)
    rank (1); array = reshape(copy, shape(array))
    rank (2); array = reshape(copy, shape(array))
    rank (3); array = reshape(copy, shape(array))
    rank (4); array = reshape(copy, shape(array))
    end select
  end subroutine

  function packed_8(array, copy) result(found)
    real(real64), intent(in), optional, target :: array(..)
    real(real64), allocatable, intent(out), target :: copy(:)
    integer(int64) :: found(2)
    found = place(array)
    if (found(2) <= 1) return
    if (is_contiguous(array)) return
    select rank (array)
    rank (1); copy = [array]
    rank (2); copy = [array]
    rank (3); copy = [array]
    rank (4); copy = [array]
    rank default; call tell("refuse_section")
    end select
    found = place(copy)
  end function

  subroutine copy_back_8(copy, array)
    real(real64), intent(in) :: copy(:)
    real(real64), intent(inout) :: array(..)
    select rank (array)
    rank (1); array = reshape(copy, shape(array))
    rank (2); array = reshape(copy, shape(array))
    rank (3); array = reshape(copy, shape(array))
    rank (4); array = reshape(copy, shape(array))
    end select
  end subroutine
end module
