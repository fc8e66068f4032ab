/* See hashing.py. Needs x86's SHA instructions: without them it does not build or load, and the twin runs. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <cpuid.h>
#include <immintrin.h>

enum { BLOCK_BYTES = 512, HASH_BYTES = 8, MOST_HEAD_BYTES = 128 };

static const uint32_t ROUND_WORDS[64] = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
};

/* The first eight bytes of the SHA-256 of a message that is padded already. */
__attribute__((target("sha,sse4.1"))) static void digest(const char *message, size_t size, char *hash) {
    const __m128i big_endian = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
    __m128i abef = _mm_set_epi32(0x6a09e667, 0xbb67ae85, 0x510e527f, 0x9b05688c);
    __m128i cdgh = _mm_set_epi32(0x3c6ef372, 0xa54ff53a, 0x1f83d9ab, 0x5be0cd19);
    for (const char *at = message; at < message + size; at += 64) {
        __m128i abef_before = abef, cdgh_before = cdgh, w[4];
#pragma GCC unroll 16
        for (int i = 0; i < 16; i++) { /* Four rounds each. `w` holds the schedule's last sixteen words. */
            if (i < 4) {
                w[i] = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i *)at + i), big_endian);
            } else {
                __m128i early = _mm_sha256msg1_epu32(w[i % 4], w[(i + 1) % 4]);
                __m128i late = _mm_alignr_epi8(w[(i + 3) % 4], w[(i + 2) % 4], 4);
                w[i % 4] = _mm_sha256msg2_epu32(_mm_add_epi32(early, late), w[(i + 3) % 4]);
            }
            __m128i words = _mm_add_epi32(w[i % 4], _mm_loadu_si128((const __m128i *)ROUND_WORDS + i));
            cdgh = _mm_sha256rnds2_epu32(cdgh, abef, words);
            abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(words, 0x0e));
        }
        abef = _mm_add_epi32(abef, abef_before);
        cdgh = _mm_add_epi32(cdgh, cdgh_before);
    }
    uint64_t ab = __builtin_bswap64(_mm_extract_epi64(abef, 1));
    memcpy(hash, &ab, HASH_BYTES);
}

static PyObject *chain(PyObject *module, PyObject *args) {
    const char *key, *previous, *tokens;
    Py_ssize_t key_size, previous_size, size;
    if (!PyArg_ParseTuple(args, "y#y#y#", &key, &key_size, &previous, &previous_size, &tokens, &size))
        return NULL;
    if (key_size + previous_size + HASH_BYTES > MOST_HEAD_BYTES)
        return PyErr_Format(PyExc_ValueError, "the key or the previous hash is too long");
    PyObject *hashes = PyBytes_FromStringAndSize(NULL, size / BLOCK_BYTES * HASH_BYTES);
    for (Py_ssize_t block = 0; hashes && block < size / BLOCK_BYTES; block++) {
        char message[MOST_HEAD_BYTES + BLOCK_BYTES + 64], *hash = PyBytes_AS_STRING(hashes) + block * HASH_BYTES;
        size_t length = key_size + previous_size + BLOCK_BYTES, padded = (length + 8) / 64 * 64 + 64;
        uint64_t bits = __builtin_bswap64(8 * length);
        memcpy(message, key, key_size);
        memcpy(message + key_size, previous, previous_size);
        memcpy(message + key_size + previous_size, tokens + block * BLOCK_BYTES, BLOCK_BYTES);
        memset(message + length, 0, padded - length);
        message[length] = (char)0x80;
        memcpy(message + padded - 8, &bits, 8);
        digest(message, padded, hash);
        previous = hash, previous_size = HASH_BYTES;
    }
    return hashes;
}

static PyMethodDef methods[] = {{"chain", chain, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_hashing", .m_methods = methods};

PyMODINIT_FUNC PyInit__hashing(void) {
    unsigned a, b, c, d;
    if (!__get_cpuid_count(7, 0, &a, &b, &c, &d) || !(b & bit_SHA))
        return PyErr_Format(PyExc_ImportError, "this processor has no SHA instructions");
    return PyModule_Create(&definition);
}
