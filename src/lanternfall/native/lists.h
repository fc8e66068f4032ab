#include <Python.h>

/* Appends a new reference, which may be NULL, and gives it up. True if that failed. */
static inline int append(PyObject *list, PyObject *item) {
    int failed = !item || PyList_Append(list, item);
    Py_XDECREF(item);
    return failed;
}
