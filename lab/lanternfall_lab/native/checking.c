/* See checking.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include "lists.h"
#include "rows.h"

enum { AHEAD = 12 };

typedef struct {
    double cursor, due_s, last_s, first_s, worst_late_s, longest_gap_s, delay_s, measured;
} Record;

/* Returns the gap before the row. */
static double time_row(Record *record, const Row *row, double at_s, double token_interval_s) {
    double seen_s = at_s + record->delay_s, gap_s = seen_s - record->last_s;
    record->longest_gap_s = Py_MAX(record->longest_gap_s, gap_s);
    record->worst_late_s = Py_MAX(record->worst_late_s, seen_s - record->due_s);
    record->first_s = Py_MIN(record->first_s, seen_s);
    record->due_s += row->count * token_interval_s;
    record->last_s = seen_s;
    return record->measured > 0 ? gap_s : 0.0;
}

static PyObject *check_rows(PyObject *module, PyObject *args) {
    Py_buffer b[6];
    double token_interval_s;
    if (!PyArg_ParseTuple(args, "w*y*y*y*y*w*d", b, b + 1, b + 2, b + 3, b + 4, b + 5, &token_interval_s)) return NULL;
    Record *table = b[0].buf;
    const uint32_t *expected = b[1].buf;
    const uint64_t *streams = b[2].buf;
    const Row *rows = b[3].buf;
    double *at_s = b[4].buf, *gaps_s = b[5].buf;
    Py_ssize_t count = b[3].len / sizeof(Row);
    int fits = b[2].len == 8 * count && b[4].len == 8 * count && b[5].len == 8 * count;
    for (Py_ssize_t n = 0; fits && n < count; n++)
        fits = streams[n] < b[0].len / sizeof(Record) && rows[n].count <= ROW_TOKENS;
    PyObject *wrong = fits ? PyList_New(0) : PyErr_Format(PyExc_IndexError, "the rows do not fit the table");
    for (Py_ssize_t n = 0; wrong && n < count; n++) {
        __builtin_prefetch(table + streams[Py_MIN(n + 2 * AHEAD, count - 1)]);
        __builtin_prefetch(expected + (Py_ssize_t)table[streams[Py_MIN(n + AHEAD, count - 1)]].cursor);
        Record *record = table + streams[n];
        if (!rows[n].count) continue;
        gaps_s[n] = time_row(record, rows + n, at_s[n], token_interval_s);
        if (record->cursor >= 0 && record->cursor + rows[n].count <= b[1].len / 4 &&
            !memcmp(expected + (Py_ssize_t)record->cursor, rows[n].tokens, 4 * rows[n].count))
            record->cursor += rows[n].count;
        else if (append(wrong, PyLong_FromSsize_t(n)))
            Py_CLEAR(wrong);
    }
    for (int n = 0; n < 6; n++) PyBuffer_Release(b + n);
    return wrong;
}

static PyMethodDef methods[] = {{"check_rows", check_rows, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_checking", .m_methods = methods};

PyMODINIT_FUNC PyInit__checking(void) { return PyModule_Create(&definition); }
