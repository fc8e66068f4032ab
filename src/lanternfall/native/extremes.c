/* See extremes.py. */
#include <Python.h>

static PyObject *builtin_max, *builtin_min;

static inline PyObject *pick(PyObject *builtin, int op, PyObject *const *args, Py_ssize_t count, PyObject *names) {
    if (count != 2 || names) return PyObject_Vectorcall(builtin, args, count, names);
    int second;
    if (PyFloat_CheckExact(args[0]) && PyFloat_CheckExact(args[1])) {
        double a = PyFloat_AS_DOUBLE(args[0]), b = PyFloat_AS_DOUBLE(args[1]);
        second = op == Py_GT ? b > a : b < a;
    } else if ((second = PyObject_RichCompareBool(args[1], args[0], op)) < 0) {
        return NULL;
    }
    return Py_NewRef(args[second]);
}

static PyObject *max(PyObject *module, PyObject *const *args, Py_ssize_t count, PyObject *names) {
    return pick(builtin_max, Py_GT, args, count, names);
}

static PyObject *min(PyObject *module, PyObject *const *args, Py_ssize_t count, PyObject *names) {
    return pick(builtin_min, Py_LT, args, count, names);
}

static PyMethodDef methods[] = {
    {"max", (PyCFunction)(void (*)(void))max, METH_FASTCALL | METH_KEYWORDS},
    {"min", (PyCFunction)(void (*)(void))min, METH_FASTCALL | METH_KEYWORDS},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_extremes", .m_methods = methods};

PyMODINIT_FUNC PyInit__extremes(void) {
    builtin_max = PyMapping_GetItemString(PyEval_GetBuiltins(), "max");
    builtin_min = PyMapping_GetItemString(PyEval_GetBuiltins(), "min");
    return builtin_max && builtin_min ? PyModule_Create(&definition) : NULL;
}
