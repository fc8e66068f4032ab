"""For tables with a row for each slot, which grow as streams come."""

import numpy as np
from numpy.typing import NDArray


def grown(array: NDArray[np.generic], length: int) -> NDArray:  # type: ignore[type-arg]
    """A copy with zeros added at the end."""
    longer = np.zeros((length, *array.shape[1:]), array.dtype)
    longer[: len(array)] = array
    return longer
