"""Records every story again. It refuses one whose text depends on the seed, since any change could alter that."""

import sys
from concurrent.futures import ProcessPoolExecutor

from tests.api.transcripts.recording import FOLDER, difference, path_of, record
from tests.api.transcripts.stories import STORIES

SEEDS = 5


def record_again(name):
    first, *others = [record(STORIES[name], seed) for seed in range(SEEDS)]
    if other := next((text for text in others if text != first), None):
        return f"{name} depends on the seed:\n{difference(first, other)}\n"
    path_of(name).write_text(first, encoding="utf-8")
    return ""


if __name__ == "__main__":
    for path in set(FOLDER.iterdir()) - set(map(path_of, STORIES)):
        path.unlink()
    with ProcessPoolExecutor(4) as pool:
        sys.exit("".join(pool.map(record_again, STORIES)) or None)
