"""The names that SCRIP gives to a map file's variables."""

SCRIP_NAMES = {
    "row": "dst_address",
    "col": "src_address",
    "S": "remap_matrix",
    "area_b": "dst_grid_area",
    "frac_b": "dst_grid_frac",
    "xc_a": "src_grid_center_lon",
    "yc_a": "src_grid_center_lat",
    "xc_b": "dst_grid_center_lon",
    "yc_b": "dst_grid_center_lat",
}
