/* For a model that starts Python itself, after Gridlink has. It expects to hold the interpreter's
 * lock from then on. The linker's --wrap sends its calls here.
 */
#include "interpreter.h"

int __real_Py_IsInitialized(void);
void __real_Py_InitializeEx(int handles_signals);
PyStatus __real_Py_InitializeFromConfig(const PyConfig *config);

static bool adopt(void) {
    if (!gridlink_alone_in_python) return false;
    gridlink_alone_in_python = false;
    PyGILState_Ensure();
    return true;
}

/* A model may skip the start if Python runs already. */
int __wrap_Py_IsInitialized(void) {
    return __real_Py_IsInitialized() && (!gridlink_alone_in_python || PyGILState_Check());
}

void __wrap_Py_InitializeEx(int handles_signals) {
    if (!adopt()) __real_Py_InitializeEx(handles_signals);
}

void __wrap_Py_Initialize(void) { __wrap_Py_InitializeEx(1); }

PyStatus __wrap_Py_InitializeFromConfig(const PyConfig *config) {
    return adopt() ? PyStatus_Ok() : __real_Py_InitializeFromConfig(config);
}
