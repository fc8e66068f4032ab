/* See clock.py. */
#include <Python.h>
#include <structmember.h>

typedef struct {
    double at_s;
    uint64_t order;
    PyObject *call; /* A tuple: the time as it was given, the callback and its arguments. */
} Timer;

typedef struct {
    PyObject_HEAD
    double now_s;
    uint64_t scheduled;
    Timer *heap;
    size_t count, room;
} Clock;

static int is_before(Timer a, Timer b) { return a.at_s < b.at_s || (a.at_s == b.at_s && a.order < b.order); }

static PyObject *call_at(Clock *self, PyObject *call) {
    if (PyTuple_GET_SIZE(call) < 2) return PyErr_Format(PyExc_TypeError, "expected a time and a callback");
    double at_s = PyFloat_AsDouble(PyTuple_GET_ITEM(call, 0));
    if (at_s == -1.0 && PyErr_Occurred()) return NULL;
    if (self->count == self->room) {
        Timer *heap = PyMem_Realloc(self->heap, (2 * self->room + 64) * sizeof(Timer));
        if (!heap) return PyErr_NoMemory();
        self->heap = heap, self->room = 2 * self->room + 64;
    }
    Timer timer = {at_s > self->now_s ? at_s : self->now_s, ++self->scheduled, Py_NewRef(call)};
    size_t at = self->count++;
    for (; at && is_before(timer, self->heap[(at - 1) / 2]); at = (at - 1) / 2) self->heap[at] = self->heap[(at - 1) / 2];
    self->heap[at] = timer;
    Py_RETURN_NONE;
}

static Timer pop(Clock *self) {
    Timer *heap = self->heap, first = heap[0], last = heap[--self->count];
    size_t at = 0;
    for (size_t child = 1; child < self->count; at = child, child = 2 * at + 1) {
        child += child + 1 < self->count && is_before(heap[child + 1], heap[child]);
        if (!is_before(heap[child], last)) break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    __builtin_prefetch(heap[0].call);
    return first;
}

static PyObject *run_until(Clock *self, PyObject *end) {
    double end_s = PyFloat_AsDouble(end);
    if (end_s == -1.0 && PyErr_Occurred()) return NULL;
    while (self->count && self->heap[0].at_s <= end_s) {
        Timer timer = pop(self);
        self->now_s = timer.at_s;
        PyObject **items = PySequence_Fast_ITEMS(timer.call);
        PyObject *result = PyObject_Vectorcall(items[1], items + 2, PyTuple_GET_SIZE(timer.call) - 2, NULL);
        Py_DECREF(timer.call);
        if (!result) return NULL;
        Py_DECREF(result);
    }
    self->now_s = Py_MAX(self->now_s, end_s);
    Py_RETURN_NONE;
}

static int traverse(Clock *self, visitproc visit, void *arg) {
    for (size_t at = 0; at < self->count; at++) Py_VISIT(self->heap[at].call);
    return 0;
}

static int clear(Clock *self) {
    while (self->count) Py_DECREF(self->heap[--self->count].call);
    return 0;
}

static void dealloc(Clock *self) {
    PyObject_GC_UnTrack(self);
    clear(self);
    PyMem_Free(self->heap);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "lanternfall_lab.native._clock.Clock",
    .tp_basicsize = sizeof(Clock),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC,
    .tp_new = PyType_GenericNew,
    .tp_dealloc = (destructor)dealloc,
    .tp_traverse = (traverseproc)traverse,
    .tp_clear = (inquiry)clear,
    .tp_members = (PyMemberDef[]){{"now_s", T_DOUBLE, offsetof(Clock, now_s)}, {NULL}},
    .tp_methods = (PyMethodDef[]){{"call_at", (PyCFunction)call_at, METH_VARARGS},
                                  {"run_until", (PyCFunction)run_until, METH_O},
                                  {NULL}},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_clock"};

PyMODINIT_FUNC PyInit__clock(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &type)) Py_CLEAR(module);
    return module;
}
