! OASIS3-MCT's Fortran interface. Each routine hands its arguments to gridlink.oasis.calls.
! Models may pass any argument by keyword, so all have the names that OASIS gives them.

! What models may look up of the namcouple, by entry, after oasis_init_comp.
module mod_oasis_namcouple
  use mod_oasis_kinds
  implicit none
  integer(ip_i4_p) :: nnamcpl = 0, namruntim = 0
  integer(ip_i4_p), pointer, contiguous :: namflddti(:), namfldlag(:), namfldseq(:)
  character(5000), pointer, contiguous :: namsrcfld(:), namdstfld(:)
  character(ic_lvar), pointer, contiguous :: namsrcgrd(:), namdstgrd(:)
end module

module mod_oasis
  use, intrinsic :: iso_fortran_env, only: error_unit, i4 => int32, sp => real32, dp => real64
  use gridlink_oasis_bridge
  use gridlink_oasis_sections
  use mod_oasis_namcouple
  use mod_oasis_parameters
  implicit none
  private :: error_unit, i4, sp, dp, describe, debug_level, is_coupled, packed, copy_back
  private :: ask, tell, wide, place, start_mpi, end_mpi, end_job, mpi_routines, mpi_comm_world

  integer(i4) :: debug_level = 0
  logical :: is_coupled = .true.

  private :: def_var, def_var_with_list, def_var_with_table
  interface oasis_def_var
    module procedure def_var, def_var_with_list, def_var_with_table
  end interface
  private :: put_4, put_8
  interface oasis_put
    module procedure put_4, put_8
  end interface
  private :: get_4, get_8
  interface oasis_get
    module procedure get_4, get_8
  end interface
  private :: write_grid_4, write_grid_8
  interface oasis_write_grid
    module procedure write_grid_4, write_grid_8
  end interface
  private :: write_corner_4, write_corner_8
  interface oasis_write_corner
    module procedure write_corner_4, write_corner_8
  end interface
  private :: write_angle_4, write_angle_8
  interface oasis_write_angle
    module procedure write_angle_4, write_angle_8
  end interface
  private :: write_area_4, write_area_8
  interface oasis_write_area
    module procedure write_area_4, write_area_8
  end interface
  private :: write_frac_4, write_frac_8
  interface oasis_write_frac
    module procedure write_frac_4, write_frac_8
  end interface

contains

  ! The job ---------------------------------------------------------------------------------------

  subroutine oasis_init_comp(mynummod, cdnam, kinfo, coupled, commworld)
    integer(i4), intent(out) :: mynummod
    character(*), intent(in) :: cdnam
    integer(i4), intent(inout), optional :: kinfo
    logical, intent(in), optional :: coupled
    integer(i4), intent(in), optional :: commworld
    integer(i4) :: world, n
    world = mpi_comm_world
    if (present(commworld)) world = commworld
    if (present(coupled)) is_coupled = coupled
    call start_mpi()
    mynummod = ask("init_comp", [wide([world, merge(1, 0, is_coupled)]), mpi_routines()], cdnam)
    debug_level = ask("debug_level")
    namruntim = ask("runtime")
    nnamcpl = ask("count_entries")
    n = nnamcpl
    allocate (namflddti(n), namfldlag(n), namfldseq(n))
    allocate (namsrcfld(n), namdstfld(n), namsrcgrd(n), namdstgrd(n))
    call tell("list_entries", [place(namflddti), place(namfldlag), place(namfldseq), &
              place(namsrcfld), place(namdstfld), place(namsrcgrd), place(namdstgrd)], kinfo=kinfo)
  end subroutine

  subroutine oasis_enddef(kinfo)
    integer(i4), intent(inout), optional :: kinfo
    call tell("enddef", kinfo=kinfo)
  end subroutine

  subroutine oasis_terminate(kinfo)
    integer(i4), intent(inout), optional :: kinfo
    call tell("terminate", kinfo=kinfo)
    if (is_coupled) call end_mpi()
  end subroutine

  subroutine oasis_abort(id_compid, cd_routine, cd_message, file, line, rcode)
    integer(i4), intent(in), optional :: id_compid, line, rcode
    character(*), intent(in), optional :: cd_routine, cd_message, file
    character(:), allocatable :: words
    character(12) :: digits
    words = "gridlink: The model called oasis_abort"
    if (present(cd_routine)) words = words//" in "//trim(cd_routine)
    if (present(file)) words = words//", file "//trim(file)
    if (present(line)) write (digits, "(i0)") line
    if (present(line)) words = words//", line "//trim(digits)
    if (present(cd_message)) words = words//": "//trim(cd_message)
    write (error_unit, "(a)") words
    if (present(rcode)) call end_job(rcode)
    call end_job(1)
  end subroutine

  subroutine oasis_set_debug(debug, kinfo)
    integer(i4), intent(in) :: debug
    integer(i4), intent(inout), optional :: kinfo
    debug_level = debug
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine oasis_get_debug(debug, kinfo)
    integer(i4), intent(out) :: debug
    integer(i4), intent(inout), optional :: kinfo
    debug = debug_level
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  ! Communicators ---------------------------------------------------------------------------------

  subroutine oasis_get_localcomm(localcomm, kinfo)
    integer(i4), intent(out) :: localcomm
    integer(i4), intent(inout), optional :: kinfo
    localcomm = ask("get_localcomm")
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine oasis_set_couplcomm(localcomm, kinfo)
    integer(i4), intent(in) :: localcomm
    integer(i4), intent(inout), optional :: kinfo
    call tell("set_couplcomm", wide([localcomm]), kinfo=kinfo)
  end subroutine

  subroutine oasis_create_couplcomm(icpl, allcomm, cplcomm, kinfo)
    integer(i4), intent(in) :: icpl, allcomm
    integer(i4), intent(out) :: cplcomm
    integer(i4), intent(inout), optional :: kinfo
    cplcomm = ask("create_couplcomm", wide([icpl, allcomm]))
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine oasis_get_intercomm(new_comm, cdnam, kinfo)
    integer(i4), intent(out) :: new_comm
    character(*), intent(in) :: cdnam
    integer(i4), intent(out), optional :: kinfo
    new_comm = ask("get_intercomm", text=cdnam)
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine oasis_get_intracomm(new_comm, cdnam, kinfo)
    integer(i4), intent(out) :: new_comm
    character(*), intent(in) :: cdnam
    integer(i4), intent(out), optional :: kinfo
    new_comm = ask("get_intracomm", text=cdnam)
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine oasis_get_multi_intracomm(new_comm, cdnam, root_ranks, kinfo)
    integer(i4), intent(out) :: new_comm
    character(*), intent(in) :: cdnam(:)
    integer(i4), intent(out) :: root_ranks(:)
    integer(i4), intent(out), optional :: kinfo
    character(:), allocatable :: names
    integer(i4), target :: roots(size(root_ranks))
    integer :: n
    roots = -1
    names = ""
    do n = 1, size(cdnam)
      names = names//trim(cdnam(n))//new_line("a")
    end do
    new_comm = ask("get_multi_intracomm", place(roots), names)
    root_ranks = roots
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  ! Definitions -----------------------------------------------------------------------------------

  subroutine oasis_def_partition(id_part, kparal, kinfo, ig_size, name)
    integer(i4), intent(out) :: id_part
    integer(i4), intent(in) :: kparal(:)
    integer(i4), intent(out), optional :: kinfo
    integer(i4), intent(in), optional :: ig_size
    character(*), intent(in), optional :: name
    integer(i4), allocatable, target :: words(:)
    integer(i4) :: cells
    words = kparal
    cells = 0
    if (present(ig_size)) cells = ig_size
    id_part = ask("def_partition", [wide(cells), place(words)], name)
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine def_var(id_nports, cdport, id_part, id_var_nodims, kinout, ktype, kinfo)
    integer(i4), intent(out) :: id_nports
    character(*), intent(in) :: cdport
    integer(i4), intent(in) :: id_part, id_var_nodims(2), kinout, ktype
    integer(i4), intent(out), optional :: kinfo
    id_nports = ask("def_var", wide([id_part, id_var_nodims(2), kinout]), cdport)
    if (present(kinfo)) kinfo = OASIS_Ok
  end subroutine

  subroutine def_var_with_list(id_nports, cdport, id_part, id_var_nodims, kinout, id_var_shape, &
      ktype, kinfo)
    integer(i4), intent(out) :: id_nports
    character(*), intent(in) :: cdport
    integer(i4), intent(in) :: id_part, id_var_nodims(2), kinout, id_var_shape(:), ktype
    integer(i4), intent(out), optional :: kinfo
    call def_var(id_nports, cdport, id_part, id_var_nodims, kinout, ktype, kinfo)
  end subroutine

  subroutine def_var_with_table(id_nports, cdport, id_part, id_var_nodims, kinout, id_var_shape, &
      ktype, kinfo)
    integer(i4), intent(out) :: id_nports
    character(*), intent(in) :: cdport
    integer(i4), intent(in) :: id_part, id_var_nodims(2), kinout, id_var_shape(:, :), ktype
    integer(i4), intent(out), optional :: kinfo
    call def_var(id_nports, cdport, id_part, id_var_nodims, kinout, ktype, kinfo)
  end subroutine

  ! Exchanges -------------------------------------------------------------------------------------

  subroutine put_4(var_id, kstep, fld1, kinfo, fld2, fld3, fld4, fld5, write_restart)
    integer(i4), intent(in) :: var_id, kstep
    real(sp), intent(in), target :: fld1(..)
    integer(i4), intent(out), optional :: kinfo
    real(sp), intent(in), target, optional :: fld2(..), fld3(..), fld4(..), fld5(..)
    logical, intent(in), optional :: write_restart
    real(sp), allocatable, target, dimension(:) :: c1, c2, c3, c4, c5
    integer(i4) :: saves
    saves = 0
    if (present(write_restart)) saves = merge(1, 0, write_restart)
    call tell("put", [wide([var_id, kstep, saves, 4]), packed(fld1, c1), packed(fld2, c2), &
              packed(fld3, c3), packed(fld4, c4), packed(fld5, c5)], kinfo=kinfo)
  end subroutine

  subroutine put_8(var_id, kstep, fld1, kinfo, fld2, fld3, fld4, fld5, write_restart)
    integer(i4), intent(in) :: var_id, kstep
    real(dp), intent(in), target :: fld1(..)
    integer(i4), intent(out), optional :: kinfo
    real(dp), intent(in), target, optional :: fld2(..), fld3(..), fld4(..), fld5(..)
    logical, intent(in), optional :: write_restart
    real(dp), allocatable, target, dimension(:) :: c1, c2, c3, c4, c5
    integer(i4) :: saves
    saves = 0
    if (present(write_restart)) saves = merge(1, 0, write_restart)
    call tell("put", [wide([var_id, kstep, saves, 8]), packed(fld1, c1), packed(fld2, c2), &
              packed(fld3, c3), packed(fld4, c4), packed(fld5, c5)], kinfo=kinfo)
  end subroutine

  subroutine get_4(var_id, kstep, fld, kinfo)
    integer(i4), intent(in) :: var_id, kstep
    real(sp), intent(inout), target :: fld(..)
    integer(i4), intent(out), optional :: kinfo
    real(sp), allocatable, target :: copy(:)
    call tell("get", [wide([var_id, kstep, 4]), packed(fld, copy)], kinfo=kinfo)
    if (allocated(copy)) call copy_back(copy, fld)
  end subroutine

  subroutine get_8(var_id, kstep, fld, kinfo)
    integer(i4), intent(in) :: var_id, kstep
    real(dp), intent(inout), target :: fld(..)
    integer(i4), intent(out), optional :: kinfo
    real(dp), allocatable, target :: copy(:)
    call tell("get", [wide([var_id, kstep, 8]), packed(fld, copy)], kinfo=kinfo)
    if (allocated(copy)) call copy_back(copy, fld)
  end subroutine

  subroutine oasis_put_inquire(varid, msec, kinfo)
    integer(i4), intent(in) :: varid, msec
    integer(i4), intent(out) :: kinfo
    kinfo = ask("put_inquire", wide([varid, msec]))
  end subroutine

  subroutine oasis_get_ncpl(varid, ncpl, kinfo)
    integer(i4), intent(in) :: varid
    integer(i4), intent(out) :: ncpl, kinfo
    ncpl = ask("get_ncpl", wide([varid]))
    kinfo = OASIS_Ok
  end subroutine

  subroutine oasis_get_freqs(varid, mop, ncpl, cpl_freqs, kinfo)
    integer(i4), intent(in) :: varid, mop, ncpl
    integer(i4), intent(out), target :: cpl_freqs(ncpl)
    integer(i4), intent(out) :: kinfo
    kinfo = ask("get_freqs", [wide([varid, mop]), place(cpl_freqs)])
  end subroutine

  ! Grids. They are written at oasis_enddef. ------------------------------------------------------

  subroutine oasis_start_grids_writing(iwrite)
    integer(i4), intent(out) :: iwrite
    iwrite = 1
  end subroutine

  subroutine oasis_terminate_grids_writing()
  end subroutine

  subroutine describe(grid, suffix, extents, values, partid)
    character(*), intent(in) :: grid, suffix
    integer(i4), intent(in) :: extents(3)
    real(dp), intent(in), contiguous, target :: values(:)
    integer(i4), intent(in), optional :: partid
    integer(i4) :: partition
    partition = -1
    if (present(partid)) partition = partid
    call tell("write_grid", [wide([extents, partition]), place(values)], trim(grid)//"."//suffix)
  end subroutine

  subroutine write_grid_4(cgrid, nx, ny, lon, lat, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(sp), intent(in) :: lon(:, :), lat(:, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "lon", [1, ny, nx], [real(lon, dp)], partid)
    call describe(cgrid, "lat", [1, ny, nx], [real(lat, dp)], partid)
  end subroutine

  subroutine write_grid_8(cgrid, nx, ny, lon, lat, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(dp), intent(in) :: lon(:, :), lat(:, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "lon", [1, ny, nx], [real(lon, dp)], partid)
    call describe(cgrid, "lat", [1, ny, nx], [real(lat, dp)], partid)
  end subroutine

  subroutine write_corner_4(cgrid, nx, ny, nc, clon, clat, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny, nc
    real(sp), intent(in) :: clon(:, :, :), clat(:, :, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "clo", [nc, ny, nx], [real(clon, dp)], partid)
    call describe(cgrid, "cla", [nc, ny, nx], [real(clat, dp)], partid)
  end subroutine

  subroutine write_corner_8(cgrid, nx, ny, nc, clon, clat, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny, nc
    real(dp), intent(in) :: clon(:, :, :), clat(:, :, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "clo", [nc, ny, nx], [real(clon, dp)], partid)
    call describe(cgrid, "cla", [nc, ny, nx], [real(clat, dp)], partid)
  end subroutine

  subroutine oasis_write_mask(cgrid, nx, ny, mask, partid, companion)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny, mask(:, :)
    integer(i4), intent(in), optional :: partid
    character(*), intent(in), optional :: companion
    call describe(cgrid, "msk", [1, ny, nx], [real(mask, dp)], partid)
  end subroutine

  subroutine write_area_4(cgrid, nx, ny, area, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(sp), intent(in) :: area(:, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "srf", [1, ny, nx], [real(area, dp)], partid)
  end subroutine

  subroutine write_area_8(cgrid, nx, ny, area, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(dp), intent(in) :: area(:, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "srf", [1, ny, nx], [real(area, dp)], partid)
  end subroutine

  subroutine write_frac_4(cgrid, nx, ny, frac, partid, companion)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(sp), intent(in) :: frac(:, :)
    integer(i4), intent(in), optional :: partid
    character(*), intent(in), optional :: companion
    call describe(cgrid, "frc", [1, ny, nx], [real(frac, dp)], partid)
  end subroutine

  subroutine write_frac_8(cgrid, nx, ny, frac, partid, companion)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(dp), intent(in) :: frac(:, :)
    integer(i4), intent(in), optional :: partid
    character(*), intent(in), optional :: companion
    call describe(cgrid, "frc", [1, ny, nx], [real(frac, dp)], partid)
  end subroutine

  subroutine write_angle_4(cgrid, nx, ny, angle, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(sp), intent(in) :: angle(:, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "ang", [1, ny, nx], [real(angle, dp)], partid)
  end subroutine

  subroutine write_angle_8(cgrid, nx, ny, angle, partid)
    character(*), intent(in) :: cgrid
    integer(i4), intent(in) :: nx, ny
    real(dp), intent(in) :: angle(:, :)
    integer(i4), intent(in), optional :: partid
    call describe(cgrid, "ang", [1, ny, nx], [real(angle, dp)], partid)
  end subroutine
end module
