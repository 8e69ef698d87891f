/* Starts Python for itself after a call of Gridlink, and ends it before another. */
#include <Python.h>
#include <gridlink.h>

static gridlink_status call_gridlink(void) {
    double lon[] = {0, 360}, lat[] = {-90, 90};
    gridlink_domain domain = {0};
    return gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 2), GRIDLINK_ARRAY(lat, 2), NULL);
}

int main(int count, char *words[]) {
    gridlink_check(call_gridlink());
    PyConfig config;
    PyConfig_InitPythonConfig(&config);
    switch (*words[count - 1]) {
    case 'p': Py_Initialize(); break;
    case 'e': Py_InitializeEx(0); break;
    case 'c': Py_InitializeFromConfig(&config); break;
    default:
        if (!Py_IsInitialized()) Py_Initialize();
    }
    gridlink_check(call_gridlink());
    PyRun_SimpleString("print(5 / 2)");
    Py_Finalize();
    if (call_gridlink() != GRIDLINK_OK) puts(gridlink_message());
}
