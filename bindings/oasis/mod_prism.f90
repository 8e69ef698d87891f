! The same routines under their older names.
module mod_prism
  use mod_oasis, &
    prism_init_comp_proto => oasis_init_comp, &
    prism_terminate_proto => oasis_terminate, &
    prism_enddef_proto => oasis_enddef, &
    prism_def_partition_proto => oasis_def_partition, &
    prism_def_var_proto => oasis_def_var, &
    prism_get_proto => oasis_get, &
    prism_put_proto => oasis_put, &
    prism_get_localcomm_proto => oasis_get_localcomm, &
    prism_abort_proto => oasis_abort, &
    prism_start_grids_writing => oasis_start_grids_writing, &
    prism_write_grid => oasis_write_grid, &
    prism_write_corner => oasis_write_corner, &
    prism_write_angle => oasis_write_angle, &
    prism_write_mask => oasis_write_mask, &
    prism_write_area => oasis_write_area, &
    prism_write_frac => oasis_write_frac, &
    prism_terminate_grids_writing => oasis_terminate_grids_writing, &
    prism_set_couplcomm => oasis_set_couplcomm, &
    prism_create_couplcomm => oasis_create_couplcomm, &
    prism_get_intercomm => oasis_get_intercomm, &
    prism_get_intracomm => oasis_get_intracomm, &
    prism_get_multi_intracomm => oasis_get_multi_intracomm, &
    prism_set_debug => oasis_set_debug, &
    prism_get_debug => oasis_get_debug, &
    prism_get_ncpl => oasis_get_ncpl, &
    prism_get_freqs => oasis_get_freqs, &
    prism_put_inquire => oasis_put_inquire
  implicit none
end module
