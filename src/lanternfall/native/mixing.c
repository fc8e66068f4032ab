/* See mixing.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include "mixing.h"

enum { BLOCK_TOKENS = 128, LAYER_GROUPS = 4 };

typedef struct {
    uint64_t before, shares[LAYER_GROUPS];
} Row;

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
__attribute__((target_clones("arch=x86-64-v4", "default"))) /* AVX-512 multiplies eight words at once. */
#endif
static uint64_t sum_terms(const uint32_t *tokens, Py_ssize_t count, uint64_t position) {
    uint64_t sum = 0;
    for (Py_ssize_t n = 0; n < count; n++) sum += term(tokens[n], position + n);
    return sum;
}

static uint64_t sum_shares(const Row *row) {
    uint64_t sum = 0;
    for (int group = 0; group < LAYER_GROUPS; group++) sum += row->shares[group];
    return sum;
}

static PyObject *sum_of_terms(PyObject *module, PyObject *args) {
    const uint32_t *tokens;
    Py_ssize_t size, position;
    if (!PyArg_ParseTuple(args, "y#n", &tokens, &size, &position)) return NULL;
    return PyLong_FromUnsignedLongLong(sum_terms(tokens, size / 4, position));
}

static PyObject *compute(PyObject *module, PyObject *args) {
    const uint32_t *tokens;
    const char *earlier;
    Py_ssize_t size, position, earlier_size;
    if (!PyArg_ParseTuple(args, "y#ny#", &tokens, &size, &position, &earlier, &earlier_size)) return NULL;
    if (size < 4 || position < 0 || (earlier_size && earlier_size < (Py_ssize_t)sizeof(Row)))
        return PyErr_Format(PyExc_ValueError, "expected tokens, their position and whole rows");
    Row last = {0};
    if (earlier_size) memcpy(&last, earlier + earlier_size - sizeof(Row), sizeof(Row));
    Py_ssize_t left = size / 4, filled = position % BLOCK_TOKENS;
    PyObject *rows = PyBytes_FromStringAndSize(NULL, ((filled + left - 1) / BLOCK_TOKENS + 1) * sizeof(Row));
    if (!rows) return NULL;
    uint64_t before = last.before + (filled ? 0 : sum_shares(&last)), sum = filled ? sum_shares(&last) : 0;
    for (Row *row = (Row *)PyBytes_AS_STRING(rows); left; row++) {
        Py_ssize_t count = Py_MIN(left, BLOCK_TOKENS - position % BLOCK_TOKENS);
        sum += sum_terms(tokens, count, position);
        *row = (Row){before, {sum * (mix(1) | 1), sum * (mix(2) | 1), sum * (mix(3) | 1)}};
        row->shares[LAYER_GROUPS - 1] = sum - sum_shares(row);
        tokens += count, position += count, left -= count, before += sum, sum = 0;
    }
    return rows;
}

static PyObject *state_from(PyObject *module, PyObject *args) {
    const Row *rows;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &rows, &size)) return NULL;
    if (!size || size % sizeof(Row)) return PyErr_Format(PyExc_ValueError, "expected whole rows");
    uint64_t state = 0;
    int in_place = 1;
    for (const Row *row = rows; row < rows + size / sizeof(Row); row++) {
        in_place &= row->before == state;
        state += sum_shares(row);
    }
    return PyLong_FromUnsignedLongLong(in_place ? state : mix(~state));
}

static PyMethodDef methods[] = {
    {"sum_of_terms", sum_of_terms, METH_VARARGS},
    {"compute", compute, METH_VARARGS},
    {"state_from", state_from, METH_VARARGS},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_mixing", .m_methods = methods};

PyMODINIT_FUNC PyInit__mixing(void) { return PyModule_Create(&definition); }
