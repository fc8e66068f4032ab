/* See timers.py. The alarm is a timer of Linux's own, which the event loop reads like a socket. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <sys/timerfd.h>

static const double MAX_TURN_S = 0.02, MAX_WAIT_S = 3600;

typedef struct { double at_s; uint64_t number; PyObject *call; } Timer; /* `call` is all that `call_at` took. */

typedef struct {
    PyObject_HEAD
    PyObject *given; /* The constructor's arguments, until `close`. */
    Timer *heap;
    size_t count, room;
    uint64_t scheduled;
    double alarm_at_s;
    int alarm;
} Timers;

enum { LOOP, CLOCK, ON_ERROR, BEFORE_RINGING, AFTER_RINGING };

static int is_sooner(Timer a, Timer b) { return a.at_s < b.at_s || (a.at_s == b.at_s && a.number < b.number); }

static PyObject *pop(Timers *self) {
    Timer *heap = self->heap, first = heap[0], last = heap[--self->count];
    size_t hole = 0;
    for (size_t child; (child = 2 * hole + 1) < self->count; hole = child) {
        child += is_sooner(heap[child + 1], heap[child]);
        if (!is_sooner(heap[child], last)) break;
        heap[hole] = heap[child];
    }
    heap[hole] = last;
    return first.call;
}

static double read_clock(PyObject *given) {
    PyObject *time = PyObject_CallNoArgs(PyTuple_GET_ITEM(given, CLOCK));
    double now_s = time ? PyFloat_AsDouble(time) : 0;
    Py_XDECREF(time);
    return now_s;
}

/* Timers that fall due in the same millisecond share a wake-up. */
static void set_alarm(Timers *self, double at_s) {
    double now_s = read_clock(self->given), wait_s = at_s > now_s ? ceil(at_s * 1e3) / 1e3 - now_s : 0;
    long long wait_ns = fmin(fmax(wait_s, 0), MAX_WAIT_S) * 1e9 + 1;
    timerfd_settime(self->alarm, 0, &(struct itimerspec){{0}, {wait_ns / 1000000000, wait_ns % 1000000000}}, NULL);
    self->alarm_at_s = at_s;
}

static PyObject *call_at(Timers *self, PyObject *call) {
    if (PyTuple_GET_SIZE(call) < 2) return PyErr_Format(PyExc_TypeError, "a timer needs a time and a callback");
    Timer timer = {PyFloat_AsDouble(PyTuple_GET_ITEM(call, 0)), ++self->scheduled, call};
    if (PyErr_Occurred()) return NULL;
    if (!self->given) Py_RETURN_NONE;
    if (self->count == self->room) {
        Timer *heap = PyMem_Realloc(self->heap, (2 * self->room + 16) * sizeof(Timer));
        if (!heap) return PyErr_NoMemory();
        self->heap = heap, self->room = 2 * self->room + 16;
    }
    size_t hole = self->count++;
    for (; hole && is_sooner(timer, self->heap[(hole - 1) / 2]); hole = (hole - 1) / 2)
        self->heap[hole] = self->heap[(hole - 1) / 2];
    self->heap[hole] = timer;
    Py_INCREF(call);
    if (timer.at_s < self->alarm_at_s) set_alarm(self, timer.at_s);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *ring(Timers *self, PyObject *unused) {
    if (!self->given) Py_RETURN_NONE;
    PyObject *given = Py_NewRef(self->given), *kind, *error, *traceback;
    double now_s = read_clock(given);
    uint64_t last = self->scheduled;
    self->alarm_at_s = -INFINITY;
    if (!PyErr_Occurred()) Py_XDECREF(PyObject_CallNoArgs(PyTuple_GET_ITEM(given, BEFORE_RINGING)));
    while (!PyErr_Occurred() && self->count && self->heap->at_s <= now_s && self->heap->number <= last) {
        PyObject *call = pop(self), **items = PySequence_Fast_ITEMS(call);
        Py_XDECREF(PyObject_Vectorcall(items[1], items + 2, PyTuple_GET_SIZE(call) - 2, NULL));
        Py_DECREF(call);
        if (!PyErr_Occurred() && read_clock(given) >= now_s + MAX_TURN_S) break;
    }
    if (PyErr_Occurred() && PyErr_ExceptionMatches(PyExc_Exception)) {
        PyErr_Fetch(&kind, &error, &traceback);
        PyErr_NormalizeException(&kind, &error, &traceback);
        if (traceback) PyException_SetTraceback(error, traceback);
        Py_XDECREF(PyObject_CallOneArg(PyTuple_GET_ITEM(given, ON_ERROR), error));
        Py_DECREF(kind), Py_DECREF(error), Py_XDECREF(traceback);
    }
    if (!PyErr_Occurred() && self->given) set_alarm(self, self->count ? self->heap->at_s : INFINITY);
    PyObject *result = PyErr_Occurred() ? NULL : PyObject_CallNoArgs(PyTuple_GET_ITEM(given, AFTER_RINGING));
    Py_DECREF(given);
    return result;
}

/* Until this is called the loop holds the object, so the cycles through its callbacks need no collector. */
static PyObject *close_timers(Timers *self, PyObject *unused) {
    PyObject *given = self->given;
    if (!given) Py_RETURN_NONE;
    self->given = NULL;
    while (self->count) Py_DECREF(self->heap[--self->count].call);
    PyObject *result = PyObject_CallMethod(PyTuple_GET_ITEM(given, LOOP), "remove_reader", "i", self->alarm);
    close(self->alarm);
    Py_DECREF(given);
    return result;
}

static PyObject *create(PyTypeObject *type, PyObject *given, PyObject *keywords) {
    if (PyTuple_GET_SIZE(given) != AFTER_RINGING + 1) return PyErr_Format(PyExc_TypeError, "five arguments are needed");
    Timers *self = (Timers *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    if ((self->alarm = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) < 0)
        return PyErr_SetFromErrno(PyExc_OSError), Py_DECREF(self), NULL;
    self->given = Py_NewRef(given), self->alarm_at_s = INFINITY;
    PyObject *reader = PyObject_GetAttrString((PyObject *)self, "_ring");
    Py_XDECREF(PyObject_CallMethod(PyTuple_GET_ITEM(given, LOOP), "add_reader", "iN", self->alarm, reader));
    if (PyErr_Occurred()) Py_CLEAR(self);
    return (PyObject *)self;
}

static void destroy(Timers *self) {
    if (self->given) close(self->alarm);
    Py_XDECREF(self->given);
    while (self->count) Py_DECREF(self->heap[--self->count].call);
    PyMem_Free(self->heap);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject timers_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "lanternfall.native._timers.Timers",
    .tp_basicsize = sizeof(Timers),
    .tp_new = create,
    .tp_dealloc = (destructor)destroy,
    .tp_methods = (PyMethodDef[]){
        {"call_at", (PyCFunction)call_at, METH_VARARGS},
        {"close", (PyCFunction)close_timers, METH_NOARGS},
        {"_ring", (PyCFunction)ring, METH_NOARGS},
        {NULL}},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_timers"};

PyMODINIT_FUNC PyInit__timers(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &timers_type)) Py_CLEAR(module);
    return module;
}
