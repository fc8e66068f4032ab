/* See skimming.py. */

#define PY_SSIZE_T_CLEAN
#include "lists.h"

static const char BETWEEN[] = "\"},\"token_ids\":[";

typedef struct { const char *at, *end; } Span;
typedef struct { Span id, text, ids; } Event;

static int take(Span *span, const char *expected, Py_ssize_t size) {
    if (span->end - span->at < size || memcmp(span->at, expected, size)) return 0;
    span->at += size;
    return 1;
}

static int within(Span span, char least, char most) { return span.at < span.end && *span.at >= least && *span.at <= most; }

/* Where the chunk at the start of `rest` ends, or NULL if it is not as usual. */
static const char *match(Span rest, Span head, Span tail, Event *event) {
    Py_ssize_t size = 0, digits = 0, tail_size = tail.end - tail.at;
    for (; digits < 6 && (within(rest, '0', '9') || within(rest, 'a', 'f')); digits++, rest.at++)
        size = 16 * size + (*rest.at <= '9' ? *rest.at - '0' : *rest.at - 'a' + 10);
    if (!digits || !take(&rest, "\r\n", 2) || size > rest.end - rest.at) return NULL;
    Span body = {rest.at, rest.at + size};
    rest.at = body.end;
    if (!take(&rest, "\r\n", 2) || !take(&body, "id:", 3)) return NULL;
    event->id = (Span){body.at, memchr(body.at, '\n', body.end - body.at)};
    if (!event->id.end || event->id.end == body.at) return NULL;
    body.at = event->id.end + 1;
    if (!take(&body, head.at, head.end - head.at) || body.end - body.at < tail_size) return NULL;
    if (memcmp(body.end -= tail_size, tail.at, tail_size)) return NULL;
    for (event->text.at = body.at; within(body, 'a', 'z') || within(body, ' ', ' ');) body.at++;
    event->text.end = body.at;
    if (event->text.at == body.at || !take(&body, BETWEEN, sizeof BETWEEN - 1)) return NULL;
    event->ids = body;
    do {
        if (!within(body, '1', '9')) return NULL;
        for (digits = 0; digits < 9 && within(body, '0', '9'); digits++) body.at++;
    } while (take(&body, ",", 1));
    return body.at == body.end ? rest.at : NULL;
}

/* True if that failed. */
static int keep(Event event, PyObject *time, PyObject *tokens, PyObject *deliveries, PyObject *text) {
    Py_ssize_t count = 0, had = PyByteArray_GET_SIZE(text), more = event.text.end - event.text.at;
    for (Span ids = event.ids; ids.at < ids.end; ids.at++, count++) {
        long id = 0;
        while (within(ids, '0', '9')) id = 10 * id + *ids.at++ - '0';
        if (append(tokens, PyLong_FromLong(id))) return 1;
    }
    if (PyByteArray_Resize(text, had + more)) return 1;
    memcpy(PyByteArray_AS_STRING(text) + had, event.text.at, more);
    return append(deliveries, Py_BuildValue("On", time, count));
}

static PyObject *skim(PyObject *module, PyObject *args) {
    PyObject *reads, *time, *data, *result = NULL;
    Py_ssize_t index, head_size, tail_size, stopped_at = 0;
    Span head, tail, id = {"", NULL};
    if (!PyArg_ParseTuple(args, "O!ny#y#", &PyList_Type, &reads, &index, &head.at, &head_size, &tail.at, &tail_size))
        return NULL;
    if (index < 0 || index > PyList_GET_SIZE(reads)) return PyErr_Format(PyExc_IndexError, "no such read");
    head.end = head.at + head_size, tail.end = tail.at + tail_size, id.end = id.at;
    PyObject *tokens = PyList_New(0), *deliveries = PyList_New(0), *text = PyByteArray_FromStringAndSize("", 0);
    if (!tokens || !deliveries || !text) goto end;
    for (; index < PyList_GET_SIZE(reads); index++) {
        if (!PyArg_ParseTuple(PyList_GET_ITEM(reads, index), "OS", &time, &data)) goto end;
        Span rest = {PyBytes_AS_STRING(data), PyBytes_AS_STRING(data) + PyBytes_GET_SIZE(data)};
        Event event;
        for (const char *next; (next = match(rest, head, tail, &event)); rest.at = next, id = event.id)
            if (keep(event, time, tokens, deliveries, text)) goto end;
        if (rest.at < rest.end) {
            stopped_at = rest.at - PyBytes_AS_STRING(data);
            break;
        }
    }
    result = Py_BuildValue("nnOOs#y#", index, stopped_at, tokens, deliveries, PyByteArray_AS_STRING(text),
                           PyByteArray_GET_SIZE(text), id.at, id.end - id.at);
end:
    Py_XDECREF(tokens);
    Py_XDECREF(deliveries);
    Py_XDECREF(text);
    return result;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_skimming", .m_methods = (PyMethodDef[]){{"skim", skim, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__skimming(void) { return PyModule_Create(&definition); }
