/* Puts in flight: steps 3 and 5 of docs/architecture.md, and the calls that begin and await them.
 *
 * An output has at most one, and `Rank.flying` lists them in the order of their tickets. Each is first *kept*, then *sent*,
 * and then, if the shard logs its puts, *stored*. Whichever native call next hears the holders moves them all on.
 * Between calls the progress thread does, by `attend`.
 */

typedef enum { KEPT, SENT, STORED } Stage;

/* Seconds without a call, after which the model is taken to be computing. */
static const double LULL = 0.001;

static Put *oldest(const Rank *rank, Stage stage) {
    for (Py_ssize_t k = 0; k < PyList_GET_SIZE(rank->flying); k++) {
        Put *put = (Put *)PyList_GET_ITEM(rank->flying, k);
        if (stage == (put->kept != Py_None ? KEPT : put->is_stored ? STORED : SENT)) return put;
    }
    return NULL;
}

static bool expect_reads(const Put *put);

/* Sends far as much of the kept pieces as its socket takes, and makes their packets while it answers. */
static bool launch(Rank *rank) {
    for (Put *put; (put = oldest(rank, KEPT));) {
        PyObject *head = PyTuple_GET_ITEM(put->kept, 0);
        OWNED *piece = Py_NewRef(PyTuple_GET_ITEM(put->kept, 1));
        if (!expect_reads(put) || !queue(rank->far, head, piece)) return false;
        Py_SETREF(put->kept, Py_NewRef(Py_None));
        put->sent = now(rank);
        if (!flush(rank->far) && rank->far->is_broken) return false;
        Py_XSETREF(put->packets, pack(put, piece));
        if (!put->packets) return false;
    }
    return true;
}

/* Both holders have the put. */
static bool land(Put *put) {
    Rank *rank = put->rank;
    OWNED *own = Py_NewRef(put), *packets = put->packets;
    put->packets = NULL;
    if (!commit(put)) return false;
    Py_SETREF(put->receipt, Py_NewRef(Py_None));
    const Py_ssize_t place = PySequence_Index(rank->flying, own);
    return place >= 0 && !PySequence_DelItem(rank->flying, place) && send_packets(rank, packets);
}

static bool hear_far(Rank *rank) {
    Wire *far = rank->far;
    for (Put *put; (put = oldest(rank, SENT)) || rank->asked;) {
        Found found = put ? look_for(rank, far, put->stored, put->ticket, BARE) : OTHER;
        if (found == OTHER && rank->asked && !PyErr_Occurred()) put = NULL, found = look_for(rank, far, rank->okay, rank->asked, BARE);
        if (found != WHOLE) return found == NOT_YET;
        use_frame(far);
        if (!put) rank->asked = 0;
        else if (rank->answered = put->ticket, !(logs_puts(rank) ? ask_near_to_write(put) : land(put))) return false;
    }
    return true;
}

static bool hear_near(Rank *rank) {
    for (Put *put; (put = oldest(rank, STORED));) {
        const Found found = look_for(rank, rank->write_line, put->stored, put->ticket, BARE);
        if (found != WHOLE) return found == NOT_YET;
        if (use_frame(rank->write_line), !land(put)) return false;
    }
    return true;
}

/* Sends and hears what it can without waiting. */
static bool move_on(Rank *rank) {
    if (rank->far->is_stuck && !flush(rank->far) && rank->far->is_broken) return false;
    rank->far->may_have_more = true;
    if (logs_puts(rank)) rank->write_line->may_have_more = oldest(rank, STORED);
    return hear_far(rank) && hear_near(rank);
}

/* Waits for some of the answers that are due, and acts on them. It looks at the other sockets too, which may have bad news. */
static bool await_holders(Rank *rank, double deadline) {
    Wire *far = rank->far, *wires[2];
    while (far->is_stuck && !flush(far))
        if (far->is_broken || now(rank) >= deadline || !await_wires(rank, &rank->far, 1, POLLOUT, deadline)) return false;
    size_t count = 0;
    if (oldest(rank, SENT) || rank->asked) wires[count++] = far;
    if (oldest(rank, STORED)) wires[count++] = rank->write_line;
    return await_wires(rank, wires, count, POLLIN, deadline) && hear_far(rank) && hear_near(rank);
}

/* Whether nothing has come but answers to the puts in flight. */
static bool is_calm(Rank *rank) {
    if (PyList_GET_SIZE(rank->flying) && !move_on(rank)) return false;
    return has_no_news(rank, oldest(rank, SENT) ? NULL : rank->far);
}

/* Before any wait for another rank, which may be waiting for these puts. */
static bool land_all(Rank *rank, double deadline) {
    if (!launch(rank)) return false;
    while (PyList_GET_SIZE(rank->flying))
        if (!await_holders(rank, deadline)) return false;
    return true;
}

static bool await_landing(Put *put) {
    if (put->slot < 0) return true;
    if (!launch(put->rank)) return false;
    for (const double deadline = now(put->rank) + put->patience; put->slot >= 0;)
        if (!await_holders(put->rank, deadline)) return false;
    return put->rank->is_granted;
}

/* As `Output._await_credit`. The segment's word shows any further credit, so the answer's number is not needed. */
static bool await_credit(Put *put) {
    Rank *rank = put->rank;
    if (put->time < put->held_from || put->time < load_word(word_at(rank, put->credit_word))) return true;
    const double began = now(rank), deadline = began + put->patience_for_credit;
    Found found = OTHER;
    if (land_all(rank, deadline)) {
        put->is_used = true, put->asked = ++rank->ticket;
        if (say(rank, rank->near, put->request_credit, (Number[]){put->time, put->asked})) found = NOT_YET;
    }
    while (found == NOT_YET)
        found = await_wires(rank, &rank->near, 1, POLLIN, deadline) ? look_for(rank, rank->near, put->credit, put->asked, AND_A_NUMBER) : OTHER;
    rank->times->waited += Py_MAX(now(rank) - began, 0);
    if (found != WHOLE) return false;
    use_frame(rank->near), put->asked = 0;
    return rank->near->start == rank->near->end;
}

/* Step 2. True if the put is now in flight. */
static bool begin_put(Put *put, PyObject *fields, PyObject *receipt) {
    Rank *rank = put->rank;
    if (put->time >= put->until || load_word(word_at(rank, rank->throttled_word))) return false;
    if (!PyDict_CheckExact(fields) || PyDict_GET_SIZE(fields) != PyTuple_GET_SIZE(put->names) || !await_landing(put)) return false;
    put->current = put->time;
    OWNED *slot = Py_XNewRef(find_slot(put)), *written = slot ? write_piece(put, fields, slot) : NULL;
    if (!written || !await_credit(put)) return false;
    Py_XSETREF(put->sizes, Py_NewRef(PyTuple_GET_ITEM(written, 2)));
    put->size = PyLong_AsSize_t(PyTuple_GET_ITEM(written, 0));
    memcpy(put->digest, PyBytes_AS_STRING(PyTuple_GET_ITEM(written, 1)), DIGEST);
    if (put->size >= put->least_judged && !(succeeded(CALL_METHOD(put, judge_link, PyTuple_GET_ITEM(written, 0))) && rank->is_granted))
        return false;
    return keep_piece(put, slot, receipt);
}

/* True if the call has nothing left for Python to do. A handler that raises leaves the put to be repeated. */
static bool carry_put(Put *put, PyObject *time, bool waits) {
    Rank *rank = put->rank;
    const bool has_company = PyList_GET_SIZE(rank->flying) > 1;
    if (waits ? !await_landing(put) : !((put->size >= put->least_kept || launch(rank)) && (!has_company || move_on(rank)))) return false;
    rank->times->native_puts++;
    if (!account(rank, put, put->began, time) || !run_handlers(rank)) return false;
    return put->unreturned = -1, true;
}

/* plan[time, fields, receipt] waits for the put unless it has a receipt. It gives True if the put may return, False if
 * Python has helped with that, and None if the put is not made. */
static PyObject *native_put(Put *put, PyObject *call) {
    if (!PyTuple_CheckExact(call) || PyTuple_GET_SIZE(call) != 3) return PyErr_Format(PyExc_TypeError, "a put has three arguments");
    Rank *rank = put->rank;
    PyObject *time = PyTuple_GET_ITEM(call, 0), *receipt = PyTuple_GET_ITEM(call, 2);
    if (!begin_turn(rank, time, &put->time)) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    put->began = now(rank);
    const bool has_begun = begin_put(put, PyTuple_GET_ITEM(call, 1), receipt);
    if (has_begun && carry_put(put, time, receipt == Py_None)) return end_turn(rank, Py_NewRef(Py_True));
    rank->needs_python = true;
    if (!has_begun) count_time(rank->times, put->began, Py_MAX(now(rank), put->began));
    const bool may_return = has_begun && !PyErr_Occurred() && gave_true(CALL_METHOD(put, finish, time));
    return end_turn(rank, may_return ? Py_NewRef(Py_False) : NULL);
}

/* For a receipt. If it declines, the put is still in flight. */
static PyObject *redeem(Put *put, PyObject *unused) {
    if (!take_turn(put->rank)) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    put->rank->needs_python |= !await_landing(put);
    return end_turn(put->rank, NULL);
}

/* The progress thread is woken once, by the next of these events. */
static void watch(Rank *rank, Wire *wire, uint32_t events) {
    struct epoll_event event = {events | EPOLLONESHOT, {.fd = wire->descriptor}};
    if (is_simulated(rank)) succeeded(PyObject_CallMethod(rank->system, "watch", "OI", wire, events));
    else if (epoll_ctl(rank->waker, EPOLL_CTL_MOD, wire->descriptor, &event)) epoll_ctl(rank->waker, EPOLL_CTL_ADD, wire->descriptor, &event);
}

/* Only between calls, since a call hears the answers itself. Near says nothing in a usual step, so it stays watched. */
static void watch_holders(Rank *rank, bool is_watched) {
    const uint32_t room = rank->far->is_stuck || oldest(rank, KEPT) ? EPOLLOUT : 0;
    watch(rank, rank->far, is_watched ? EPOLLIN | room : 0);
    if (logs_puts(rank) && oldest(rank, STORED)) watch(rank, rank->write_line, is_watched ? EPOLLIN : 0);
    if (is_watched && !rank->is_near_watched) watch(rank, rank->near, EPOLLIN), rank->is_near_watched = true;
    rank->is_watched = is_watched;
}

/* For the progress thread. Gives the seconds after which to call again, or None if Python must look.
 * A call that has the turn watches anew as it ends. */
static PyObject *attend(Rank *rank, PyObject *unused) {
    rank->is_near_watched = false;
    if (!rank->is_granted || !PyList_GET_SIZE(rank->flying) || rank->turns->depth) return PyFloat_FromDouble(INFINITY);
    const double nap = rank->times->ended + LULL - now(rank);
    if (nap > 1e-6 && (PyObject *)oldest(rank, KEPT) == PyList_GET_ITEM(rank->flying, 0)) return PyFloat_FromDouble(nap);
    if (!take_turn(rank)) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    rank->is_attended = true;
    const bool is_usual = launch(rank) && is_calm(rank);
    rank->is_attended = false, rank->needs_python |= !is_usual;
    return end_turn(rank, is_usual ? PyFloat_FromDouble(INFINITY) : NULL);
}
