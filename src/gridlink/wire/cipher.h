/* How a TLS session's records begin. By this a line's thread reads and writes through them. */

typedef struct Cipher {
    PyObject_HEAD
    ssize_t (*receive)(struct Cipher *, char *memory, size_t room, bool from_socket); /* as `recv` */
    ssize_t (*send)(struct Cipher *, const char *bytes, size_t size);                 /* all, or -1 */
} Cipher;
