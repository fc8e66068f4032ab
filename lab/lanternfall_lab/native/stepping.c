/* See stepping.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include "mixing.h"

static PyObject *write_steps(PyObject *module, PyObject *args) {
    Py_buffer b[5];
    PyObject *counts;
    if (!PyArg_ParseTuple(args, "w*w*w*y*w*O!", b, b + 1, b + 2, b + 3, b + 4, &PyList_Type, &counts)) return NULL;
    uint64_t *states = b[0].buf, *words = b[1].buf, *cursors = b[2].buf, size = b[3].len / 4, room = b[4].len / 4;
    uint32_t *alphabet = b[3].buf, *out = b[4].buf;
    int fits = size && b[1].len == b[0].len && b[2].len == b[0].len;
    for (Py_ssize_t step = 0; fits && step < PyList_GET_SIZE(counts); step++) {
        Py_ssize_t count = PyLong_AsSsize_t(PyList_GET_ITEM(counts, step));
        fits = 0 <= count && count <= b[0].len / 8;
        for (Py_ssize_t n = 0; fits && n < count && (fits = cursors[n] < room); n++) {
            uint32_t token = out[cursors[n]++] = alphabet[mix(states[n]) % size];
            states[n] += mix(token + words[n]);
            words[n] += POSITION_STEP;
        }
    }
    for (int n = 0; n < 5; n++) PyBuffer_Release(b + n);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_IndexError, "the replies do not fit");
}

static PyMethodDef methods[] = {{"write_steps", write_steps, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_stepping", .m_methods = methods};

PyMODINIT_FUNC PyInit__stepping(void) { return PyModule_Create(&definition); }
