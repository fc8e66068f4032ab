from random import Random

from lanternfall.scheduler.state.prefix_index import PrefixIndex

HASHES = Random(0).randbytes(8 * 20)


def keys(*blocks):
    return b"".join(HASHES[8 * block : 8 * block + 8] for block in blocks)


def holders(prefix_index, hashes=HASHES):
    return {pod: blocks for pod, blocks in prefix_index.holders(hashes).items() if pod}


def test_each_holder_is_credited_with_its_deepest_key():
    prefix_index = PrefixIndex(1000)
    prefix_index.note(1, keys(0, 7), b"")
    prefix_index.note(2, keys(0, 7, 15), b"")
    prefix_index.apply()
    assert holders(prefix_index) == {1: 8, 2: 16}
    assert holders(prefix_index, HASHES[: 8 * 10]) == {1: 8, 2: 8}


def test_one_pod_forgetting_leaves_the_other():
    prefix_index = PrefixIndex(1000)
    for pod in (1, 2):
        prefix_index.note(pod, keys(0, 7), b"")
        prefix_index.apply()
    prefix_index.forget(1, keys(7))
    prefix_index.note(2, b"", keys(0))
    prefix_index.apply()
    assert holders(prefix_index) == {1: 1, 2: 8}


def test_a_full_table_still_learns_new_keys():
    prefix_index = PrefixIndex(1000)
    prefix_index.note(1, Random(1).randbytes(8 * 200_000), b"")
    prefix_index.apply()
    prefix_index.note(2, keys(19), b"")
    prefix_index.apply()
    assert holders(prefix_index) == {2: 20}
