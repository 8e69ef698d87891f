/* What the kernels and the framing share: copying bytes, and letting go of the GIL meanwhile. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#define NPY_NO_DEPRECATED_API NPY_2_0_API_VERSION
#define NPY_TARGET_VERSION NPY_2_0_API_VERSION
#include <numpy/arrayobject.h>
#include <fenv.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))

enum { LINE = 64, SHORTEST_STREAM = 512 };

/* With `stream`, the bytes bypass the cache, which saves reading what they replace. */
static inline void copy(void *to, const void *from, size_t bytes, bool stream) {
    char *out = to;
    const char *in = from;
#ifdef __SSE2__
    if (stream && bytes >= SHORTEST_STREAM) {
        size_t head = -(uintptr_t)out % LINE;
        memcpy(out, in, head);
        for (out += head, in += head, bytes -= head; bytes >= LINE; bytes -= LINE)
            for (int k = 0; k < LINE; k += 16, out += 16, in += 16)
                _mm_stream_si128((__m128i *)out, _mm_loadu_si128((const __m128i *)in));
    }
#endif
    memcpy(out, in, bytes);
}

/* Makes streamed bytes visible to other threads and processes. */
INLINE void end_streams(void) {
#ifdef __SSE2__
    _mm_sfence();
#endif
}

/* A model may have set its thread to flush tiny numbers to zero, or to round another way. Kernels run
 * between `let_go` and `take_back`, in the standard mode. */
#ifdef __SSE2__
static _Thread_local unsigned own_mode;
INLINE void enter_standard_mode(void) { own_mode = _mm_getcsr(), _mm_setcsr(_MM_MASK_MASK); }
INLINE void leave_standard_mode(void) { _mm_setcsr(own_mode); }
#else
static _Thread_local fenv_t own_mode;
INLINE void enter_standard_mode(void) { fegetenv(&own_mode), fesetenv(FE_DFL_ENV); }
INLINE void leave_standard_mode(void) { fesetenv(&own_mode); }
#endif

/* Giving up the GIL for a few microseconds can cost a whole switch interval to win it back. */
static inline PyThreadState *let_go(bool long_enough) {
    enter_standard_mode();
    return long_enough ? PyEval_SaveThread() : NULL;
}

static inline void take_back(PyThreadState *state) {
    leave_standard_mode();
    end_streams();
    if (state) PyEval_RestoreThread(state);
}
