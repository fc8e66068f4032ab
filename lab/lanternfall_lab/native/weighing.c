/* See weighing.py. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <structmember.h>

enum { BATCH = 64 };

/* Where that slot lies in each instance, or -1 with an exception. */
static Py_ssize_t offset_of(PyTypeObject *kind, PyObject *slot) {
    PyObject *descriptor = PyObject_GetAttr((PyObject *)kind, slot);
    if (!descriptor) return -1;
    int is_slot = Py_IS_TYPE(descriptor, &PyMemberDescr_Type) && PyType_IsSubtype(kind, PyDescr_TYPE(descriptor));
    PyMemberDef *member = is_slot ? ((PyMemberDescrObject *)descriptor)->d_member : NULL;
    Py_ssize_t offset = member && member->type == T_OBJECT_EX ? member->offset : -1;
    Py_DECREF(descriptor);
    if (offset < 0) PyErr_SetString(PyExc_TypeError, "not a slot");
    return offset;
}

static PyObject *total_length(PyObject *module, PyObject *args) {
    PyObject *holders, *slot, *batch[BATCH];
    PyTypeObject *kind;
    if (!PyArg_ParseTuple(args, "O!O!U", &PyDict_Type, &holders, &PyType_Type, &kind, &slot)) return NULL;
    Py_ssize_t offset = offset_of(kind, slot), position = 0, total = 0;
    if (offset < 0) return NULL;
    for (int count = BATCH; count == BATCH;) {
        for (count = 0; count < BATCH && PyDict_Next(holders, &position, NULL, &batch[count]); count++) {
            __builtin_prefetch(batch[count]);
            __builtin_prefetch((char *)batch[count] + offset);
        }
        for (int i = 0; i < count; i++) {
            if (!PyObject_TypeCheck(batch[i], kind)) return PyErr_Format(PyExc_TypeError, "of another kind");
            batch[i] = *(PyObject **)((char *)batch[i] + offset);
            __builtin_prefetch(batch[i]);
        }
        for (int i = 0; i < count; i++) {
            if (!batch[i] || !PyBytes_Check(batch[i])) return PyErr_Format(PyExc_TypeError, "not bytes");
            total += PyBytes_GET_SIZE(batch[i]);
        }
    }
    return PyLong_FromSsize_t(total);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_weighing",
    .m_methods = (PyMethodDef[]){{"total_length", total_length, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__weighing(void) { return PyModule_Create(&definition); }
