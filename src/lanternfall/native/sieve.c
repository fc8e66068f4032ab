/* See sieve.py. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "lists.h"
#include "rows.h"

static PyObject *sift(PyObject *module, PyObject *args) {
    Py_buffer b[6];
    double now_s;
    if (!PyArg_ParseTuple(args, "y*y*w*w*y*w*d", b, b + 1, b + 2, b + 3, b + 4, b + 5, &now_s)) return NULL;
    const Row *rows = b[0].buf;
    const uint32_t *serials = b[1].buf;
    uint32_t *positions = b[2].buf;
    int64_t *last_rows = b[3].buf;
    const double *patience_s = b[4].buf;
    double *expect_by_s = b[5].buf;
    Py_ssize_t count = b[0].len / sizeof(Row), slots = b[1].len / 4;
    PyObject *others = PyList_New(0), *edges = PyList_New(0), *result = NULL;
    if (!others || !edges) goto done;
    if (b[2].len != 4 * slots || b[3].len != 8 * slots || b[4].len != 8 * slots || b[5].len != 8 * slots) {
        PyErr_SetString(PyExc_ValueError, "the arrays are not all by slot");
        goto done;
    }
#define FITS(row) \
    (row->slot < slots && row->serial && row->serial == serials[row->slot] && \
     row->position == positions[row->slot] && row->count <= ROW_TOKENS)
    for (const Row *row = rows; row < rows + count; row++)
        if (FITS(row)) last_rows[row->slot] = row - rows;
    for (const Row *row = rows; row < rows + count; row++) {
        if (!FITS(row) || last_rows[row->slot] != row - rows) {
            if (append(others, PyLong_FromSsize_t(row - rows))) goto done;
            continue;
        }
        positions[row->slot] += row->count;
        expect_by_s[row->slot] = patience_s[row->slot] + now_s;
        if ((!row->position || row->end) && append(edges, Py_BuildValue("III", row->slot, row->position, row->end)))
            goto done;
    }
    result = PyTuple_Pack(2, others, edges);
done:
    Py_XDECREF(others);
    Py_XDECREF(edges);
    for (int i = 0; i < 6; i++) PyBuffer_Release(b + i);
    return result;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_sieve", .m_methods = (PyMethodDef[]){{"sift", sift, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__sieve(void) { return PyModule_Create(&definition); }
