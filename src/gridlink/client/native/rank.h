/* What all native calls of a rank share: their turn, their clock, and the signals' handlers.
 *
 * A function that returns false or NULL with no error set *declines*: Python is to make the call,
 * or to finish it. `_calls.pyi` describes the fields that Python sets.
 */

typedef long long Number;

typedef struct {
    PyObject_HEAD
    PyObject *acquire, *release, *queue, *handovers;
    Number depth;
} Turns;

typedef struct {
    PyObject_HEAD
    double in_calls, waited, ended, tell_at, step_at;
    Number time, latest, native_puts, native_gets;
} Times;

typedef struct Wire Wire;

typedef struct {
    PyObject_HEAD
    Turns *turns;
    Times *times;
    Wire *near, *far, *write_line;
    PyArrayObject *words;
    PyObject *others, *homes, *system, *gets, *expect_reads;
    Number ticket, answered, commits, taken, freed;
    Number commits_word, freed_word, throttled_word, pinned_word, ring_from_word, awaited_word, commit_ring, freed_ring, slots;
    double expected_for;
    PyObject *flying, *okay;
    Number asked, waker;
    char is_granted, needs_python, is_near_watched;
    bool is_watched, is_attended;
} Rank;

#define NAMES(X) \
    X(account) X(build) X(check) X(fields) X(fill) X(finish) X(flags) X(judge_link) X(made) X(memory) X(next) X(now) \
    X(packets) X(prepare) X(run_handlers) X(take_buffer) X(time) X(window) \
    X(_fields) X(_fraction) X(_spares)
#define DECLARE(name) PyObject *name;
static struct { NAMES(DECLARE) } names;

static void drop(void *variable) { Py_XDECREF(*(PyObject **)variable); }
/* A reference that ends with its variable. */
#define OWNED __attribute__((cleanup(drop))) PyObject

#define CALL(function, ...) \
    PyObject_Vectorcall(function, (PyObject *[]){__VA_ARGS__}, sizeof((PyObject *[]){__VA_ARGS__}) / sizeof(void *), NULL)
#define CALL_METHOD(self, name, ...) \
    PyObject_VectorcallMethod(names.name, (PyObject *[]){(PyObject *)(self), __VA_ARGS__}, \
                              sizeof((PyObject *[]){NULL, __VA_ARGS__}) / sizeof(void *), NULL)

static bool succeeded(PyObject *result) { return Py_XDECREF(result), result != NULL; }
static bool gave_true(PyObject *result) { return succeeded(result) && result == Py_True; }

static int64_t *word_at(const Rank *rank, Number at) { return (int64_t *)PyArray_DATA(rank->words) + at; }
static int64_t load_word(const int64_t *word) { return __atomic_load_n(word, __ATOMIC_SEQ_CST); }
static void store_word(int64_t *word, int64_t value) { __atomic_store_n(word, value, __ATOMIC_SEQ_CST); }

static bool swap_word(int64_t *word, int64_t old, int64_t new) {
    return __atomic_compare_exchange_n(word, &old, new, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
}

/* Bytes of an array, or of other memory that `owner` keeps alive. */
static PyObject *view_of(PyObject *owner, char *memory, npy_intp size) {
    PyObject *array = PyArray_New(&PyArray_Type, 1, &size, NPY_UINT8, NULL, memory, 0, NPY_ARRAY_CARRAY_RO, NULL);
    if (array) ((PyArrayObject_fields *)array)->base = Py_NewRef(owner);
    return array;
}

static bool logs_puts(const Rank *rank) { return (PyObject *)rank->write_line != Py_None; }
static bool is_simulated(const Rank *rank) { return rank->system != Py_None; }

static double now(const Rank *rank) {
    struct timespec time;
    if (!is_simulated(rank)) return clock_gettime(CLOCK_MONOTONIC, &time), time.tv_sec + 1e-9 * time.tv_nsec;
    OWNED *seconds = PyErr_Occurred() ? NULL : CALL_METHOD(rank->system, now);
    return seconds ? PyFloat_AsDouble(seconds) : 0;
}

/* A process may be stopped anywhere. These are the places at which a simulator does that. */
#define MAY_STOP(rank, within, before) (!is_simulated(rank) || succeeded(PyObject_CallMethod((rank)->system, #within, "s", before)))

/* A handler may raise, or use the link, which revokes the plans. So may one in any call to Python. */
static bool run_handlers(Rank *rank) {
    bool ran = is_simulated(rank) ? succeeded(CALL_METHOD(rank->system, run_handlers)) : !PyErr_CheckSignals();
    return ran && rank->is_granted;
}

static void watch_holders(Rank *rank, bool is_watched);

/* Takes the link's lock, if no other call has it or waits for it. The progress thread is waited for, if that is in C. */
static bool take_turn(Rank *rank) {
    Turns *turns = rank->turns;
    if (!rank->is_granted || PyList_GET_SIZE(turns->queue)) return false;
    if (!gave_true(rank->is_attended ? PyObject_CallFunction(turns->acquire, "Od", Py_True, 0.05) : CALL(turns->acquire, Py_False))) return false;
    if (turns->depth || !rank->is_granted || rank->needs_python || PyDict_GET_SIZE(turns->handovers))
        return succeeded(PyObject_CallNoArgs(turns->release)), false;
    if (rank->is_watched) watch_holders(rank, false);
    return turns->depth = 1, true;
}

static PyObject *end_turn(Rank *rank, PyObject *result);

/* As `take_turn`, if the plan is for this time. */
static bool begin_turn(Rank *rank, PyObject *time, const Number *planned) {
    int is_huge;
    const Number wanted = PyLong_CheckExact(time) ? PyLong_AsLongLongAndOverflow(time, &is_huge) : -1;
    if (wanted < 0 || wanted != *planned || !take_turn(rank)) return false;
    return wanted == *planned || (succeeded(end_turn(rank, NULL)), false);
}

/* Gives the result, None for a call that has declined, or NULL for an error. */
static PyObject *end_turn(Rank *rank, PyObject *result) {
    PyObject *kind, *error, *traceback;
    PyErr_Fetch(&kind, &error, &traceback);
    if (rank->is_granted && PyList_GET_SIZE(rank->flying)) watch_holders(rank, true);
    rank->turns->depth = 0;
    succeeded(PyObject_CallNoArgs(rank->turns->release));
    PyErr_Restore(kind, error, traceback);
    return result || kind ? result : Py_NewRef(Py_None);
}

/* Time in a call is never the model's computing, even if the call declines. */
static void count_time(Times *times, double began, double ended) { times->in_calls += ended - began, times->ended = ended; }

/* Counts a call's time, as `Stopwatch.account` does. About once a second, that has more to do. */
static bool account(Rank *rank, void *plan, double began, PyObject *time) {
    Times *times = rank->times;
    const double ended = now(rank);
    const Number reached = PyLong_AsLongLong(time);
    if (ended >= times->tell_at || (reached > times->latest && ended >= times->step_at)) {
        OWNED *seconds = PyFloat_FromDouble(began);
        return seconds && succeeded(CALL_METHOD(plan, account, seconds, time));
    }
    count_time(times, began, ended);
    times->time = reached, times->latest = Py_MAX(times->latest, reached);
    return true;
}
