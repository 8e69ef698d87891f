/* Calls Gridlink, and then imports a scheme of its own, as CFFI's embedding does. */
#include <Python.h>
#include <gridlink.h>

int main(void) {
    double lon[] = {0, 360}, lat[] = {-90, 90};
    gridlink_domain domain = {0};
    gridlink_check(
        gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 2), GRIDLINK_ARRAY(lat, 2), NULL));
    PyGILState_Ensure();
    return PyRun_SimpleString("import scheme; print(scheme.INCREMENT, flush=True)");
}
