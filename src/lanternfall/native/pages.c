/* See pages.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include "lists.h"
#include "rows.h"

static PyObject *append_rows(PyObject *module, PyObject *args) {
    Py_buffer b[3];
    if (!PyArg_ParseTuple(args, "w*w*y*", b, b + 1, b + 2)) return NULL;
    uint32_t *pages = b[0].buf;
    uint64_t *filled = b[1].buf, slots = b[1].len / 8, page_tokens = slots ? b[0].len / 4 / slots : 0;
    const Row *rows = b[2].buf, *end = rows + b[2].len / sizeof(Row);
    PyObject *full = PyList_New(0);
    for (const Row *row = rows; row < end; row++)
        if (row->slot < slots) __builtin_prefetch(pages + row->slot * page_tokens + filled[row->slot], 1);
    for (const Row *row = rows; full && row < end; row++) {
        if (row->slot >= slots || filled[row->slot] > page_tokens || filled[row->slot] + ROW_TOKENS > page_tokens) {
            PyErr_SetString(PyExc_IndexError, "no page has room for that row");
            Py_CLEAR(full);
            break;
        }
        memcpy(pages + row->slot * page_tokens + filled[row->slot], row->tokens, sizeof row->tokens);
        filled[row->slot] += row->count;
        if (filled[row->slot] + ROW_TOKENS > page_tokens && append(full, PyLong_FromLong(row->slot))) Py_CLEAR(full);
    }
    for (int n = 0; n < 3; n++) PyBuffer_Release(b + n);
    return full;
}

static PyMethodDef methods[] = {{"append_rows", append_rows, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", .m_methods = methods};

PyMODINIT_FUNC PyInit__pages(void) { return PyModule_Create(&definition); }
