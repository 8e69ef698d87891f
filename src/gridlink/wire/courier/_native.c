/* The courier's steps. None blocks or needs the GIL. `__init__.py` says what they are for.
 *
 * Python holds each item as a capsule, which keeps alive all that the item points to. One lock
 * guards them all, and a step holds it throughout.
 */
#define RAISES false
#include "../../regrid/program.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "../../regrid/digest.h"
#include "../../regrid/job.h"
#include "../frame.h"
#include "../mapping.h"

enum { RUNG = 1, RETURNED = 2, UNSENT = 4, DUE = 8, UNMAPPED = 16, KINDS = 32 }; /* of news */
enum { MOST_EVENTS = 256 };
enum { COMMITS, FREED, RING_FROM = 4, AWAITED }; /* a segment's first words, as in `wire/segment.py` */

typedef struct Link { struct Link *next, *before; } Link;
typedef struct Courier Courier;

typedef struct Item {
    Link link, in_news;
    Courier *courier;
    PyObject *arguments, *also;
    void (*forget)(struct Item *); /* when it leaves its list */
    long token, news;
} Item;

struct Courier {
    Item item;
    Link lanes, orders, landings, watches, news;
    pthread_mutex_t lock;
    int epoll, bell, nudge;
    PyObject *alarm; /* the beginning of the message with which a rank rings one */
    _Atomic bool has_news;
    _Atomic long closed; /* lanes */
    bool rang, must_look;
    long rings, sent, landed;
};

#undef EACH
#define EACH(Type, name, list) \
    for (Type *name = (Type *)(list).next, *after; after = (Type *)((Link *)name)->next, (Link *)name != &(list); name = after)
#define LOCKED(courier) for (int once = !pthread_mutex_lock(&(courier)->lock); once; once = pthread_mutex_unlock(&(courier)->lock))
#define FUNCTION(name) static PyObject *py_##name(PyObject *module, PyObject *args)

static void enlist(Link *list, Link *link) {
    *link = (Link){list, list->before};
    list->before->next = link, list->before = link;
}

static void unlist(Link *link) {
    if (link->next) link->next->before = link->before, link->before->next = link->next;
    link->next = NULL;
}

static int64_t *word_in(const Windows *segment, long word) { return (int64_t *)segment->window->memory + word; }

/* Without its closed bit. */
static int64_t load_word(const int64_t *word) { return __atomic_load_n(word, __ATOMIC_SEQ_CST) & INT64_MAX; }

static void store_word(int64_t *word, int64_t value) { __atomic_store_n(word, value, __ATOMIC_SEQ_CST); }

static void tell(Item *item, long news) {
    if (!item->news) enlist(&item->courier->news, &item->in_news);
    item->news |= news;
    item->courier->has_news = true;
    if (!item->courier->rang) item->courier->rang = true, eventfd_write(item->courier->bell, 1);
}

static int item_in(PyObject *capsule, void **item) {
    return (*item = capsule == Py_None ? NULL : PyCapsule_GetPointer(capsule, "item")) || !PyErr_Occurred();
}

static int descriptor_in(PyObject *file, int *descriptor) { return (*descriptor = PyObject_AsFileDescriptor(file)) >= 0; }

static void withdraw(Item *item) {
    LOCKED(item->courier) {
        if (item->link.next && item->forget) item->forget(item);
        unlist(&item->link), unlist(&item->in_news), item->news = 0;
    }
}

static void free_item(PyObject *capsule) {
    Item *item = PyCapsule_GetPointer(capsule, "item");
    if (item->courier) withdraw(item);
    Py_DECREF(item->arguments), Py_XDECREF(item->also);
    free(item);
}

/* The capsule of a copy of `like`. It joins the list, if any. */
static PyObject *new_item(void *like, size_t size, PyObject *args, Link *list) {
    Item *item = malloc(size);
    PyObject *capsule = item ? PyCapsule_New(memcpy(item, like, size), "item", free_item) : PyErr_NoMemory();
    if (!capsule) return free(item), NULL;
    item->arguments = Py_NewRef(args);
    if (list) LOCKED(item->courier) enlist(list, &item->link);
    return capsule;
}

#include "lanes.h"
#include "orders.h"
#include "watches.h"

static int step(Courier *self, int timeout) {
    struct epoll_event events[MOST_EVENTS];
    long closed = self->closed;
    int count = epoll_wait(self->epoll, events, MOST_EVENTS, timeout);
    LOCKED(self) { /* If a lane has closed meanwhile, the next step finds the others again. */
        for (int k = 0; k < count && closed == self->closed; k++)
            if (events[k].data.ptr) serve_lane(events[k].data.ptr, events[k].events);
            else self->must_look = true, eventfd_read(self->nudge, &(eventfd_t){0});
        send_due(self);
        if (self->must_look) EACH(Watch, watch, self->watches) look_at(watch);
        self->must_look = false;
    }
    return count;
}

FUNCTION(courier) {
    Courier like = {.lock = PTHREAD_MUTEX_INITIALIZER}, *self;
    if (!PyArg_ParseTuple(args, "O&O&O&S", descriptor_in, &like.epoll, descriptor_in, &like.bell, descriptor_in, &like.nudge, &like.alarm))
        return NULL;
    if (epoll_ctl(like.epoll, EPOLL_CTL_ADD, like.nudge, &(struct epoll_event){EPOLLIN})) return PyErr_SetFromErrno(PyExc_OSError);
    PyObject *capsule = new_item(&like, sizeof like, args, NULL);
    if (capsule && item_in(capsule, (void **)&self))
        for (Link **list = (Link *[]){&self->lanes, &self->orders, &self->landings, &self->watches, &self->news, NULL}; *list; list++)
            **list = (Link){*list, *list};
    return capsule;
}

FUNCTION(step) {
    Courier *self;
    int for_ever;
    if (!PyArg_ParseTuple(args, "O&p", item_in, &self, &for_ever)) return NULL;
    if (for_ever) PyEval_SaveThread();
    while (for_ever) step(self, -1);
    return PyBool_FromLong(step(self, 0) > 0);
}

FUNCTION(news) {
    Courier *self;
    PyObject *found = item_in(args, (void **)&self) ? PyList_New(0) : NULL;
    if (found && self->has_news) LOCKED(self) {
        EACH(Link, link, self->news) {
            Item *item = (Item *)(link - 1);
            PyObject *news = PyLong_FromLong(item->token * KINDS + item->news);
            if (news && !PyList_Append(found, news)) unlist(link), item->news = 0;
            Py_XDECREF(news);
        }
        self->has_news = self->news.next != &self->news;
        self->rang = false;
        PyErr_Clear(); /* What found no memory stays for the next turn. */
    }
    return found;
}

FUNCTION(withdraw) {
    Item *item;
    return item_in(args, (void **)&item) ? (withdraw(item), Py_NewRef(Py_None)) : NULL;
}

FUNCTION(counts) {
    Courier *self;
    return item_in(args, (void **)&self) ? Py_BuildValue("lll", self->rings, self->sent, self->landed) : NULL;
}

#define OF_ONE(name) {#name, py_##name, METH_O}
#define OF_MANY(name) {#name, py_##name, METH_VARARGS}
static PyMethodDef functions[] = {
    OF_MANY(courier), OF_MANY(step), OF_ONE(news), OF_ONE(withdraw), OF_ONE(counts), OF_MANY(lane), OF_MANY(lend),
    OF_MANY(allow_sending), OF_MANY(landing), OF_ONE(stop_tagging), OF_MANY(outlet), OF_MANY(aim), OF_MANY(order),
    OF_MANY(follow_commits), OF_ONE(committed), OF_MANY(watch), OF_MANY(arm), OF_ONE(spread), {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, functions};

PyMODINIT_FUNC PyInit__native(void) {
    import_array();
    return load_xxh3() ? PyModule_Create(&definition) : NULL;
}
