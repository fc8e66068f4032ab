/* A stream's reply so far is a bytearray, and each is in a different place in memory. */
#include <Python.h>
#include "rows.h"

static inline void prefetch_reply(PyObject *reply) {
    __builtin_prefetch(PyByteArray_AS_STRING(reply) + PyByteArray_GET_SIZE(reply), 1);
}

/* True if that failed. */
static inline int extend_reply(PyObject *reply, const Row *row) {
    Py_ssize_t size = PyByteArray_GET_SIZE(reply), needed = size + 4 * row->count;
    /* A bytearray grows by an eighth at a time, but keeps its room when it shrinks by less than half. */
    if (needed >= ((PyByteArrayObject *)reply)->ob_alloc && PyByteArray_Resize(reply, needed + needed * 3 / 4)) return 1;
    if (PyByteArray_Resize(reply, needed)) return 1;
    memcpy(PyByteArray_AS_STRING(reply) + size, (const char *)row + offsetof(Row, tokens), 4 * row->count);
    return 0;
}
