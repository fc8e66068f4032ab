from random import Random

import pytest

from lanternfall.protocol.tokens import PrefixHasher, reusable_blocks

HASHER = PrefixHasher(b"secret")
ROOT = HASHER.root("domain")
TOKENS = Random(0).randbytes(4 * 400)  # Three blocks and a bit.


def agreeing(one, other):
    return [one[at : at + 8] == other[at : at + 8] for at in range(0, len(one), 8)]


def test_one_changed_token_changes_every_hash_from_its_block_on():
    changed = TOKENS[: 4 * 128] + b"\0\0\0\0" + TOKENS[4 * 129 :]
    assert agreeing(HASHER.chain(ROOT, TOKENS), HASHER.chain(ROOT, changed)) == [True, False, False]


def test_no_hash_is_shared_across_domains_salts_or_clusters():
    roots = [ROOT, HASHER.root("other"), HASHER.root("domain", "salt"), HASHER.root("domains", "alt")]
    chains = [HASHER.chain(root, TOKENS) for root in roots] + [PrefixHasher(b"other").chain(ROOT, TOKENS)]
    assert len({chain[at : at + 8] for chain in chains for at in (0, 8, 16)}) == 15


@pytest.mark.parametrize("known_blocks", [0, 1, 3])
def test_extending_equals_hashing_afresh(known_blocks):
    whole = HASHER.chain(ROOT, TOKENS)
    assert HASHER.extend(ROOT, whole[: 8 * known_blocks], TOKENS) == whole


def test_the_last_token_is_never_taken_from_a_cache():
    assert [reusable_blocks(tokens) for tokens in (1, 128, 129, 256)] == [0, 0, 1, 1]
