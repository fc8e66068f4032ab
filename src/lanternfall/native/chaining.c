/* See chaining.py. It uses OpenSSL's oldest interface, which allocates nothing. */

#define PY_SSIZE_T_CLEAN
#define OPENSSL_SUPPRESS_DEPRECATED
#include <Python.h>
#include <openssl/sha.h>

static PyObject *chain_hashes(PyObject *module, PyObject *args) {
    const char *key, *previous;
    Py_ssize_t key_bytes, previous_bytes, block_bytes, hash_bytes;
    Py_buffer tokens;
    if (!PyArg_ParseTuple(
            args, "y#y#y*nn", &key, &key_bytes, &previous, &previous_bytes, &tokens, &block_bytes, &hash_bytes))
        return NULL;
    int is_sound = block_bytes >= hash_bytes && hash_bytes > 0 && hash_bytes <= SHA256_DIGEST_LENGTH;
    PyObject *hashes = is_sound ? PyBytes_FromStringAndSize(NULL, tokens.len / block_bytes * hash_bytes)
                                : PyErr_Format(PyExc_ValueError, "a size is out of range");
    for (Py_ssize_t block = 0; hashes && block < tokens.len / block_bytes; block++) {
        SHA256_CTX state;
        unsigned char digest[SHA256_DIGEST_LENGTH];
        SHA256_Init(&state);
        SHA256_Update(&state, key, key_bytes);
        SHA256_Update(&state, previous, previous_bytes);
        SHA256_Update(&state, (const char *)tokens.buf + block * block_bytes, block_bytes);
        SHA256_Final(digest, &state);
        previous = memcpy(PyBytes_AS_STRING(hashes) + block * hash_bytes, digest, previous_bytes = hash_bytes);
    }
    PyBuffer_Release(&tokens);
    return hashes;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_chaining", .m_methods = (PyMethodDef[]){{"chain_hashes", chain_hashes, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__chaining(void) { return PyModule_Create(&definition); }
