/* The Python interpreter inside the model's process. Private to the library. */
#ifndef GRIDLINK_INTERPRETER_H
#define GRIDLINK_INTERPRETER_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "gridlink.h"

/* Gridlink has started the interpreter, and the model has yet to ask for one. */
extern _Atomic bool gridlink_alone_in_python;

/* Takes what a call returned. It runs with the interpreter locked. */
typedef void gridlink_taker(PyObject *result, void *into);

/* Calls a function of gridlink.apps.embedding.calls with arguments as for Py_BuildValue. */
gridlink_status gridlink_call(gridlink_taker *take, void *into, const char *function,
                              const char *format, ...);

#endif
