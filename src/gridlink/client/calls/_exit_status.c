/* A process's own exit status, which neither Python's atexit nor a Fortran STOP reveals. */
#include <Python.h>

#include <fcntl.h>

typedef struct {
    pid_t process;
    char path[];
} Note;

/* Python may be gone by now. */
static void append(int status, void *argument) {
    Note *note = argument;
    if (note->process != getpid()) return;
    status &= 255;
    int file = open(note->path, O_WRONLY | O_APPEND | O_NOFOLLOW | (status ? O_CREAT : 0), 0600);
    if (file < 0) return;
    dprintf(file, " %d", status);
    close(file);
}

static PyObject *append_at_exit(PyObject *module, PyObject *bytes) {
    const char *path = PyBytes_AsString(bytes);
    if (!path) return NULL;
    Note *note = malloc(sizeof(Note) + strlen(path) + 1);
    if (!note) return PyErr_NoMemory();
    note->process = getpid();
    strcpy(note->path, path);
    if (on_exit(append, note) == 0) Py_RETURN_NONE;
    free(note);
    return PyErr_NoMemory();
}

static PyMethodDef functions[] = {{"append_at_exit", append_at_exit, METH_O}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_exit_status", NULL, -1, functions};

PyMODINIT_FUNC PyInit__exit_status(void) { return PyModule_Create(&definition); }
