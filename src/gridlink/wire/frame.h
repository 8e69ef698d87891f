/* A frame on a socket:
 *
 *     the message's length | the body's length | the body's digest | the message | the body
 */

#define MAX_MESSAGE (64L << 20)
#define MAX_BODY (16L << 30)

typedef struct __attribute__((packed)) {
    uint32_t length;
    uint64_t size;
    char digest[DIGEST];
} Header;

/* On a real network a body comes in many parts, and waking for each costs more than reading it.
 * Before Linux 4.18, a socket that waits for more than its window would never be readable. */
static inline void await_rest(int socket, size_t lacking, int *awaited) {
    int bytes = 0, error = errno;
    if (lacking) getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &bytes, &(socklen_t){sizeof bytes});
    bytes = Py_MIN(lacking, (size_t)bytes / 4);
    if (bytes != *awaited) setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
    *awaited = bytes, errno = error;
}
