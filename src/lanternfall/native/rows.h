/* One token row, as in protocol/request.py. */

#include <stddef.h>
#include <stdint.h>

#define ROW_TOKENS 11

typedef struct __attribute__((packed)) { /* Packed, since a frame's bytes may lie anywhere. */
    uint32_t slot, serial, position, count, end, tokens[ROW_TOKENS];
} Row;
