/* A file that is mapped in several windows, end to end. Any thread may look while one is added. */

enum { MOST_WINDOWS = 128 };

typedef struct {
    PyObject_HEAD
    _Atomic int count;
    struct {
        int64_t end;
        char *memory;
        PyObject *view;
        bool writable;
    } window[MOST_WINDOWS];
} Windows;

static int64_t end_of(const Windows *self, int count) { return count ? self->window[count - 1].end : 0; }

/* The one window in which these bytes lie, or -1. */
static int window_of(const Windows *self, int64_t offset, int64_t size) {
    int k = 0, count = self->count;
    while (k + 1 < count && self->window[k].end <= offset) k++;
    return !count || offset < 0 || size < 0 || size > self->window[k].end - offset ? -1 : k;
}
