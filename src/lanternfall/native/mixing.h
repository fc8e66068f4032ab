/* The reference model's hash. See mixing.py. */
#include <stdint.h>

#define POSITION_STEP 0x9E3779B97F4A7C15

static inline uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

static inline uint64_t term(uint32_t token, uint64_t position) {
    return mix(token + (position + 1) * POSITION_STEP);
}
