/* A rank's usual put and get, each in one call, by the plans of plans.py.
 *
 * With cold caches, Python spends more on a call's bookkeeping than its kernel does on the values
 * (journal/native-calls.md). These types are bare fields, which their subclasses in Python fill.
 */
#include "../../regrid/memory.h"

#include <linux/futex.h>
#include <math.h>
#include <poll.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../../regrid/digest.h"
#include "../../wire/cipher.h"
#include "../../wire/frame.h"
#include "../../wire/mapping.h"

#include "rank.h"
#include "wire.h"
#include "put.h"
#include "flight.h"
#include "get.h"

static PyMemberDef *own_members(PyObject *self) {
    PyTypeObject *type = Py_TYPE(self);
    while (type->tp_flags & Py_TPFLAGS_HEAPTYPE) type = type->tp_base;
    return type->tp_members;
}

static int traverse(PyObject *self, visitproc visit, void *arg) {
    for (PyMemberDef *member = own_members(self); member->name; member++)
        if (member->type == T_OBJECT_EX) Py_VISIT(*(PyObject **)((char *)self + member->offset));
    return 0;
}

static int clear(PyObject *self) {
    for (PyMemberDef *member = own_members(self); member->name; member++)
        if (member->type == T_OBJECT_EX) Py_CLEAR(*(PyObject **)((char *)self + member->offset));
    return 0;
}

static void free_object(PyObject *self) {
    PyObject_GC_UnTrack(self);
    clear(self);
    Py_TYPE(self)->tp_free(self);
}

#define KIND(field) _Generic((field), Number: T_LONGLONG, double: T_DOUBLE, char: T_BOOL, default: T_OBJECT_EX)
#define F(name) {#name, KIND(((Self *)0)->name), offsetof(Self, name)}
#define TYPE(name, ...) \
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "gridlink.client.native._calls." name, .tp_basicsize = sizeof(Self), \
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, .tp_new = PyType_GenericNew, \
    .tp_dealloc = free_object, .tp_traverse = traverse, .tp_clear = clear, .tp_members = (PyMemberDef[]){__VA_ARGS__, {NULL}}

#define Self Turns
static PyTypeObject TurnsType = {TYPE("Turns", F(acquire), F(release), F(queue), F(handovers), F(depth))};
#undef Self

#define Self Times
static PyTypeObject TimesType = {TYPE("Times", F(in_calls), F(waited), F(ended), F(tell_at), F(step_at), F(time), F(latest),
                                      F(native_puts), F(native_gets))};
#undef Self

#define Self Rank
static PyTypeObject RankType = {TYPE("Rank", F(turns), F(times), F(near), F(far), F(write_line), F(words), F(others), F(homes), F(system),
                                     F(gets), F(expect_reads), F(expected_for),
                                     F(ticket), F(commits), F(taken), F(freed), F(commits_word), F(freed_word),
                                     F(throttled_word), F(pinned_word), F(ring_from_word), F(awaited_word),
                                     F(commit_ring), F(freed_ring), F(slots),
                                     F(flying), F(okay), F(asked), F(waker), F(is_granted), F(needs_python), F(is_near_watched)),
                                .tp_methods = (PyMethodDef[]){{"attend", (PyCFunction)attend, METH_NOARGS}, {NULL}}};
#undef Self

#define Self Wire
static PyTypeObject WireType = {
    TYPE("Wire", F(unsent), F(flush), F(cipher), F(packet), F(route), F(buffer), F(descriptor), F(is_stuck),
         F(ring), F(place), F(file_descriptor)),
    .tp_methods = (PyMethodDef[]){{"take_unused", (PyCFunction)take_unused, METH_NOARGS}, {NULL}},
};
#undef Self

#define Self Put
static PyTypeObject PutType = {
    TYPE("Put", F(rank), F(names), F(write), F(program), F(form), F(rows), F(lanes), F(spares), F(prepared), F(file), F(put),
         F(stored), F(write_put), F(doorbell), F(sizes), F(time), F(period), F(until), F(held_from), F(credit_word), F(extent),
         F(descriptor), F(least_in_file), F(least_judged), F(unreturned), F(slot), F(record_size), F(patience), F(began), F(is_used),
         F(is_stored), F(is_cut_off), F(request_credit), F(credit), F(asked), F(patience_for_credit), F(receipt), F(kept), F(least_kept),
         F(packets), F(sent)),
    .tp_methods = (PyMethodDef[]){{"redeem", (PyCFunction)redeem, METH_NOARGS}, {NULL}},
    .tp_as_mapping = &(PyMappingMethods){.mp_subscript = (binaryfunc)native_put},
};
#undef Self

#define Self Get
static PyTypeObject GetType = {
    TYPE("Get", F(rank), F(confirm), F(noted), F(unchanged), F(forms), F(lanes), F(board), F(bundles),
         F(board_words), F(inbox), F(program), F(finish), F(conversion), F(pool), F(fingerprint), F(planes), F(frame_type),
         F(frame_state), F(fraction_of), F(time), F(every), F(note_word), F(receipt_word), F(alarm_word), F(lines),
         F(width), F(tag_in_line), F(window_first), F(window_last), F(unreturned), F(awaited), F(patience), F(began),
         F(own_words), F(arrived_word), F(arrival_alarm_word), F(secured_word), F(awaits_disks),
         F(is_used), F(builds_in_place), F(label), F(expected)),
    .tp_as_mapping = &(PyMappingMethods){.mp_subscript = (binaryfunc)native_get},
};
#undef Self

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_calls", NULL, -1, NULL};

PyMODINIT_FUNC PyInit__calls(void) {
    import_array();
#define INTERN(name) if (!(names.name = PyUnicode_InternFromString(#name))) return NULL;
    NAMES(INTERN)
    OWNED *module = load_xxh3() ? PyModule_Create(&definition) : NULL;
    PyTypeObject *types[] = {&TurnsType, &TimesType, &RankType, &WireType, &PutType, &GetType};
    for (size_t k = 0; module && k < Py_ARRAY_LENGTH(types); k++)
        if (PyModule_AddType(module, types[k])) return NULL;
    return Py_XNewRef(module);
}
