/* Runs the Python client as a guest in the model's process.
 *
 * Python assumes that it owns the process: that SIGINT is its own, that SIGPIPE is ignored, and
 * that arithmetic never traps. Each call sets that up for its own thread, and undoes it before it
 * returns. Threads that the client starts inherit the guest's settings, not the model's.
 */
#include "interpreter.h"

#include <dlfcn.h>
#include <fenv.h>
#include <link.h>
#include <pthread.h>
#include <signal.h>

#include "python_path.h" /* written at build time: GRIDLINK_PYTHON, _FOLDERS and _CALLS */

static pthread_once_t started = PTHREAD_ONCE_INIT;
static PyObject *calls; /* NULL if the start failed */
static char start_failure[2048];
static _Thread_local char *message;
_Atomic bool gridlink_alone_in_python;

static bool python_runs(void) { return gridlink_alone_in_python || Py_IsInitialized(); }

typedef struct {
    fenv_t arithmetic;
    sigset_t blocked;
} model_settings;

static sigset_t only_sigpipe(void) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGPIPE);
    return set;
}

static void set_aside(model_settings *model) {
    sigset_t pipe = only_sigpipe();
    pthread_sigmask(SIG_BLOCK, &pipe, &model->blocked);
    fegetenv(&model->arithmetic);
    fesetenv(FE_DFL_ENV); /* also undoes flush-to-zero and rounding modes, which change bits */
}

static void give_back(const model_settings *model) {
    fesetenv(&model->arithmetic);
    if (sigismember(&model->blocked, SIGPIPE)) return;
    sigset_t pipe = only_sigpipe();
    sigtimedwait(&pipe, NULL, &(struct timespec){0}); /* from a write to a dead broker, if any */
    pthread_sigmask(SIG_UNBLOCK, &pipe, NULL);
}

/* glibc takes a program's thread-local data, such as threadprivate arrays, out of each stack. */
static int add_thread_locals(struct dl_phdr_info *object, size_t unused, void *size) {
    (void)unused;
    for (int n = 0; n < object->dlpi_phnum; n++)
        if (object->dlpi_phdr[n].p_type == PT_TLS) *(size_t *)size += object->dlpi_phdr[n].p_memsz;
    return 0;
}

/* PYTHONPATH, PYTHONHOME and the like are meant for whichever Python a job's modules provide. */
/* Extension modules look for Python among the global symbols, where dlopen puts none by default. */
static void share_python(void) {
    Dl_info python;
    if (dladdr(Py_GetVersion(), &python))
        dlopen(python.dli_fname, RTLD_NOW | RTLD_GLOBAL | RTLD_NOLOAD);
}

static PyStatus start_interpreter(void) {
    share_python();
    PyPreConfig early;
    PyPreConfig_InitPythonConfig(&early);
    early.configure_locale = 0;
    early.utf8_mode = 1;
    early.use_environment = 0;
    PyStatus status = Py_PreInitialize(&early);
    if (PyStatus_Exception(status)) return status;

    PyConfig config;
    PyConfig_InitPythonConfig(&config);
    config.install_signal_handlers = 0;
    config.faulthandler = 0;
    config.use_environment = 0;
    config.user_site_directory = !getenv("PYTHONNOUSERSITE");
    config.configure_c_stdio = 0;
    status = PyConfig_SetBytesString(&config, &config.program_name, GRIDLINK_PYTHON);
    if (!PyStatus_Exception(status)) status = Py_InitializeFromConfig(&config);
    PyConfig_Clear(&config);
    if (PyStatus_Exception(status)) return status;

    const char *folders[] = {GRIDLINK_FOLDERS NULL};
    for (int n = 0; folders[n]; n++) {
        PyObject *folder = PyUnicode_DecodeFSDefault(folders[n]);
        if (folder) PyList_Insert(PySys_GetObject("path"), n, folder);
        Py_XDECREF(folder);
    }
    size_t stack = 8 << 20;
    dl_iterate_phdr(add_thread_locals, &stack);
    PyThread_set_stacksize(stack);
    PyEval_SaveThread();
    gridlink_alone_in_python = true;
    return status;
}

static void note_start_failure(const char *reason) {
    snprintf(start_failure, sizeof start_failure,
             "Cannot start Gridlink from %s: %s. This program needs the Python environment that "
             "it was built against, at the same path on every machine.",
             GRIDLINK_PYTHON, reason);
}

static void import_calls(bool own_interpreter) {
    /* numpy's BLAS would start a thread for every core, in every rank. */
    const char *variable = "OPENBLAS_NUM_THREADS";
    char *threads = getenv(variable) ? strdup(getenv(variable)) : NULL;
    setenv(variable, "1", 1);
    calls = PyImport_ImportModule(GRIDLINK_CALLS);
    threads ? setenv(variable, threads, 1) : unsetenv(variable);
    free(threads);

    if (calls && own_interpreter) {
        PyObject *path = PyImport_ImportModule("gridlink.apps.embedding.model_path");
        Py_XDECREF(path ? PyObject_CallMethod(path, "restore", NULL) : NULL);
        Py_XDECREF(path);
    }
    if (PyErr_Occurred()) {
        Py_CLEAR(calls);
        PyErr_PrintEx(0);
        note_start_failure("the import failed, as printed above");
    }
}

/* Tells Python of the model's own forks, so that a child lets go of the rank's connections. */
static _Thread_local bool forking;
static _Thread_local PyGILState_STATE lock_for_fork;

static void before_fork(void) {
    forking = python_runs() && !PyGILState_Check(); /* Python knows of those that it makes */
    if (!forking) return;
    lock_for_fork = PyGILState_Ensure();
    PyOS_BeforeFork();
}

static void after_fork(void (*tell)(void)) {
    if (!forking) return;
    model_settings model;
    set_aside(&model);
    tell();
    PyGILState_Release(lock_for_fork);
    give_back(&model);
}

static void after_fork_in_parent(void) { after_fork(PyOS_AfterFork_Parent); }

static void after_fork_in_child(void) { after_fork(PyOS_AfterFork_Child); }

static void start(void) {
    struct sigaction interrupt;
    sigaction(SIGINT, NULL, &interrupt);
    bool own_interpreter = !Py_IsInitialized(); /* the model may itself be loaded by Python */
    if (own_interpreter) {
        PyStatus status = start_interpreter();
        if (PyStatus_Exception(status)) {
            note_start_failure(status.err_msg ? status.err_msg : "it exited");
            return;
        }
    }
    PyGILState_STATE lock = PyGILState_Ensure();
    /* Importing Python's signal module claims SIGINT, whatever the configuration says. */
    Py_XDECREF(PyImport_ImportModule("_signal"));
    sigaction(SIGINT, &interrupt, NULL);
    import_calls(own_interpreter);
    PyGILState_Release(lock);
    pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
}

static gridlink_status fail(int status, const char *text) {
    free(message);
    message = strdup(text);
    return status;
}

static gridlink_status fail_as_raised(void) {
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);

    int status = GRIDLINK_ERROR;
    const char *text = "Gridlink failed, and could not say why.";
    PyObject *described = PyObject_CallMethod(calls, "describe", "(O)", error);
    if (!described || !PyArg_ParseTuple(described, "iy", &status, &text)) PyErr_PrintEx(0);
    fail(status, text);

    Py_XDECREF(described);
    Py_XDECREF(type);
    Py_XDECREF(error);
    Py_XDECREF(traceback);
    return status;
}

static gridlink_status call_locked(gridlink_taker *take, void *into, const char *function,
                                   const char *format, va_list values) {
    PyObject *arguments = Py_VaBuildValue(format, values);
    PyObject *callable = arguments ? PyObject_GetAttrString(calls, function) : NULL;
    PyObject *result = callable ? PyObject_CallObject(callable, arguments) : NULL;
    if (result && take) take(result, into);
    gridlink_status status = PyErr_Occurred() ? fail_as_raised() : GRIDLINK_OK;
    Py_XDECREF(result);
    Py_XDECREF(callable);
    Py_XDECREF(arguments);
    return status;
}

gridlink_status gridlink_call(gridlink_taker *take, void *into, const char *function,
                              const char *format, ...) {
    model_settings model;
    gridlink_status status;
    set_aside(&model);
    pthread_once(&started, start);
    if (calls && !python_runs()) {
        status = fail(GRIDLINK_ERROR, "The model has ended Python, which Gridlink runs in. "
                                      "Call Py_Finalize after the last call of Gridlink.");
    } else if (calls) {
        va_list values;
        va_start(values, format);
        PyGILState_STATE lock = PyGILState_Ensure();
        status = call_locked(take, into, function, format, values);
        PyGILState_Release(lock);
        va_end(values);
    } else {
        status = fail(GRIDLINK_ERROR, start_failure);
    }
    give_back(&model);
    return status;
}

const char *gridlink_message(void) { return message ? message : ""; }
