/* See heap.py. Needs Linux and glibc: elsewhere it does not build. */
#include <Python.h>
#include <malloc.h>
#include <sys/mman.h>

enum { ARENA_BYTES = 1 << 20, HUGE_PAGE_BYTES = 2 << 20, REGION_BYTES = 64 << 20 };
enum { MAX_MMAP_THRESHOLD_BYTES = 32 << 20 };

static char *region, *region_end, *advised_to;
static void **spare; /* A list of arenas, linked through their first words. */
static PyObjectArenaAllocator usual; /* For other sizes: the interpreter takes its stacks from here too. */

/* Objects over 512 bytes come from `malloc`, which has no hook, so its growth is followed from here. */
static void follow_malloc(void) {
    char *end = sbrk(0);
    if (end > advised_to) madvise(advised_to, end - advised_to, MADV_HUGEPAGE);
    advised_to = (char *)((uintptr_t)end & -(uintptr_t)getpagesize());
}

static void *take_arena(void *context, size_t size) {
    if (size != ARENA_BYTES) return usual.alloc(usual.ctx, size);
    follow_malloc();
    if (spare) {
        void *arena = spare;
        spare = *spare;
        return arena;
    }
    if ((size_t)(region_end - region) < size) {
        char *mapped = mmap(NULL, REGION_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (mapped == MAP_FAILED) return NULL;
        madvise(mapped, REGION_BYTES, MADV_HUGEPAGE);
        region = mapped + (-(uintptr_t)mapped & (HUGE_PAGE_BYTES - 1)), region_end = mapped + REGION_BYTES;
    }
    region += size;
    return region - size;
}

static void keep_arena(void *context, void *arena, size_t size) {
    if (size != ARENA_BYTES) return usual.free(usual.ctx, arena, size);
    *(void **)arena = spare;
    spare = arena;
}

static PyObject *use_huge_pages(PyObject *module, PyObject *unused) {
    if (usual.alloc) Py_RETURN_NONE;
    PyObject_GetArenaAllocator(&usual);
    mallopt(M_TOP_PAD, REGION_BYTES); /* It must grow well ahead of its use, to be followed in time. */
    mallopt(M_TRIM_THRESHOLD, 4 * REGION_BYTES);
    mallopt(M_MMAP_THRESHOLD, MAX_MMAP_THRESHOLD_BYTES);
    advised_to = (char *)((uintptr_t)sbrk(0) & -(uintptr_t)getpagesize());
    PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, take_arena, keep_arena});
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"use_huge_pages", use_huge_pages, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_heap", .m_methods = methods};

PyMODINIT_FUNC PyInit__heap(void) { return PyModule_Create(&definition); }
