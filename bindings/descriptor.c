/* Turns a Fortran array or section into a gridlink_array: the same memory, dimensions reversed. */
#include <ISO_Fortran_binding.h>
#include <stddef.h>

#include "gridlink.h"

/* Both are refused in Python, with the array's name. */
#define COMPONENT ((gridlink_type)98) /* of a derived type, at an address that cannot be trusted */
#define UNSUPPORTED ((gridlink_type)99)

static gridlink_type type_of(const CFI_cdesc_t *array) {
    if (array->type == CFI_type_double) return GRIDLINK_DOUBLE;
    if (array->type == CFI_type_float) return GRIDLINK_FLOAT;
    /* For `state%sst`, gfortran describes `state`, and does not say where in it `sst` lies. */
    if (array->type == CFI_type_struct) return COMPONENT;
    if (array->type == CFI_type_float_Complex || array->type == CFI_type_char) return UNSUPPORTED;
    switch (array->elem_len) { /* integers, and logicals of any kind */
    case 8: return GRIDLINK_INT64;
    case 4: return GRIDLINK_INT32;
    case 1: return GRIDLINK_BOOL;
    default: return UNSUPPORTED;
    }
}

void gridlink_describe(const CFI_cdesc_t *from, int misplaced, gridlink_array *array) {
    *array = (gridlink_array){.data = from->base_addr, .type = type_of(from), .dims = from->rank};
    if (misplaced) array->type = COMPONENT;
    for (int dim = 0; dim < from->rank && dim < GRIDLINK_MAX_DIMS; dim++) {
        const CFI_dim_t *along = &from->dim[from->rank - 1 - dim];
        array->shape[dim] = along->extent < 0 ? 0 : along->extent; /* gfortran: a(5:2) has -2 */
        array->strides[dim] = along->sm;
    }
}

/* gfortran's own descriptor. `span` is the size of the elements that the array's are part of. */
typedef struct {
    void *base_addr;
    ptrdiff_t offset;
    size_t elem_len;
    int version;
    signed char rank, type;
    short attribute;
    ptrdiff_t span;
    struct {
        ptrdiff_t stride, lower, upper;
    } dim[];
} gfortran_array;

/* Whether this may be a section of a pointer to a component, as `sst(2:5)` after `sst => state%sst`.
 * Nothing but a lower bound other than 1 tells a whole pointer from a section. */
int gridlink_may_be_component_section(const gfortran_array *array) {
    for (int dim = 0; dim < array->rank; dim++)
        if (array->dim[dim].lower != 1 || array->dim[dim].upper < 1) return 0;
    return array->rank > 0 && array->span > (ptrdiff_t)array->elem_len;
}

/* `[integer ::]` has no address, and so passes for an absent argument. Unlike an array that is not
 * allocated, it has bounds from 0. Anything else leaves `array` as it is. */
void gridlink_describe_if_empty(const gfortran_array *from, gridlink_array *array) {
    if (!from || from->base_addr || from->rank > GRIDLINK_MAX_DIMS) return;
    gridlink_array empty = {.type = GRIDLINK_INT64, .dims = from->rank};
    for (int dim = 0; dim < from->rank; dim++) {
        if (from->dim[dim].lower != 0) return;
        empty.shape[from->rank - 1 - dim] = from->dim[dim].upper + 1;
    }
    for (int dim = 0; dim < from->rank; dim++)
        if (empty.shape[dim] == 0) *array = empty;
}
