from random import Random

from lanternfall.scheduler.cluster_state_directory import Directory

HASHES = Random(0).randbytes(8 * 20)


def keys(*blocks):
    return b"".join(HASHES[8 * block : 8 * block + 8] for block in blocks)


def holders(directory, hashes=HASHES):
    return {pod: blocks for pod, blocks in directory.holders(hashes).items() if pod}


def test_each_holder_is_credited_with_its_deepest_key():
    directory = Directory(1000)
    directory.note(1, keys(0, 7), b"")
    directory.note(2, keys(0, 7, 15), b"")
    directory.apply()
    assert holders(directory) == {1: 8, 2: 16}
    assert holders(directory, HASHES[: 8 * 10]) == {1: 8, 2: 8}


def test_one_pod_forgetting_leaves_the_other():
    directory = Directory(1000)
    for pod in (1, 2):
        directory.note(pod, keys(0, 7), b"")
        directory.apply()
    directory.forget(1, keys(7))
    directory.note(2, b"", keys(0))
    directory.apply()
    assert holders(directory) == {1: 1, 2: 8}


def test_a_full_table_still_learns_new_keys():
    directory = Directory(1000)
    directory.note(1, Random(1).randbytes(8 * 200_000), b"")
    directory.apply()
    directory.note(2, keys(19), b"")
    directory.apply()
    assert holders(directory) == {2: 20}
