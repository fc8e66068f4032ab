/* See highway.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

enum { PACKET_BYTES = 32 };

typedef uint64_t Words __attribute__((vector_size(PACKET_BYTES)));
typedef uint8_t Bytes __attribute__((vector_size(PACKET_BYTES)));

typedef struct {
    Words left, right, first, second;
} State;

static uint64_t swap_halves(uint64_t word) { return word >> 32 | word << 32; }

static uint64_t rotate(uint32_t half, int bits) { return (uint32_t)(half << bits | half >> (32 - bits)); }

#define ZIPPER(at) at + 3, at + 12, at + 2, at + 5, at + 14, at + 1, at + 15, at, \
                   at + 11, at + 4, at + 10, at + 13, at + 9, at + 6, at + 8, at + 7
#if defined(__clang__)
#define SHUFFLED(words) (Words) __builtin_shufflevector((Bytes)(words), (Bytes)(words), ZIPPER(0), ZIPPER(16))
#else
#define SHUFFLED(words) (Words) __builtin_shuffle((Bytes)(words), (Bytes){ZIPPER(0), ZIPPER(16)})
#endif

#if defined(__x86_64__) && defined(__GLIBC__)
__attribute__((target_clones("avx2", "default"))) /* AVX2 shuffles a whole packet at once. */
#endif
static void absorb(State *into, const char *packets, Py_ssize_t count) {
    State state = *into;
    for (Words words; count--; packets += PACKET_BYTES) {
        memcpy(&words, packets, PACKET_BYTES);
        state.right += state.first + words;
        state.first ^= (state.right & UINT32_MAX) * (state.left >> 32);
        state.left += state.second;
        state.second ^= (state.left & UINT32_MAX) * (state.right >> 32);
        state.left += SHUFFLED(state.right);
        state.right += SHUFFLED(state.left);
    }
    *into = state;
}

static void absorb_tail(State *state, const char *tail, int count) {
    char packet[PACKET_BYTES] = {0};
    int whole = count & ~3, odd = count & 3;
    for (int n = 0; n < 4; n++) {
        state->left[n] += ((uint64_t)count << 32) + count;
        state->right[n] = rotate(state->right[n] >> 32, count) << 32 | rotate(state->right[n], count);
    }
    memcpy(packet, tail, whole);
    if (count >= 16) memcpy(packet + 28, tail + count - 4, 4);
    else if (odd) packet[16] = tail[whole], packet[17] = tail[whole + odd / 2], packet[18] = tail[count - 1];
    absorb(state, packet, 1);
}

static PyObject *highway_hash(PyObject *module, PyObject *args) {
    const char *key, *content;
    Py_ssize_t key_size, size;
    if (!PyArg_ParseTuple(args, "y#y#", &key, &key_size, &content, &size)) return NULL;
    if (key_size != PACKET_BYTES) return PyErr_Format(PyExc_ValueError, "expected a key of 32 bytes");
    State state = {
        .first = {0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3},
        .second = {0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377},
    };
    uint64_t words[4];
    memcpy(words, key, PACKET_BYTES);
    for (int n = 0; n < 4; n++)
        state.left[n] = state.first[n] ^ words[n], state.right[n] = state.second[n] ^ swap_halves(words[n]);
    absorb(&state, content, size / PACKET_BYTES);
    if (size % PACKET_BYTES) absorb_tail(&state, content + size - size % PACKET_BYTES, size % PACKET_BYTES);
    for (int round = 0; round < 4; round++) {
        for (int n = 0; n < 4; n++) words[n] = swap_halves(state.left[n ^ 2]);
        absorb(&state, (const char *)words, 1);
    }
    return PyLong_FromUnsignedLongLong(state.left[0] + state.right[0] + state.first[0] + state.second[0]);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_highway",
    .m_methods = (PyMethodDef[]){{"highway_hash", highway_hash, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__highway(void) { return PyModule_Create(&definition); }
