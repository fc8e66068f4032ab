/* See bpe.py. Most words are one token, and are found whole. The others are merged once in each text. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <sys/mman.h>

enum { CLASSES = 256, START = 1, INSIDE = 254, END = 255, MATCHED = 0x8000, NO_TOKEN = 0xFFFFFF };
enum { CODE_POINTS = 0x110000, MAX_TABLES = 16, WHOLE_BYTES = 24, SHORT_WORD = 128, BATCH = 32, REPEATS = 1024 };
enum { MAX_TEXT_BYTES = 1 << 30, HUGE_PAGE_BYTES = 2 << 20, STRIDE = 8, RUN = 12 };

typedef struct { uint64_t text[WHOLE_BYTES / 8]; uint32_t size, token; } Whole; /* Empty if its size is 0. */
typedef struct { uint64_t pair; uint32_t rank, token; } Merge;                  /* Empty if its rank is 0. */
typedef struct { uint32_t token, before, after, rank, merged; } Symbol;
typedef struct { uint32_t start, size, first, count; } Repeat;

typedef struct {
    PyObject_HEAD
    PyObject *classes, *tables;
    Whole *wholes;
    Merge *merges;
    size_t whole_mask, merge_mask;
    uint32_t byte_tokens[256];
} Encoder;

typedef struct {
    const Encoder *encoder;
    const uint8_t *text, *classes; /* Each can be read for WHOLE_BYTES past its end. */
    uint32_t *tokens, count, words, repeat_mask;
    int has_failed;
    struct { Whole key; uint32_t start, hash; } batch[BATCH];
    Repeat repeats[REPEATS];
} Job;

static inline uint32_t mix(uint64_t value) { return ((value ^ value >> 29) * 0x9E3779B97F4A7C15) >> 32; }

static inline uint32_t make_key(Whole *key, const uint8_t *word, uint32_t size) {
    static const uint64_t masks[6] = {~0ull, ~0ull, ~0ull};
    uint64_t mask[3];
    memcpy(mask, (const char *)masks + WHOLE_BYTES - Py_MIN(size, WHOLE_BYTES), WHOLE_BYTES);
    memcpy(key->text, word, WHOLE_BYTES);
    for (int i = 0; i < 3; i++) key->text[i] &= mask[i];
    key->size = size;
    return mix(key->text[0] + key->text[1] * 0xBF58476D1CE4E5B9 + (key->text[2] + size) * 0x94D049BB133111EB);
}

static inline Whole *find_whole(const Encoder *encoder, const Whole *key, uint32_t hash) {
    for (;; hash++) {
        Whole *slot = encoder->wholes + (hash & encoder->whole_mask);
        if (!slot->size || (slot->size == key->size && !memcmp(slot->text, key->text, WHOLE_BYTES))) return slot;
    }
}

static inline Merge *find_merge(const Encoder *encoder, uint32_t left, uint32_t right) {
    uint64_t pair = (uint64_t)left << 32 | right;
    for (uint32_t hash = mix(pair);; hash++) {
        Merge *slot = encoder->merges + (hash & encoder->merge_mask);
        if (!slot->rank || slot->pair == pair) return slot;
    }
}

/* The queue is a binary heap of each merge's rank and position. */
static inline void offer(const Encoder *encoder, Symbol *symbols, uint32_t at, uint64_t *queue, size_t *queued) {
    const Merge *merge = find_merge(encoder, symbols[at].token, symbols[symbols[at].after].token);
    symbols[at].merged = merge->token;
    if (!(symbols[at].rank = merge->rank)) return;
    uint64_t item = (uint64_t)merge->rank << 32 | at;
    size_t hole = (*queued)++;
    for (; hole && queue[(hole - 1) / 2] > item; hole = (hole - 1) / 2) queue[hole] = queue[(hole - 1) / 2];
    queue[hole] = item;
}

static inline uint64_t pop(uint64_t *queue, size_t *queued) {
    uint64_t best = queue[0], last = queue[--*queued];
    size_t hole = 0;
    for (size_t child; (child = 2 * hole + 1) < *queued; hole = child) {
        child += queue[child + 1] < queue[child];
        if (queue[child] >= last) break;
        queue[hole] = queue[child];
    }
    queue[hole] = last;
    return best;
}

/* Returns the number of tokens written, or -1 without memory. */
static Py_ssize_t merge_word(const Encoder *encoder, const uint8_t *word, uint32_t size, uint32_t *tokens) {
    Symbol few_symbols[SHORT_WORD + 1], *symbols = few_symbols;
    uint64_t short_queue[2 * SHORT_WORD], *queue = short_queue;
    if (size > SHORT_WORD) {
        if (!(queue = PyMem_RawMalloc((2 * sizeof *queue + sizeof *symbols) * ((size_t)size + 1)))) return -1;
        symbols = (Symbol *)(queue + 2 * (size_t)size);
    }
    uint32_t length = 0;
    size_t queued = 0;
    for (uint32_t i = 0; i < size; i++) {
        symbols[length] = (Symbol){encoder->byte_tokens[word[i]], length - 1, length + 1};
        length += symbols[length].token != NO_TOKEN;
    }
    for (uint32_t at = 0; at + 1 < length; at++) offer(encoder, symbols, at, queue, &queued);
    while (queued) {
        uint64_t item = pop(queue, &queued);
        uint32_t at = (uint32_t)item;
        Symbol *left = symbols + at;
        if (left->rank != item >> 32) continue;
        left->token = left->merged;
        left->rank = symbols[left->after].rank = 0;
        left->after = symbols[left->after].after;
        symbols[left->after].before = at;
        if (at) offer(encoder, symbols, left->before, queue, &queued);
        if (left->after < length) offer(encoder, symbols, at, queue, &queued);
    }
    Py_ssize_t count = 0;
    for (uint32_t at = 0; at < length; at = symbols[at].after) tokens[count++] = symbols[at].token;
    if (queue != short_queue) PyMem_RawFree(queue);
    return count;
}

static inline void encode_word(Job *job, uint32_t place) {
    uint32_t start = job->batch[place].start, size = job->batch[place].key.size, hash = job->batch[place].hash;
    const Whole *whole = find_whole(job->encoder, &job->batch[place].key, hash);
    if (whole->size) {
        job->tokens[job->count++] = whole->token;
        return;
    }
    Repeat *repeat = job->repeats + (hash & job->repeat_mask);
    if (repeat->size == size && !memcmp(job->text + repeat->start, job->text + start, size)) {
        memcpy(job->tokens + job->count, job->tokens + repeat->first, 4 * (size_t)repeat->count);
    } else {
        Py_ssize_t count = merge_word(job->encoder, job->text + start, size, job->tokens + job->count);
        job->has_failed |= count < 0;
        *repeat = (Repeat){start, size, job->count, Py_MAX(count, 0)};
    }
    job->count += repeat->count;
}

/* Words wait in a ring while their slots are fetched from memory. */
static inline void add_word(Job *job, uint32_t start, uint32_t end) {
    uint32_t place = job->words % BATCH;
    if (job->words++ >= BATCH) encode_word(job, place);
    uint32_t hash = make_key(&job->batch[place].key, job->text + start, end - start);
    job->batch[place].start = start;
    job->batch[place].hash = hash;
    __builtin_prefetch(job->encoder->wholes + (hash & job->encoder->whole_mask));
    __builtin_prefetch(job->encoder->wholes + ((hash + 1) & job->encoder->whole_mask));
}

static void split(Job *job, Py_ssize_t stage, uint32_t done, uint32_t limit);

static inline void pass_on(Job *job, Py_ssize_t stage, uint32_t start, uint32_t end) {
    if (start == end) return;
    if (stage == PyTuple_GET_SIZE(job->encoder->tables)) add_word(job, start, end);
    else split(job, stage, start, end);
}

static inline int has_any_move(const uint16_t *moves, const uint8_t *classes) {
    uint32_t any = 0;
    for (int i = 0; i < STRIDE; i++) any |= moves[classes[i]];
    return any != 0;
}

/* How many of the next few characters make that same move. With no branch, a word's end is no surprise. */
static inline uint32_t run_length(const uint16_t *moves, const uint8_t *classes, uint16_t move) {
    uint32_t differ = 1;
    for (int i = RUN - 1; i >= 0; i--) differ = 2 * differ + (moves[classes[i]] != move);
    return __builtin_ctz(differ);
}

static void split(Job *job, Py_ssize_t stage, uint32_t done, uint32_t limit) {
    const uint16_t *table = (const uint16_t *)PyBytes_AS_STRING(PyTuple_GET_ITEM(job->encoder->tables, stage));
    const uint8_t *classes = job->classes;
    for (uint32_t start = done; start < limit; start++) {
        uint32_t state = table[START * CLASSES + classes[start]], end = 0;
        if (!state) {
            while (start + STRIDE < limit && !has_any_move(table + START * CLASSES, classes + start + 1)) start += STRIDE;
            continue;
        }
        for (uint32_t at = start + 1; state && at < limit; at++) {
            uint32_t move = table[state * CLASSES + classes[at]];
            if ((move & ~MATCHED) == state) {
                uint32_t run = run_length(table + state * CLASSES, classes + at + 1, move);
                at = Py_MIN(at + run, limit - 1);
            }
            end = move & MATCHED ? at : end;
            state = move & ~MATCHED;
        }
        if (table[state * CLASSES + END] & MATCHED) end = limit;
        if (!end) continue;
        pass_on(job, stage + 1, done, start);
        pass_on(job, stage + 1, start, end);
        done = end;
        start = end - 1;
    }
    pass_on(job, stage + 1, done, limit);
}

static void classify(const uint8_t *by_code_point, const uint8_t *text, size_t size, uint8_t *classes) {
    for (size_t at = 0; at < size;) {
        uint64_t eight;
        memcpy(&eight, text + at, STRIDE);
        if (at + STRIDE <= size && !(eight & 0x8080808080808080)) {
            for (int i = 0; i < STRIDE; i++, at++) classes[at] = by_code_point[text[at]];
            continue;
        }
        uint32_t code_point = text[at];
        size_t first = at++;
        if (code_point >= 0x80) {
            int more = 1 + (code_point >= 0xE0) + (code_point >= 0xF0);
            for (code_point &= 0x3F >> more; more--; at++) {
                code_point = code_point << 6 | (text[at] & 0x3F);
                classes[at] = INSIDE;
            }
        }
        classes[first] = by_code_point[code_point];
    }
}

static PyObject *encode(Encoder *self, PyObject *string) {
    PyObject *utf8 = PyUnicode_AsUTF8String(string);
    if (!utf8) return NULL;
    size_t size = PyBytes_GET_SIZE(utf8);
    uint32_t *tokens = size > MAX_TEXT_BYTES ? NULL : PyMem_RawMalloc(6 * size + WHOLE_BYTES);
    if (!tokens) return Py_DECREF(utf8), PyErr_NoMemory();
    uint8_t *classes = (uint8_t *)(tokens + size), *text = classes + size;
    memcpy(text, PyBytes_AS_STRING(utf8), size);
    memset(text + size, 0, WHOLE_BYTES);
    Py_DECREF(utf8);

    Job job;
    job.encoder = self, job.text = text, job.classes = classes, job.tokens = tokens;
    job.count = job.words = job.has_failed = 0;
    job.repeat_mask = (size < 4 * REPEATS ? REPEATS / 16 : REPEATS) - 1;
    memset(job.repeats, 0, (job.repeat_mask + 1) * sizeof(Repeat));
    /* Taking the GIL back can cost 5 ms, which is more than a short text does. */
    PyThreadState *released = size > 32768 ? PyEval_SaveThread() : NULL;
    classify((const uint8_t *)PyBytes_AS_STRING(self->classes), text, size, classes);
    pass_on(&job, 0, 0, size);
    for (uint32_t word = job.words - Py_MIN(job.words, BATCH); word < job.words; word++) encode_word(&job, word % BATCH);
    if (released) PyEval_RestoreThread(released);

    PyObject *packed =
        job.has_failed ? PyErr_NoMemory() : PyBytes_FromStringAndSize((char *)tokens, 4 * (size_t)job.count);
    PyMem_RawFree(tokens);
    return packed;
}

static int is_table(PyObject *table) {
    if (!PyBytes_Check(table) || PyBytes_GET_SIZE(table) % (2 * CLASSES)) return 0;
    const uint16_t *moves = (const uint16_t *)PyBytes_AS_STRING(table);
    Py_ssize_t states = PyBytes_GET_SIZE(table) / (2 * CLASSES);
    for (Py_ssize_t i = 0; i < states * CLASSES; i++)
        if ((i / CLASSES == START ? moves[i] : moves[i] & ~MATCHED) >= states) return 0;
    return states > START;
}

static size_t mask_for(size_t entries) {
    size_t slots = 4;
    while (slots < 2 * entries) slots *= 2;
    return slots - 1;
}

/* Zeroed memory for a table that is read at random, on huge pages if it is large and the system has them. */
static void *new_table(size_t size) {
    void *table;
    if (posix_memalign(&table, size < HUGE_PAGE_BYTES ? 64 : HUGE_PAGE_BYTES, size)) return NULL;
#ifdef MADV_HUGEPAGE
    if (size >= HUGE_PAGE_BYTES) madvise(table, size, MADV_HUGEPAGE);
#endif
    return memset(table, 0, size);
}

static int add_vocabulary(Encoder *self, PyObject *vocabulary, int ignores_merges) {
    for (int byte = 0; byte < 256; byte++) self->byte_tokens[byte] = NO_TOKEN;
    for (int has_bytes = 0; has_bytes < 2; has_bytes++) {
        PyObject *spelled, *id;
        for (Py_ssize_t position = 0; PyDict_Next(vocabulary, &position, &spelled, &id);) {
            unsigned long token = PyLong_AsUnsignedLong(id);
            if (!PyBytes_Check(spelled) || token >= NO_TOKEN) {
                PyErr_SetString(PyExc_ValueError, "the vocabulary must map bytes to ids of 24 bits");
                return -1;
            }
            Py_ssize_t size = PyBytes_GET_SIZE(spelled);
            if (!size || size > WHOLE_BYTES) continue;
            uint8_t word[WHOLE_BYTES] = {0};
            uint32_t merged[WHOLE_BYTES];
            memcpy(word, PyBytes_AS_STRING(spelled), size);
            if (size == 1) self->byte_tokens[word[0]] = token;
            if (has_bytes && (ignores_merges || (merge_word(self, word, size, merged) == 1 && *merged == token))) {
                Whole key = {.token = token};
                uint32_t hash = make_key(&key, word, size);
                *find_whole(self, &key, hash) = key;
            }
        }
    }
    return 0;
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *classes, *tables, *vocabulary, *merges;
    int ignores_merges;
    if (!PyArg_ParseTuple(
            args, "SO!O!Sp", &classes, &PyList_Type, &tables, &PyDict_Type, &vocabulary, &merges, &ignores_merges))
        return NULL;
    int is_sound = PyBytes_GET_SIZE(classes) == CODE_POINTS && PyList_GET_SIZE(tables) <= MAX_TABLES;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(tables); i++) is_sound &= is_table(PyList_GET_ITEM(tables, i));
    if (!is_sound) return PyErr_Format(PyExc_ValueError, "the classes or the tables of moves are malformed");

    Encoder *self = (Encoder *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    const uint32_t *ids = (const uint32_t *)PyBytes_AS_STRING(merges);
    size_t count = PyBytes_GET_SIZE(merges) / 12;
    self->classes = Py_NewRef(classes);
    self->tables = PyList_AsTuple(tables);
    self->whole_mask = mask_for(PyDict_GET_SIZE(vocabulary));
    self->merge_mask = mask_for(count);
    self->wholes = new_table((self->whole_mask + 1) * sizeof(Whole));
    self->merges = new_table((self->merge_mask + 1) * sizeof(Merge));
    if (!self->tables || !self->wholes || !self->merges) return Py_DECREF(self), PyErr_NoMemory();
    for (uint32_t rank = 1; rank <= count; rank++, ids += 3)
        *find_merge(self, ids[0], ids[1]) = (Merge){(uint64_t)ids[0] << 32 | ids[1], rank, ids[2]};
    if (add_vocabulary(self, vocabulary, ignores_merges)) Py_CLEAR(self);
    return (PyObject *)self;
}

static void destroy(Encoder *self) {
    Py_XDECREF(self->classes);
    Py_XDECREF(self->tables);
    free(self->wholes);
    free(self->merges);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject encoder_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "lanternfall.native._bpe.BytePairEncoder",
    .tp_basicsize = sizeof(Encoder),
    .tp_new = create,
    .tp_dealloc = (destructor)destroy,
    .tp_methods = (PyMethodDef[]){{"encode", (PyCFunction)encode, METH_O}, {NULL}},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_bpe"};

PyMODINIT_FUNC PyInit__bpe(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &encoder_type)) Py_CLEAR(module);
    return module;
}
