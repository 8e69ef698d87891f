/* A model with its own signal handlers, arithmetic, threads, locale and netCDF.
 * It puts a step when told to by a file, and checks that all of those are left as they were. */
#define _GNU_SOURCE
#undef NDEBUG
#include <assert.h>
#include <fenv.h>
#include <gridlink.h>
#include <locale.h>
#include <netcdf.h>
#include <omp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static struct sigaction handlers[NSIG];
static int traps;

static void on_signal(int number) { _Exit(100 + number); }

static void check_untouched(void) {
    sigset_t blocked;
    sigprocmask(SIG_SETMASK, NULL, &blocked);
    for (int number = 1; number < 32; number++) {
        struct sigaction now;
        sigaction(number, NULL, &now);
        assert(now.sa_handler == handlers[number].sa_handler);
        assert(!sigismember(&blocked, number));
    }
    assert(fegetexcept() == traps);
    assert(fegetround() == FE_UPWARD);
    assert(omp_get_max_threads() == 3);
    assert(!getenv("OPENBLAS_NUM_THREADS"));
    assert(!strcmp(setlocale(LC_ALL, NULL), "C"));
}

int main(int argc, char **argv) {
    assert(argc == 2 && nc_inq_libvers());
    unsetenv("OPENBLAS_NUM_THREADS");
    signal(SIGINT, SIG_DFL);
    signal(SIGPIPE, SIG_DFL);
    signal(SIGTERM, on_signal);
    for (int number = 1; number < 32; number++) sigaction(number, NULL, &handlers[number]);
    omp_set_num_threads(3);
    fesetround(FE_UPWARD);
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
    traps = fegetexcept();

    gridlink_domain domain = {0};
    gridlink_link *link;
    gridlink_check(gridlink_grid_from_file(&domain.grid, argv[1]));
    gridlink_check(gridlink_join(&link, "model", 0, NULL, 1, &domain));
    check_untouched();

    /* Made float32, the first rounds down and the second overflows. */
    double x[2][2] = {{0.7, 1e300}, {1, 2}};
    gridlink_field field = {.name = "x", .values = GRIDLINK_ARRAY(&x[0][0], 2, 2)};
    for (int step = 0; step < 3; step++) {
        char go[16];
        snprintf(go, sizeof go, "go%d", step);
        while (remove(go)) nanosleep(&(struct timespec){.tv_nsec = 10000000}, NULL);
#pragma omp parallel
        if (omp_get_thread_num() == step) gridlink_check(gridlink_put(link, "out", step * 60, 1, &field));
        check_untouched();
    }
    gridlink_check(gridlink_close(&link));
    check_untouched();
    puts("untouched");
}
