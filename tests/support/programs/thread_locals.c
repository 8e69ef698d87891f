/* Has much thread-local data, and prints how many bytes of stack one of Python's threads has left. */
#include <Python.h>
#include <gridlink.h>
#include <pthread.h>

_Thread_local double work[2 << 20];

static void measure(void *unused) {
    pthread_attr_t attributes;
    void *lowest;
    size_t size;
    pthread_getattr_np(pthread_self(), &attributes);
    pthread_attr_getstack(&attributes, &lowest, &size);
    printf("%td\n", (char *)&size - (char *)lowest);
    fflush(stdout);
    _exit(0);
}

int main(void) {
    double lon[] = {0, 360}, lat[] = {-90, 90};
    gridlink_domain domain = {0};
    gridlink_check(
        gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 2), GRIDLINK_ARRAY(lat, 2), NULL));
    PyGILState_Ensure();
    if (PyThread_start_new_thread(measure, NULL) != PYTHREAD_INVALID_THREAD_ID) pause();
    return 1;
}
