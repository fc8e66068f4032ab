/* See narrowing.py. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

static PyObject *narrow(PyObject *module, PyObject *args) {
    PyObject *tokens;
    if (!PyArg_ParseTuple(args, "S", &tokens)) return NULL;
    const char *ids = PyBytes_AS_STRING(tokens);
    Py_ssize_t count = PyBytes_GET_SIZE(tokens) / 4;
    uint32_t id, all = 0;
    for (Py_ssize_t i = 0; i < count; i++) memcpy(&id, ids + 4 * i, 4), all |= id;
    int width = all ? 32 - __builtin_clz(all) : 0, held = 0;
    PyObject *narrowed = PyBytes_FromStringAndSize(NULL, (count * width + 7) / 8);
    if (!narrowed) return NULL;
    char *at = PyBytes_AS_STRING(narrowed);
    uint64_t bits = 0;
    for (Py_ssize_t i = 0; i < count; i++) {
        memcpy(&id, ids + 4 * i, 4);
        bits |= (uint64_t)id << held;
        if ((held += width) >= 32) memcpy(at, &bits, 4), at += 4, bits >>= 32, held -= 32;
    }
    memcpy(at, &bits, (held + 7) / 8);
    return Py_BuildValue("iN", width, narrowed);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_narrowing", .m_methods = (PyMethodDef[]){{"narrow", narrow, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__narrowing(void) { return PyModule_Create(&definition); }
