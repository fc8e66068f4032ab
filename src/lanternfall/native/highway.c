/* See highway.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

enum { PACKET_BYTES = 32 };

typedef struct {
    uint64_t left[4], right[4], first[4], second[4];
} State;

static uint64_t swap_halves(uint64_t word) { return word >> 32 | word << 32; }

static uint64_t rotate(uint32_t half, int bits) { return (uint32_t)(half << bits | half >> (32 - bits)); }

static inline void add_shuffled(uint64_t *target, const uint64_t *source) {
    static const int zipper[16] = {3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7};
    for (int n = 0; n < 4; n++)
        for (int byte = 0; byte < 8; byte++) {
            int from = zipper[n % 2 * 8 + byte];
            target[n] += (source[(n & 2) + from / 8] >> from % 8 * 8 & 0xFF) << byte * 8;
        }
}

static void absorb(State *state, const void *packet) {
    uint64_t words[4];
    memcpy(words, packet, PACKET_BYTES);
    for (int n = 0; n < 4; n++) {
        state->right[n] += state->first[n] + words[n];
        state->first[n] ^= (uint32_t)state->right[n] * (state->left[n] >> 32);
        state->left[n] += state->second[n];
        state->second[n] ^= (uint32_t)state->left[n] * (state->right[n] >> 32);
    }
    add_shuffled(state->left, state->right);
    add_shuffled(state->right, state->left);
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
    absorb(state, packet);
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
    for (; size >= PACKET_BYTES; size -= PACKET_BYTES, content += PACKET_BYTES) absorb(&state, content);
    if (size) absorb_tail(&state, content, size);
    for (int round = 0; round < 4; round++) {
        for (int n = 0; n < 4; n++) words[n] = swap_halves(state.left[n ^ 2]);
        absorb(&state, words);
    }
    return PyLong_FromUnsignedLongLong(state.left[0] + state.right[0] + state.first[0] + state.second[0]);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_highway",
    .m_methods = (PyMethodDef[]){{"highway_hash", highway_hash, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__highway(void) { return PyModule_Create(&definition); }
