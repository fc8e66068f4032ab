/* See decoding.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include "lists.h"
#include "mixing.h"
#include "replies.h"

enum { STOPPED = 1, NATURAL_STOP_ODDS = 300, MAX_STEPS_OWED = 3 * ROW_TOKENS, MAX_OWNERS = 1 << 20 };

typedef struct {
    int64_t attempt, owner, context, made, last, ending, natural, step, room;
    uint64_t state;
} Stream;

static PyObject *short_of_room(PyObject *module, PyObject *args) {
    Py_buffer table;
    if (!PyArg_ParseTuple(args, "y*", &table)) return NULL;
    PyObject *slots = PyList_New(0);
    for (size_t slot = 0; slots && slot < table.len / sizeof(Stream); slot++) {
        const Stream *s = (Stream *)table.buf + slot;
        if (s->owner && s->room - s->context < Py_MIN(s->last - s->made, ROW_TOKENS) &&
            append(slots, PyLong_FromSize_t(slot)))
            Py_CLEAR(slots);
    }
    PyBuffer_Release(&table);
    return slots;
}

static int64_t owed(const Stream *s, int64_t step) {
    return s->owner > 0 && s->owner < MAX_OWNERS ? Py_MIN(step - s->step, s->room - s->context) : 0;
}

static void advance(Stream *s, int64_t step, const uint32_t *alphabet, uint64_t size, Row *row) {
    int64_t count = Py_MIN(Py_MIN(owed(s, step), ROW_TOKENS), s->last - s->made);
    *row = (Row){s->attempt, s->attempt >> 32, s->made};
    while (row->count < count && !row->end) {
        uint64_t draw = mix(s->state);
        uint32_t token = row->tokens[row->count++] = alphabet[draw % size];
        s->state += term(token, s->context++);
        if (s->natural && (draw >> 32) % NATURAL_STOP_ODDS == 0) row->end = STOPPED;
    }
    s->made += row->count;
    s->step = Py_MAX(s->step + row->count, step - MAX_STEPS_OWED);
    if (s->made == s->last) row->end = s->ending;
}

static PyObject *step_to(PyObject *module, PyObject *args) {
    Py_buffer table, alphabet;
    PyObject *replies, *answer = NULL;
    long long step, made = 0;
    if (!PyArg_ParseTuple(args, "w*O!y*L", &table, &PyList_Type, &replies, &alphabet, &step)) return NULL;
    Stream *streams = table.buf;
    Py_ssize_t slots = table.len / sizeof(Stream), owners = 0;
    for (Py_ssize_t slot = 0; slot < slots; slot++)
        if (owed(streams + slot, step) > 0) {
            owners = Py_MAX(owners, streams[slot].owner + 1);
            if (slot < PyList_GET_SIZE(replies)) __builtin_prefetch(PyList_GET_ITEM(replies, slot));
        }

    /* Each owner's slots, as a linked list. */
    struct { Py_ssize_t count, first; } *lists = PyMem_Calloc(owners, sizeof *lists);
    Py_ssize_t *next = PyMem_New(Py_ssize_t, slots);
    PyObject *frames = PyList_New(0), *endings = PyList_New(0);
    if (!lists || !next || !frames || !endings) {
        PyErr_NoMemory();
        goto done;
    }
    if (PyList_GET_SIZE(replies) != slots || alphabet.len < 4) {
        PyErr_SetString(PyExc_ValueError, "expected a reply for each slot, and an alphabet");
        goto done;
    }
    for (Py_ssize_t slot = slots - 1; slot >= 0; slot--)
        if (owed(streams + slot, step) > 0) {
            next[slot] = lists[streams[slot].owner].first;
            lists[streams[slot].owner].first = slot;
            lists[streams[slot].owner].count++;
            PyObject *reply = PyList_GET_ITEM(replies, slot);
            if (!PyByteArray_CheckExact(reply)) {
                PyErr_SetString(PyExc_TypeError, "a reply is a bytearray");
                goto done;
            }
            prefetch_reply(reply);
        }

    for (Py_ssize_t owner = 0; owner < owners; owner++) {
        if (!lists[owner].count) continue;
        PyObject *frame = PyBytes_FromStringAndSize(NULL, lists[owner].count * sizeof(Row));
        if (append(frames, Py_BuildValue("nN", owner, frame))) goto done;
        Row *row = (Row *)PyBytes_AS_STRING(frame);
        for (Py_ssize_t slot = lists[owner].first; lists[owner].count--; slot = next[slot], row++) {
            advance(streams + slot, step, alphabet.buf, alphabet.len / 4, row);
            made += row->count;
            if (extend_reply(PyList_GET_ITEM(replies, slot), row)) goto done;
            if (row->end && append(endings, Py_BuildValue("nI", slot, row->end))) goto done;
        }
    }
    answer = Py_BuildValue("OLO", frames, made, endings);
done:
    Py_XDECREF(frames);
    Py_XDECREF(endings);
    PyMem_Free(lists);
    PyMem_Free(next);
    PyBuffer_Release(&table);
    PyBuffer_Release(&alphabet);
    return answer;
}

static PyMethodDef methods[] = {
    {"short_of_room", short_of_room, METH_VARARGS},
    {"step_to", step_to, METH_VARARGS},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_decoding", .m_methods = methods};

PyMODINIT_FUNC PyInit__decoding(void) { return PyModule_Create(&definition); }
