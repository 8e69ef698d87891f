/* The one door from the OASIS routines to gridlink.oasis.calls. */
#include "interpreter.h"

typedef struct {
    const char *text;
    const int64_t *numbers;
    int count;
} arguments;

static PyObject *tuple_of(const arguments *given) {
    PyObject *tuple = PyTuple_New(1 + given->count);
    for (int n = 0; tuple && n <= given->count; n++) {
        PyObject *item =
            n ? PyLong_FromLongLong(given->numbers[n - 1]) : PyUnicode_DecodeFSDefault(given->text);
        if (item)
            PyTuple_SET_ITEM(tuple, n, item);
        else
            Py_CLEAR(tuple);
    }
    return tuple;
}

static void take_answer(PyObject *result, void *into) {
    *(int *)into = result == Py_None ? 0 : (int)PyLong_AsLong(result);
}

/* Calls routine(text, *numbers). If that fails, it prints why and returns nonzero. */
int gridlink_oasis_ask(const char *routine, const char *text, const int64_t *numbers, int count,
                       int *answer) {
    arguments given = {text, numbers, count};
    int status = gridlink_call(take_answer, answer, routine, "O&", tuple_of, &given);
    if (status) fprintf(stderr, "gridlink: %s\n", gridlink_message());
    return status;
}

/* glibc lets a handler call exit again. The other handlers still run, and flush the model's files. */
static void at_exit(int status, void *unused) {
    (void)unused;
    int failure = 0;
    gridlink_call(take_answer, &failure, "at_exit", "(i)", status & 0xff);
    if (failure) exit(failure);
}

void gridlink_oasis_watch_exit(void) { on_exit(at_exit, NULL); }
