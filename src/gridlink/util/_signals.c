/* Holds Python's signal handlers back during a call, and runs them where it waits.
 *
 * Python runs a handler between any two lines, and blocking the signal does not help once the process
 * has a second thread. So a call swaps each handler for a recorder. That is done in C, since the swap
 * itself must not be broken off, and since `signal.signal` resets flags that Python cannot read.
 * Only the main thread runs handlers, so on any other this module does nothing. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <signal.h>
#include <stdbool.h>

static PyObject *get_handler, *set_handler, *recorder, *Interrupted, *Woken, *numbers[NSIG];
static PyObject *handlers[NSIG]; /* the model's, for each signal that has the recorder */
static struct sigaction actions[NSIG]; /* as they were before that */
static unsigned long swaps_back;
static bool recorded[NSIG], any_recorded, sleeping;
static int depth;
static unsigned long main_thread;
static struct sigaction pythons; /* what `signal.signal` installs, once that has been seen */

static bool is_holding(void) { return depth && PyThread_get_thread_ident() == main_thread; }

static PyObject *take_error(void) {
    PyObject *kind, *error, *traceback;
    PyErr_Fetch(&kind, &error, &traceback);
    PyErr_NormalizeException(&kind, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    Py_XDECREF(kind);
    Py_XDECREF(traceback);
    return error;
}

static PyObject *raise_error(PyObject *error) {
    PyErr_Restore(Py_NewRef(Py_TYPE(error)), error, PyException_GetTraceback(error));
    return NULL;
}

/* Of several handlers' errors the last is raised, as in Python. */
static void keep_error(PyObject **kept) {
    PyObject *error = take_error();
    if (*kept && *kept != error) PyException_SetContext(error, Py_NewRef(*kept));
    Py_XSETREF(*kept, error);
}

/* Gives the handler that it has replaced, or NULL. */
static PyObject *install(int number, PyObject *handler, PyObject **error) {
    const struct sigaction *action = &actions[number];
    PyObject *old;
    /* It first runs the handlers that are due, and changes nothing if one of them raises. */
    while (!(old = PyObject_CallFunctionObjArgs(set_handler, numbers[number], handler, NULL))) {
        keep_error(error);
        bool is_its_own = !((PyBaseExceptionObject *)*error)->traceback &&
                          PyErr_GivenExceptionMatches(*error, PyExc_Exception);
        if (is_its_own) { /* `threading` was first imported on another thread than Python's main. */
            Py_CLEAR(*error);
            return NULL;
        }
    }
    if (!pythons.sa_handler) sigaction(number, NULL, &pythons);
    bool is_same = action->sa_handler == pythons.sa_handler && action->sa_flags == pythons.sa_flags;
    if (!is_same || memcmp(&action->sa_mask, &pythons.sa_mask, NSIG / 8))
        sigaction(number, action, NULL);
    return old;
}

static PyObject *record(PyObject *module, PyObject *args);

static PyObject *relay(PyObject *handler, PyObject *args) {
    return is_holding() ? record(NULL, args) : PyObject_Call(handler, args, NULL);
}

static bool is_ours(PyObject *handler) {
    return handler == recorder ||
           (PyCFunction_Check(handler) && PyCFunction_GET_FUNCTION(handler) == relay);
}

/* Compiled code has taken this signal over, and may pass it on to Python. Each swap would displace
 * that code's handler for a moment, so Python's is wrapped once and for good. */
static void install_relay(int number, PyObject *handler, PyObject **error) {
    static PyMethodDef method = {"relay", relay, METH_VARARGS, NULL};
    PyObject *wrapped = PyCFunction_New(&method, handler);
    if (!wrapped) return keep_error(error);
    Py_XDECREF(install(number, wrapped, error));
    Py_DECREF(wrapped);
}

static void swap_out(PyObject **error) {
    for (int number = 1; number < NSIG; number++) {
        PyObject *handler = PyObject_CallOneArg(get_handler, numbers[number]);
        if (!handler) return keep_error(error);
        if (PyCallable_Check(handler) && !is_ours(handler)) {
            sigaction(number, NULL, &actions[number]);
            void (*in_force)(int) = actions[number].sa_handler;
            bool is_caught = in_force != SIG_DFL && in_force != SIG_IGN;
            unsigned long before = swaps_back;
            if (is_caught && pythons.sa_handler && in_force != pythons.sa_handler)
                install_relay(number, handler, error);
            else if (is_caught)
                handlers[number] = install(number, recorder, error);
            if (swaps_back != before) number = 0; /* A handler has just made a call of its own. */
        }
        Py_DECREF(handler);
    }
}

static void swap_back_and_run(PyObject **error) {
    swaps_back++;
    for (int number = 1; number < NSIG; number++) {
        PyObject *handler = Py_XNewRef(handlers[number]);
        if (!handler) continue;
        PyObject *found = install(number, handler, error);
        if (found && found != recorder) /* The model's code has set it meanwhile. */
            Py_XDECREF(install(number, found, error));
        Py_XDECREF(found);
        Py_CLEAR(handlers[number]);
        Py_DECREF(handler);
    }
    if (!any_recorded) return;
    any_recorded = false;
    for (int number = 1; number < NSIG; number++) {
        if (!recorded[number]) continue;
        recorded[number] = false;
        PyObject *frame = (PyObject *)PyEval_GetFrame();
        PyObject *handler = PyObject_CallOneArg(get_handler, numbers[number]);
        if (handler && PyCallable_Check(handler))
            Py_XDECREF(PyObject_CallFunction(handler, "iO", number, frame ? frame : Py_None));
        if (PyErr_Occurred()) keep_error(error);
        Py_XDECREF(handler);
    }
}

static PyObject *record(PyObject *module, PyObject *args) {
    int number;
    PyObject *frame;
    if (!PyArg_ParseTuple(args, "iO", &number, &frame)) return NULL;
    if (number > 0 && number < NSIG) recorded[number] = any_recorded = true;
    if (!sleeping) Py_RETURN_NONE;
    sleeping = false;
    PyErr_SetNone(Woken); /* or Python would go back to sleep */
    return NULL;
}

/* The handlers are in their places meanwhile, since one may look at them or set others. */
static PyObject *run_handlers(PyObject *module, PyObject *unused) {
    if (!any_recorded || !is_holding()) Py_RETURN_NONE;
    PyObject *error = NULL;
    int outer = depth;
    depth = 0;
    swap_back_and_run(&error);
    swap_out(&error);
    depth = outer;
    if (!error) Py_RETURN_NONE;
    PyObject *wrapped = PyObject_CallOneArg(Interrupted, error);
    Py_DECREF(error);
    return wrapped ? raise_error(wrapped) : NULL;
}

static PyObject *await(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (!count) return PyErr_Format(PyExc_TypeError, "wait() needs a function that sleeps");
    if (!is_holding()) return PyObject_Vectorcall(args[0], args + 1, count - 1, NULL);
    if (!any_recorded) {
        sleeping = true;
        PyObject *result = PyObject_Vectorcall(args[0], args + 1, count - 1, NULL);
        sleeping = false;
        if (result || !PyErr_ExceptionMatches(Woken)) return result;
        PyErr_Clear();
    }
    return run_handlers(module, NULL);
}

static PyObject *enter(PyObject *self, PyObject *unused) {
    if (PyThread_get_thread_ident() != main_thread) Py_RETURN_NONE;
    PyObject *error = NULL;
    if (!depth) swap_out(&error);
    if (error) {
        swap_back_and_run(&error);
        return raise_error(error);
    }
    depth++;
    Py_RETURN_NONE;
}

static void note_superseded(PyObject *own_error, PyObject *truth) {
    if (own_error != Py_None && PyObject_SetAttrString(own_error, "_superseded", truth))
        PyErr_Clear();
}

static PyObject *leave(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 3) return PyErr_Format(PyExc_TypeError, "__exit__() takes three arguments");
    if (!is_holding() || --depth) Py_RETURN_NONE;
    PyObject *error = NULL;
    if (args[0] == Interrupted) {
        error = PySequence_GetItem(((PyBaseExceptionObject *)args[1])->args, 0);
        if (!error) keep_error(&error);
    }
    note_superseded(args[1], Py_True); /* A handler may close the link, and never return. */
    swap_back_and_run(&error);
    if (error) return raise_error(error);
    note_superseded(args[1], NULL);
    Py_RETURN_NONE;
}

static PyObject *begin(PyObject *module, PyObject *thread) {
    unsigned long ident = PyLong_AsUnsignedLong(thread);
    if (PyErr_Occurred()) return NULL;
    PyObject *error = NULL;
    main_thread = ident, depth = 0, any_recorded = sleeping = false;
    memset(recorded, 0, sizeof recorded);
    swap_back_and_run(&error);
    return error ? raise_error(error) : Py_NewRef(Py_None);
}

static PyTypeObject HeldType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "gridlink.util._signals.Held",
    .tp_basicsize = sizeof(PyObject),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = PyType_GenericNew,
    .tp_methods = (PyMethodDef[]){
        {"__enter__", enter, METH_NOARGS, NULL},
        {"__exit__", (PyCFunction)(void (*)(void))leave, METH_FASTCALL, NULL},
        {NULL},
    },
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_signals",
    .m_size = -1,
    .m_methods = (PyMethodDef[]){
        {"begin", begin, METH_O, NULL},
        {"record", record, METH_VARARGS, NULL},
        {"run_handlers", run_handlers, METH_NOARGS, NULL},
        {"wait", (PyCFunction)(void (*)(void))await, METH_FASTCALL, NULL},
        {NULL},
    },
};

PyMODINIT_FUNC PyInit__signals(void) {
    for (int number = 1; number < NSIG; number++)
        if (!(numbers[number] = PyLong_FromLong(number))) return NULL;
    /* `signal` only wraps this module, to turn numbers into enums at ten times the cost. */
    PyObject *signals = PyImport_ImportModule("_signal"), *module = NULL;
    bool made =
        signals && (get_handler = PyObject_GetAttrString(signals, "getsignal")) &&
        (set_handler = PyObject_GetAttrString(signals, "signal")) &&
        (Interrupted = PyErr_NewException("gridlink.Interrupted", PyExc_BaseException, NULL)) &&
        (Woken = PyErr_NewException("gridlink.Woken", PyExc_BaseException, NULL)) &&
        (module = PyModule_Create(&definition)) &&
        (recorder = PyObject_GetAttrString(module, "record")) &&
        !PyModule_AddObjectRef(module, "Interrupted", Interrupted) &&
        !PyModule_AddType(module, &HeldType);
    Py_XDECREF(signals);
    if (!made) Py_CLEAR(module);
    return module;
}
