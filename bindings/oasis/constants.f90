! The constants of OASIS's interface. Models use these modules by name too.
module mod_oasis_kinds
  use, intrinsic :: iso_fortran_env, only: int16, int32, int64, real32, real64
  implicit none
  private :: int16, int32, int64, real32, real64

  integer, parameter :: ip_single_p = real32, ip_double_p = real64
  integer, parameter :: ip_realwp_p = real64, ip_r8_p = real64
  integer, parameter :: ip_i2_p = int16, ip_i4_p = int32, ip_i8_p = int64, ip_intwp_p = int32
  integer, parameter :: ic_sm = 8, ic_med = 64, ic_lvar = 80, ic_lvar2 = 120, ic_long = 256
  integer, parameter :: ic_xl = 1024, ic_xxl = 4096
  logical, parameter :: ll_single = .false.
end module

module mod_oasis_parameters
  use mod_oasis_kinds
  implicit none

  ! Of a variable
  integer(ip_i4_p), parameter :: OASIS_Out = 20, PRISM_Out = 20
  integer(ip_i4_p), parameter :: OASIS_In = 21, PRISM_In = 21
  integer(ip_i4_p), parameter :: OASIS_InOut = 2, PRISM_InOut = 2
  integer(ip_i4_p), parameter :: OASIS_Real = 4, PRISM_Real = 4
  integer(ip_i4_p), parameter :: OASIS_Double = 8, PRISM_Double = 8
  integer(ip_i4_p), parameter :: OASIS_Var_Uncpl = -1

  ! What a call did
  integer(ip_i4_p), parameter :: OASIS_Ok = 0, PRISM_Ok = 0, CLIM_Ok = 0
  integer(ip_i4_p), parameter :: OASIS_NotDef = -2, PRISM_NotDef = -2
  integer(ip_i4_p), parameter :: PRISM_DoubleDef = -5, PRISM_NotFreq = -23
  integer(ip_i4_p), parameter :: OASIS_Recvd = 3, PRISM_Recvd = 3
  integer(ip_i4_p), parameter :: OASIS_Sent = 4, PRISM_Sent = 4
  integer(ip_i4_p), parameter :: OASIS_LocTrans = 5, PRISM_LocTrans = 5
  integer(ip_i4_p), parameter :: OASIS_ToRest = 6, PRISM_ToRest = 6
  integer(ip_i4_p), parameter :: OASIS_Output = 7, PRISM_Output = 7
  integer(ip_i4_p), parameter :: OASIS_SentOut = 8, PRISM_SentOut = 8
  integer(ip_i4_p), parameter :: OASIS_ToRestOut = 9, PRISM_ToRestOut = 9
  integer(ip_i4_p), parameter :: OASIS_FromRest = 10, PRISM_FromRest = 10
  integer(ip_i4_p), parameter :: OASIS_Input = 11, PRISM_Input = 11
  integer(ip_i4_p), parameter :: OASIS_RecvOut = 12, PRISM_RecvOut = 12
  integer(ip_i4_p), parameter :: OASIS_FromRestOut = 13, PRISM_FromRestOut = 13
  integer(ip_i4_p), parameter :: OASIS_Waitgroup = 14, PRISM_Waitgroup = 14

  ! The kinds of partition, the places in their descriptions, and the lengths of those
  integer(ip_i4_p), parameter :: OASIS_Serial = 0, CLIM_Serial = 0
  integer(ip_i4_p), parameter :: OASIS_Apple = 1, CLIM_Apple = 1
  integer(ip_i4_p), parameter :: OASIS_Box = 2, CLIM_Box = 2
  integer(ip_i4_p), parameter :: OASIS_Orange = 3, CLIM_Orange = 3
  integer(ip_i4_p), parameter :: OASIS_Points = 4, CLIM_Points = 4
  integer(ip_i4_p), parameter :: OASIS_Strategy = 1, CLIM_Strategy = 1
  integer(ip_i4_p), parameter :: OASIS_Segments = 2, CLIM_Segments = 2
  integer(ip_i4_p), parameter :: OASIS_Npoints = 2, CLIM_Npoints = 2
  integer(ip_i4_p), parameter :: OASIS_Offset = 2, CLIM_Offset = 2
  integer(ip_i4_p), parameter :: OASIS_Length = 3, CLIM_Length = 3
  integer(ip_i4_p), parameter :: OASIS_SizeX = 3, CLIM_SizeX = 3
  integer(ip_i4_p), parameter :: OASIS_SizeY = 4, CLIM_SizeY = 4
  integer(ip_i4_p), parameter :: OASIS_LdX = 5, CLIM_LdX = 5
  integer(ip_i4_p), parameter :: OASIS_Serial_Params = 3, CLIM_Serial_Params = 3
  integer(ip_i4_p), parameter :: OASIS_Apple_Params = 3, CLIM_Apple_Params = 3
  integer(ip_i4_p), parameter :: OASIS_Box_Params = 5, CLIM_Box_Params = 5

  interface CLIM_Orange_Params
    module procedure OASIS_Orange_Params
  end interface
  interface CLIM_Points_Params
    module procedure OASIS_Points_Params
  end interface

contains

  pure integer(ip_i4_p) function OASIS_Orange_Params(n_segments) result(length)
    integer(ip_i4_p), intent(in) :: n_segments
    length = 2 * (n_segments + 1)
  end function

  pure integer(ip_i4_p) function OASIS_Points_Params(n_points) result(length)
    integer(ip_i4_p), intent(in) :: n_points
    length = n_points + 2
  end function
end module
