/* See sieve.py. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "lists.h"
#include "replies.h"

static int fits(const Row *row, const uint32_t *serials, PyObject *replies, Py_ssize_t slots) {
    if (row->slot >= Py_MIN(slots, PyList_GET_SIZE(replies)) || row->count > ROW_TOKENS) return 0;
    PyObject *reply = PyList_GET_ITEM(replies, row->slot);
    return row->serial && row->serial == serials[row->slot] && PyByteArray_Check(reply) &&
           PyByteArray_GET_SIZE(reply) == 4 * (int64_t)row->position;
}

static PyObject *accept_in_order(PyObject *module, PyObject *args) {
    Py_buffer b[5];
    PyObject *replies;
    double now_s;
    if (!PyArg_ParseTuple(args, "y*y*O!w*y*w*d", b, b + 1, &PyList_Type, &replies, b + 2, b + 3, b + 4, &now_s))
        return NULL;
    const Row *rows = b[0].buf, *rows_end = rows + b[0].len / sizeof(Row);
    const uint32_t *serials = b[1].buf;
    int64_t *last_rows = b[2].buf;
    const double *patience_s = b[3].buf;
    double *expect_by_s = b[4].buf;
    Py_ssize_t slots = b[1].len / 4;
    PyObject *others = PyList_New(0), *edges = PyList_New(0), *result = NULL;
    if (!others || !edges) goto done;
    if (b[2].len != 8 * slots || b[3].len != 8 * slots || b[4].len != 8 * slots) {
        PyErr_SetString(PyExc_ValueError, "the arrays are not all by slot");
        goto done;
    }
    for (const Row *row = rows; row < rows_end; row++)
        if (row->slot < PyList_GET_SIZE(replies)) __builtin_prefetch(PyList_GET_ITEM(replies, row->slot));
    for (const Row *row = rows; row < rows_end; row++)
        if (fits(row, serials, replies, slots)) {
            last_rows[row->slot] = row - rows;
            prefetch_reply(PyList_GET_ITEM(replies, row->slot));
        }
    for (const Row *row = rows; row < rows_end; row++) {
        if (!fits(row, serials, replies, slots) || last_rows[row->slot] != row - rows) {
            if (append(others, PyLong_FromSsize_t(row - rows))) goto done;
            continue;
        }
        if (extend_reply(PyList_GET_ITEM(replies, row->slot), row)) goto done;
        expect_by_s[row->slot] = patience_s[row->slot] + now_s;
        if ((!row->position || row->end) && append(edges, Py_BuildValue("III", row->slot, row->position, row->end)))
            goto done;
    }
    result = PyTuple_Pack(2, others, edges);
done:
    Py_XDECREF(others);
    Py_XDECREF(edges);
    for (int i = 0; i < 5; i++) PyBuffer_Release(b + i);
    return result;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_sieve", .m_methods = (PyMethodDef[]){{"accept_in_order", accept_in_order, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__sieve(void) { return PyModule_Create(&definition); }
