/* See arenas.py. An arena is smaller than a huge page, so arenas are cut from larger mappings. */
#include <Python.h>
#include <sys/mman.h>

enum { ARENA_BYTES = 1 << 20, MAPPING_BYTES = 64 * ARENA_BYTES };
static PyObjectArenaAllocator usual;
static char *next, *end;

static void *take_arena(void *context, size_t size) {
    if (size != ARENA_BYTES) return usual.alloc(context, size); /* Stacks of frames come and go. */
    if (next == end) {
        char *start = mmap(NULL, MAPPING_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (start == MAP_FAILED) return NULL;
#ifdef MADV_HUGEPAGE
        madvise(start, MAPPING_BYTES, MADV_HUGEPAGE);
#endif
        next = start, end = start + MAPPING_BYTES;
    }
    next += size;
    return next - size;
}

static PyObject *use_huge_pages(PyObject *module, PyObject *unused) {
    if (!usual.alloc) PyObject_GetArenaAllocator(&usual);
    /* Python frees an arena with munmap, which suits these too. */
    PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){usual.ctx, take_arena, usual.free});
    Py_RETURN_NONE;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_arenas",
    .m_methods = (PyMethodDef[]){{"use_huge_pages", use_huge_pages, METH_NOARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__arenas(void) { return PyModule_Create(&definition); }
