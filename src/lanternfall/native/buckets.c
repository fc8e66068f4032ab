/* See buckets.py. The table is far larger than any cache, so each loop fetches its buckets ahead. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

enum { POD_BITS = 15, POD_MASK = (1 << POD_BITS) - 1, WAYS = 4, AHEAD = 16 };

typedef struct {
    uint32_t *buckets;
    size_t count;
} Table;

typedef struct {
    uint32_t bucket, fingerprint;
} Key;

typedef struct {
    uint32_t *bucket, word, way;
} Entry;

static int to_table(PyObject *array, Table *table) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, PyBUF_WRITABLE)) return 0;
    *table = (Table){view.buf, view.len / (4 * WAYS)};
    PyBuffer_Release(&view); /* The caller's arguments keep the array alive. */
    if (!table->count) PyErr_SetString(PyExc_ValueError, "the table is empty");
    return table->count > 0;
}

static uint32_t *bucket_of(Table table, Key key) { return table.buckets + (key.bucket & (table.count - 1)) * WAYS; }

static PyObject *holders(PyObject *module, PyObject *args) {
    Table table;
    const Key *keys;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "O&y#", to_table, &table, &keys, &size)) return NULL;
    Py_ssize_t count = size / sizeof(Key);
    for (Py_ssize_t n = 0; n < count; n++) __builtin_prefetch(bucket_of(table, keys[n]));
    PyObject *found = PyDict_New();
    for (Py_ssize_t n = 0; n < count; n++)
        for (int way = 0; found && way < WAYS; way++) {
            uint32_t pod = bucket_of(table, keys[n])[way] ^ (keys[n].fingerprint & ~POD_MASK);
            if (pod > POD_MASK) continue;
            PyObject *number = PyLong_FromLong(pod), *place = PyLong_FromSsize_t(n + 1);
            if (!number || !place || PyDict_SetItem(found, number, place)) Py_CLEAR(found);
            Py_XDECREF(number);
            Py_XDECREF(place);
        }
    return found;
}

/* Reads `(table, changes)`. The caller frees the entries. */
static Entry *split(PyObject *args, size_t *count) {
    Table table;
    PyObject *changes;
    if (!PyArg_ParseTuple(args, "O&O!", to_table, &table, &PyList_Type, &changes)) return NULL;
    size_t total = *count = 0;
    for (Py_ssize_t n = 0; n < PyList_GET_SIZE(changes); n++) {
        PyObject *change = PyList_GET_ITEM(changes, n);
        if (!PyTuple_Check(change) || PyTuple_GET_SIZE(change) != 2 || !PyLong_Check(PyTuple_GET_ITEM(change, 0)) ||
            !PyBytes_Check(PyTuple_GET_ITEM(change, 1)))
            return (Entry *)PyErr_Format(PyExc_TypeError, "a change is a pod's number and some keys");
        total += PyBytes_GET_SIZE(PyTuple_GET_ITEM(change, 1)) / sizeof(Key);
    }
    Entry *entries = PyMem_New(Entry, total);
    if (!entries) return (Entry *)PyErr_NoMemory();
    for (Py_ssize_t n = 0; n < PyList_GET_SIZE(changes); n++) {
        PyObject *change = PyList_GET_ITEM(changes, n), *packed = PyTuple_GET_ITEM(change, 1);
        uint32_t pod = PyLong_AsUnsignedLongMask(PyTuple_GET_ITEM(change, 0));
        const Key *keys = (const Key *)PyBytes_AS_STRING(packed);
        for (size_t k = 0; k < PyBytes_GET_SIZE(packed) / sizeof(Key); k++)
            entries[(*count)++] = (Entry){bucket_of(table, keys[k]), (keys[k].fingerprint & ~POD_MASK) | pod};
    }
    return entries;
}

static uint32_t way_for(Entry entry) {
    uint32_t picked = (entry.word ^ entry.word >> POD_BITS) % WAYS, best = 0, best_merit = 0;
    for (uint32_t way = 0; way < WAYS; way++) {
        uint32_t merit = 4 * (entry.bucket[way] == entry.word) + 2 * !entry.bucket[way] + (way == picked);
        if (merit > best_merit) best = way, best_merit = merit;
    }
    return best;
}

static PyObject *put(PyObject *module, PyObject *args) {
    size_t count;
    Entry *entries = split(args, &count);
    if (!entries) return NULL;
    for (int go = 0; go < 2; go++) {
        size_t lost = 0;
        for (size_t n = 0; n < count; n++) {
            __builtin_prefetch(entries[Py_MIN(n + AHEAD, count - 1)].bucket);
            entries[n].way = way_for(entries[n]);
        }
        for (size_t n = 0; n < count; n++) entries[n].bucket[entries[n].way] = entries[n].word;
        for (size_t n = 0; n < count; n++)
            if (entries[n].bucket[entries[n].way] != entries[n].word) entries[lost++] = entries[n];
        count = lost;
    }
    PyMem_Free(entries);
    Py_RETURN_NONE;
}

static PyObject *remove_keys(PyObject *module, PyObject *args) {
    size_t count;
    Entry *entries = split(args, &count);
    if (!entries) return NULL;
    for (size_t n = 0; n < count; n++) {
        __builtin_prefetch(entries[Py_MIN(n + AHEAD, count - 1)].bucket);
        for (int way = 0; way < WAYS; way++)
            if (entries[n].bucket[way] == entries[n].word) entries[n].bucket[way] = 0;
    }
    PyMem_Free(entries);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"holders", holders, METH_VARARGS},
    {"put", put, METH_VARARGS},
    {"remove", remove_keys, METH_VARARGS},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_buckets", .m_methods = methods};

PyMODINIT_FUNC PyInit__buckets(void) { return PyModule_Create(&definition); }
