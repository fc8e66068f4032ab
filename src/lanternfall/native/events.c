/* See events.py. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <structmember.h>

#include "lists.h"
#include "rows.h"

#define KEY_BYTES 32
#define MAC_BYTES 10
#define DIGEST_BYTES 8
#define PRIME ((1ull << 61) - 1)
#define SIGNED_BYTES 64 /* At most: a mark of two 8-digit numbers and a 3-digit one, its MAC and its digest. */
#define ID_BYTES 11     /* At most: ten digits and a comma. */
#define CHUNK_HEAD_BYTES 18
#define PREFETCHED_ROWS 32
#define NUMBER 1

typedef struct {
    PyObject_HEAD
    double written_s, quiet_s, check_s; /* First, so that a sweep seldom reads a second cache line. */
    uint32_t position, number;
    unsigned long long digest, digest_key, uncounted_tokens;
    double deadline_s;
    PyObject *key, *pattern, *transport, *texts;
} SseEncoder;

static const char DIGITS[] = "0123456789abcdef";

static inline char *put_number(char *at, uint64_t number, unsigned base) {
    char reversed[20];
    int length = 0;
    do reversed[length++] = DIGITS[number % base];
    while (number /= base);
    while (length) *at++ = reversed[--length];
    return at;
}

static inline char *put(char *at, const char *bytes, size_t size) { return (char *)memcpy(at, bytes, size) + size; }

static inline char *put_hex(char *at, const unsigned char *bytes, int size) {
    for (int i = 0; i < size; i++) *at++ = DIGITS[bytes[i] >> 4], *at++ = DIGITS[bytes[i] & 15];
    return at;
}

static uint64_t extend_digest(uint64_t digest, uint64_t key, const unsigned char *tokens, Py_ssize_t count) {
    digest %= PRIME, key %= PRIME;
    for (Py_ssize_t i = 0; i < count; i++) {
        uint32_t token;
        memcpy(&token, tokens + 4 * i, 4);
        unsigned __int128 product = (unsigned __int128)(digest + token) * key;
        digest = (uint64_t)(product & PRIME) + (uint64_t)(product >> 61);
        digest = (digest & PRIME) + (digest >> 61);
    }
    return digest % PRIME;
}

static PyObject *blake2s, *digest_name, *is_closing_name, *write_name; /* `hashlib.blake2s`, and methods' names. */

/* Leaves the start of the message's digest in `mac`. It is -1 on an error. */
static int hash(const char *message, Py_ssize_t size, unsigned char mac[MAC_BYTES]) {
    PyObject *bytes = PyBytes_FromStringAndSize(message, size);
    int collects = PyGC_Disable(); /* A collection could run a finaliser, which `make_event` cannot allow. */
    PyObject *state = bytes ? PyObject_CallOneArg(blake2s, bytes) : NULL;
    PyObject *digest = state ? PyObject_CallMethodNoArgs(state, digest_name) : NULL;
    if (collects) PyGC_Enable();
    if (digest) memcpy(mac, PyBytes_AS_STRING(digest), MAC_BYTES);
    Py_XDECREF(bytes);
    Py_XDECREF(state);
    Py_XDECREF(digest);
    return digest ? 0 : -1;
}

/* It is NULL on an error. */
static char *put_signed_mark(char *at, const SseEncoder *sse, unsigned char end) {
    char block[64], *mark = put(block, PyBytes_AS_STRING(sse->key), KEY_BYTES), *stop = mark;
    double left_ms = (sse->deadline_s - sse->written_s) * 1000;
    uint32_t numbers[] = {sse->position, left_ms > 0 ? (uint32_t)Py_MIN(left_ms, UINT32_MAX) : 0};
    for (int i = 0; i < 2; i++) stop = put(put_number(stop, numbers[i], 16), ".", 1);
    stop = put_number(stop, end, 10);
    at = put(put(at, mark, stop - mark), ".", 1);
    unsigned char mac[MAC_BYTES], pad[MAC_BYTES];
    if (hash(block, put(stop, (const char *)&sse->digest, DIGEST_BYTES) - block, mac)) return NULL;
    if (hash(block, put(mark, (const char *)mac, MAC_BYTES) - block, pad)) return NULL;
    for (int i = 0; i < DIGEST_BYTES; i++) pad[i] ^= sse->digest >> 8 * i;
    return put_hex(put_hex(at, mac, MAC_BYTES), pad, DIGEST_BYTES);
}

/* `texts` are bytes objects. No Python code may run in here, or they could change between measuring and writing. */
static PyObject *make_event(SseEncoder *sse, const unsigned char *tokens, Py_ssize_t count, PyObject *const *texts,
                            Py_ssize_t text_count, unsigned char end, double now_s, int as_chunk) {
    Py_ssize_t key_bytes = sse->key && PyBytes_Check(sse->key) ? PyBytes_GET_SIZE(sse->key) : -1;
    if ((key_bytes && key_bytes != KEY_BYTES) || !sse->pattern || !PyBytes_Check(sse->pattern))
        return PyErr_Format(PyExc_ValueError, "the SSE encoder needs a key and a pattern");
    const char *pattern = PyBytes_AS_STRING(sse->pattern), *pattern_end = pattern + PyBytes_GET_SIZE(sse->pattern);
    size_t room = CHUNK_HEAD_BYTES + (pattern_end - pattern) + SIGNED_BYTES + (count + 1) * ID_BYTES + 2;
    for (Py_ssize_t i = 0; i < text_count; i++) room += PyBytes_GET_SIZE(texts[i]);
    char usual[2048], *buffer = room <= sizeof usual ? usual : PyMem_Malloc(room);
    if (!buffer) return PyErr_NoMemory();

    sse->digest = extend_digest(sse->digest, sse->digest_key, tokens, count);
    sse->position += count, sse->written_s = now_s;

    char *start = buffer + CHUNK_HEAD_BYTES, *at = start;
    const char *hole;
    for (int filled = !key_bytes; filled < 3 && (hole = memchr(pattern, 0, pattern_end - pattern)); filled++) {
        at = put(at, pattern, hole - pattern);
        pattern = hole + 1;
        if (filled == 0 && !(at = put_signed_mark(at, sse, end))) {
            if (buffer != usual) PyMem_Free(buffer);
            return NULL;
        }
        for (Py_ssize_t i = 0; filled == 1 && i < text_count; i++)
            at = put(at, PyBytes_AS_STRING(texts[i]), PyBytes_GET_SIZE(texts[i]));
        for (Py_ssize_t i = 0; filled == 2 && i < count; i++) {
            uint32_t token;
            memcpy(&token, tokens + 4 * i, 4);
            at = put_number(put(at, ",", i > 0), token, 10);
        }
    }
    if ((hole = memchr(pattern, NUMBER, pattern_end - pattern))) {
        at = put_number(put(at, pattern, hole - pattern), sse->number++, 10);
        pattern = hole + 1;
    }
    at = put(at, pattern, pattern_end - pattern);
    if (as_chunk) {
        char head[CHUNK_HEAD_BYTES];
        size_t head_bytes = put(put_number(head, at - start, 16), "\r\n", 2) - head;
        put(start -= head_bytes, head, head_bytes);
        at = put(at, "\r\n", 2);
    }
    PyObject *event = PyBytes_FromStringAndSize(start, at - start);
    if (buffer != usual) PyMem_Free(buffer);
    return event;
}

static PyObject *sse_event(SseEncoder *sse, PyObject *args) {
    Py_buffer tokens;
    PyObject *text;
    unsigned char end;
    double now_s;
    if (!PyArg_ParseTuple(args, "y*Sbd", &tokens, &text, &end, &now_s)) return NULL;
    PyObject *event = make_event(sse, tokens.buf, tokens.len / 4, &text, 1, end, now_s, 0);
    PyBuffer_Release(&tokens);
    return event;
}

static int sse_init(SseEncoder *sse, PyObject *args, PyObject *keywords) {
    return PyArg_ParseTuple(args, "IKKd", &sse->position, &sse->digest, &sse->digest_key, &sse->deadline_s) ? 0 : -1;
}

static void sse_free(SseEncoder *sse) {
    Py_XDECREF(sse->key);
    Py_XDECREF(sse->pattern);
    Py_XDECREF(sse->transport);
    Py_XDECREF(sse->texts);
    Py_TYPE(sse)->tp_free(sse);
}

#define MEMBER(name, type) {#name, type, offsetof(SseEncoder, name)}
static PyTypeObject SseEncoderType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "lanternfall.native._events.SseEncoder",
    .tp_basicsize = sizeof(SseEncoder),
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)sse_init,
    .tp_dealloc = (destructor)sse_free,
    .tp_methods = (PyMethodDef[]){{"event", (PyCFunction)sse_event, METH_VARARGS}, {NULL}},
    .tp_members = (PyMemberDef[]){MEMBER(position, T_UINT), MEMBER(digest, T_ULONGLONG), MEMBER(deadline_s, T_DOUBLE),
                                  MEMBER(written_s, T_DOUBLE), MEMBER(key, T_OBJECT), MEMBER(pattern, T_OBJECT),
                                  MEMBER(texts, T_OBJECT), MEMBER(uncounted_tokens, T_ULONGLONG),
                                  MEMBER(transport, T_OBJECT), MEMBER(number, T_UINT), MEMBER(quiet_s, T_DOUBLE),
                                  MEMBER(check_s, T_DOUBLE), {NULL}},
};

/* A borrowed reference, or NULL. */
static inline SseEncoder *encoder_of(PyObject *encoders, const Row *row) {
    PyObject *slot = PyLong_FromUnsignedLong(row->slot), *sse = slot ? PyDict_GetItemWithError(encoders, slot) : NULL;
    Py_XDECREF(slot);
    return (SseEncoder *)sse;
}

static inline PyObject **text_of(const SseEncoder *sse, uint32_t token) {
    PyObject *texts = sse->texts;
    return texts && PyList_Check(texts) && token < PyList_GET_SIZE(texts) ? &PyList_GET_ITEM(texts, token) : NULL;
}

static inline void prefetch(const void *start, int size) {
    for (int at = 0; at < size; at += 64) __builtin_prefetch((const char *)start + at);
}

/* A stream is written five times a second, and by then all that it needs has left the processor's caches. Each
   pass here follows one pointer of every row, so that the rows wait for memory together. */
static void prefetch_rows(PyObject *encoders, const Row *rows, size_t count) {
    SseEncoder *found[PREFETCHED_ROWS];
    for (size_t i = 0; i < count; i++)
        if ((found[i] = encoder_of(encoders, rows + i))) prefetch(found[i], sizeof(SseEncoder) + 63);
    for (int pass = 0; pass < 2; pass++) {
        for (size_t i = 0; i < count; i++) {
            SseEncoder *sse = found[i];
            if (!sse || !Py_IS_TYPE(sse, &SseEncoderType) || !sse->transport) continue;
            if (!pass) prefetch(sse->transport, 384), prefetch(sse->key, 128), prefetch(sse->pattern, 512);
            for (uint32_t j = 0; j < Py_MIN(rows[i].count, ROW_TOKENS); j++) {
                PyObject **text = text_of(sse, rows[i].tokens[j]);
                if (text) pass ? prefetch(*text, 128) : prefetch(text, 1);
            }
        }
    }
}

/* 1 if it was written, 0 if it is left, -1 on an error. A transport may run any code, so the caller holds both. */
static int write_row(SseEncoder *sse, PyObject *transport, const Row *row, uint32_t count, double now_s) {
    PyObject *spelled[ROW_TOKENS];
    if (row->end || !transport || transport == Py_None) return 0;
    PyObject *is_closing = PyObject_CallMethodNoArgs(transport, is_closing_name);
    if (!is_closing) return -1;
    int is_open = is_closing == Py_False;
    Py_DECREF(is_closing);
    if (!is_open) return 0;
    for (uint32_t i = 0; i < count; i++) {
        PyObject **text = text_of(sse, row->tokens[i]);
        if (!text || !PyBytes_Check(spelled[i] = *text)) return 0;
    }
    const unsigned char *tokens = (const unsigned char *)row + offsetof(Row, tokens);
    PyObject *chunk = make_event(sse, tokens, count, spelled, count, 0, now_s, 1);
    if (!chunk) return -1;
    PyObject *result = PyObject_CallMethodOneArg(transport, write_name, chunk);
    Py_DECREF(chunk);
    if (!result) return -1;
    Py_DECREF(result);
    return 1;
}

static PyObject *unwritten(const Row *row, uint32_t count) {
    PyObject *tokens = PyList_New(0);
    for (uint32_t i = 0; tokens && i < count; i++)
        if (append(tokens, PyLong_FromUnsignedLong(row->tokens[i]))) Py_CLEAR(tokens);
    return Py_BuildValue("INI", row->slot, tokens, row->end);
}

static PyObject *write_rows(PyObject *module, PyObject *args) {
    PyObject *encoders;
    Py_buffer table;
    double now_s;
    if (!PyArg_ParseTuple(args, "O!y*d", &PyDict_Type, &encoders, &table, &now_s)) return NULL;
    PyObject *left = PyList_New(0);
    size_t rows = table.len / sizeof(Row);
    for (size_t index = 0; left && index < rows; index++) {
        const Row *row = (const Row *)table.buf + index;
        if (index % PREFETCHED_ROWS == 0) prefetch_rows(encoders, row, Py_MIN(rows - index, PREFETCHED_ROWS));
        SseEncoder *sse = encoder_of(encoders, row);
        if (PyErr_Occurred()) Py_CLEAR(left);
        if (!left || !sse || !Py_IS_TYPE(sse, &SseEncoderType)) continue;
        uint32_t count = Py_MIN(row->count, ROW_TOKENS);
        sse->uncounted_tokens += count;
        PyObject *transport = Py_XNewRef(sse->transport);
        int written = write_row((SseEncoder *)Py_NewRef(sse), transport, row, count, now_s);
        Py_DECREF(sse);
        Py_XDECREF(transport);
        if (written < 0 || (!written && append(left, unwritten(row, count)))) Py_CLEAR(left);
    }
    PyBuffer_Release(&table);
    return left;
}

static PyObject *due_for_check(PyObject *module, PyObject *args) {
    PyObject *encoders, *each;
    double now_s;
    if (!PyArg_ParseTuple(args, "O!d", &PyDict_Type, &encoders, &now_s)) return NULL;
    for (Py_ssize_t position = 0; PyDict_Next(encoders, &position, &each, NULL);) prefetch(each, 1);
    PyObject *due = PyList_New(0);
    for (Py_ssize_t position = 0; due && PyDict_Next(encoders, &position, &each, NULL);) {
        const SseEncoder *sse = (SseEncoder *)each;
        if (!Py_IS_TYPE(each, &SseEncoderType)) continue;
        if (now_s > Py_MIN(sse->written_s + sse->quiet_s, sse->check_s) && PyList_Append(due, each)) Py_CLEAR(due);
    }
    return due;
}

static PyObject *digest_of(PyObject *module, PyObject *args) {
    Py_buffer tokens;
    unsigned long long key, digest = 0;
    if (!PyArg_ParseTuple(args, "y*K|K", &tokens, &key, &digest)) return NULL;
    digest = extend_digest(digest, key, tokens.buf, tokens.len / 4);
    PyBuffer_Release(&tokens);
    return PyLong_FromUnsignedLongLong(digest);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_events", .m_size = -1,
    .m_methods = (PyMethodDef[]){{"write_rows", write_rows, METH_VARARGS}, {"digest_of", digest_of, METH_VARARGS},
                                 {"due_for_check", due_for_check, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__events(void) {
    PyObject *hashlib = PyImport_ImportModule("hashlib");
    blake2s = hashlib ? PyObject_GetAttrString(hashlib, "blake2s") : NULL;
    Py_XDECREF(hashlib);
    if (!blake2s || !(digest_name = PyUnicode_InternFromString("digest"))) return NULL;
    if (!(is_closing_name = PyUnicode_InternFromString("is_closing"))) return NULL;
    if (!(write_name = PyUnicode_InternFromString("write"))) return NULL;
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &SseEncoderType)) Py_CLEAR(module);
    return module;
}
